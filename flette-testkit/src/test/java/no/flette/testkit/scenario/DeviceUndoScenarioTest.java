package no.flette.testkit.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.UndoStatus;
import no.flette.device.history.UndoStatus.Outcome;
import no.flette.device.history.UndoStatus.PathOutcome;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code gamma} does damage, {@code beta} works on, and {@code alpha} undoes the damage. */
class DeviceUndoScenarioTest extends BaseHistoryScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("A/a.dwg", "a", "A/b.dwg", "b", "A/S/s.dwg", "s", "B/c.dwg", "c");

  /** A command with "beta" is the colleague's. The expected tree is a difference from FILES. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          write A/a.dwg x; write A/a.dwg y                                    |  |
          write N/M/n.dwg x; write A/n.dwg y                                  |  |
          rm A                                                                |  |
          write A/a.dwg x; mv A/a.dwg A/a.dwg.locked                          |  |
          write A/a.dwg x; mv A/a.dwg B/z.dwg; mv A Z                         |  |
          mv A Z; mv Z/S B/T; mv B/T/s.dwg t.dwg; rm Z; rm B                  |  |
          replace A/a.dwg A/b.dwg                                             |  |
          mv A/a.dwg A/t.dwg; mv A/b.dwg A/a.dwg; mv A/t.dwg A/b.dwg          |  |
          mv A T; mv B A; mv T B                                              |  |
          mv A/S S; mv A S/A                                                  |  |
          write N/n.dwg x; mv A N/A                                           |  |
          mv A Z; write A/a.dwg x                                             |  |
          mv A/a.dwg a.dwg; rm A; mv B A                                      |  |
          rm A; write A x                                                     |  |
          rm A/a.dwg; write A/a.dwg x                                         |  |
          write A/a.dwg x; beta write A/a.dwg y                               | A/a.dwg=y | A/a.dwg
          write A/a.dwg x; beta write A/a.dwg y; write A/a.dwg z              | A/a.dwg=y |
          write A/a.dwg x; beta write A/a.dwg y; rm A                         | A/a.dwg=y |
          write n.dwg x; beta write n.dwg y; write n.dwg z                    | n.dwg=y |
          write A/a.dwg x; beta rm A/a.dwg                                    | A/a.dwg= | A/a.dwg
          write A/a.dwg x; beta mv A/a.dwg B/a.dwg                            | A/a.dwg= B/a.dwg=a |
          rm A/a.dwg; beta write A/a.dwg y                                    | A/a.dwg=y | A/a.dwg
          rm B/c.dwg; beta mv B C                                             | B/c.dwg= C/c.dwg=c |
          mv B Z; beta write Z/c.dwg y; beta write Z/n.dwg n                  | B/c.dwg=y B/n.dwg=n |
          mv B Z; beta mv Z C                                                 | B/c.dwg= C/c.dwg=c | C
          mv B Z; beta mv Z C; mv C Y                                         | B/c.dwg= C/c.dwg=c |
          mv B/c.dwg c.dwg; beta mv B C                                       | B/c.dwg= C/c.dwg=c |
          write N/n.dwg x; beta write N/m.dwg y                               | N/m.dwg=y | N
          write n.dwg x; beta mv n.dwg m.dwg                                  | m.dwg=x | m.dwg
          beta pause; write A/a.dwg x; beta write A/a.dwg y; beta resume      | A/a.dwg=y | A/a.dwg
          beta pause; beta write A/a.dwg y; write A/a.dwg x; beta resume      | A/a.dwg=y | A/a.dwg
          beta pause; rm A; beta write A/a.dwg y; beta resume                 | A/a.dwg=y | A/a.dwg
          """)
  void revertsOnlyTheChangesOfTheDevice(
      String commands, @Nullable String difference, @Nullable String changedPath)
      throws IOException {
    writeFiles(alpha, FILES);
    long sinceMillis = markTime().timeMillis();
    runCommands(commands);
    Map<String, String> damaged = alpha.readAllTexts();

    UndoStatus preview = undoGamma(alpha, sinceMillis, true);
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts()).isEqualTo(damaged);
    UndoStatus status = undoGamma(alpha, sinceMillis, false);

    Map<String, String> expected = new TreeMap<>(FILES);
    for (String change : difference == null ? new String[0] : difference.split(" ", -1)) {
      String[] parts = change.split("=", -1);
      expected.compute(parts[0], (_, _) -> parts[1].isEmpty() ? null : parts[1]);
    }
    assertThat(listPaths(status, Outcome.SKIPPED)).as("%s", status).isEmpty();
    assertExactTree(expected);
    assertThat(listPaths(status, Outcome.CHANGED_SINCE))
        .isEqualTo(Stream.ofNullable(changedPath).toList());
    assertThat(preview.counts()).as("%s against %s", preview, status).isEqualTo(status.counts());
    undoGamma(alpha, sinceMillis, false);
    assertExactTree(expected);
  }

  @Test
  void deviceUndoesItsOwnChangesRepeatedly() throws IOException {
    writeFiles(alpha, FILES);
    long sinceMillis = markTime().timeMillis();
    runCommands("write A/a.dwg x; rm A/S; mv B Z; write n.dwg x");
    for (int count = 0; count < 2; count++) {
      undoGamma(gamma, sinceMillis, false);
      assertExactTree(FILES);
    }
  }

  @Test
  void restoresTheVersionThatAResolutionRemoved() throws IOException {
    createConflict("plan.dwg");
    List<String> texts = List.copyOf(alpha.readAllTexts().values());
    long sinceMillis = markTime().timeMillis();
    runCommands("rm " + gamma.readAllTexts().firstKey());
    assertThat(alpha.readAllTexts()).hasSize(texts.size() - 1);

    undoGamma(alpha, sinceMillis, false);

    cluster.awaitSynced();
    assertThat(beta.readAllTexts().values()).containsExactlyInAnyOrderElementsOf(texts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rm A", "mv A/S/s.dwg s.dwg; rm A"})
  void restoredEntriesKeepTheirRestrictions(String commands) throws IOException {
    writeFiles(alpha, FILES);
    cluster.awaitSynced();
    List<String> restricted = List.of("A/S", "A/a.dwg");
    for (String path : restricted) {
      alpha.getDisk().setPermissions(path, Permissions.of(Permissions.OWNER_ONLY));
    }
    long sinceMillis = markTime().timeMillis();
    runCommands(commands);

    undoGamma(alpha, sinceMillis, false);

    assertExactTree(FILES);
    assertThat(beta.listEntries())
        .allSatisfy((path, stat) ->
            assertThat(stat.permissions().isOwnerOnly())
                .as(path)
                .isEqualTo(restricted.contains(path)));
  }

  /** A rename that changes the extension is published as a new file and a delete. */
  @ParameterizedTest
  @ValueSource(strings = {"z.dwg", "a.bak"})
  void reportsAFormerNameThatAColleagueHasUsed(String targetPath) throws IOException {
    writeFiles(alpha, Map.of("a.dwg", "a"));
    long sinceMillis = markTime().timeMillis();
    runCommands("mv a.dwg %s; beta write a.dwg y".formatted(targetPath));

    UndoStatus status = undoGamma(alpha, sinceMillis, false);

    assertExactTree(Map.of("a.dwg", "y", targetPath, "a"));
    assertThat(status.paths())
        .filteredOn(path -> path.outcome() == Outcome.SKIPPED)
        .containsExactly(
            new PathOutcome(
                Outcome.SKIPPED, targetPath, null, "its former path 'a.dwg' is in use"));
  }

  @ParameterizedTest
  @CsvSource({
    "mv A/a.dwg A/a.bak; beta restrict A/a.bak, A/a.dwg",
    "mv A/a.dwg A/a.bak; restrict A/a.bak, A/a.dwg",
    "replace A/a.dwg A/b.dwg; beta restrict A/b.dwg, A/a.dwg",
    "write A/a.dwg x; beta restrict A/a.dwg, A/a.dwg"
  })
  void liftsNoLaterRestriction(String commands, String path) throws IOException {
    undoCommands(commands);

    assertExactTree(FILES);
    assertThat(getPermissions(path).isOwnerOnly()).isTrue();
  }

  @Test
  void keepsPermissionsThatAColleagueSetAfterTheEdit() throws IOException {
    undoCommands("write A/a.dwg x; beta executable A/a.dwg");

    assertExactTree(FILES);
    assertThat(getPermissions("A/a.dwg")).isEqualTo(Permissions.of(Permissions.EXECUTABLE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "beta restrict A/S; mv A/S/s.dwg s.dwg; beta rm A/S",
        "rm A/S/s.dwg; beta restrict A/S; beta rm A/S"
      })
  void directoryThatAColleagueDeletedReturnsWithItsRestriction(String commands) throws IOException {
    undoCommands(commands);

    assertExactTree(FILES);
    assertThat(getPermissions("A/S").isOwnerOnly()).as("restriction of A/S").isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "mv B/c.dwg c.dwg; beta mv B C; beta write B/n.dwg n, C",
    "mv B/c.dwg c.dwg; beta mv B C; beta rm C, C",
    "mv B/c.dwg c.dwg; beta rm B; beta write B/n.dwg n, B",
    "mv B/c.dwg c.dwg && rm B && write B/n.dwg n, B",
    "mv B/c.dwg c.dwg && rm B && mv A B, B",
    "rm B && write B/n.dwg n, B",
    "rm B && write B/n.dwg n; beta write B/m.dwg m, B",
    "rm B && write B/c.dwg x, B",
    "rm B && mv A B, B",
    "rm A && mv B A, B",
    "mv A T && mv B A && mv T B, B"
  })
  void fileReturnsToItsRestrictedDirectory(String commands, String directory) throws IOException {
    undoCommands("beta restrict B; " + commands);

    cluster.awaitSynced();
    Map<String, String> expected = new TreeMap<>(FILES);
    expected.put(directory + "/c.dwg", expected.remove("B/c.dwg"));
    assertThat(beta.readAllTexts()).containsAllEntriesOf(expected);
    assertThat(beta.readAllTexts().values()).containsOnlyOnce("c");
    assertThat(getPermissions(directory).isOwnerOnly()).as("restriction").isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mv B/c.dwg c.dwg; beta unrestrict B; beta rm B",
        "write B/c.dwg x; beta unrestrict B"
      })
  void restrictionThatAColleagueLiftedDoesNotReturn(String commands) throws IOException {
    undoCommands("beta restrict B; " + commands);

    assertExactTree(FILES);
    assertThat(getPermissions("B").isOwnerOnly()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"mv, A/a.bak, true", "replace, A/b.dwg, false"})
  void interruptedUndoLiftsNoLaterRestriction(String command, String path, boolean isRestoredFirst)
      throws IOException {
    writeFiles(alpha, FILES);
    long sinceMillis = markTime().timeMillis();
    // The undo reverts the rename of B between the removal of a needed path and the restore.
    runCommands("mv B Z; %s A/a.dwg %s; beta restrict %s".formatted(command, path, path));
    alpha.awaitResult(() ->
        completedFuture(
            getHistory(alpha).startDeviceUndo(gamma.getDeviceName(), sinceMillis, false)));
    waitUntil(() -> !beta.listEntries().containsKey(path));
    alpha.getNode().crashNode();
    assertThat(alpha.listEntries().containsKey("A/a.dwg")).isEqualTo(isRestoredFirst);
    alpha.startProcess();
    cluster.awaitSynced();

    undoGamma(alpha, sinceMillis, false);

    assertExactTree(FILES);
    assertThat(getPermissions("A/a.dwg").isOwnerOnly()).as("restriction").isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 8, 15, 25, 40, 55, 70, 90})
  void repetitionCompletesAnUndoAfterAPowerLoss(int step) throws IOException {
    writeFiles(alpha, FILES);
    long sinceMillis = markTime().timeMillis();
    runCommands("write A/a.dwg x; mv A/b.dwg A/b.dwg.locked; rm A/S; mv B Z; write N/n.dwg x");
    losePowerAtStep(alpha, step);
    alpha.awaitResult(() ->
        completedFuture(
            getHistory(alpha).startDeviceUndo(gamma.getDeviceName(), sinceMillis, false)));
    waitUntil(() -> !alpha.isRunning());
    alpha.startProcess();
    cluster.awaitSynced();

    undoGamma(alpha, sinceMillis, false);

    assertExactTree(FILES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 20, 30, 50, 80, 150})
  void saveDuringTheUndoSurvives(int delayMillis) throws IOException {
    writeFiles(alpha, FILES);
    long sinceMillis = markTime().timeMillis();
    runCommands("write A/a.dwg x; write A/b.dwg x; write n.dwg x; write m.dwg x");
    HistoryApi.Undo undo =
        alpha.awaitResult(() ->
            completedFuture(
                getHistory(alpha).startDeviceUndo(gamma.getDeviceName(), sinceMillis, false)));
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
    alpha.writeText("A/a.dwg", "first");
    alpha.writeText("n.dwg", "second");
    beta.writeText("A/b.dwg", "third");
    beta.writeText("m.dwg", "fourth");

    assertThat(alpha.awaitResult(undo::awaitCompletion).error()).isNull();

    cluster.awaitSynced();
    assertThat(gamma.readAllTexts().values()).contains("first", "second", "third", "fourth");
  }

  private void undoCommands(String commands) throws IOException {
    writeFiles(alpha, FILES);
    long sinceMillis = markTime().timeMillis();
    runCommands(commands);
    undoGamma(alpha, sinceMillis, false);
  }

  private Permissions getPermissions(String path) {
    return Objects.requireNonNull(beta.listEntries().get(path)).permissions();
  }

  private static List<String> listPaths(UndoStatus status, Outcome outcome) {
    return status.paths().stream()
        .filter(path -> path.outcome() == outcome)
        .map(PathOutcome::path)
        .toList();
  }

  /** Also requires that there is no conflict, and no empty directory. */
  private void assertExactTree(Map<String, String> expected) throws IOException {
    assertEverywhere(expected);
    assertThat(beta.listConflicts()).isEmpty();
    assertThat(beta.listEntries().keySet())
        .allMatch(
            path -> expected.keySet().stream().anyMatch(file -> PathKeys.isWithin(file, path)));
  }
}
