package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.device.journal.RecoveryJournal;
import no.flette.platform.fs.FileOperations;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The user of {@code gamma} changes files that its index, lost or restored, does not describe. */
class UnrecordedChangeScenarioTest extends BaseSpoolScenarioTest {
  private record Backup(Map<String, byte[]> files, SimulatedNode.Snapshot state) {}

  @ParameterizedTest
  @ValueSource(strings = {"short", "longer than the first version"})
  void editAfterARestoreReplacesItsPredecessor(String text) throws IOException {
    writeAndSync(alpha, "plan", "first version");
    Backup backup = takeBackup();
    writeAndSync(alpha, "other", "other");

    restoreBackup(backup);
    gamma.writeText("plan", text);
    startGamma();

    assertEverywhere(Map.of("plan", text, "other", "other"));
  }

  @Test
  void editAfterARestoreConflictsWithAnUnseenVersion() throws IOException {
    writeAndSync(alpha, "plan", "first");
    Backup backup = takeBackup();
    writeAndSync(alpha, "plan", "from alpha");

    restoreBackup(backup);
    gamma.writeText("plan", "from gamma");
    startGamma();

    assertConflictEverywhere("plan", "from alpha", "from gamma");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4096})
  void fileThatAnAbortedRestoreTruncatedReplacesNothing(int size) throws IOException {
    writeAndSync(alpha, "plan", "x".repeat(10_000));
    Backup backup = takeBackup();
    backup.files().put("plan", new byte[size]);

    restoreBackup(backup);
    startGamma();

    assertThat(alpha.readAllTexts()).containsValue("x".repeat(10_000));
  }

  @Test
  void collectedVersionInABackupOfARunningFolderReplacesNothing() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "plan", "first");
    writeAndSync(alpha, "plan", "second");
    Backup backup = takeBackup();
    backup.files().put("plan", "first".getBytes(StandardCharsets.UTF_8));
    runFor(120);

    restoreBackup(backup);
    startGamma();

    assertThat(alpha.readAllTexts()).containsValue("second");
  }

  @Test
  void backupWithARenameThatWasUndonePublishesNoDuplicate() throws IOException {
    writeFiles(alpha, Map.of("Project/plan", "plan", "Project/d/site", "site"));
    setPaused(gamma, true);
    gamma.getDisk().renamePath("Project", "Mistake");
    Backup backup = takeBackup();
    gamma.getDisk().renamePath("Mistake", "Project");
    runFor(5);
    setPaused(gamma, false);
    syncAfterDelay();

    restoreBackup(backup);
    startGamma();

    assertEverywhere(Map.of("Project/plan", "plan", "Project/d/site", "site"));
    assertThat(alpha.listEntries()).doesNotContainKey("Mistake");
    assertThat(gamma.listEntries()).doesNotContainKey("Mistake");
  }

  @Test
  void copyThatWasMovedOverItsMainFileSurvivesALostIndex() throws IOException {
    createConflict("plan.dwg");
    String keptText = gamma.readText("plan.dwg").equals("from beta") ? "from alpha" : "from beta";
    setPaused(gamma, true);
    gamma.getDisk().replaceFile(findPath(gamma, keptText), "plan.dwg", ".flette/replaced");
    gamma.getDisk().deleteFile(".flette/replaced");
    loseIndex();

    startGamma();

    assertEverywhere(Map.of("plan.dwg", keptText));
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/150", "d"})
  void deleteBeforeTheFirstScanReachesItsFileIsPublished(String path) throws IOException {
    for (int index = 0; index < 200; index++) {
      alpha.writeText("d/" + index, "text " + index);
    }
    // The first scan needs 20 s for this tree.
    writeAndSync(alpha, "e/".repeat(100) + "plan", "plan");
    loseIndex();
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(200), Duration.ofMillis(200)));
    gamma.startProcess();
    runFor(15);
    gamma.getDisk().deleteRecursively(path);
    syncAfterDelay();

    assertThat(alpha.listEntries()).doesNotContainKey(path);
    assertThat(gamma.readAllTexts())
        .isEqualTo(alpha.readAllTexts())
        .hasSize(path.equals("d") ? 1 : 200);
  }

  @Test
  void ownerOnlySaveAroundALostIndexStaysOwnerOnly() throws IOException {
    writeAndSync(alpha, "salaries", "template");
    loseIndex();
    runFor(5);
    gamma.writeText("salaries", "salaries");
    gamma.getDisk().setPermissions("salaries", Permissions.of(Permissions.OWNER_ONLY));

    startGamma();

    assertThat(alpha.getDisk().statPath(findPath(alpha, "salaries")).permissions().isOwnerOnly())
        .isTrue();
  }

  @Test
  void deleteWhileTheIndexIsMissingIsPublished() throws IOException {
    writeFiles(alpha, Map.of("deleted", "1", "kept", "2"));
    loseIndex();
    gamma.getDisk().deleteFile("deleted");

    startGamma();

    assertEverywhere(Map.of("kept", "2"));
  }

  @Test
  void deleteAfterAnOfflineSaveOfAFormerlyIgnoredFileIsPublished() throws IOException {
    writeAndSync(alpha, "plan", "first");
    writeAndSync(alpha, ".fletteignore", "plan\n");
    runFor(5);
    gamma.setIsolated(true);
    gamma.getNode().crashNode();
    gamma.writeText(".fletteignore", "");
    gamma.startProcess();
    gamma.writeText("plan", "second");
    runFor(30);
    gamma.getDisk().deleteFile("plan");
    runFor(5);

    gamma.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(Map.of(".fletteignore", ""));
  }

  @Test
  void newFileAtANameThatWasVacatedDuringTheRebuildIsNoEdit() throws IOException {
    writeFiles(alpha, Map.of("plan.dwg", "first", "e/".repeat(250) + "file", "file"));
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(400), Duration.ofMillis(400)));
    gamma.startProcess();
    runFor(15);
    gamma.writeText("plan.dwg", "second");
    waitUntil(() -> containsText(alpha, "second"));
    // A move by copy has no inode that pairs its halves.
    gamma.writeText("plan.old", "second");
    gamma.getDisk().deleteFile("plan.dwg");
    runFor(10);
    alpha.getDisk().renamePath("plan.dwg", "site.dwg");
    alpha.awaitAcknowledged();
    runFor(50);

    assertThat(gamma.isAdopting()).isTrue();
    gamma.writeText("plan.dwg", "unrelated");
    syncAfterDelay();

    assertThat(alpha.readAllTexts())
        .containsEntry("site.dwg", "second")
        .containsEntry("plan.old", "second")
        .containsEntry("plan.dwg", "unrelated");
  }

  @Test
  void collectedVersionThatArrivedWithoutARecordDoesNotReturn() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "kept", "kept");
    runFor(5);
    alpha.writeText("plan", "first");
    waitUntil(() -> containsText(gamma, "first"));
    gamma.getNode().wipeStores();
    alpha.getDisk().deleteFile("plan");
    runFor(120);

    startGamma();

    assertEverywhere(Map.of("kept", "kept"));
  }

  @Test
  void overwrittenOfflineSaveReachesTheHistoryAfterALostIndex() throws IOException {
    setPaused(gamma, true);
    gamma.writeText("plan", "first");
    runFor(5);
    gamma.writeText("plan", "second");
    loseIndex();

    startGamma();

    assertThat(gamma.listOrphanPaths()).isEmpty();
    assertThat(
            alpha
                .awaitResult(() ->
                    alpha.getProgram().getHistory(SimulatedCluster.FOLDER).readHistory("plan", 10))
                .versions())
        .as("versions in the history")
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void locklessSaveConflictsOnlyWithAnUnreadVersion(boolean isReloaded) throws IOException {
    writeAndSync(alpha, "facade.psd", "first");
    var _ = FileOperations.readAll(gamma.getDisk(), "facade.psd");
    writeAndSync(alpha, "facade.psd", "second");
    if (isReloaded) {
      var _ = FileOperations.readAll(gamma.getDisk(), "facade.psd");
    }
    loseIndex();
    gamma.writeText("facade.psd", "third");

    startGamma();

    if (isReloaded) {
      assertEverywhere(Map.of("facade.psd", "third"));
    } else {
      assertConflictEverywhere("facade.psd", "second", "third");
    }
  }

  @Test
  void offlineSavesOfAFileThatIsDeletedWithoutAnIndexReachTheHistory() throws IOException {
    queueTwoSaves();
    loseIndex();
    gamma.getDisk().deleteFile("plan");

    startGamma();

    assertEverywhere(Map.of());
    assertThat(readHistoryTexts("plan")).containsExactly("first", "second", "third");
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 3600})
  void publishedSavesInARestoredSpoolDoNotReturn(int retentionSeconds) throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(retentionSeconds)),
        FileSystemProfile.LINUX);
    queueTwoSaves();
    Backup backup = takeBackup();
    setPaused(gamma, false);
    syncAfterDelay();
    writeAndSync(alpha, "plan", "fourth");
    runFor(120);
    loseIndex();
    for (Map.Entry<String, byte[]> file : backup.files().entrySet()) {
      if (file.getKey().startsWith(".flette/files/")
          || file.getKey().equals(RecoveryJournal.PATH)) {
        gamma.getDisk().writeFile(file.getKey(), file.getValue());
      }
    }
    alpha.getDisk().deleteFile("plan");

    startGamma();

    assertEverywhere(Map.of());
  }

  @Test
  void recoveredSavesSurviveAPowerLossAtAnyStepOfTheRecovery() throws IOException {
    for (int step = 1; step <= 60; step++) {
      startCluster(step, SERVER_COUNT, FileSystemProfile.LINUX);
      queueTwoSaves();
      loseIndex();
      gamma.startProcess();
      losePowerAtStep(gamma, step);
      runFor(10);
      gamma.getNode().setOperationHook(OperationHook.NONE);
      gamma.restartProcess();
      cluster.awaitSynced();

      assertThat(
              alpha
                  .awaitResult(() ->
                      alpha
                          .getProgram()
                          .getHistory(SimulatedCluster.FOLDER)
                          .readHistory("plan", 10))
                  .versions())
          .as("versions after a power loss at step %d", step)
          .hasSize(3);
      assertEverywhere(Map.of("plan", "third"));
    }
  }

  @Test
  void copyWithoutPermissionsLiftsNoRestrictionAfterALostIndex() throws IOException {
    alpha.writeText("salaries", "salaries");
    alpha.getDisk().setPermissions("salaries", Permissions.of(Permissions.OWNER_ONLY));
    syncAfterDelay();
    restoreBackup(takeBackup());
    loseIndex();

    startGamma();

    assertThat(alpha.getDisk().statPath("salaries").permissions().isOwnerOnly()).isTrue();
  }

  /**
   * It cannot be told from a file that an aborted restore truncated; see
   * journal/bugs/edit-before-rebuild.md.
   */
  @Test
  void fileThatIsEmptiedWhileTheIndexIsMissingReplacesItsPredecessor() throws IOException {
    writeAndSync(alpha, "plan", "first");
    loseIndex();
    gamma.writeText("plan", "");

    startGamma();

    assertEverywhere(Map.of("plan", ""));
  }

  private void queueTwoSaves() throws IOException {
    writeAndSync(alpha, "plan", "first");
    setPaused(gamma, true);
    for (String text : List.of("second", "third")) {
      runFor(5);
      gamma.writeText("plan", text);
    }
  }

  private Backup takeBackup() throws IOException {
    runFor(5);
    return new Backup(BackupScenarioTest.readFiles(gamma), gamma.getNode().takeSnapshot());
  }

  /** Restores with a tool that keeps no timestamp. */
  private void restoreBackup(Backup backup) throws IOException {
    runFor(5);
    gamma.getNode().restoreStores(backup.state());
    gamma.getDisk().replaceRoot();
    for (Map.Entry<String, byte[]> file : backup.files().entrySet()) {
      gamma.getDisk().writeFile(file.getKey(), file.getValue());
    }
    runFor(5);
  }

  private void loseIndex() {
    runFor(5);
    gamma.getNode().wipeStores();
  }

  private void startGamma() throws IOException {
    runFor(5);
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();
  }
}
