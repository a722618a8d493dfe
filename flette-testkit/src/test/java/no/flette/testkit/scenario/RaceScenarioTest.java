package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.WatcherFaults;
import org.junit.jupiter.api.Test;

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
  void conflictCopyDeletedDuringItsPromotionStaysDeleted() throws IOException {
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
    assertEverywhere(Map.of());
  }

  @Test
  void clockJumpDoesNotPublishHalfWrittenFile() throws IOException {
    writeAndSync(alpha, "plan.dwg", "original");
    try (FileHandle file = alpha.getDisk().open("plan.dwg", OpenMode.READ_WRITE)) {
      file.write(0, ByteBuffer.wrap("REPL".getBytes(UTF_8)));
      alpha.getNode().shiftWallClock(Duration.ofDays(-100));
      runFor(5);
      assertThat(beta.readText("plan.dwg")).isEqualTo("original");
      file.write(4, ByteBuffer.wrap("ACED".getBytes(UTF_8)));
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
            handles.add(beta.getDisk().open(path, OpenMode.READ_WRITE));
          }
        });
    alpha.writeText("plan.dwg", "from alpha");
    runFor(2);
    try (FileHandle file = handles.getFirst()) {
      file.write(0, ByteBuffer.wrap("from beta".getBytes(UTF_8)));
    }
    runFor(20);
    assertConflictEverywhere("plan.dwg", "from alpha", "from beta");
  }

  @Test
  void directoryRemovedAfterInterruptedInstallStaysRemoved() throws IOException {
    alpha.getDisk().createDirectory("empty");
    waitUntil(() -> beta.listEntries().containsKey("empty"));
    beta.getNode().crash();
    beta.getDisk().deleteDirectory("empty");
    beta.start();
    cluster.awaitSynced();
    assertThat(alpha.listEntries()).isEmpty();
  }

  @Test
  void restartWithSpooledSaveFinishesAdoption() throws IOException {
    alpha.setIsolated(true);
    alpha.getNode().wipeStores();
    alpha.writeText("old.txt", "old");
    alpha.start();
    runFor(2);
    alpha.writeText("new.txt", "new");
    runFor(2);
    alpha.restart();
    alpha.setIsolated(false);
    assertEverywhere(Map.of("old.txt", "old", "new.txt", "new"));
  }

  @Test
  void removedUnreadableDirectoryIsNoLongerBlocked() throws IOException {
    alpha.getDisk().createDirectory("d");
    cluster.awaitSynced();
    alpha.getDisk().makeUnreadable("d");
    waitUntil(() -> alpha.getFolderStatus().blockedCount() > 0);
    alpha.getDisk().makeAllReadable();
    alpha.getDisk().deleteDirectory("d");
    runFor(20);
    waitUntil(() -> alpha.getFolderStatus().blockedCount() == 0);
    assertEverywhere(Map.of());
  }

  @Test
  void acknowledgementCoversSaveThatInstallerFoundFirst() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
      writeAndSync(alpha, "plan.dwg", "original");
      runFor(1);
      assertThat(countQueuedAtAcknowledgement()).as("seed %d", seed).isZero();
    }
  }

  /** Saves and waits on {@code beta} just before it swaps in a concurrent edit. */
  private long countQueuedAtAcknowledgement() throws IOException {
    List<Long> queuedCounts = new ArrayList<>();
    beta.getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.STORE_SYNC) {
            beta.getNode().setOperationHook(OperationHook.NONE);
            beta.writeText("plan.dwg", "from beta");
            beta.getEnvironment()
                .scheduler()
                .observe(
                    beta.getProgram().awaitAcknowledged(),
                    _ -> queuedCounts.add(beta.getFolderStatus().queuedCount()));
          }
        });
    alpha.writeText("plan.dwg", "from alpha");
    waitUntil(() -> !queuedCounts.isEmpty());
    return queuedCounts.getFirst();
  }

  @Test
  void failureToStartWatcherIsRetried() throws IOException {
    alpha.getNode().crash();
    alpha
        .getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.WATCH) {
            alpha.getNode().setOperationHook(OperationHook.NONE);
            throw new IOException("too many watchers");
          }
        });
    alpha.start();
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
}
