package no.flette.testkit.grid;

import static no.flette.testkit.grid.TestClient.createRecord;
import static no.flette.testkit.grid.TestClient.generateBytes;
import static no.flette.testkit.grid.TestClient.startServers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.core.ServerSet;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.Upload;
import no.flette.grid.format.SegmentCodec;
import no.flette.grid.log.FolderLog.PreparedSegment;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.MembershipEdit;
import no.flette.platform.Lane;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedNetwork;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SegmentWritingTest {
  private static final byte[] FILE = generateBytes(20_000);

  enum Fault {
    CRASH,
    PAUSE,
    SLOW_DISK,
    FULL_DISK;

    void injectFault(SimulatedServer server) {
      switch (this) {
        case CRASH -> server.getNode().crashNode();
        case PAUSE -> server.getNode().setPaused(true);
        case SLOW_DISK ->
            server
                .getNode()
                .setWorkDelay(DelayRange.of(Duration.ofSeconds(5), Duration.ofSeconds(5)));
        case FULL_DISK -> server.getDisk().setUsableBytes(0);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void prepareSendsInlineSharesToSubstitutes(Fault fault) throws IOException {
    SimulatedCluster cluster = startServers(20);
    TestClient writer = new TestClient(cluster, 0);
    List<Integer> placement = writer.saveFiles(FILE).holders().numbers();
    List<Integer> failed = placement.subList(0, 7);
    failed.forEach(number -> fault.injectFault(cluster.getServer(number)));

    CommittedSegment segment = writer.saveFiles(FILE);

    assertThat(segment.holders().numbers()).hasSize(10).doesNotContainAnyElementsOf(failed);
    crashAllExcept(
        cluster,
        segment.holders().numbers().stream()
            .filter(number -> !placement.contains(number))
            .limit(3)
            .toList());
    assertReadable(cluster, segment);
  }

  @ParameterizedTest
  @EnumSource
  void prepareReplicatesStoredRangesToSubstitutes(Fault fault) throws IOException {
    SimulatedCluster cluster = startServers(20);
    TestClient writer = new TestClient(cluster, 0);
    Upload stored = writer.uploadFiles(Lane.BULK, FILE);
    List<Integer> failed = stored.getHolders().numbers().subList(0, 7);
    failed.forEach(number -> fault.injectFault(cluster.getServer(number)));

    CommittedSegment segment =
        writer.commitSegment(
            writer.prepareSegment(stored, writer.uploadFiles(Lane.INTERACTIVE, generateBytes(50))));

    assertThat(segment.holders().numbers()).hasSize(10).doesNotContainAnyElementsOf(failed);
    List<Integer> substitutes = new ArrayList<>(segment.holders().numbers());
    substitutes.removeAll(stored.getHolders().numbers());
    crashAllExcept(cluster, substitutes.subList(0, 3));
    assertReadable(cluster, segment);
  }

  @ParameterizedTest
  @EnumSource
  void uploadSubstitutesAndThenAvoidsFailedServers(Fault fault) throws IOException {
    SimulatedCluster cluster = startServers(20);
    TestClient writer = new TestClient(cluster, 0);
    List<Integer> failed = writer.saveFiles(FILE).holders().numbers().subList(0, 7);
    failed.forEach(number -> fault.injectFault(cluster.getServer(number)));

    assertThat(writer.uploadFiles(Lane.BULK, FILE).getHolders().numbers())
        .hasSize(10)
        .doesNotContainAnyElementsOf(failed);
    // A deferred upload reports its placement without contacting any server.
    assertThat(writer.uploadFiles(Lane.INTERACTIVE, FILE).getHolders().numbers())
        .doesNotContainAnyElementsOf(failed);
  }

  @Test
  void resumedServerIsUsedAgain() throws IOException {
    SimulatedCluster cluster = startServers(12);
    TestClient writer = new TestClient(cluster, 0);
    ServerSet placement = writer.saveFiles(FILE).holders();
    SimulatedServer paused = cluster.getServer(placement.numbers().getFirst());
    paused.getNode().setPaused(true);
    assertThat(writer.saveFiles(FILE).holders()).isNotEqualTo(placement);

    paused.getNode().setPaused(false);
    cluster.getWorld().runFor(Duration.ofSeconds(20));
    assertThat(writer.saveFiles(FILE).holders()).isEqualTo(placement);
  }

  @Test
  void saturatedUplinkCausesNoSubstitution() throws IOException {
    SimulatedCluster cluster = startServers(12);
    TestClient writer = new TestClient(cluster, 0);
    ServerSet placement = writer.saveFiles(FILE).holders();
    cluster
        .getWorld()
        .getNetwork()
        .setLatency(DelayRange.of(Duration.ofMillis(20), Duration.ofMillis(25)));
    cluster.getWorld().getNetwork().limitUplink(writer.host.getNode(), 2_500_000);
    long initialBytes = cluster.getWorld().getNetwork().getSentBytes();

    byte[] large = generateBytes(1 << 20);
    assertThat(writer.uploadFiles(Lane.BULK, large, generateBytes(large.length - 1)).getHolders())
        .isEqualTo(placement);
    assertThat(cluster.getWorld().getNetwork().getSentBytes() - initialBytes)
        .isLessThan(2L * large.length * 11 / 3);
  }

  @Test
  void uploadOnASlowLinkLeavesItToASaveAndIsReadable() throws IOException {
    SimulatedCluster cluster = startServers(10);
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    network.setLatency(DelayRange.of(Duration.ofMillis(20), Duration.ofMillis(25)));
    TestClient writer = new TestClient(cluster, 0);
    network.limitUplink(writer.host.getNode(), 2_500_000);
    byte[] large = generateBytes(1 << 20);
    List<FolderContent.SmallFile> batch =
        List.of(new FolderContent.SmallFile(large, Hash.computeHash(large)));
    long initialBytes = network.getSentBytes();

    CompletableFuture<Upload> upload = writer.content.uploadBatch(Priority.IMPORT, batch);
    writer.saveFiles(FILE);

    assertThat(network.getSentBytes() - initialBytes)
        .as("bytes ahead of the save")
        .isLessThan(2_000_000);
    CommittedSegment segment =
        writer.commitSegment(writer.prepareSegment(cluster.getWorld().awaitResult(upload)));
    assertThat(new TestClient(cluster, 1).readContent(segment, 0)).isEqualTo(large);
  }

  @Test
  void probeQueuedBehindALargeSaveCausesNoSubstitution() throws IOException {
    SimulatedCluster cluster = startServers(20);
    TestClient writer = new TestClient(cluster, 0);
    ServerSet placement = writer.saveFiles(FILE).holders();
    cluster.getWorld().getNetwork().limitUplink(writer.host.getNode(), 2_500_000);
    long initialBytes = cluster.getWorld().getNetwork().getSentBytes();

    assertThat(writer.saveFiles(generateBytes(1_000_000)).holders()).isEqualTo(placement);
    cluster.getWorld().runFor(Duration.ofSeconds(1));
    assertThat(cluster.getWorld().getNetwork().getSentBytes() - initialBytes).isLessThan(3_600_000);
  }

  @Test
  void uploadsWithDifferentHoldersShareOnePlacement() throws IOException {
    SimulatedCluster cluster = startServers(20);
    TestClient writer = new TestClient(cluster, 0);
    Upload first = writer.uploadFiles(Lane.BULK, FILE);
    cluster.getWorld().runFor(Duration.ofSeconds(61));
    Upload second = writer.uploadFiles(Lane.BULK, generateBytes(30_000));
    assertThat(second.getHolders()).isNotEqualTo(first.getHolders());

    CommittedSegment segment = writer.commitSegment(writer.prepareSegment(first, second));

    assertThat(segment.holders()).isEqualTo(second.getHolders());
    List<Integer> replicas = new ArrayList<>(segment.holders().numbers());
    replicas.removeAll(first.getHolders().numbers());
    crashAllExcept(cluster, replicas.subList(0, 3));
    assertReadable(cluster, segment);
  }

  @Test
  void segmentIsSignedOnlyAfterItsPreconditionSucceeds() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient writer = new TestClient(cluster, 0);
    Upload upload = writer.uploadFiles(Lane.INTERACTIVE, FILE);
    Upload failing =
        upload.withPrecondition(CompletableFuture.failedFuture(new IOException("fsync failed")));
    assertThatThrownBy(() -> writer.prepareSegment(failing)).hasMessageContaining("fsync failed");

    CompletableFuture<Void> precondition = new CompletableFuture<>();
    cluster.getWorld().scheduleTask(Duration.ofSeconds(5), () -> precondition.complete(null));
    writer.prepareSegment(upload.withPrecondition(precondition));
    assertThat(precondition).isDone();
  }

  @Test
  void nineReachableServersAcknowledgeNothing() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient writer = new TestClient(cluster, 0);
    TestClient reader = new TestClient(cluster, 1);
    Upload upload = writer.uploadFiles(Lane.INTERACTIVE, FILE);
    PreparedSegment prepared = writer.prepareSegment(upload);
    cluster.getServer(4).getNode().crashNode();
    writer.awaitReachableCount(9);

    assertThat(writer.log.findWriteProblem())
        .contains("9 of 10 servers are reachable; writing requires 10");
    assertThatThrownBy(() -> writer.prepareSegment(upload)).hasMessageContaining("9 of 10");
    CompletableFuture<Void> acknowledged = writer.log.publishCommit(prepared.commit());
    cluster.getWorld().runFor(Duration.ofMinutes(1));
    assertThat(acknowledged).isNotDone();
    assertThat(reader.delivered).containsExactly(prepared.segment());

    cluster.startServers();
    cluster.getWorld().awaitResult(acknowledged);
    assertThat(writer.log.findWriteProblem()).isEmpty();
  }

  @Test
  void lanesPrepareConcurrentlyOnSeparateReplicas() throws IOException {
    SimulatedCluster cluster = startServers(12);
    TestClient writer = new TestClient(cluster, 0);
    writer.saveFiles(FILE);
    List<LogRecord> records = List.of(createRecord("directory", new Item.Directory()));

    List<PreparedSegment> prepared =
        writer.host.awaitResult(() ->
            writer
                .log
                .prepareSegment(Lane.BULK, DotSet.EMPTY, records, List.of())
                .thenCombine(
                    writer.log.prepareSegment(Lane.INTERACTIVE, DotSet.EMPTY, records, List.of()),
                    List::of));

    assertThat(writer.commitSegment(prepared.getFirst()).segment().firstDot().replicaId())
        .isNotEqualTo(writer.commitSegment(prepared.getLast()).segment().firstDot().replicaId());
  }

  @Test
  void smallSaveIsNotBoundToAPlacementBeforeItIsSealed() throws IOException {
    TestClient writer = new TestClient(startServers(12), 0);
    assertThat(writer.uploadFiles(Lane.INTERACTIVE, FILE).getHolders().numbers()).isEmpty();
    assertThat(writer.uploadFiles(Lane.BULK, FILE).getHolders().numbers()).hasSize(10);
  }

  @Test
  void commitSurvivesWriterRestartAndLossOfHolders() throws IOException {
    SimulatedCluster cluster = startServers(16);
    TestClient writer = new TestClient(cluster, 0);
    List<PreparedSegment> outstanding = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      outstanding.add(writer.prepareSegment(writer.uploadFiles(Lane.INTERACTIVE, FILE)));
    }
    List<Integer> holders = outstanding.getFirst().segment().holders().numbers();
    writer.host.getNode().losePower();
    cluster.getServer(holders.getFirst()).getNode().wipeDisks();
    cluster.startServers();
    holders.subList(1, 7).forEach(number -> cluster.getServer(number).getNode().crashNode());

    TestClient restarted = new TestClient(cluster, 0);
    restarted.client.setOnline(false);
    List<CompletableFuture<Void>> results =
        outstanding.stream()
            .map(prepared -> restarted.log.publishCommit(prepared.commit()))
            .toList();
    restarted.client.setOnline(true);
    cluster
        .getWorld()
        .awaitResult(CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)));

    restarted.awaitBarrier();
    assertThat(restarted.delivered).hasSize(outstanding.size());
    List<Integer> survivors =
        new ArrayList<>(
            IntStream.range(0, 16)
                .filter(number -> !holders.contains(number))
                .limit(2)
                .boxed()
                .toList());
    survivors.add(holders.getFirst());
    crashAllExcept(cluster, survivors);
    assertReadable(cluster, outstanding.getLast().segment());
  }

  @Test
  void preparedSegmentIsInvisible() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient writer = new TestClient(cluster, 0);
    TestClient reader = new TestClient(cluster, 1);
    writer.prepareSegment(writer.uploadFiles(Lane.INTERACTIVE, FILE));
    writer.host.getNode().crashNode();

    reader.awaitBarrier();
    assertThat(reader.delivered).isEmpty();
  }

  @Test
  void replicaEndsOnlyAfterLosingAllConnectionsOrDiscardingASegment() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient writer = new TestClient(cluster, 0);
    Dot first = writer.saveFiles(FILE).segment().firstDot();
    cluster.getServer(0).restartProcess();
    cluster.getWorld().runFor(Duration.ofSeconds(10));
    assertThat(writer.saveFiles(FILE).segment().firstDot())
        .isEqualTo(new Dot(first.replicaId(), 2));

    cluster.getWorld().getNetwork().resetConnections(writer.host.getNode(), 1);
    cluster.getWorld().runFor(Duration.ofSeconds(10));
    Dot afterReset = writer.saveFiles(FILE).segment().firstDot();

    Upload upload = writer.uploadFiles(Lane.INTERACTIVE, FILE);
    cluster.getServer(0).getNode().losePower();
    assertThatThrownBy(() -> writer.prepareSegment(upload))
        .hasMessageContaining("only 9 of the required 10");
    cluster.startServers();
    writer.awaitReachableCount(10);
    Dot afterDiscard = writer.saveFiles(FILE).segment().firstDot();

    assertThat(List.of(first, afterReset, afterDiscard))
        .doesNotHaveDuplicates()
        .allMatch(dot -> dot.counter() == 1);
  }

  @Test
  void replicaEndsWhenAnotherProcessWritesToIt() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient writer = new TestClient(cluster, 0);
    Dot first = writer.saveFiles(FILE).segment().firstDot();
    RawWriter clone = new RawWriter(cluster, 0);
    Segment foreign =
        new Segment(
            new Dot(first.replicaId(), 2),
            DotSet.of(first),
            List.of(createRecord("directory", new Item.Directory())));
    clone.commitBody(clone.findReplica(first), 2, SegmentCodec.encodeSegment(foreign));
    writer.awaitBarrier();

    assertThat(writer.delivered).extracting(CommittedSegment::segment).containsExactly(foreign);
    assertThat(writer.saveFiles(FILE).segment().firstDot().replicaId())
        .isNotEqualTo(first.replicaId());
  }

  @Test
  void bodyLargerThanOneChunkIsSplit() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient writer = new TestClient(cluster, 0);
    TestClient reader = new TestClient(cluster, 1);
    List<LogRecord> records =
        IntStream.range(0, Segment.MAX_RECORD_COUNT)
            .mapToObj(index ->
                createRecord(
                    "link" + index,
                    new Item.Symlink(HexFormat.of().formatHex(generateBytes(200 + index % 200)))))
            .toList();

    CommittedSegment segment = writer.commitSegment(writer.prepareSegment(records, List.of()));

    assertThat(SegmentCodec.encodeSegment(segment.segment()).length).isGreaterThan(2 << 20);
    reader.awaitBarrier();
    assertThat(reader.delivered).containsExactly(segment);
  }

  @Test
  void clientSubscribesAgainAfterAnUnshareAndAShareThatItReceivesTogether() throws IOException {
    SimulatedCluster cluster = startServers(10);
    TestClient writer = new TestClient(cluster, 0);
    TestClient reader = new TestClient(cluster, 1);
    reader.awaitBarrier();
    MembershipEdit unshare = cluster.getAdministrator().startEdit(cluster.getInitialMembership());
    unshare.revokeAccess("d001", TestClient.getFolderId(cluster));
    MembershipEdit share = cluster.getAdministrator().startEdit(unshare.toMembership());
    share.grantAccess("d001", TestClient.getFolderId(cluster), true);
    List<Signed> statements = share.toMembership().listStatements();

    // All merges are queued at one instant, so only the servers see the state in between.
    for (SimulatedServer server : cluster.getServers()) {
      var _ = server.getMembershipStore().mergeStatements(unshare.signStatements());
      var _ = server.getMembershipStore().mergeStatements(statements);
    }
    reader.host.awaitResult(() -> reader.host.getMembershipStore().mergeStatements(statements));
    writer.host.awaitResult(() -> writer.host.getMembershipStore().mergeStatements(statements));
    CommittedSegment segment = writer.saveFiles(FILE);

    reader.waitUntil(() -> reader.delivered.contains(segment));
  }

  @Test
  void clientFollowsMembershipChanges() throws IOException {
    SimulatedCluster cluster = startServers(12);
    TestClient writer = new TestClient(cluster, 0);
    TestClient readOnly = new TestClient(cluster, 1);
    TestClient revoked = new TestClient(cluster, 2);
    MembershipEdit edit = cluster.getAdministrator().startEdit(cluster.getInitialMembership());
    edit.removeServer(0);
    edit.setServerDraining(1, true);
    edit.grantAccess("d001", TestClient.getFolderId(cluster), false);
    edit.revokeDevice("d002");
    revoked.host.awaitResult(
        () -> revoked.host.getMembershipStore().mergeStatements(edit.signStatements()));
    writer.host.awaitResult(
        () -> writer.host.getMembershipStore().mergeStatements(edit.signStatements()));
    readOnly.awaitReachableCount(11);

    CommittedSegment segment = writer.saveFiles(FILE);

    assertThat(segment.holders().numbers()).doesNotContain(0, 1);
    assertThat(readOnly.log.findWriteProblem())
        .contains("this device has read-only access to folder 'a'");
    assertThat(revoked.log.findWriteProblem()).contains("device 'd002' is revoked");
    readOnly.awaitBarrier();
    assertThat(readOnly.readContent(segment, 0)).isEqualTo(FILE);
    assertThat(revoked.delivered).isEmpty();
  }

  private static void crashAllExcept(SimulatedCluster cluster, List<Integer> survivors) {
    IntStream.range(0, cluster.getServers().size())
        .filter(number -> !survivors.contains(number))
        .forEach(number -> cluster.getServer(number).getNode().crashNode());
  }

  /** Asserts that a new reader finds {@code segment} and that its first file is {@link #FILE}. */
  private static void assertReadable(SimulatedCluster cluster, CommittedSegment segment)
      throws IOException {
    TestClient reader = new TestClient(cluster, 1);
    reader.waitUntil(() -> reader.delivered.contains(segment));
    assertThat(reader.readContent(segment, 0)).isEqualTo(FILE);
  }
}
