package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.WatcherFaults;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Renames and deletes of paths that have conflict copies. */
class RenamedConflictScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void renameOfADirectoryReleasesItsNameToTheConflictingFile() throws IOException {
    createDirectoryConflict();
    alpha.getDisk().renamePath("plan", "renamed");
    assertEverywhere(Map.of("plan", "file", "renamed/a.dwg", "child"));
  }

  @Test
  void copyThatIsDeletedBeforeTheRenameOfTheDirectoryStaysDeleted() throws IOException {
    createDirectoryConflict();
    alpha.getDisk().deleteFile(findPath(alpha, "file"));
    alpha.getDisk().renamePath("plan", "renamed");
    assertEverywhere(Map.of("renamed/a.dwg", "child"));
  }

  @Test
  void renamedSideOfAConflictYieldsToItsConcurrentDelete() throws IOException {
    createConflict("plan");
    SimulatedDevice deleter = gamma.readText("plan").equals("from alpha") ? alpha : beta;
    setPaused(gamma, true);
    gamma.getDisk().renamePath("plan", "renamed");
    deleter.getDisk().deleteFile("plan");
    runFor(5);
    setPaused(gamma, false);
    syncAfterDelay();
    assertEverywhere(Map.of("renamed", deleter.equals(alpha) ? "from beta" : "from alpha"));
  }

  @Test
  void copyThatIsDeletedWhileTheRenameOfItsOwnerSettlesStaysDeleted() throws IOException {
    createConflict("plan");
    alpha.getDisk().renamePath("plan", "renamed");
    cluster.getWorld().runFor(Duration.ofMillis(300));
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    syncAfterDelay();
    assertEverywhere(Map.of("renamed", "from alpha"));
  }

  @Test
  void removalOfACopyRepublishesNoLaterSaveAfterARestart() throws IOException {
    createConflict("plan");
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    cluster.getWorld().runFor(Duration.ofMillis(100));
    alpha.writeText("plan", "later save");
    waitUntil(() -> containsText(gamma, "later save"));
    alpha.getNode().crashNode();
    runFor(5);
    for (String path : gamma.readAllTexts().keySet()) {
      gamma.getDisk().deleteFile(path);
    }
    runFor(5);
    cluster.startAll();
    assertEverywhere(Map.of());
  }

  @ParameterizedTest
  @CsvSource({"D, F, F/plan", "D/plan, renamed, renamed"})
  void readerShowsBothVersionsThroughoutARename(String source, String target, String conflictPath)
      throws IOException {
    createConflict("D/plan");
    alpha.getDisk().renamePath(source, target);
    boolean hasLackedAVersion =
        cluster
            .getWorld()
            .runUntil(
                () -> !containsText(gamma, "from alpha") || !containsText(gamma, "from beta"),
                Duration.ofSeconds(5));
    assertThat(hasLackedAVersion).isFalse();
    assertConflictEverywhere(conflictPath, "from alpha", "from beta");
  }

  @Test
  void readerKeepsAMovedFileWhileItsNewPathHasALocalChange() throws IOException {
    writeAndSync(alpha, "old", "moved");
    runFor(3);
    FileHandle unfinishedSave = gamma.getDisk().openFile("new", FileSystem.OpenMode.CREATE_NEW);
    runFor(2);
    alpha.getDisk().renamePath("old", "new");
    assertThat(
            cluster.getWorld().runUntil(() -> !containsText(gamma, "moved"), Duration.ofSeconds(5)))
        .isFalse();
    unfinishedSave.close();
    assertConflictEverywhere("new", "moved", "");
  }

  @Test
  void conflictThatMovesOutOfTheSelectionIsEvicted() throws IOException {
    createConflict("D/plan");
    restartWithSelection(gamma, List.of(), List.of("F"));
    alpha.getDisk().renamePath("D", "F");
    cluster.awaitSynced();
    assertThat(gamma.readAllTexts()).isEmpty();
  }

  @Test
  void removalOfACopyDoesNotRepeatASaveThatIsBeingCommitted() throws IOException {
    createConflict("plan");
    alpha.setIsolated(true);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    alpha.writeText("plan", "save");
    runFor(2);
    alpha.setIsolated(false);
    assertEverywhere(Map.of("plan", "save"));
    assertThat(listVersions(gamma, "plan"))
        .filteredOn(entry -> entry.size() == "save".length())
        .hasSize(1);
  }

  @Test
  void lateScanOfARemovedCopyDoesNotRepeatALaterSave() throws IOException {
    createConflict("plan");
    runFor(3);
    alpha
        .getDisk()
        .setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 1, Integer.MAX_VALUE));
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    runFor(1);
    alpha.getDisk().setWatcherFaults(WatcherFaults.NONE);
    alpha.writeText("plan", "save");
    runFor(3);
    alpha.restartProcess();
    assertEverywhere(Map.of("plan", "save"));
    assertThat(listVersions(gamma, "plan"))
        .filteredOn(entry -> entry.size() == "save".length())
        .hasSize(1);
  }

  private void createDirectoryConflict() throws IOException {
    setPaused(beta, true);
    beta.writeText("plan", "file");
    alpha.writeText("plan/a.dwg", "child");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    assertConflictEverywhere("plan", "file", "child");
    runFor(3);
  }
}
