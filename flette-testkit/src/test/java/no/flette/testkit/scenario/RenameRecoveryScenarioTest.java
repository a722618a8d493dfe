package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.WatcherFaults;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rename that cannot be published as a move still reaches every device. */
class RenameRecoveryScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void fileReplacesItsOwnDirectory() throws IOException {
    writeAndSync(alpha, "plan/a.dwg", "text");
    runFor(5);
    alpha.getDisk().renamePath("plan/a.dwg", "a.dwg");
    cluster.getWorld().runFor(Duration.ofMillis(500));
    alpha.getDisk().deleteRecursively("plan");
    alpha.getDisk().renamePath("a.dwg", "plan");
    assertEverywhere(Map.of("plan", "text"));
  }

  @Test
  void unpublishedMoveSurvivesALostIndexAndAConcurrentDelete() throws IOException {
    writeAndSync(alpha, "old/a.dwg", "text");
    runFor(5);
    alpha.setIsolated(true);
    alpha.getDisk().renamePath("old", "new");
    beta.getDisk().deleteRecursively("old");
    runFor(10);
    alpha.getNode().wipeStores();
    alpha.setIsolated(false);
    alpha.startProcess();
    assertEverywhere(Map.of("new/a.dwg", "text"));
  }

  @Test
  void directoryArrivesAtTheSourceOfASettlingRename() throws IOException {
    writeAndSync(alpha, "plan", "text");
    runFor(5);
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("plan");
    beta.writeText("plan/a.dwg", "child");
    runFor(5);
    alpha.getDisk().renamePath("plan", "renamed");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    setPaused(beta, false);
    runFor(20);
    assertEverywhere(Map.of("plan/a.dwg", "child", "renamed", "text"));
  }

  @Test
  void spooledSaveThatIsRemovedAfterTheRenameOfItsDirectoryDoesNotReturn() throws IOException {
    writeFiles(alpha, Map.of("old/kept", "kept"));
    alpha.setIsolated(true);
    runFor(60);
    alpha.writeText("old/removed", "removed");
    runFor(1);
    alpha.getDisk().renamePath("old", "new");
    alpha.getDisk().deleteFile("new/removed");
    runFor(5);
    alpha.setIsolated(false);
    cluster.awaitSynced();
    assertThat(listVersions(beta, "new/removed")).isNotEmpty();
    restartWithSelection(alpha, List.of(), List.of("new"));
    syncAfterDelay();
    assertThat(beta.readAllTexts()).containsOnlyKeys("new/kept");
  }

  @Test
  void staleScanOfADirectoryDoesNotUndoTheDeleteOfItsChild() throws IOException {
    writeFiles(alpha, Map.of("old/deleted", "deleted", "old/kept", "kept"));
    runFor(5);
    setPaused(beta, true);
    alpha.getDisk().renamePath("old", "new");
    runFor(5);
    hideFromOneScan(beta, "old");
    beta.getDisk().deleteFile("old/deleted");
    setPaused(beta, false);
    runFor(10);
    assertEverywhere(Map.of("new/kept", "kept"));
  }

  @Test
  void deleteOfAnEditedFileWaitsForItsBackupName() throws IOException {
    writeAndSync(alpha, "plan.dwg", "first");
    try (FileHandle file = alpha.getDisk().openFile("plan.dwg", FileSystem.OpenMode.READ_WRITE)) {
      file.writeBytes(0, ByteBuffer.wrap("second".getBytes(StandardCharsets.UTF_8)));
      alpha.getDisk().renamePath("plan.dwg", "plan.bak");
      runFor(5);
      assertThat(beta.readAllTexts()).isEqualTo(Map.of("plan.dwg", "first"));
    }
    assertEverywhere(Map.of("plan.bak", "second"));
  }

  @Test
  void filesReplaceEachOthersDirectories() throws IOException {
    writeFiles(alpha, Map.of("p/x.txt", "x", "q/y.txt", "y"));
    alpha.getDisk().renamePath("p/x.txt", "x.tmp");
    alpha.getDisk().deleteRecursively("p");
    alpha.getDisk().renamePath("q/y.txt", "p");
    alpha.getDisk().deleteRecursively("q");
    alpha.getDisk().renamePath("x.tmp", "q");
    assertEverywhere(Map.of("p", "y", "q", "x"));
  }

  @Test
  void editOfARenamedFileIsPublishedAfterTheRename() throws IOException {
    int fileCount = 2500;
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText("old/d" + index / 100 + "/f" + index, "");
    }
    writeAndSync(alpha, "plan", "first");
    runFor(3);
    setPaused(alpha, true);
    // The moves are published in path order, in three segments.
    alpha.getDisk().renamePath("old", "new");
    alpha.getDisk().renamePath("plan", "renamed");
    runFor(10);
    alpha.writeText("renamed", "second");
    runFor(3);
    setPaused(alpha, false);
    waitUntil(() -> beta.listEntries().containsKey("renamed"));
    alpha.getNode().crashNode();
    runFor(3);
    assertThat(listVersions(beta, "renamed")).anyMatch(entry -> entry.kind().equals("move"));
  }

  @Test
  void editFollowsAMoveIntoADirectoryThatHasReplacedAFile() throws IOException {
    writeFiles(alpha, Map.of("a.dwg", "first", "plans", "replaced"));
    runFor(3);
    alpha.setIsolated(true);
    runFor(60);
    alpha.getDisk().deleteFile("plans");
    alpha.getDisk().createDirectory("plans");
    alpha.getDisk().renamePath("a.dwg", "plans/a.dwg");
    beta.writeText("a.dwg", "second");
    runFor(60);
    alpha.setIsolated(false);
    assertEverywhere(Map.of("plans/a.dwg", "second"));
  }

  @Test
  void renameIsRecognizedWithoutInodesIfItsTargetIsScannedFirst() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeAndSync(alpha, "plans/old/a.dwg", "moved");
    runFor(3);
    setPaused(alpha, true);
    alpha.writeText("plans/old/b.dwg", "created");
    failNextOperation(beta, "plans/old");
    beta.getDisk().renamePath("plans/old", "new");
    runFor(5);
    setPaused(alpha, false);
    runFor(25);
    assertEverywhere(Map.of("new/a.dwg", "moved", "new/b.dwg", "created"));
  }

  @Test
  void staleScanOfABlockedTargetReleasesNoDelete() throws IOException {
    writeAndSync(alpha, "old/a.dwg", "text");
    alpha.writeText(".fletteignore", "*a*a*a*a*a*a*a");
    runFor(3);
    alpha.getDisk().renamePath("old/a.dwg", "new.dwg");
    runFor(3);
    hideFromOneScan(alpha, "new.dwg");
    runFor(10);
    assertThat(beta.readAllTexts()).containsKey("old/a.dwg");
  }

  @Test
  void editFollowsARenameWhoseProbeFailsOnce() throws IOException {
    writeAndSync(alpha, "old", "first");
    runFor(3);
    setPaused(beta, true);
    beta.writeText("old", "second");
    alpha.getDisk().renamePath("old", "new");
    cluster.getWorld().runFor(Duration.ofMillis(500));
    failNextOperation(alpha, "new");
    runFor(5);
    setPaused(beta, false);
    assertEverywhere(Map.of("new", "second"));
  }

  @Test
  void deletedDirectoryWithASpooledSaveIsNotTakenForARenamedEmptyOne() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    beta.getDisk().createDirectory("new-deleted");
    beta.getDisk().createDirectory("old");
    cluster.awaitSynced();
    beta.setIsolated(true);
    runFor(60);
    beta.writeText("new-deleted/a.dwg", "deleted");
    runFor(1);
    beta.getDisk().deleteRecursively("new-deleted");
    beta.getDisk().renamePath("old", "new");
    alpha.writeText("old/b.dwg", "created");
    runFor(3);
    beta.setIsolated(false);
    syncAfterDelay();
    assertEverywhere(Map.of("new/b.dwg", "created"));
  }

  @ParameterizedTest
  @CsvSource({"a.dwg, polled/a.dwg", "polled/a.dwg, a.dwg"})
  void editFollowsARenameWithOneUnwatchedDirectory(String source, String target)
      throws IOException {
    // The root and the private directory use up the watches.
    alpha.getDisk().setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 0, 2));
    writeFiles(beta, Map.of("polled/kept", "kept", source, "first"));
    runFor(3);
    setPaused(beta, true);
    beta.writeText(source, "second");
    alpha.getDisk().renamePath(source, target);
    runFor(15);
    setPaused(beta, false);
    assertEverywhere(Map.of("polled/kept", "kept", target, "second"));
  }

  @Test
  void renameThatUndoesAnInstalledMoveSurvivesAPowerLoss() throws IOException {
    writeAndSync(alpha, "old", "text");
    runFor(30);
    alpha.getDisk().renamePath("old", "new");
    waitUntil(() -> beta.listEntries().containsKey("new"));
    cluster.getWorld().runFor(Duration.ofMillis(200));
    beta.getDisk().runDurably(() -> beta.getDisk().renamePath("new", "old"));
    beta.getNode().losePower();
    cluster.startAll();
    assertEverywhere(Map.of("old", "text"));
  }

  @Test
  void renameOfADirectoryDoesNotMoveTheFileThatItHasReplaced() throws IOException {
    writeAndSync(alpha, "plan", "first");
    setPaused(alpha, true);
    alpha.getDisk().deleteFile("plan");
    alpha.writeText("plan/a.dwg", "child");
    runFor(3);
    alpha.getDisk().renamePath("plan", "renamed");
    beta.writeText("plan", "second");
    runFor(3);
    setPaused(alpha, false);
    assertEverywhere(Map.of("plan", "second", "renamed/a.dwg", "child"));
  }

  private static void failNextOperation(SimulatedDevice device, String failingPath) {
    device
        .getNode()
        .setOperationHook((_, _, path) -> {
          if (path.equals(failingPath)) {
            device.getNode().setOperationHook(OperationHook.NONE);
            throw new IOException("injected failure of " + failingPath);
          }
        });
  }

  /** Has the effect of a listing that was read before the creation of {@code hiddenPath}. */
  private void hideFromOneScan(SimulatedDevice device, String hiddenPath) throws IOException {
    SimulatedDisk disk = device.getDisk();
    AtomicBoolean isScanned = new AtomicBoolean();
    disk.renamePath(hiddenPath, ".flette/hidden");
    device
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (isScanned.getAndSet(operation == Operation.STAT && path.equals(hiddenPath))) {
            device.getNode().setOperationHook(OperationHook.NONE);
            disk.setWatcherFaults(
                new WatcherFaults(WatcherFaults.NONE.delay(), 0, 1, Integer.MAX_VALUE));
            disk.renamePath(".flette/hidden", hiddenPath);
          }
        });
    cluster.getWorld().runFor(Duration.ofMillis(100));
    disk.setWatcherFaults(WatcherFaults.NONE);
  }

  /** The seed decides which unsynced writes the power loss drops. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void saveIsSyncedAlthoughItsDirectoryIsRenamedAfterTheRead(int seed) throws IOException {
    startCluster(seed, 10, FileSystemProfile.LINUX);
    writeAndSync(alpha, "old/plan.dwg", "first");
    runFor(3);
    alpha
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.SYNC && path.startsWith("old")) {
            alpha.getNode().setOperationHook(OperationHook.NONE);
            alpha.getDisk().renamePath("old", "new");
          }
        });
    alpha.writeText("old/plan.dwg", "second");
    runFor(4);
    alpha.awaitAcknowledged();
    alpha.getNode().losePower();
    alpha.startProcess();

    assertEverywhere(Map.of("new/plan.dwg", "second"));
  }
}
