package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The user of {@code gamma} renames a directory that no index describes. */
class UnrecordedRenameScenarioTest extends BaseScenarioTest {
  private static final Map<String, String> OLD_FILES =
      Map.of("replaced", "old", "deleted", "deleted", "kept", "kept", "sub/deep", "deep");

  private static final Map<String, String> NEW_FILES =
      Map.of("replaced", "new", "later/added", "added", "kept", "kept", "sub/deep", "deep");

  enum Fault {
    RESTORED_BACKUP,
    LOST_INDEX
  }

  @ParameterizedTest
  @CsvSource({
    "RESTORED_BACKUP, Final, 3600, 0",
    "RESTORED_BACKUP, Final, 8, 0",
    "RESTORED_BACKUP, Final, 3600, 200",
    "RESTORED_BACKUP, Archive/Draft, 3600, 0",
    "LOST_INDEX, Final, 3600, 0",
    "LOST_INDEX, Final, 8, 200"
  })
  void renameRevivesNoReplacedOrDeletedVersion(
      Fault fault, String target, int retentionSeconds, int workMillis) throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(retentionSeconds)),
        FileSystemProfile.LINUX);
    makeGammaOutdated(fault);
    runFor(120);
    if (target.contains("/")) {
      gamma.getDisk().createDirectories("Archive");
    }
    gamma.getDisk().renamePath("Draft", target);
    Duration workDelay = Duration.ofMillis(workMillis);
    gamma.getNode().setWorkDelay(DelayRange.of(workDelay, workDelay));

    startGamma();

    assertEverywhere(addPrefix(target, NEW_FILES));
    assertNoDeviceHasTheOldName();
  }

  @ParameterizedTest
  @CsvSource({
    "RESTORED_BACKUP, Draft, false",
    "LOST_INDEX, Draft, false",
    "RESTORED_BACKUP, Draft 2, false",
    "RESTORED_BACKUP, Draft, true"
  })
  void oldNameThatTheRebuildHasDownloadedIsRemoved(
      Fault fault, String gridName, boolean restartsDevice) throws IOException {
    // The first scan needs 20 s for this tree.
    String deepPath = "e/".repeat(100) + "file";
    writeAndSync(alpha, deepPath, "file");
    makeGammaOutdated(fault);
    if (!gridName.equals("Draft")) {
      alpha.getDisk().renamePath("Draft", gridName);
      runFor(10);
    }
    gamma.getDisk().renamePath("Draft", "Final");
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(200), Duration.ofMillis(200)));
    gamma.startProcess();
    waitUntil(() -> containsText(gamma, "added") && containsText(gamma, "new"));
    assertThat(gamma.listEntries()).containsKey(gridName + "/later/added");
    if (restartsDevice) {
      gamma.restartProcess();
    }

    syncAfterDelay();

    Map<String, String> expected = addPrefix("Final", NEW_FILES);
    expected.put(deepPath, "file");
    assertEverywhere(expected);
    assertNoDeviceHasTheOldName();
  }

  @ParameterizedTest
  @CsvSource({
    "RESTORED_BACKUP, true, 0",
    "RESTORED_BACKUP, true, 200",
    "RESTORED_BACKUP, false, 0",
    "LOST_INDEX, true, 0",
    "LOST_INDEX, true, 200",
    "LOST_INDEX, false, 200"
  })
  void newDirectoryAtTheOldNameGetsNoRenamedFile(Fault fault, boolean hasFile, int workMillis)
      throws IOException {
    String deepPath = "e/".repeat(100) + "file";
    writeAndSync(alpha, deepPath, "file");
    makeGammaOutdated(fault);
    gamma.getDisk().renamePath("Draft", "Final");
    gamma.getDisk().createDirectories("Draft");
    Map<String, String> expected = addPrefix("Final", NEW_FILES);
    expected.put(deepPath, "file");
    if (hasFile) {
      gamma.writeText("Draft/next", "next");
      expected.put("Draft/next", "next");
    }

    Duration workDelay = Duration.ofMillis(workMillis);
    gamma.getNode().setWorkDelay(DelayRange.of(workDelay, workDelay));
    startGamma();

    assertEverywhere(expected);
    assertThat(alpha.listEntries()).containsKey("Draft").doesNotContainKey("Draft/sub");
  }

  @ParameterizedTest
  @EnumSource
  void newDirectoryMayReuseTheNameOfASubdirectory(Fault fault) throws IOException {
    makeGammaOutdated(fault);
    gamma.getDisk().renamePath("Draft", "Final");
    gamma.writeText("Draft/sub/next", "next");
    startGamma();

    Map<String, String> expected = addPrefix("Final", NEW_FILES);
    expected.put("Draft/sub/next", "next");
    assertEverywhere(expected);
  }

  @ParameterizedTest
  @EnumSource
  void renameFollowsAColleaguesRename(Fault fault) throws IOException {
    makeGammaOutdated(fault);
    alpha.getDisk().renamePath("Draft", "Issued");
    runFor(10);
    gamma.getDisk().renamePath("Draft", "Final");

    startGamma();

    assertEverywhere(addPrefix("Final", NEW_FILES));
  }

  @ParameterizedTest
  @EnumSource
  void editInTheRenamedDirectoryReplacesOnlyItsPredecessor(Fault fault) throws IOException {
    makeGammaOutdated(fault);
    gamma.getDisk().renamePath("Draft", "Final");
    gamma.writeText("Final/kept", "edited");
    gamma.writeText("Final/replaced", "concurrent");

    startGamma();

    assertConflictEverywhere("Final/replaced", "new", "concurrent", "edited", "added", "deep");
    assertThat(alpha.readText("Final/kept")).isEqualTo("edited");
  }

  @ParameterizedTest
  @EnumSource
  void copyOfAPresentDirectoryIsNoRename(Fault fault) throws IOException {
    makeGammaOutdated(fault);
    writeTexts(gamma, addPrefix("Copy", OLD_FILES));

    startGamma();

    Map<String, String> expected = addPrefix("Draft", NEW_FILES);
    expected.putAll(addPrefix("Copy", OLD_FILES));
    assertEverywhere(expected);
  }

  @ParameterizedTest
  @EnumSource
  void directoryWithOneEqualFileIsNoRenameOfAMissingOne(Fault fault) throws IOException {
    makeGammaOutdated(fault);
    gamma.getDisk().deleteRecursively("Draft");
    gamma.writeText("Other/kept", "kept");

    startGamma();

    Map<String, String> expected = addPrefix("Draft", NEW_FILES);
    expected.put("Other/kept", "kept");
    assertEverywhere(expected);
  }

  @Test
  void powerLossAtAnyStepOfTheRebuildLeavesOneName() throws IOException {
    for (int step = 1; step <= 240; step += 3) {
      startCluster(step, SERVER_COUNT, FileSystemProfile.LINUX);
      makeGammaOutdated(Fault.LOST_INDEX);
      gamma.getDisk().runDurably(() -> gamma.getDisk().renamePath("Draft", "Final"));
      runFor(40);
      gamma.startProcess();
      losePowerAtStep(gamma, step);
      runFor(10);
      gamma.getNode().setOperationHook(OperationHook.NONE);
      gamma.restartProcess();
      syncAfterDelay();

      assertThat(alpha.readAllTexts())
          .as("files after a power loss at step %d", step)
          .isEqualTo(addPrefix("Final", NEW_FILES));
      assertThat(gamma.readAllTexts().values())
          .containsExactlyInAnyOrderElementsOf(alpha.readAllTexts().values());
    }
  }

  /** The backup has the queued changes, or precedes them. */
  @ParameterizedTest
  @CsvSource({
    "false, false, Final",
    "true, false, Final",
    "true, true, Final",
    "true, true, Draft"
  })
  void queuedChangesFollowTheRename(boolean isQueuedInBackup, boolean replacesRoot, String name)
      throws IOException {
    writeFiles(alpha, addPrefix("Draft", OLD_FILES));
    runFor(5);
    Map<String, byte[]> backup = BackupScenarioTest.readFiles(gamma);
    gamma.setIsolated(true);
    gamma.writeText("Draft/replaced", "new");
    gamma.writeText("Draft/later/added", "added");
    gamma.getDisk().deleteFile("Draft/deleted");
    runFor(60);
    SimulatedDisk.Snapshot image = gamma.getDisk().takeSnapshot();
    backup = isQueuedInBackup ? BackupScenarioTest.readFiles(gamma) : backup;
    gamma.restartProcess();
    runFor(5);
    gamma.getNode().crashNode();
    if (replacesRoot) {
      gamma.getDisk().restoreSnapshot(image);
    }
    for (Map.Entry<String, byte[]> file :
        (replacesRoot ? Map.<String, byte[]>of() : backup).entrySet()) {
      gamma.getDisk().writeFile(file.getKey(), file.getValue());
    }
    if (!name.equals("Draft")) {
      gamma.getDisk().renamePath("Draft", name);
    }
    gamma.setIsolated(false);

    startGamma();

    assertEverywhere(addPrefix(name, NEW_FILES));
  }

  /** Leaves {@code gamma} stopped with the old files in "Draft", and the grid with the new ones. */
  private void makeGammaOutdated(Fault fault) throws IOException {
    writeFiles(alpha, addPrefix("Draft", OLD_FILES));
    runFor(5);
    Map<String, byte[]> backupFiles = BackupScenarioTest.readFiles(gamma);
    SimulatedNode.Snapshot backupState = gamma.getNode().takeSnapshot();
    if (fault == Fault.LOST_INDEX) {
      gamma.wipeIndexOfCopiedRoot();
    }
    alpha.writeText("Draft/replaced", "new");
    alpha.writeText("Draft/later/added", "added");
    alpha.getDisk().deleteFile("Draft/deleted");
    runFor(10);
    if (fault == Fault.RESTORED_BACKUP) {
      gamma.getNode().restoreStores(backupState);
      gamma.getDisk().replaceRoot();
      for (Map.Entry<String, byte[]> file : backupFiles.entrySet()) {
        gamma.getDisk().writeFile(file.getKey(), file.getValue());
      }
    }
    runFor(5);
  }

  private void assertNoDeviceHasTheOldName() throws IOException {
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries().keySet()).noneMatch(path -> path.startsWith("Draft"));
    }
  }

  private void startGamma() throws IOException {
    runFor(5);
    gamma.startProcess();
    syncAfterDelay();
  }

  private static void writeTexts(SimulatedDevice device, Map<String, String> textsByPath)
      throws IOException {
    for (Map.Entry<String, String> file : textsByPath.entrySet()) {
      device.writeText(file.getKey(), file.getValue());
    }
  }

  private static Map<String, String> addPrefix(String directory, Map<String, String> textsByPath) {
    Map<String, String> prefixed = new TreeMap<>();
    textsByPath.forEach((path, text) -> prefixed.put(directory + "/" + path, text));
    return prefixed;
  }
}
