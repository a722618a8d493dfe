package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code gamma} rebuilds its index beside queued changes that are older than the retention. */
class CollectedQueueScenarioTest extends BaseSpoolScenarioTest {
  private static final int COLLECTION_SECONDS = 120;

  @BeforeEach
  void startClusterWithShortRetention() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
  }

  @Test
  void backupWithholdsSavesThatWerePublishedAndReplaced() throws IOException {
    SimulatedDisk.Snapshot backup = backUpQueuedSaves();
    setPaused(gamma, false);
    cluster.awaitSynced();
    alpha.getDisk().deleteFile("notes");
    writeAndSync(alpha, "plan", "second");

    restoreBackup(backup);

    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("plan", "second"));
    assertThat(gamma.getProgram().listWithheldPaths(SimulatedCluster.FOLDER))
        .containsExactly("notes", "plan");
  }

  @Test
  void backupPublishesSavesIfItsDeviceHasPublishedNothing() throws IOException {
    SimulatedDisk.Snapshot backup = backUpQueuedSaves();
    gamma.restartProcess();
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    alpha.writeText("other", "other");

    restoreBackup(backup);

    assertThat(alpha.readAllTexts().values()).contains("queued edit", "queued file");
    assertThat(gamma.getProgram().listWithheldPaths(SimulatedCluster.FOLDER)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Draft, Final, Final/plan, 1",
    "Draft, Final, Final/plan, 2",
    "Draft/plan, Draft/final, Draft/final, 1"
  })
  void recoveredRenameFollowsTheEditOfACollectedVersion(
      String source, String target, String expectedPath, int saveCount) throws IOException {
    saveTexts(alpha, "Draft/plan", SAVES.subList(0, saveCount));
    queueRename(source, target);
    alpha.writeText("Draft/plan", "edit");

    rebuildAfterCollection();

    assertEverywhere(Map.of(expectedPath, "edit"));
  }

  @ParameterizedTest
  @CsvSource({"Draft, Final, Final/plan", "Draft/plan, final, final"})
  void recoveredRenameSurvivesTheCollectedDeleteOfItsDirectory(
      String source, String target, String expectedPath) throws IOException {
    saveTexts(alpha, "Draft/plan", List.of("plan"));
    queueRename(source, target);
    alpha.getDisk().deleteRecursively("Draft");
    runFor(SETTLE_SECONDS);
    alpha.writeText("Draft/plan", "another file");

    rebuildAfterCollection();
    syncAfterDelay();

    assertEverywhere(Map.of(expectedPath, "plan", "Draft/plan", "another file"));
  }

  private SimulatedDisk.Snapshot backUpQueuedSaves() throws IOException {
    writeAndSync(alpha, "plan", "first");
    runFor(COLLECTION_SECONDS);
    setPaused(gamma, true);
    gamma.writeText("notes", "queued file");
    gamma.writeText("plan", "queued edit");
    runFor(SETTLE_SECONDS);
    return gamma.getDisk().takeSnapshot();
  }

  private void restoreBackup(SimulatedDisk.Snapshot backup) throws IOException {
    runFor(COLLECTION_SECONDS);
    gamma.getNode().crashNode();
    gamma.getDisk().restoreSnapshot(backup);
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();
  }

  private void queueRename(String source, String target) throws IOException {
    setPaused(gamma, true);
    gamma.getDisk().renamePath(source, target);
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
  }

  private void rebuildAfterCollection() throws IOException {
    runFor(COLLECTION_SECONDS);
    gamma.getNode().wipeStores();
    gamma.startProcess();
    setPaused(gamma, false);
    cluster.awaitSynced();
    runFor(SETTLE_SECONDS);
  }
}
