package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.core.PathKeys;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Local access rights, here those of a umask on {@code gamma}, follow a colleague's renames. */
class RenamedAccessScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Public>Old Payroll>Public",
        "Payroll>Old Public>Payroll",
        "Public>Old Payroll>Public Old>Payroll",
        "Public>Old Payroll>Public Old>Public/Old"
      })
  void directoryThatTakesTheNameOfAnotherKeepsItsOwnRights(String renames) throws IOException {
    writeRestricted("Payroll/salaries", "salaries");
    writeAndSync(alpha, "Public/menu", "menu");
    runFor(3);
    setPaused(gamma, true);
    for (String rename : renames.split(" ", -1)) {
      String[] paths = rename.split(">", -1);
      alpha.getDisk().renamePath(paths[0], paths[1]);
      runFor(4);
    }
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(alpha.readAllTexts());
    assertThat(isParentOwnerOnly("salaries")).isTrue();
    assertThat(isParentOwnerOnly("menu")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "paused", "stopped"})
  void directoryThatTakesAJustVacatedNameKeepsItsOwnRights(String renamerState) throws IOException {
    writeRestricted("Payroll/salaries", "salaries");
    writeAndSync(alpha, "Public/menu", "menu");
    runFor(3);
    setPaused(alpha, renamerState.equals("paused"));
    if (renamerState.equals("stopped")) {
      alpha.getNode().crashNode();
    }
    alpha.getDisk().renamePath("Public", "Old");
    alpha.getDisk().renamePath("Payroll", "Public");
    runFor(5);
    cluster.startAll();
    setPaused(alpha, false);
    syncAfterDelay();

    assertEverywhere(Map.of("Old/menu", "menu", "Public/salaries", "salaries"));
    assertThat(gamma.listEntries()).doesNotContainKey("Payroll");
    assertThat(isOwnerOnly("Public")).isTrue();
    assertThat(isOwnerOnly("Old")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"menu, false", "menu, true", "salaries, false", "salaries, true"})
  void directoryThatReplacesADeletedOneKeepsItsOwnRights(String name, boolean isStopped)
      throws IOException {
    writeRestricted("Payroll/2027/salaries", "salaries");
    writeAndSync(alpha, "Public/2027/" + name, "menu");
    runFor(3);
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().deleteRecursively("Public");
    beta.getDisk().renamePath("Payroll", "Public");
    cluster.startAll();
    syncAfterDelay();

    assertEverywhere(Map.of("Public/2027/salaries", "salaries"));
    assertThat(gamma.listEntries()).hasSize(3);
    assertThat(gamma.listEntries().keySet()).allMatch(this::isOwnerOnly);
  }

  @ParameterizedTest
  @CsvSource({
    "menu, Public>Old Payroll>Public Old>Payroll",
    "salaries, Public>Old Payroll>Public Old>Payroll",
    "menu, Public>Old Payroll>Public Third>Payroll Old>Third",
    "salaries, Payroll>Old Public>Payroll Third>Public Old>Third"
  })
  void directoriesThatAreExchangedAtOnceLoseNoRestriction(String name, String renames)
      throws IOException {
    writeRestricted("Payroll/salaries", "salaries");
    writeFiles(alpha, Map.of("Public/" + name, "menu", "Third/" + name, "third"));
    runFor(3);
    for (String rename : renames.split(" ", -1)) {
      String[] paths = rename.split(">", -1);
      alpha.getDisk().renamePath(paths[0], paths[1]);
    }
    Map<String, String> expected = alpha.readAllTexts();
    syncAfterDelay();

    assertEverywhere(expected);
    assertThat(isParentOwnerOnly("salaries")).isTrue();
    assertThat(isOwnerOnly(findPath(gamma, "salaries"))).isTrue();
    assertThat(beta.listEntries().values()).noneMatch(stat -> stat.permissions().isOwnerOnly());
  }

  @ParameterizedTest
  @CsvSource({"salaries.txt, menu.txt", "menu.txt, salaries.txt"})
  void fileThatIsRenamedOverAnotherKeepsTheRestrictionOfEither(String source, String target)
      throws IOException {
    writeRestricted("salaries.txt", "salaries");
    writeAndSync(alpha, "menu.txt", "menu");
    runFor(3);
    alpha.getDisk().renameReplacing(source, target);
    syncAfterDelay();

    assertThat(gamma.listEntries()).containsOnlyKeys(target);
    assertThat(isOwnerOnly(target)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void powerLossDuringAnExchangeOfDirectoriesLosesNoRestriction(int gapSeconds) throws IOException {
    boolean hasCrashed = true;
    for (int step = 1; hasCrashed; step++) {
      startCluster(step, 10, FileSystemProfile.LINUX);
      writeRestricted("Payroll/2027/salaries", "salaries");
      writeAndSync(alpha, "Public/2027/menu", "menu");
      runFor(3);
      setPaused(gamma, true);
      for (String rename : List.of("Public>Old", "Payroll>Public", "Old>Payroll")) {
        alpha.getDisk().renamePath(rename.split(">", -1)[0], rename.split(">", -1)[1]);
        runFor(gapSeconds);
      }
      alpha.awaitAcknowledged();
      setPaused(gamma, false);
      losePowerAtStep(gamma, step);
      runFor(5);
      hasCrashed = !gamma.isRunning();
      gamma.getNode().setOperationHook(OperationHook.NONE);
      cluster.startAll();
      syncAfterDelay();

      assertEverywhere(Map.of("Public/2027/salaries", "salaries", "Payroll/2027/menu", "menu"));
      assertThat(List.of("Public", "Public/2027")).as("step %d", step).allMatch(this::isOwnerOnly);
      assertThat(beta.listEntries().values())
          .as("step %d", step)
          .noneMatch(stat -> stat.permissions().isOwnerOnly());
    }
  }

  @Test
  void filesThatAreExchangedAtOnceLoseNoRestriction() throws IOException {
    writeRestricted("salaries.txt", "salaries");
    writeAndSync(alpha, "menu.txt", "menu");
    runFor(3);
    alpha.getDisk().renamePath("menu.txt", "old.txt");
    alpha.getDisk().renamePath("salaries.txt", "menu.txt");
    alpha.getDisk().renamePath("old.txt", "salaries.txt");

    assertEverywhere(Map.of("menu.txt", "salaries", "salaries.txt", "menu"));
    assertThat(isOwnerOnly("menu.txt")).isTrue();
  }

  @Test
  void directoryWhoseNameIsReusedKeepsItsRightsInEveryOrder() throws IOException {
    for (int seed = 1; seed <= 12; seed++) {
      startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
      writeRestricted("Payroll/salaries", "salaries");
      runFor(3);
      setPaused(gamma, true);
      alpha.getDisk().renamePath("Payroll", "Payroll 2026");
      runFor(3);
      alpha.writeText("Payroll/budget", "budget");
      alpha.awaitAcknowledged();
      gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofNanos(1000), Duration.ofMillis(50)));
      setPaused(gamma, false);
      cluster.awaitSynced();

      assertThat(isParentOwnerOnly("salaries")).as("seed %d", seed).isTrue();
    }
  }

  @Test
  void newFileTakesNoRightsFromADeletedOneWithEqualContent() throws IOException {
    writeRestricted("first.txt", "template");
    runFor(3);
    // The two changes share the segment that follows a slow one.
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 100_000);
    alpha.writeText("slow", HexFormat.of().formatHex(createRandomBytes(100_000, 1)));
    cluster.getWorld().runFor(Duration.ofMillis(100));
    alpha.getDisk().deleteFile("first.txt");
    alpha.writeText("second.txt", "template");
    cluster.awaitSynced();
    alpha.getDisk().deleteFile("slow");

    assertEverywhere(Map.of("second.txt", "template"));
    assertThat(isOwnerOnly("second.txt")).isFalse();
  }

  @Test
  void fileWithANewExtensionKeepsItsRights() throws IOException {
    writeRestricted("salaries.txt", "salaries");
    runFor(3);
    alpha.getDisk().renamePath("salaries.txt", "salaries.csv");

    assertEverywhere(Map.of("salaries.csv", "salaries"));
    assertThat(isOwnerOnly("salaries.csv")).isTrue();
  }

  @Test
  void recreatedFileKeepsItsRightsDuringALongDownload() throws IOException {
    writeRestricted("salaries", "first");
    cluster.getWorld().getNetwork().limitDownlink(gamma.getNode(), 50_000);
    alpha.getDisk().deleteFile("salaries");
    waitUntil(() -> !gamma.listEntries().containsKey("salaries"));
    alpha.getDisk().writeFile("salaries", createRandomBytes(2_500_000, 1));
    runFor(35);
    assertThat(gamma.listEntries()).doesNotContainKey("salaries");
    runFor(120);

    assertThat(isOwnerOnly("salaries")).isTrue();
  }

  @Test
  void entriesThatAreRenamedWhileTheyAreNotOnTheDiskKeepTheirRights() throws IOException {
    writeAndSync(alpha, "Office/menu", "menu");
    writeRestricted("Office/Staff/salaries.txt", "salaries");
    restartWithSelection(gamma, List.of(), List.of("Office"));
    runFor(30);
    assertThat(gamma.listEntries()).isEmpty();
    alpha.getDisk().renamePath("Office/Staff/salaries.txt", "Office/Staff/wages.txt");
    runFor(5);
    alpha.getDisk().renamePath("Office/Staff", "Office/Personnel");
    syncAfterDelay();

    restartWithSelection(gamma, List.of(), List.of());
    syncAfterDelay();

    assertThat(gamma.listEntries().keySet())
        .filteredOn(this::isOwnerOnly)
        .containsExactly("Office/Personnel", "Office/Personnel/wages.txt");
  }

  @Test
  void fileThatIsCreatedAgainLaterKeepsItsRights() throws IOException {
    writeRestricted("salaries", "first");
    alpha.getDisk().deleteFile("salaries");
    syncAfterDelay();

    writeAndSync(alpha, "salaries", "second");

    assertThat(isOwnerOnly("salaries")).as("salaries is owner-only").isTrue();
  }

  @Test
  void fileThatIsCreatedAgainAfterAPowerLossKeepsItsRights() throws IOException {
    writeAndSync(alpha, "Payroll/notes", "notes");
    writeRestricted("Payroll/salaries", "first");
    alpha.getDisk().deleteRecursively("Payroll");
    syncAfterDelay();
    gamma.getNode().losePower();
    gamma.startProcess();

    writeFiles(alpha, Map.of("Payroll/salaries", "second", "Public/salaries", "other"));

    assertThat(gamma.listEntries().keySet())
        .filteredOn(this::isOwnerOnly)
        .containsExactly("Payroll/salaries");
    assertThat(alpha.listEntries().values()).noneMatch(stat -> stat.permissions().isOwnerOnly());
  }

  @Test
  void directoryWithATemporaryNameKeepsItsOwnRights() throws IOException {
    writeAndSync(alpha, "Public/list", "public");
    writeRestricted("Public.new/list", "restricted");
    runFor(3);
    alpha.getDisk().deleteRecursively("Public");
    alpha.getDisk().renamePath("Public.new", "Public");
    syncAfterDelay();
    assertEverywhere(Map.of("Public/list", "restricted"));
    assertThat(isOwnerOnly("Public")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7})
  void replacingDirectoryKeepsItsRightsInAnyOrderOfInstalls(int seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    directoryThatReplacesADeletedOneKeepsItsOwnRights("salaries", seed % 2 == 0);
  }

  private void writeRestricted(String path, String text) throws IOException {
    gamma.getDisk().restrictUmask();
    writeAndSync(alpha, path, text);
    gamma.getDisk().resetUmask();
  }

  private boolean isParentOwnerOnly(String text) throws IOException {
    return isOwnerOnly(PathKeys.getParent(findPath(gamma, text)));
  }

  private boolean isOwnerOnly(String path) {
    return Objects.requireNonNull(gamma.listEntries().get(path)).permissions().isOwnerOnly();
  }
}
