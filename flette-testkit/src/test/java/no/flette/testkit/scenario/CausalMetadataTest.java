package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import no.flette.core.ChunkRef;
import no.flette.device.DeviceApi;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.SegmentCodec;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Prepare;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.SegmentProto;
import no.flette.grid.proto.Share;
import no.flette.grid.trust.Commits;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Measures the causal metadata in the bytes that real devices store on simulated servers. */
class CausalMetadataTest {
  private static final int MAX_CONTEXT_BYTES = 2048;
  private static final int ROUND_COUNT = 3;
  private static final int SHARED_FILE_COUNT = 5;

  private final List<Prepare> prepares = new ArrayList<>();
  private final List<Integer> preparingServers = new ArrayList<>();
  private final IntSummaryStatistics contextBytes = new IntSummaryStatistics();
  private final IntSummaryStatistics bodyBytes = new IntSummaryStatistics();
  private final IntSummaryStatistics baseVectorBytes = new IntSummaryStatistics();
  private SimulatedCluster cluster;
  private FolderKeys keys;

  @Test
  void contextsStaySmallWithClosedReplicas() throws IOException {
    runHistory(3, 2, 400);
    assertThat(baseVectorBytes.getCount()).isBetween(1L, 3L);
  }

  @Test
  void restartedWriterReusesItsBaseVector() throws IOException {
    runHistory(3, 0, 200);
    long baseVectorCount = baseVectorBytes.getCount();
    SimulatedDevice device = cluster.getDevice(0);
    device.restartProcess();
    editFile(device, "after the restart", "text");
    assertThat(baseVectorBytes.getCount()).isEqualTo(baseVectorCount);
  }

  @Test
  void writerReplacesABaseVectorThatWasCollected() throws IOException {
    runHistory(3, 0, 200);
    long baseVectorCount = baseVectorBytes.getCount();
    cluster.getWorld().runFor(Duration.ofMinutes(10));
    editFile(cluster.getDevice(0), "after the collection", "text");
    cluster.awaitSynced();
    assertThat(cluster.getDevice(1).readText("after the collection")).isEqualTo("text");
    assertThat(baseVectorBytes.getCount()).isEqualTo(baseVectorCount + 1);
  }

  @ParameterizedTest
  @CsvSource({"3,0,0", "3,0,10000", "130,0,0", "130,500,10000"})
  @Tag("long")
  void contextsStaySmallAtFullScale(int activeCount, int retiredCount, int closedCount)
      throws IOException {
    runHistory(activeCount, retiredCount, closedCount);
    System.out.printf(
        Locale.ROOT,
        "%d active, %d retired, %d closed replicas: %d segments; context mean %.0f B, max %d B;"
            + " stored body max %d B; %d base vectors, %.0f B per segment%n",
        activeCount,
        retiredCount,
        closedCount,
        contextBytes.getCount(),
        contextBytes.getAverage(),
        contextBytes.getMax(),
        bodyBytes.getMax(),
        baseVectorBytes.getCount(),
        (double) baseVectorBytes.getSum() / contextBytes.getCount());
  }

  /** All sequential edits go to a few files, and each pair of devices makes one concurrent edit. */
  private void runHistory(int activeCount, int retiredCount, int closedCount) throws IOException {
    startServers(activeCount + retiredCount);
    List<SimulatedDevice> active = cluster.getDevices().subList(0, activeCount);
    closeReplicas(active.getFirst(), closedCount);
    for (SimulatedDevice device :
        cluster.getDevices().subList(activeCount, activeCount + retiredCount)) {
      device.startProcess();
      editFile(device, "shared0", device.getDeviceName());
      device.getNode().wipeDisks();
    }
    for (SimulatedDevice device : active) {
      device.startProcess();
    }
    for (int edit = 0; edit < ROUND_COUNT * activeCount; edit++) {
      editFile(active.get(edit % activeCount), "shared" + edit % SHARED_FILE_COUNT, "edit " + edit);
    }
    cluster.awaitSynced();
    List<String> concurrentPaths = new ArrayList<>();
    for (int index = 1; index < activeCount; index += 2) {
      String path = "concurrent" + index;
      concurrentPaths.add(path);
      active.get(index - 1).writeText(path, "left");
      active.get(index).writeText(path, "right");
    }
    cluster.awaitSynced();

    assertThat(contextBytes.getCount()).isGreaterThan(closedCount + retiredCount);
    assertThat(contextBytes.getMax()).isLessThanOrEqualTo(MAX_CONTEXT_BYTES);
    int lastEdit = ROUND_COUNT * activeCount - 1;
    for (SimulatedDevice device : active) {
      assertThat(device.listConflicts())
          .extracting(DeviceApi.Conflict::path)
          .containsExactlyInAnyOrderElementsOf(concurrentPaths);
      assertThat(device.readText("shared" + lastEdit % SHARED_FILE_COUNT))
          .isEqualTo("edit " + lastEdit);
    }
  }

  /** The short retention keeps the servers' logs, and so the cost of a reconnect, small. */
  private void startServers(int deviceCount) throws IOException {
    cluster = new SimulatedCluster(1, 10, deviceCount, Duration.ofSeconds(10));
    keys =
        cluster
            .getInitialMembership()
            .listFolders(cluster.getDevice(0).getIdentity())
            .getFirst()
            .keys();
    cluster.getWorld().getNetwork().addFrameObserver(this::observeFrame);
    cluster.startServers();
  }

  /** A device takes a new replica whenever it has lost all connections. */
  private void closeReplicas(SimulatedDevice device, int count) throws IOException {
    device.startProcess();
    for (int index = 0; index < count; index++) {
      editFile(device, "shared0", "replica " + index);
      BaseScenarioTest.setPaused(device, true);
      BaseScenarioTest.setPaused(device, false);
      if (index % 250 == 249) {
        // No checkpoint completes while the connections are cut every few milliseconds.
        cluster.getWorld().runFor(Duration.ofMinutes(1));
      }
    }
    device.getNode().crashNode();
  }

  private static void editFile(SimulatedDevice device, String path, String text)
      throws IOException {
    device.awaitSynced();
    device.writeText(path, text);
    device.awaitAcknowledged();
  }

  private void observeFrame(
      SimulatedNode sender, SimulatedNode receiver, int connectionId, MessageLite message) {
    Request request = ((Frame) message).getRequest();
    if (request.getPrepare().getSharesCount() > 0) {
      prepares.add(request.getPrepare());
      preparingServers.add(Integer.parseInt(receiver.getName().substring(1)));
    } else if (request.hasPutCommit()) {
      try {
        measureSegment(Commits.parseCommit(request.getPutCommit().getCommit()).body().getFirst());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Decodes the body from the shares that were sent. A new base vector precedes it in its pack. */
  private void measureSegment(ChunkRef body) throws IOException {
    List<ShareSlice> slices = new ArrayList<>();
    for (int index = prepares.size() - 1; index >= 0; index--) {
      Share share = prepares.get(index).getShares(0);
      if (WireTypes.fromProto(share.getRange()).packId().equals(body.range().packId())) {
        prepares.remove(index);
        byte[] bytes = share.getData().substring(body.range().offset()).toByteArray();
        slices.add(new ShareSlice(preparingServers.remove(/* index */ index), bytes));
      }
    }
    if (slices.isEmpty()) {
      return;
    }
    SegmentProto segment =
        SegmentCodec.parseSegment(
                ChunkSalts.removeSalts(
                    new ChunkDecoder(keys).decodeChunk(body, slices.subList(0, 3))))
            .proto();
    contextBytes.accept(segment.toBuilder().clearRecords().build().getSerializedSize());
    bodyBytes.accept(3 * body.range().length());
    if (body.range().offset() > 0) {
      baseVectorBytes.accept(3 * body.range().offset());
    }
  }
}
