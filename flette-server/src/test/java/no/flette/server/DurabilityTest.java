package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import no.flette.core.DotSet;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.rpc.RemoteException;
import no.flette.platform.store.KeyValueStore;
import no.flette.server.store.Table;
import no.flette.simulation.DelayRange;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;

/** One server without running peers, so that nothing but its own disk can restore a write. */
class DurabilityTest {
  private static final List<Integer> SERVER = List.of(0);

  @Test
  void powerLossAtEveryOperationLosesNoConfirmedWrite() throws IOException {
    assertThat(injectAtEveryOperation(SimulatedNode::losePower)).isGreaterThan(30);
  }

  @Test
  void crashAtEveryOperationThenPowerLossLosesNoConfirmedWrite() throws IOException {
    assertThat(injectAtEveryOperation(SimulatedNode::crashNode)).isGreaterThan(30);
  }

  @Test
  void failedFsyncIsNeverRepeatedOnTheSameVolume() throws IOException {
    TestGrid grid = startServer(1);
    TestSegment first = storeSegment(grid, 1000);
    List<String> syncedPaths = new ArrayList<>();
    grid.getNode(0)
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.SYNC && syncedPaths.add(path) && syncedPaths.size() == 1) {
            throw new IOException("Input/output error");
          }
        });
    TestSegment second = grid.createSegment(1000, FIRST_TEN);

    assertThatThrownBy(() -> grid.prepareSegment(second, SERVER))
        .hasMessageContaining("Input/output error");
    assertThat(grid.hasShare(0, second)).isFalse();
    grid.storeSegment(second, SERVER);

    assertThat(syncedPaths).containsOnlyOnce(syncedPaths.getFirst());
    restartAfterPowerLoss(grid);
    assertStored(grid, List.of(first, second));
  }

  @Test
  void concurrentWritesShareAnFsyncAndLanesUseSeparateVolumes() throws IOException {
    TestGrid grid = startServer(1);
    storeSegment(grid, 600_000);
    AtomicInteger syncCount = new AtomicInteger();
    grid.getNode(0)
        .setOperationHook(
            (operation, _, _) -> syncCount.addAndGet(operation == Operation.SYNC ? 1 : 0));
    grid.getNode(0).setWorkDelay(DelayRange.of(Duration.ofMillis(50), Duration.ofMillis(51)));

    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      TestSegment segment = grid.createSegment(1000, FIRST_TEN);
      responses.add(grid.writer.sendRequest(0, segment.createPrepare(segment.encodeShare(0))));
    }
    grid.world.awaitResult(CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new)));

    assertThat(syncCount.get()).isLessThanOrEqualTo(5);
    assertThat(grid.getDisk(0).listDirectory("volumes")).hasSize(2);
  }

  @Test
  void restartWithACurrentIndexReadsNoVolume() throws IOException {
    TestGrid grid = startServer(1);
    List<TestSegment> segments = List.of(storeSegment(grid, 1000), storeSegment(grid, 600_000));
    grid.crashServers(SERVER);
    List<Operation> operations = new ArrayList<>();
    grid.getNode(0)
        .setOperationHook((operation, resource, _) -> {
          if (resource.equals("data")) {
            operations.add(operation);
          }
        });

    grid.startServers(SERVER);

    assertThat(operations).isNotEmpty().doesNotContain(Operation.READ);
    assertStored(grid, segments);
  }

  @Test
  void indexRebuildSkipsOnlyTheCorruptRecord() throws IOException {
    TestGrid grid = startServer(1);
    TestSegment first = storeSegment(grid, 40_000);
    TestSegment second = storeSegment(grid, 40_000);
    String path = "volumes/" + grid.getDisk(0).listDirectory("volumes").getFirst().name();
    byte[] volume = grid.getDisk(0).readFile(path);
    volume[13] ^= 1; // The metadata length of the first record.
    grid.getNode(0).wipeStores();
    grid.getDisk(0).writeFile(path, volume);

    grid.startServers(SERVER);

    assertThat(grid.hasShare(0, first)).isFalse();
    assertStored(grid, List.of(second));
    assertThat(grid.readStatus().servers().getFirst().pendingRepairCount()).isEqualTo(1);
  }

  @Test
  void indexThatIsAheadOfTheVolumesIsRebuilt() throws IOException {
    TestGrid grid = startServer(1);
    TestSegment kept = storeSegment(grid, 1000);
    SimulatedDisk.Snapshot volumes = grid.getDisk(0).takeSnapshot();
    TestSegment lost = storeSegment(grid, 1000);
    grid.crashServers(SERVER);
    grid.getDisk(0).restoreSnapshot(volumes);

    grid.startServers(SERVER);

    assertThat(grid.writer.callServer(0, lost.createPrepare()).getMissingRanges().getRangesList())
        .hasSize(1);
    assertStored(grid, List.of(kept));
  }

  @Test
  void corruptIndexRowStopsTheServerAndIsRebuilt() throws IOException {
    TestGrid grid = startServer(1);
    TestSegment segment = storeSegment(grid, 1000);
    grid.crashServers(SERVER);
    try (KeyValueStore index = grid.getNode(0).getStores().openStore("index")) {
      KeyValueStore.Row row =
          index.scanRows(Table.EXTENT.encodeKey(), Table.EXTENT.encodeKey(-1, -1), 1).getFirst();
      row.value()[1] ^= 1;
      index.putValue(row.key(), row.value());
      index.commitWrites();
    }
    grid.getNode(0).setExpectedExit(exception -> exception.getMessage().contains("is corrupt"));
    grid.startServers(SERVER);

    assertThatThrownBy(() -> grid.hasShare(0, segment)).isInstanceOf(IOException.class);
    grid.startServers(SERVER);

    assertStored(grid, List.of(segment));
  }

  @Test
  void indexOnAFullDiskServesReadsAndResumesWhenSpaceReturns() throws IOException {
    TestGrid grid = startServer(1);
    TestSegment first = storeSegment(grid, 1000);
    TestSegment second = grid.createSegment(1000, FIRST_TEN);
    grid.prepareSegment(second, SERVER);
    grid.getNode(0)
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.STORE_COMMIT) {
            grid.getDisk(0).setUsableBytes(0);
            throw new IOException("No space left on device");
          }
        });
    assertThatThrownBy(() -> grid.writer.callServer(0, second.createPutCommit()))
        .hasMessageContaining("No space");
    assertThatThrownBy(() -> storeSegment(grid, 1000)).hasMessageContaining("the disk is full");
    assertThat(grid.hasShare(0, first)).isTrue();

    grid.getNode(0).setOperationHook(OperationHook.NONE);
    grid.getDisk(0).setUsableBytes(1 << 30);
    grid.writer.callServer(0, second.createPutCommit());

    assertStored(grid, List.of(first, second, storeSegment(grid, 1000)));
  }

  @Test
  void transientReadFailureHealsWithoutPeers() throws IOException {
    TestGrid grid = startServer(1);
    TestSegment segment = storeSegment(grid, 1000);
    grid.getDisk(0).makeUnreadable("volumes");
    assertThat(grid.hasShare(0, segment)).isFalse();
    assertThat(
            grid.writer.callServer(0, segment.createPrepare()).getMissingRanges().getRangesList())
        .hasSize(1);

    grid.getDisk(0).makeAllReadable();
    grid.runForSeconds(10);

    assertThat(
            grid.writer.callServer(0, segment.createPrepare()).getMissingRanges().getRangesList())
        .isEmpty();
  }

  @Test
  void volumesOfAnotherServerAreRefused() throws IOException {
    TestGrid grid = startServer(1);
    storeSegment(grid, 1000);

    grid.getNode(1).restoreSnapshot(grid.getNode(0).takeSnapshot());

    assertThatThrownBy(() -> grid.startServers(List.of(1)))
        .hasMessageContaining("server number 0; expected");
  }

  /** Returns the number of storage operations in the workload. */
  private static int injectAtEveryOperation(Consumer<SimulatedNode> fault) throws IOException {
    for (int faultIndex = 1; ; faultIndex++) {
      TestGrid grid = startServer(faultIndex);
      AtomicInteger remainingCount = new AtomicInteger(faultIndex);
      grid.getNode(0)
          .setOperationHook((_, _, _) -> {
            if (remainingCount.decrementAndGet() == 0) {
              fault.accept(grid.getNode(0));
            }
          });
      List<TestSegment> segments = new ArrayList<>();
      for (int shareBytes : List.of(1000, 600_000, 70_000)) {
        TestSegment segment = grid.createSegment(shareBytes, FIRST_TEN);
        callAcrossRestart(grid, segment.createPrepare(segment.encodeShare(0)));
        callAcrossRestart(grid, segment.createPutCommit());
        segments.add(segment);
      }
      boolean isFaultInjected = remainingCount.get() <= 0;
      grid.getNode(0).setOperationHook(OperationHook.NONE);
      restartAfterPowerLoss(grid);
      assertStored(grid, segments);
      if (!isFaultInjected) {
        return faultIndex;
      }
    }
  }

  /** Repeats only the interrupted request, so every earlier confirmation must still hold. */
  private static void callAcrossRestart(TestGrid grid, Request.Builder request) throws IOException {
    try {
      grid.writer.callServer(0, request);
    } catch (IOException failure) {
      assertThat(failure).isNotInstanceOf(RemoteException.class);
      grid.startServers(SERVER);
      grid.writer.callServer(0, request);
    }
  }

  private static TestGrid startServer(long seed) throws IOException {
    TestGrid grid = new TestGrid(seed, 2, CONFIG);
    grid.startServers(SERVER);
    return grid;
  }

  private static void restartAfterPowerLoss(TestGrid grid) throws IOException {
    grid.getNode(0).losePower();

    grid.startServers(SERVER);
  }

  private static TestSegment storeSegment(TestGrid grid, int shareBytes) throws IOException {
    TestSegment segment = grid.createSegment(shareBytes, FIRST_TEN);
    grid.storeSegment(segment, SERVER);
    return segment;
  }

  private static void assertStored(TestGrid grid, List<TestSegment> segments) throws IOException {
    grid.reader.subscribeToServer(0, DotSet.EMPTY, 10);
    for (TestSegment segment : segments) {
      assertThat(grid.hasShare(0, segment)).as("share of %s", segment.commit().firstDot()).isTrue();
      grid.waitUntil(() -> grid.reader.hasAnnouncement(segment));
    }
  }
}
