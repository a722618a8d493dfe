package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.device.DeviceConfig;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.WatcherFaults;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Minimal forms of the interleavings in which the seeded simulator found bugs. */
class RaceScenarioTest extends BaseScenarioTest {
  private static final WatcherFaults SLOW_WATCHER =
      new WatcherFaults(
          DelayRange.of(Duration.ofSeconds(1), Duration.ofSeconds(1)), 0, 0, Integer.MAX_VALUE);

  @Test
  void deletedConflictCopyDoesNotReturnAsMainFile() throws IOException {
    createConflict("plan.dwg");
    String copy = findPath(alpha, "from beta");
    alpha.getDisk().deleteFile("plan.dwg");
    cluster.getWorld().runFor(Duration.ofMillis(200));
    alpha.getDisk().deleteFile(copy);
    assertEverywhere(Map.of());
  }

  @Test
  void conflictCopyDeletedDuringItsPromotionIsAConcurrentResolution() throws IOException {
    createConflict("plan.dwg");
    String copy = findPath(alpha, "from beta");
    alpha
        .getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.SET_ATTRIBUTES) {
            alpha.getNode().setOperationHook(OperationHook.NONE);
            alpha.getDisk().setWatcherFaults(SLOW_WATCHER);
            alpha.getDisk().deleteFile(copy);
          }
        });
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    runFor(10);
    assertConflictEverywhere("plan.dwg", "from alpha", "from beta");
  }

  @Test
  void clockJumpDoesNotPublishHalfWrittenFile() throws IOException {
    writeAndSync(alpha, "plan.dwg", "original");
    try (FileHandle file = alpha.getDisk().openFile("plan.dwg", OpenMode.READ_WRITE)) {
      file.writeBytes(0, ByteBuffer.wrap("REPL".getBytes(UTF_8)));
      alpha.getNode().shiftWallClock(Duration.ofDays(-100));
      runFor(5);
      assertThat(beta.readText("plan.dwg")).isEqualTo("original");
      file.writeBytes(4, ByteBuffer.wrap("ACED".getBytes(UTF_8)));
    }
    assertEverywhere(Map.of("plan.dwg", "REPLACED"));
  }

  @Test
  void saveThatStartsDuringSwapBecomesConflict() throws IOException {
    writeAndSync(alpha, "plan.dwg", "original");
    List<FileHandle> handles = new ArrayList<>();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.REPLACE && handles.isEmpty()) {
            handles.add(beta.getDisk().openFile(path, OpenMode.READ_WRITE));
          }
        });
    alpha.writeText("plan.dwg", "from alpha");
    runFor(2);
    try (FileHandle file = handles.getFirst()) {
      file.writeBytes(0, ByteBuffer.wrap("from beta".getBytes(UTF_8)));
    }
    runFor(20);
    assertConflictEverywhere("plan.dwg", "from alpha", "from beta");
  }

  @Test
  void directoryRemovedAfterInterruptedInstallStaysRemoved() throws IOException {
    alpha.getDisk().createDirectory("empty");
    waitUntil(() -> beta.listEntries().containsKey("empty"));
    beta.getNode().crashNode();
    beta.getDisk().deleteDirectory("empty");
    beta.startProcess();
    cluster.awaitSynced();
    assertThat(alpha.listEntries()).isEmpty();
  }

  @Test
  void listingFindsDeleteOfFileWhoseInstallIsNotRecordedYet() throws IOException {
    // Uneven workers let the scan after an overflow finish before the swap's result.
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ZERO, Duration.ofMillis(200)));
    for (int attempt = 0; attempt < 100; attempt++) {
      String path = "plan" + attempt + ".dwg";
      alpha.writeText(path, "original");
      waitUntil(() -> beta.listEntries().containsKey(path));
      beta.getDisk()
          .setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 1, 0, Integer.MAX_VALUE));
      beta.getDisk().deleteFile(path);
      cluster.getWorld().runFor(Duration.ofMillis(5));
      beta.getDisk().setWatcherFaults(WatcherFaults.NONE);
      beta.awaitResult(beta.getProgram()::awaitAcknowledged);
      alpha.awaitResult(alpha.getProgram()::awaitSynced);
      assertThat(alpha.listEntries()).isEmpty();
    }
  }

  @Test
  void restartWithSpooledSaveFinishesAdoption() throws IOException {
    alpha.setIsolated(true);
    alpha.wipeIndexOfCopiedRoot();
    alpha.writeText("old.txt", "old");
    alpha.startProcess();
    runFor(2);
    alpha.writeText("new.txt", "new");
    runFor(2);
    alpha.restartProcess();
    alpha.setIsolated(false);
    assertEverywhere(Map.of("old.txt", "old", "new.txt", "new"));
  }

  @Test
  void removedUnreadableDirectoryIsNoLongerBlocked() throws IOException {
    alpha.getDisk().createDirectory("d");
    cluster.awaitSynced();
    alpha.getDisk().makeUnreadable("d");
    waitUntil(() -> alpha.getFolderStatus().blockedCount() > 0);
    // Without events, the installer removes the directory before a scan lists it again.
    alpha
        .getDisk()
        .setWatcherFaults(new WatcherFaults(SLOW_WATCHER.delay(), 0, 1, Integer.MAX_VALUE));
    alpha.getDisk().makeAllReadable();
    beta.getDisk().deleteDirectory("d");
    waitUntil(() -> alpha.getFolderStatus().blockedCount() == 0);
    assertEverywhere(Map.of());
  }

  @Test
  void acknowledgementCoversSaveThatInstallerFoundFirst() throws IOException {
    // Slow and uneven workers let the installer's scan finish before the watcher's.
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ZERO, Duration.ofMillis(20)));
    cluster
        .getWorld()
        .getNetwork()
        .setLatency(DelayRange.of(Duration.ofMillis(20), Duration.ofMillis(20)));
    for (int attempt = 0; attempt < 40; attempt++) {
      String path = "plan" + attempt + ".dwg";
      String text = "from beta " + attempt;
      writeAndSync(alpha, path, "original");
      runFor(1);
      saveDuringInstallAndIsolate(path, text);
      waitUntil(() -> containsText(alpha, text));
      beta.setIsolated(false);
    }
  }

  /**
   * Saves on {@code beta} while it installs a concurrent edit, and isolates it once acknowledged.
   */
  private void saveDuringInstallAndIsolate(String path, String text) throws IOException {
    List<CompletableFuture<Void>> waits = new ArrayList<>();
    beta.getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.SYNC && waits.isEmpty()) {
            beta.writeText(path, text);
            waits.add(beta.getProgram().awaitAcknowledged());
          }
        });
    alpha.writeText(path, "from alpha");
    waitUntil(() -> !waits.isEmpty() && waits.getFirst().isDone());
    beta.setIsolated(true);
  }

  @Test
  void failedIndexCommitStopsDeviceEvenInsideCommand() throws IOException {
    createConflict("plan.dwg");
    runFor(5);
    alpha.getNode().setExpectedExit(UncheckedIOException.class::isInstance);
    failOnce(alpha, Operation.STORE_COMMIT, "");
    var _ = alpha.getProgram().resolveConflict(SimulatedCluster.FOLDER, "plan.dwg", "plan.dwg");
    waitUntil(() -> !alpha.isRunning());
    alpha.startProcess();
    assertConflictEverywhere("plan.dwg", "from alpha", "from beta");
  }

  @Test
  void newFileWhoseDirectoryIsRenamedDuringUploadIsDeleted() throws IOException {
    writeAndSync(alpha, "d/old.txt", "old");
    cluster
        .getWorld()
        .getNetwork()
        .setLatency(DelayRange.of(Duration.ofMillis(100), Duration.ofMillis(100)));
    alpha.writeText("d/new.txt", "new");
    cluster.getWorld().runFor(Duration.ofMillis(50));
    alpha.getDisk().renamePath("d", "e");
    alpha.awaitAcknowledged();
    alpha.setIsolated(true);
    beta.awaitSynced();
    assertThat(beta.readAllTexts()).containsOnlyKeys("e/new.txt", "e/old.txt");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new.txt", "d/new.txt"})
  void newFileWhoseDeleteEventIsLostDuringUploadIsDeleted(String path) throws IOException {
    cluster
        .getWorld()
        .getNetwork()
        .setLatency(DelayRange.of(Duration.ofMillis(100), Duration.ofMillis(100)));
    alpha.writeText(path, "new");
    alpha.getNode().setPaused(true);
    runFor(1);
    alpha.getNode().setPaused(false);
    cluster.getWorld().runFor(Duration.ofMillis(50));
    alpha
        .getDisk()
        .setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 1, 0, Integer.MAX_VALUE));
    alpha.getDisk().deleteFile(path);
    cluster.getWorld().runFor(Duration.ofMillis(50));
    alpha.getDisk().setWatcherFaults(WatcherFaults.NONE);
    runFor(5);
    assertEverywhere(Map.of());
  }

  @Test
  void finishedAdoptionSurvivesPowerLoss() throws IOException {
    for (int attempt = 0; attempt < 10; attempt++) {
      writeAndSync(alpha, "plan.dwg", "attempt " + attempt);
      beta.wipeIndexOfCopiedRoot();
      beta.startProcess();
      beta.awaitSynced();
      beta.getNode().losePower();
      beta.getDisk().deleteFile("plan.dwg");
      beta.startProcess();
      assertEverywhere(Map.of());
    }
  }

  @Test
  void adoptionRetriesUnreadableDirectory() throws IOException {
    writeAndSync(alpha, "d/plan.dwg", "original");
    beta.wipeIndexOfCopiedRoot();
    alpha.getDisk().deleteFile("d/plan.dwg");
    alpha.awaitAcknowledged();
    failOnce(beta, Operation.LIST, "d");
    beta.startProcess();
    runFor(20);
    assertEverywhere(Map.of());
  }

  @Test
  void installedDirectoryIsWatchedDespiteReadError() throws IOException {
    failOnce(beta, Operation.STAT, "d");
    alpha.getDisk().createDirectory("d");
    runFor(2);
    beta.writeText("d/plan.dwg", "original");
    assertEverywhere(Map.of("d/plan.dwg", "original"));
  }

  @Test
  void fileCreatedInsideInterruptedReplaceIsConcurrent() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeAndSync(alpha, "plan.dwg", "from alpha");
    beta.getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.RENAME && beta.getDisk().statPath("plan.dwg") == null) {
            beta.getNode().setOperationHook(OperationHook.NONE);
            beta.getNode().crashNode();
          }
        });
    gamma.getNode().wipeDisks();
    gamma.writeText("plan.dwg", "from gamma");
    gamma.startProcess();
    waitUntil(() -> !beta.isRunning());
    beta.writeText("plan.dwg", "from beta");
    beta.startProcess();
    assertConflictEverywhere("plan.dwg", "from alpha", "from beta", "from gamma");
  }

  @Test
  void directoryInstalledUnderUnwatchedParentIsPolled() throws IOException {
    beta.getDisk().setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 0, 2));
    writeAndSync(alpha, "d/old.txt", "old");
    writeAndSync(alpha, "d/e/plan.dwg", "original");
    runFor(1);
    beta.writeText("d/e/plan.dwg", "edited");
    assertEverywhere(Map.of("d/old.txt", "old", "d/e/plan.dwg", "edited"));
  }

  @Test
  void failureToReadIgnoreFileIsRetried() throws IOException {
    alpha.getNode().crashNode();
    failOnce(alpha, Operation.STAT, ".fletteignore");
    alpha.startProcess();
    alpha.writeText("plan.dwg", "original");
    waitUntil(() -> containsText(beta, "original"));
  }

  private static void failOnce(SimulatedDevice device, Operation failing, String failingPath) {
    device
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == failing && path.equals(failingPath)) {
            device.getNode().setOperationHook(OperationHook.NONE);
            throw new IOException("injected failure of " + operation);
          }
        });
  }

  @Test
  void failureToStartWatcherIsRetried() throws IOException {
    alpha.getNode().crashNode();
    failOnce(alpha, Operation.WATCH, "");
    alpha.startProcess();
    alpha.writeText("plan.dwg", "original");
    assertEverywhere(Map.of("plan.dwg", "original"));
  }

  @Test
  void syncedWaitCoversChildrenOfDirectoryThatWasBlocked() throws IOException {
    beta.getDisk().setUsableBytes(0);
    alpha.writeText("d/e/plan.dwg", "original");
    waitUntil(() -> beta.getFolderStatus().blockedCount() > 0);
    beta.getDisk().setUsableBytes(Long.MAX_VALUE / 2);
    beta.awaitSynced();
    assertThat(beta.readAllTexts()).containsOnlyKeys("d/e/plan.dwg");
  }

  @Test
  void syncedWaitCoversDirectoryThatRecoversDuringTheWait() throws IOException {
    String deepPath = "d/".repeat(20) + "plan.dwg";
    fillDiskAfterStartup(beta);
    alpha.writeText(deepPath, "original");
    waitUntil(() -> beta.getFolderStatus().blockedCount() == 1);
    // The retries of this file keep the wait pending while the directory fails again.
    alpha.writeText("late.txt", "late");
    alpha.awaitAcknowledged();
    CompletableFuture<Void> wait = beta.getProgram().awaitSynced();
    cluster.getWorld().runFor(Duration.ofMillis(100));
    assertThat(wait).isNotDone();
    beta.getDisk().setUsableBytes(Long.MAX_VALUE / 2);
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(20), Duration.ofMillis(20)));
    beta.writeText("other.txt", "an event retries the directory");
    waitUntil(wait::isDone);
    assertThat(beta.readAllTexts()).containsKeys(deepPath, "late.txt");
  }

  @Test
  void syncedWaitCoversDirectoryThatRecoversWhileAnotherFolderIsAwaited() throws IOException {
    String deepPath = "d/".repeat(100) + "plan.dwg";
    beta.getDisk().setUsableBytes(0);
    alpha.writeText(deepPath, "original");
    waitUntil(() -> beta.getFolderStatus().blockedCount() == 1);
    // The second folder keeps the wait pending until it is shared.
    beta.getProgram().addFolder("b", beta.getNode().getFileSystem("b"), DeviceConfig.DEFAULT);
    CompletableFuture<Void> wait = beta.getProgram().awaitSynced();
    runFor(5);
    beta.getDisk().setUsableBytes(Long.MAX_VALUE / 2);
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(20), Duration.ofMillis(20)));
    waitUntil(() -> beta.getFolderStatus().blockedCount() == 0);
    beta.awaitResult(() ->
        cluster
            .changeMembership(
                beta,
                edit ->
                    edit.grantAccess(
                        "d001",
                        edit.createFolder(
                            "b", SimulatedCluster.DEFAULT_RETENTION, new SplittableRandom(1)),
                        true))
            .thenApply(_ -> true));
    waitUntil(wait::isDone);
    assertThat(beta.readAllTexts()).containsOnlyKeys(deepPath);
  }

  @Test
  void failedWaitCoversChangeThatRecoversWhileAnotherStaysUnreadable() throws IOException {
    assertThat(assertWaitCoversRecoveredChange(List.of("locked.dwg")).exceptionNow())
        .hasMessageContaining("locked.dwg");
  }

  @Test
  void acknowledgementCoversChangeThatRecoversDuringTheWait() throws IOException {
    assertThat(assertWaitCoversRecoveredChange(List.of())).isCompleted();
  }

  /**
   * Makes a blocked change of {@code alpha} readable during a wait for acknowledgement, asserts
   * that it is on the grid when the wait ends, and returns the wait.
   */
  private CompletableFuture<Void> assertWaitCoversRecoveredChange(List<String> unreadablePaths)
      throws IOException {
    for (String path : Stream.concat(Stream.of("plan.dwg"), unreadablePaths.stream()).toList()) {
      alpha.writeText(path, "original");
      alpha.getDisk().makeUnreadable(path);
    }
    waitUntil(() -> alpha.getFolderStatus().blockedCount() == 1 + unreadablePaths.size());
    CompletableFuture<Void> wait;
    try (FileHandle first = alpha.getDisk().openFile("open.txt", OpenMode.CREATE_NEW)) {
      first.writeBytes(0, ByteBuffer.wrap("keeps the wait pending".getBytes(UTF_8)));
      wait = alpha.getProgram().awaitAcknowledged();
      runFor(1);
      alpha.getDisk().makeAllReadable();
      for (String path : unreadablePaths) {
        alpha.getDisk().makeUnreadable(path);
      }
      try (FileHandle second = alpha.getDisk().openFile("plan.dwg", OpenMode.READ_WRITE)) {
        second.writeBytes(0, ByteBuffer.wrap("replaced".getBytes(UTF_8)));
        waitUntil(wait::isDone);
      }
    }
    alpha.setIsolated(true);
    beta.awaitSynced();
    assertThat(beta.readAllTexts()).containsKey("plan.dwg");
    return wait;
  }

  @Test
  void staleListingOfRemovedDirectoryLeavesNothingQueued() throws IOException {
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ZERO, Duration.ofMillis(20)));
    for (int attempt = 0; attempt < 60; attempt++) {
      String directory = "d" + attempt;
      alpha.getDisk().createDirectories(directory + "/empty");
      cluster.awaitSynced();
      // The delete is merged but not installed, so that the next start races it with a scan.
      beta.getNode()
          .setOperationHook((operation, _, path) -> {
            if (operation == Operation.DELETE && path.startsWith(directory)) {
              throw new IOException("injected failure of " + operation);
            }
          });
      alpha.getDisk().deleteRecursively(directory);
      runFor(3);
      beta.getNode().setOperationHook(OperationHook.NONE);
      beta.restartProcess();
      waitUntil(() -> !beta.listEntries().containsKey(directory));
      cluster.getWorld().runFor(Duration.ofMillis(300));
      beta.restartProcess();
      cluster.awaitSynced();
      assertThat(beta.getFolderStatus().queuedCount()).isZero();
    }
  }
}
