package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.FileBackup;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertWithheld(gamma, "notes", "plan");
  }

  @Test
  void backupWithholdsCollectedSavesAfterARecentSaveOfItsDevice() throws IOException {
    var _ = backUpQueuedSaves();
    FileBackup files = new FileBackup(gamma.getDisk());
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    setPaused(gamma, false);
    cluster.awaitSynced();
    alpha.getDisk().deleteFile("notes");
    runFor(COLLECTION_SECONDS);
    writeAndSync(gamma, "recent", "recent");
    gamma.getNode().crashNode();
    runFor(1);

    restoreHome(files, state, false);
    startGamma();

    assertThat(alpha.readAllTexts()).doesNotContainKey("notes");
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

  @Test
  void copiedHomePublishesItsOfflineSaves() throws IOException {
    writeAndSync(gamma, "plan", "first");
    setPaused(gamma, true);
    gamma.writeText("notes", "queued file");
    gamma.writeText("plan", "queued edit");
    alpha.writeText("plan", "concurrent edit");
    runFor(COLLECTION_SECONDS);

    restoreHome(new FileBackup(gamma.getDisk()), gamma.getNode().takeSnapshot(), true);
    startGamma();

    assertConflictEverywhere("plan", "queued edit", "concurrent edit", "queued file");
  }

  @Test
  void copiedHomeRestrictsItsConflictCopy() throws IOException {
    createConflict("plan");
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    alpha.getDisk().setPermissions("plan", Permissions.of(Permissions.OWNER_ONLY));
    runFor(SETTLE_SECONDS);

    restoreHome(new FileBackup(gamma.getDisk()), gamma.getNode().takeSnapshot(), true);
    startGamma();

    assertThat(gamma.listEntries().values())
        .hasSize(2)
        .allMatch(stat -> stat.permissions().isOwnerOnly());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiedWorkingCopyKeepsItsWholeQueue(boolean hasState) throws IOException {
    writeFiles(gamma, Map.of("Draft/plan", "plan", "deleted", "deleted", "omitted", "omitted"));
    runFor(SETTLE_SECONDS);
    setPaused(gamma, true);
    gamma.getDisk().renamePath("Draft", "Final");
    gamma.getDisk().deleteFile("deleted");
    saveTexts(gamma, "notes", SAVES);
    alpha.writeText("other", "other");
    runFor(COLLECTION_SECONDS);

    restoreHome(new FileBackup(gamma.getDisk()), gamma.getNode().takeSnapshot(), true);
    if (!hasState) {
      gamma.getNode().wipeStores();
    }
    gamma.getDisk().deleteFile("omitted");
    startGamma();

    assertEverywhere(
        Map.of(
            "Final/plan",
            "plan",
            "notes",
            SAVES.getLast(),
            "omitted",
            "omitted",
            "other",
            "other"));
    assertThat(gamma.listOrphanPaths()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldBackupWithholdsOnlyTheSavesThatItHadQueued(boolean keepsTimestamps) throws IOException {
    long oldModifiedNanos = Duration.ofDays(365).toNanos();
    var _ = backUpQueuedSaves();
    FileBackup files = new FileBackup(gamma.getDisk());
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    setPaused(gamma, false);
    cluster.awaitSynced();
    alpha.getDisk().deleteFile("notes");
    writeAndSync(alpha, "plan", "second");
    runFor(COLLECTION_SECONDS);

    restoreHome(files, state, keepsTimestamps);
    gamma.writeText("scan", "added after the restore");
    try (FileHandle file = gamma.getDisk().openFile("scan", FileSystem.OpenMode.READ_WRITE)) {
      file.setAttributes(oldModifiedNanos, false);
    }
    startGamma();

    assertWithheld(gamma, "notes", "plan");
    assertThat(alpha.readAllTexts())
        .isEqualTo(Map.of("plan", "second", "scan", "added after the restore"));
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
    startGamma();
  }

  private void restoreHome(FileBackup files, SimulatedNode.Snapshot state, boolean keepsTimestamps)
      throws IOException {
    gamma.getNode().restoreStores(state);
    gamma.getDisk().replaceRoot();
    files.restoreFiles(keepsTimestamps);
  }

  private void startGamma() throws IOException {
    gamma.startProcess();
    setPaused(gamma, false);
    runFor(60);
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
