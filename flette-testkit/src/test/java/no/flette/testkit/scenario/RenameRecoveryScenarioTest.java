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
import org.junit.jupiter.params.provider.ValueSource;

/** A rename that cannot be published as a move still reaches every device. */
class RenameRecoveryScenarioTest extends BaseScenarioTest {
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
    writeAndSync(alpha, "old/kept", "kept");
    alpha.setIsolated(true);
    runFor(60);
    alpha.writeText("old/removed", "removed");
    runFor(1);
    alpha.getDisk().renamePath("old", "new");
    alpha.getDisk().deleteFile("new/removed");
    runFor(5);
    alpha.setIsolated(false);
    cluster.awaitSynced();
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
    beta.getDisk().deleteFile("renamed");
    beta.awaitAcknowledged();
    cluster.startAll();
    cluster.awaitSynced();
    assertThat(gamma.listEntries()).doesNotContainKey("renamed");
  }

  /** Has the effect of a listing that was read before the installation of {@code directory}. */
  private void hideFromOneScan(SimulatedDevice device, String directory) throws IOException {
    SimulatedDisk disk = device.getDisk();
    AtomicBoolean isScanned = new AtomicBoolean();
    disk.renamePath(directory, ".flette/hidden");
    device
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (isScanned.getAndSet(operation == Operation.STAT && path.equals(directory))) {
            device.getNode().setOperationHook(OperationHook.NONE);
            disk.setWatcherFaults(
                new WatcherFaults(WatcherFaults.NONE.delay(), 0, 1, Integer.MAX_VALUE));
            disk.renamePath(".flette/hidden", directory);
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
