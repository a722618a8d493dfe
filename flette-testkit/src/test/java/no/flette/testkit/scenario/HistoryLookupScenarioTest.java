package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.core.PathKeys;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.device.history.NameQuery;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The history finds a file's versions, and a restore of one tells the truth about the file. */
class HistoryLookupScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void listsTheSavesOfAFileWhoseDirectoryLostACrossedMove() throws IOException {
    writeFiles(alpha, Map.of("A/a", "1", "B/b", "1"));
    runCommands("pause; beta mv A B/A; mv B A/B; beta write B/A/a 22; write A/B/b 22; resume");

    for (String path : alpha.readAllTexts().keySet()) {
      List<HistoryEntry> saves =
          listVersions(alpha, path).stream().filter(entry -> entry.kind().equals("file")).toList();
      assertThat(saves).as(path).extracting(HistoryEntry::size).containsExactly(2L, 1L);
      assertThat(
              restoreToOutput(alpha, path, toSource(saves.getFirst()), PathKeys.getName(path))
                  .restoredCount())
          .isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({"ΟΨΕΙΣ, ΟΨΕΙΣ.dwg", "ΠΡΟΣ, ΠΡΟΣΟΨΗ.dwg", "izmir, İzmir.dwg", "IŞIK, Işık.dwg"})
  void searchIgnoresTheLetterCase(String word, String name) {
    assertThat(NameQuery.parseQuery(word).matchesText(name)).isTrue();
  }

  @Test
  void unreadableFileIsNotUnchanged() throws IOException {
    writeAndSync(beta, "plan", "text");
    syncAfterDelay();
    HistoryApi.Source version = toSource(listVersions(alpha, "plan").getFirst());
    alpha.getDisk().makeUnreadable("plan");

    assertThat(restorePath(alpha, "plan", version).skipped())
        .singleElement()
        .asString()
        .contains("unreadable");
  }

  /** The file has a generated home, because another has moved away from its first path. */
  @ParameterizedTest
  @ValueSource(strings = {"mv D/a.dwg D/c.dwg", "mv D E", "mv D/a.dwg D/c.dwg; mv D/c.dwg D/a.dwg"})
  void renameFromBeforeTheRetentionIsNoSaveOfItsAuthor(String rename) throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    runCommands("beta write D/a.dwg other; beta mv D/a.dwg b.dwg; beta write D/a.dwg first");
    runCommands("pause; beta write D/a.dwg second; %s; resume".formatted(rename));
    runFor(90);

    assertThat(listVersions(alpha, findPath(alpha, "second")))
        .filteredOn(entry -> entry.kind().equals("file"))
        .extracting(HistoryApi.HistoryEntry::device)
        .containsOnly(beta.getDeviceName());
  }

  /** The delete ends the version's SAVE, so the checkpoint has only the KEEP of the rename. */
  @Test
  void versionFromAfterARenameIsNotListedUnderTheFirstName() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    runCommands("write D/a.dwg first; mv D/a.dwg D/b.dwg; write D/b.dwg second");
    runCommands("pause; beta rm D; mv D E; resume");
    runFor(90);

    HistoryEntry version =
        listVersions(alpha, "E/b.dwg").stream()
            .filter(entry -> entry.kind().equals("file"))
            .findFirst()
            .orElseThrow();

    assertThat(version.path()).isEqualTo("E/b.dwg");
    assertThat(readVersion(alpha, version)).asString().isEqualTo("second");
  }

  @Test
  void namesEverySkippedPath() throws IOException {
    for (int index = 0; index < 150; index++) {
      beta.writeText("excluded/" + index, "text");
    }
    restartWithSelection(alpha, List.of(), List.of("excluded"));
    HistoryApi.Source time = markTime();

    assertThat(restorePath(alpha, "", time).skipped()).hasSize(151);
  }

  @Test
  void versionOfARenamedFileIsNotUnchangedAtItsReusedName() throws IOException {
    writeAndSync(alpha, "plan.dwg", "first");
    HistoryApi.Source version = toSource(listVersions(alpha, "plan.dwg").getFirst());
    runCommands("mv plan.dwg issued.dwg; write plan.dwg other");

    assertThat(restorePath(alpha, "plan.dwg", version).skippedCount()).isOne();
  }

  @Test
  void olderPrivateCopyRestrictsNoRestoredFile() throws IOException {
    runCommands("write public same; write private same; restrict private");
    HistoryApi.Source time = markTime();
    runCommands("rm public");

    restorePath(alpha, "", time);

    assertThat(alpha.listEntries())
        .hasEntrySatisfying(
            "public", stat -> assertThat(stat.permissions().isOwnerOnly()).isFalse());
  }

  @Test
  void fileThatWasDeletedOutsideTheRootReturnsToItsFormerPath() throws IOException {
    runCommands("write Sheets/plan.dwg plan; write Out/other.dwg other");
    HistoryApi.Source time = markTime();
    runCommands("mv Sheets/plan.dwg Out/plan.dwg; rm Out/plan.dwg; write Out/plan.dwg unrelated");

    assertThat(restorePath(alpha, "Sheets", time).skipped()).isEmpty();

    assertThat(alpha.readText("Sheets/plan.dwg")).isEqualTo("plan");
  }
}
