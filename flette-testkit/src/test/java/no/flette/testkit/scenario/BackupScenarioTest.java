package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.device.history.HistoryApi;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restored backups and damaged indexes are never taken for a user's changes (I10). */
class BackupScenarioTest extends BaseScenarioTest {
  private static final Map<String, String> CURRENT =
      Map.of("plan", "version 2", "new", "new", "same", "same");

  /** How the working copy of {@code beta} comes back. */
  enum Restore {
    ROLLBACK,
    COPY,
    OVERWRITE,
    ADD_MISSING
  }

  private SimulatedNode.Snapshot nodeImage;
  private SimulatedDisk.Snapshot diskImage;
  private Map<String, byte[]> backup;

  @BeforeEach
  void takeBackup() throws IOException {
    alpha.writeText("same", "same");
    alpha.writeText("obsolete", "obsolete");
    writeAndSync(alpha, "plan", "version 1");
    runFor(10);
    nodeImage = beta.getNode().takeSnapshot();
    diskImage = beta.getDisk().takeSnapshot();
    backup = readFiles(beta);
    alpha.writeText("new", "new");
    alpha.getDisk().deleteFile("obsolete");
    writeAndSync(alpha, "plan", "version 2");
    runFor(1);
  }

  @ParameterizedTest
  @EnumSource
  void stoppedDeviceCatchesUpAndPublishesItsOwnFile(Restore restore) throws IOException {
    beta.getNode().crashNode();
    restoreWorkingCopy(restore);
    beta.writeText("own", "own");
    beta.startProcess();
    assertEverywhere(Map.of("plan", "version 2", "new", "new", "same", "same", "own", "own"));
  }

  @ParameterizedTest
  @EnumSource
  void runningDeviceCatchesUpAndThenKeepsItsIndex(Restore restore) throws IOException {
    restoreWorkingCopy(restore);
    runFor(50);
    assertThat(beta.readAllTexts()).isEqualTo(CURRENT);
    assertEverywhere(CURRENT);
    assertOfflineDeleteIsPublished("same");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredStateRevivesNothing(boolean hasOlderFilesToo) throws IOException {
    beta.getNode().restoreStores(nodeImage);
    if (hasOlderFilesToo) {
      restoreWorkingCopy(Restore.OVERWRITE);
    }
    alpha.getDisk().deleteFile("new");
    writeAndSync(alpha, "plan", "version 3");
    beta.startProcess();
    assertEverywhere(Map.of("plan", "version 3", "same", "same"));
  }

  @Test
  void stateFromJustBeforeAnInstallRevivesNothing() throws IOException {
    for (int index = 0; index < 10; index++) {
      writeAndSync(alpha, "new", "burst " + index);
    }
    nodeImage = beta.getNode().takeSnapshot();
    writeAndSync(alpha, "new", "last");
    restoredStateRevivesNothing(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotFromJustBeforeACrashRevertsNothing(boolean isOwnSave) throws IOException {
    for (int index = 0; index < 10; index++) {
      writeAndSync(alpha, "plan", "burst " + index);
    }
    diskImage = beta.getDisk().takeSnapshot();
    writeAndSync(isOwnSave ? beta : alpha, "plan", "version 2");
    beta.getNode().crashNode();
    restoreWorkingCopy(Restore.ROLLBACK);
    beta.startProcess();
    assertEverywhere(CURRENT);
  }

  @Test
  void stateIsRecognizedAsOldAfterAPowerLossUndidTheRenames() throws IOException {
    beta.getNode().restoreStores(nodeImage);
    beta.getDisk().renamePath(findMarkerPath(readFiles(beta)), findMarkerPath(backup));
    restoredStateRevivesNothing(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void imageOfTheWholeDeviceRepeatsNoSave(boolean isSpooled) throws IOException {
    beta.setIsolated(true);
    runFor(60);
    beta.writeText("plan", "offline edit");
    beta.writeText("drafts/large", "x".repeat(2 << 20));
    runFor(isSpooled ? 5 : 0);
    beta.getNode().crashNode();
    nodeImage = beta.getNode().takeSnapshot();
    beta.setIsolated(false);
    beta.startProcess();
    cluster.awaitSynced();
    alpha.getDisk().deleteRecursively("drafts");
    writeAndSync(alpha, "plan", "version 2");

    beta.getNode().restoreSnapshot(nodeImage);
    beta.startProcess();

    assertEverywhere(CURRENT);
    assertThat(alpha.listEntries()).doesNotContainKey("drafts");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 20})
  void imageRepeatsNoSaveAtAnySpeedOfTheDisk(int workMillis) throws IOException {
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ZERO, Duration.ofMillis(workMillis)));
    imageOfTheWholeDeviceRepeatsNoSave(false);
  }

  @Test
  void snapshotFromBeforeAnInterruptedInstallDeletesNothing() throws IOException {
    diskImage = beta.getDisk().takeSnapshot();
    crashBefore(beta, Operation.RENAME, path -> path.startsWith(".flette/files/"));
    alpha.writeText("later", "later");
    waitUntil(() -> !beta.isRunning());
    restoreWorkingCopy(Restore.ROLLBACK);
    beta.startProcess();
    assertEverywhere(Map.of("plan", "version 2", "new", "new", "same", "same", "later", "later"));
  }

  @Test
  void rollbackDuringStagingAndACrashDeleteNothing() throws IOException {
    runFor(10);
    diskImage = beta.getDisk().takeSnapshot();
    AtomicBoolean isRolledBack = new AtomicBoolean();
    AtomicBoolean isJournaled = new AtomicBoolean();
    AtomicBoolean isStaged = new AtomicBoolean();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.SET_ATTRIBUTES && path.startsWith(".flette/files/")) {
            isStaged.set(true);
          } else if (isStaged.get()
              && path.endsWith("change-count")
              && !isRolledBack.getAndSet(true)) {
            restoreWorkingCopy(Restore.ROLLBACK);
          } else if (isRolledBack.get() && operation == Operation.STORE_SYNC) {
            isJournaled.set(true);
          } else if (isJournaled.get() && operation == Operation.LIST) {
            beta.getNode().setOperationHook(OperationHook.NONE);
            beta.getNode().crashNode();
          }
        });
    alpha.writeText("later", "later");
    waitUntil(() -> !beta.isRunning());
    assertThat(isJournaled).isTrue();
    beta.startProcess();
    assertEverywhere(Map.of("plan", "version 2", "new", "new", "same", "same", "later", "later"));
  }

  @Test
  void touchedStagedFileIsNoSave() throws IOException {
    crashBefore(beta, Operation.REPLACE, _ -> true);
    writeAndAcknowledge("version 3");
    waitUntil(() -> !beta.isRunning());
    writeAndAcknowledge("version 2");
    for (String path : readFiles(beta).keySet()) {
      backdateFile(path);
    }
    beta.startProcess();
    assertEverywhere(CURRENT);
  }

  @Test
  void partialCopyIsRecognizedWithoutChangeTimes() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeFiles(alpha, CURRENT);
    runFor(10);
    backup = readFiles(beta);
    backup.remove("plan");
    restoreWorkingCopy(Restore.COPY);
    runFor(50);
    assertEverywhere(CURRENT);
  }

  @Test
  void directoryOfALostRunStillReplacesAFile() throws IOException {
    writeAndSync(beta, "entry/lost", "lost");
    alpha.getDisk().deleteRecursively("entry");
    writeAndSync(alpha, "entry", "file");
    beta.getNode().restoreSnapshot(nodeImage);
    beta.startProcess();
    cluster.awaitSynced();
    beta.getNode().shiftWallClock(Duration.ofHours(-1));
    beta.getDisk().deleteFile("entry");
    writeAndSync(beta, "entry/own", "own");
    assertThat(alpha.readAllTexts()).containsEntry("entry/own", "own").doesNotContainValue("file");
  }

  @Test
  void touchOfThePrivateFilesIsNoRestore() throws IOException {
    beta.getNode().crashNode();
    for (String path : readFiles(beta).keySet()) {
      backdateFile(path);
    }
    assertOfflineDeleteIsPublished("same");
  }

  @Test
  void backupWithoutTheMarkerIsARestore() throws IOException {
    beta.getNode().crashNode();
    restoreWorkingCopy(Restore.ROLLBACK);
    for (String path : backup.keySet()) {
      if (path.startsWith(".flette/root-")) {
        beta.getDisk().deleteFile(path);
      }
    }
    beta.startProcess();
    assertEverywhere(CURRENT);
  }

  /** A backup of a busy folder misses the marker, which is renamed after its listing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupWithoutTheMarkerIsARestoreInPlace(boolean isRunning) throws IOException {
    backup.keySet().removeIf(path -> path.startsWith(".flette/root-"));
    restoreWorkingCopy(Restore.OVERWRITE);
    if (!isRunning) {
      beta.restartProcess();
    }
    runFor(20);
    assertEverywhere(CURRENT);
  }

  @Test
  void backupThatReadTheFilesBeforeTheMarkerRevertsNothing() throws IOException {
    beta.getNode().crashNode();
    backup.keySet().removeIf(BackupScenarioTest::isPrivate);
    Map<String, byte[]> later = readFiles(beta);
    later.keySet().removeIf(path -> !isPrivate(path));
    backup.putAll(later);
    restoreWorkingCopy(Restore.COPY);
    beta.startProcess();
    assertEverywhere(CURRENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowRestoreIntoARunningFolderRevertsNothing(boolean isMarkerFirst) throws IOException {
    List<String> paths = new ArrayList<>(backup.keySet());
    for (String path : isMarkerFirst ? paths : paths.reversed()) {
      beta.getDisk().writeFile(path, backup.get(path));
      backdateFile(path);
      runFor(isMarkerFirst || !isPrivate(path) ? 1 : 0);
    }
    runFor(20);
    assertEverywhere(CURRENT);
  }

  @Test
  void oldBytesWithoutASignOfARestoreAreAnEdit() throws IOException {
    beta.writeText("plan", "version 1");
    backdateFile("plan");
    assertEverywhere(Map.of("plan", "version 1", "new", "new", "same", "same"));
  }

  @Test
  void spooledSaveSurvivesARestoreOverIt() throws IOException {
    setPaused(beta, true);
    beta.writeText("plan", "offline edit");
    runFor(5);
    restoreWorkingCopy(Restore.OVERWRITE);
    runFor(20);
    setPaused(beta, false);
    assertEverywhere(Map.of("plan", "offline edit", "new", "new", "same", "same"));
  }

  @Test
  void markerOfAnotherFolderIsNoRestore() throws IOException {
    beta.getDisk().writeFile(".flette/root-v1-0-0", new byte[0]);
    assertOfflineDeleteIsPublished("same");
    assertThat(beta.getDisk().listNames(".flette"))
        .filteredOn(name -> name.startsWith("root-"))
        .hasSize(1);
  }

  @Test
  void powerLossAtEveryStepOfARotationKeepsTheIndex() throws IOException {
    for (int step = 1; step <= 30; step++) {
      writeAndSync(alpha, "deleted", "step " + step);
      runFor(10);
      losePowerAtStep(beta, step);
      writeAndAcknowledge("step " + step);
      runFor(5);
      beta.getNode().setOperationHook(OperationHook.NONE);
      assertOfflineDeleteIsPublished("deleted");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedIndexIsRecoveredWithItsSpooledSaves(boolean isRunning) throws IOException {
    setPaused(beta, true);
    for (String text : List.of("first", "second")) {
      beta.writeText("own", text);
      runFor(5);
    }
    beta.getNode().damageStores();
    if (!isRunning) {
      beta.restartProcess();
    }
    beta.writeText("other", "other");
    runFor(5);
    assertThat(beta.getProgram().getStatus().isPaused()).isTrue();
    assertThat(beta.isAdopting()).isFalse();
    alpha.getDisk().deleteFile("new");
    writeAndAcknowledge("version 3");

    setPaused(beta, false);

    assertEverywhere(
        Map.of("plan", "version 3", "same", "same", "own", "second", "other", "other"));
    assertThat(
            alpha
                .awaitResult(() ->
                    alpha.getProgram().getHistory(SimulatedCluster.FOLDER).readHistory("own", 10))
                .versions())
        .extracting(HistoryApi.HistoryEntry::size)
        .containsExactly(6L, 5L);
  }

  private void writeAndAcknowledge(String text) throws IOException {
    alpha.writeText("plan", text);
    alpha.awaitAcknowledged();
  }

  /** A rebuilt index would download the file again. */
  private void assertOfflineDeleteIsPublished(String path) throws IOException {
    beta.getNode().crashNode();
    beta.getDisk().deleteFile(path);
    beta.startProcess();
    cluster.awaitSynced();
    assertThat(alpha.listEntries()).doesNotContainKey(path);
  }

  private void restoreWorkingCopy(Restore restore) throws IOException {
    SimulatedDisk disk = beta.getDisk();
    if (restore == Restore.ROLLBACK) {
      disk.restoreSnapshot(diskImage);
      return;
    }
    if (restore == Restore.COPY) {
      disk.replaceRoot();
    }
    for (Map.Entry<String, byte[]> file : backup.entrySet()) {
      if (restore != Restore.ADD_MISSING || disk.statPath(file.getKey()) == null) {
        disk.writeFile(file.getKey(), file.getValue());
      }
    }
  }

  private void backdateFile(String path) throws IOException {
    try (FileHandle file = beta.getDisk().openFile(path, FileSystem.OpenMode.READ_WRITE)) {
      file.setAttributes(1_000_000_000, false);
    }
  }

  static Map<String, byte[]> readFiles(SimulatedDevice device) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    for (Map.Entry<String, FileStat> entry : device.getDisk().listRecursively().entrySet()) {
      if (entry.getValue().type() == FileStat.Type.FILE) {
        files.put(entry.getKey(), device.getDisk().readFile(entry.getKey()));
      }
    }
    return files;
  }

  private static String findMarkerPath(Map<String, byte[]> files) {
    return files.keySet().stream()
        .filter(path -> path.startsWith(".flette/root-"))
        .findAny()
        .orElseThrow();
  }

  private static boolean isPrivate(String path) {
    return path.startsWith(".flette/");
  }
}
