package no.flette.testkit.grid;

import static no.flette.testkit.grid.TestClient.createRecord;
import static no.flette.testkit.grid.TestClient.generateBytes;
import static no.flette.testkit.grid.TestClient.startServers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.core.CommittedSegment;
import no.flette.core.Item;
import no.flette.core.ServerSet;
import no.flette.grid.Priority;
import no.flette.grid.content.Upload;
import no.flette.grid.log.FolderLog.PreparedSegment;
import no.flette.grid.proto.Frame;
import no.flette.grid.trust.Replica;
import no.flette.platform.Lane;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

class SegmentReadingTest {
  private static final byte[] FILE = generateBytes(20_000);

  @Test
  void threeOfTenServersSufficeWhileSevenArePaused() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient reader = new TestClient(cluster, 1);
    CommittedSegment segment = new TestClient(cluster, 0).saveFiles(FILE);
    cluster.getServers().subList(0, 7).forEach(server -> server.getNode().setPaused(true));

    assertThat(reader.readContent(segment, 0)).isEqualTo(FILE);
    // The read was hedged; it did not wait for the connections to time out.
    assertThat(reader.client.getReachableServerCount()).isEqualTo(10);
  }

  @Test
  void wrongSharesAreExcludedByTryingOtherCombinations() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient writer = new TestClient(cluster, 0);
    Upload upload =
        writer.uploadFiles(Lane.INTERACTIVE, FILE, generateBytes(100), generateBytes(200));
    RawWriter rawWriter = new RawWriter(cluster, 0);
    for (int number = 0; number < 8; number++) {
      rawWriter.putWrongShare(number, upload.getContents().get(1).listRanges().getFirst());
    }
    for (int number = 3; number < 10; number++) {
      rawWriter.putWrongShare(number, upload.getContents().get(0).listRanges().getFirst());
    }
    CommittedSegment segment = writer.commitSegment(writer.prepareSegment(upload));
    TestClient reader = new TestClient(cluster, 1);

    List<CompletableFuture<byte[]>> results =
        reader.content.downloadBatch(
            Priority.IMPORT,
            IntStream.range(0, 3)
                .mapToObj(index -> TestClient.getVersion(segment, index))
                .toList());

    assertThat(cluster.getWorld().awaitResult(results.get(0))).isEqualTo(FILE);
    assertThatThrownBy(() -> cluster.getWorld().awaitResult(results.get(1)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("3 intact shares are required");
    assertThat(cluster.getWorld().awaitResult(results.get(2))).isEqualTo(generateBytes(200));
  }

  @Test
  void slowDownloadIsNotHedged() throws IOException {
    SimulatedCluster cluster = startServers(12);
    TestClient client = new TestClient(cluster, 0);
    byte[] large = generateBytes(1_000_000);
    CommittedSegment segment = client.saveFiles(large);
    cluster
        .getServers()
        .forEach(server -> cluster.getWorld().getNetwork().limitUplink(server.getNode(), 800_000));
    long initialBytes = cluster.getWorld().getNetwork().getSentBytes();

    assertThat(client.readContent(segment, 0)).isEqualTo(large);
    assertThat(cluster.getWorld().getNetwork().getSentBytes() - initialBytes).isLessThan(1_200_000);
  }

  @Test
  void wrongHintFallsBackToEveryServer() throws IOException {
    SimulatedCluster cluster = startServers(20);
    TestClient writer = new TestClient(cluster, 0);
    CommittedSegment segment = writer.saveFiles(FILE);
    ServerSet others =
        new ServerSet(
            IntStream.range(0, 20)
                .boxed()
                .filter(number -> !segment.holders().numbers().contains(number))
                .toList());

    assertThat(
            writer.readContent(
                new CommittedSegment(segment.segment(), segment.author(), others), 0))
        .isEqualTo(FILE);
  }

  @Test
  void gapDelaysNoLaterSegment() throws IOException {
    SimulatedCluster cluster = startServers(12);
    TestClient writer = new TestClient(cluster, 0);
    TestClient reader = new TestClient(cluster, 1);
    PreparedSegment first = writer.prepareSegment(writer.uploadFiles(Lane.INTERACTIVE, FILE));
    CommittedSegment second = writer.saveFiles(FILE);
    reader.awaitBarrier();
    assertThat(reader.delivered).containsExactly(second);

    writer.commitSegment(first);
    reader.awaitBarrier();
    assertThat(reader.delivered).containsExactly(second, first.segment());
  }

  @Test
  void unreadableSegmentIsCountedAndRetried() throws IOException {
    SimulatedCluster cluster = startServers(10);
    CommittedSegment segment = new TestClient(cluster, 0).saveFiles(FILE, generateBytes(1));
    cluster.getServers().subList(0, 8).forEach(server -> server.getNode().crashNode());
    TestClient reader = new TestClient(cluster, 1);
    CompletableFuture<Void> barrier = reader.log.awaitBarrier();
    cluster.getWorld().runFor(Duration.ofMinutes(1));
    assertThat(barrier).isNotDone();
    assertThat(reader.log.getUnmergedRecordCount()).isEqualTo(2);

    cluster.startServers();
    cluster.getWorld().awaitResult(barrier);
    assertThat(reader.delivered).containsExactly(segment);
    assertThat(reader.log.getUnmergedRecordCount()).isZero();
  }

  @Test
  void malformedSegmentsBlockNoOtherAndHoldNoCredit() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient reader = new TestClient(cluster, 1);
    RawWriter rawWriter = new RawWriter(cluster, 2);
    Replica replica = Replica.generateReplica("d002", cluster.getWorld().forkRandom());
    for (int counter = 1; counter <= 20; counter++) {
      rawWriter.commitBody(replica, counter, generateBytes(100));
    }

    CommittedSegment segment = new TestClient(cluster, 0).saveFiles(FILE);

    reader.waitUntil(() -> reader.delivered.contains(segment));
    assertThat(reader.delivered).hasSize(1);
    assertThat(reader.log.getUnmergedRecordCount()).isEqualTo(20);
  }

  @Test
  void catchUpBeyondTheFeedCreditIsInCausalOrder() throws IOException {
    SimulatedCluster cluster = startServers(12);
    List<TestClient> writers = List.of(new TestClient(cluster, 0), new TestClient(cluster, 1));
    int segmentCount = 2500;
    for (int index = 0; index < segmentCount; index++) {
      TestClient writer = writers.get(index % 2);
      writer.commitSegment(
          writer.prepareSegment(
              List.of(createRecord("directory" + index, new Item.Directory())), List.of()));
    }

    TestClient reader = new TestClient(cluster, 2);
    reader.awaitBarrier();

    assertThat(reader.delivered).hasSize(segmentCount);
    assertThat(reader.outOfOrderCount).isZero();
  }

  @Test
  void barrierRequiresAllButNineFeeds() throws IOException {
    SimulatedCluster cluster = startServers(20);
    TestClient reader = new TestClient(cluster, 1);
    cluster
        .getServers()
        .subList(0, 10)
        .forEach(server ->
            cluster
                .getWorld()
                .getNetwork()
                .partitionNodes(server.getNode(), reader.host.getNode()));
    CompletableFuture<Void> barrier = reader.log.awaitBarrier();
    cluster.getWorld().runFor(Duration.ofMinutes(1));
    assertThat(barrier).isNotDone();

    cluster
        .getWorld()
        .getNetwork()
        .unblockLink(cluster.getServer(0).getNode(), reader.host.getNode());
    cluster
        .getWorld()
        .getNetwork()
        .unblockLink(reader.host.getNode(), cluster.getServer(0).getNode());
    reader.waitUntil(barrier::isDone);
    assertThat(barrier).isCompleted();
  }

  /** A restarted server may have been rolled back, so it counts only once 11 peers confirm it. */
  @Test
  void barrierCountsRestartedServersOnlyAfterTheirRecovery() throws IOException {
    SimulatedCluster cluster = startServers(20);
    TestClient reader = new TestClient(cluster, 1);
    CommittedSegment segment = new TestClient(cluster, 0).saveFiles(FILE);
    cluster.getServers().subList(0, 10).forEach(server -> server.getNode().crashNode());
    CompletableFuture<Void> barrier = reader.log.awaitBarrier();

    cluster.getServer(0).startProcess();
    cluster.getWorld().runFor(Duration.ofMinutes(1));
    assertThat(reader.client.getReachableServerCount()).isEqualTo(11);
    assertThat(barrier).isNotDone();

    cluster.getServer(1).startProcess();
    reader.waitUntil(barrier::isDone);
    assertThat(barrier).isCompleted();
    assertThat(reader.delivered).containsExactly(segment);
  }

  @Test
  void idleClientSendsOnlyHeartbeats() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient reader = new TestClient(cluster, 1);
    new TestClient(cluster, 0).saveFiles(FILE);
    reader.awaitBarrier();
    cluster.getWorld().runFor(Duration.ofSeconds(5));
    List<Frame.BodyCase> sent = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (sender.equals(reader.host.getNode())) {
            sent.add(((Frame) message).getBodyCase());
          }
        });

    cluster.getWorld().runFor(Duration.ofMinutes(2));

    assertThat(sent).containsOnly(Frame.BodyCase.HEARTBEAT);
  }

  /** The checkpoint's writer sees a later segment of the same replica, but not the first. */
  @Test
  void segmentInAGapSurvivesACheckpointAndTheTruncationOfTheLog() throws IOException {
    SimulatedCluster cluster = new SimulatedCluster(1, 10, 3, Duration.ofSeconds(8));
    cluster.startServers();
    cluster.getDevice(1).startProcess();
    TestClient writer = new TestClient(cluster, 0);
    PreparedSegment first = writer.prepareSegment(writer.uploadFiles(Lane.INTERACTIVE, FILE));
    writer.commitSegment(
        writer.prepareSegment(List.of(createRecord("later", new Item.Directory())), List.of()));
    cluster.getDevice(1).writeText("deleted", "deleted");
    cluster.getDevice(1).awaitAcknowledged();
    cluster.getDevice(1).getDisk().deleteFile("deleted");
    cluster.getWorld().runFor(Duration.ofSeconds(150));
    assertThat(writer.host.awaitResult(() -> writer.host.createInspector().readStatus()).servers())
        .allMatch(server -> server.commitCount() == 0);

    writer.commitSegment(first);
    cluster.getDevice(2).startProcess();
    cluster.awaitSynced();

    for (int index = 1; index <= 2; index++) {
      assertThat(cluster.getDevice(index).listEntries()).containsOnlyKeys("file0", "later");
      assertThat(cluster.getDevice(index).getDisk().readFile("file0")).isEqualTo(FILE);
    }
  }
}
