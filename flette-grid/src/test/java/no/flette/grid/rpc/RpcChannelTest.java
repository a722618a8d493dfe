package no.flette.grid.rpc;

import static no.flette.grid.rpc.RpcFixture.REQUEST;
import static no.flette.grid.rpc.RpcFixture.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.grid.proto.Barrier;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.FeedCredit;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.GetShares;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.PutShares;
import no.flette.grid.proto.RangeProto;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Share;
import no.flette.grid.proto.Shares;
import no.flette.platform.net.Connection;
import no.flette.platform.net.Network;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

class RpcChannelTest {
  private final RpcFixture fixture = new RpcFixture();
  private final SimulatedWorld world = fixture.world;
  private final RpcFixture.Client client = fixture.startClient();
  private final ServerLink link = client.link;
  private final List<CompletableFuture<Response>> deferred = new ArrayList<>();

  RpcChannelTest() throws IOException {}

  @Test
  void responsesMatchRequestsOutOfOrderAndRefusalsKeepTheirCode() throws IOException {
    deferResponses();
    var first = link.sendRequest(REQUEST);
    var second = link.sendRequest(REQUEST);
    world.runFor(Duration.ofSeconds(1));
    deferred.get(1).completeExceptionally(new RemoteException(Failure.Code.DISK_FULL, "no space"));

    assertThatThrownBy(() -> world.awaitResult(second))
        .hasMessage("no space")
        .matches(error -> RemoteException.hasCode(error, Failure.Code.DISK_FULL));
    assertThat(first).isNotDone();
    deferred.get(0).complete(SUCCESS);
    assertThat(world.awaitResult(first)).isEqualTo(SUCCESS);
  }

  @Test
  void emptyAndOversizedRequestsFailWithoutClosingTheChannel() throws IOException {
    assertThatThrownBy(() -> world.awaitResult(link.sendRequest(Request.getDefaultInstance())))
        .matches(error -> RemoteException.hasCode(error, Failure.Code.MALFORMED));
    assertThatThrownBy(
            () -> world.awaitResult(link.sendRequest(createUpload(Network.MAX_FRAME_BYTES))))
        .hasMessageContaining("the limit is");
    assertThat(world.awaitResult(link.sendRequest(REQUEST))).isEqualTo(SUCCESS);
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() throws IOException {
    MessageLite invalidRequest =
        Share.newBuilder().setData(ByteString.copyFrom(new byte[] {-1})).build();
    for (MessageLite frame :
        List.of(
            invalidRequest,
            Frame.getDefaultInstance(),
            Frame.newBuilder().setRequestId(9).setResponse(SUCCESS).build())) {
      Connection connection = fixture.connectToServer(fixture.grid.bob.getFingerprint());
      RpcChannel channel = fixture.startChannel(connection);
      connection.sendMessage(frame);
      world.runFor(Duration.ofSeconds(1));
      assertThat(channel.isOpen()).isFalse();
    }
    assertThat(world.awaitResult(link.sendRequest(REQUEST))).isEqualTo(SUCCESS);
  }

  @Test
  void slowHandlerAppliesBackPressureAndIsNotAStall() throws IOException {
    deferResponses();
    Request upload = createUpload(1 << 20);
    List<CompletableFuture<Response>> results =
        Stream.generate(() -> link.sendRequest(upload)).limit(40).toList();
    world.runFor(Duration.ofMinutes(3));

    assertThat(fixture.requests).hasSize(16);
    assertThat(link.findChannel().orElseThrow().getUnsentBytes()).isGreaterThan(20 << 20);
    fixture.responder = _ -> CompletableFuture.completedFuture(SUCCESS);
    deferred.forEach(result -> result.complete(SUCCESS));
    assertThat(world.awaitResult(results.getLast())).isEqualTo(SUCCESS);
    assertThat(client.events).containsExactly("up");
  }

  @Test
  void readsAreAdmittedByTheSizeOfTheirResponses() {
    deferResponses();
    Request read =
        Request.newBuilder()
            .setGetShares(
                GetShares.newBuilder().addRanges(RangeProto.newBuilder().setLength(8 << 20)))
            .build();
    List<CompletableFuture<Response>> results =
        Stream.generate(() -> link.sendRequest(read)).limit(10).toList();
    world.runFor(Duration.ofSeconds(1));

    assertThat(fixture.requests).hasSize(2);
    assertThat(results).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void waitingBarriersDoNotBlockLaterFrames() throws IOException {
    fixture.responder =
        request ->
            request.hasBarrier()
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(SUCCESS);
    Request barrier = Request.newBuilder().setBarrier(Barrier.getDefaultInstance()).build();
    var results =
        Stream.generate(() -> link.sendRequest(barrier))
            .limit(InboundRequests.MAX_BARRIER_COUNT + 1)
            .toList();
    link.findChannel()
        .orElseThrow()
        .sendNotification(
            Notification.newBuilder().setFeedCredit(FeedCredit.getDefaultInstance()).build());

    assertThatThrownBy(() -> world.awaitResult(results.getLast()))
        .hasMessageContaining("barriers are already waiting");
    assertThat(world.awaitResult(link.sendRequest(REQUEST))).isEqualTo(SUCCESS);
    assertThat(fixture.notifications).hasSize(1);
  }

  @Test
  void transfersThatTakeMinutesAreNotAStall() throws IOException {
    world.getNetwork().limitUplink(fixture.clientNode, 50_000);
    world.getNetwork().limitUplink(fixture.serverNode, 50_000);
    Response download =
        Response.newBuilder()
            .setShares(Shares.newBuilder().addShares(createShare(8 << 20)))
            .build();
    fixture.responder = _ -> CompletableFuture.completedFuture(download);
    world.runFor(Duration.ofSeconds(27));
    world.awaitResult(link.sendRequest(createUpload(8 << 20)), Duration.ofHours(1));
    var results =
        Stream.generate(() -> link.sendRequest(createUpload(100 << 10))).limit(8).toList();
    world.awaitResult(results.getLast(), Duration.ofHours(1));

    assertThat(client.events).containsExactly("up");
  }

  @Test
  void stalledConnectionFailsItsRequestsAndClosesAtBothEnds() {
    world.getNetwork().partitionNodes(fixture.clientNode, fixture.serverNode);
    var result = link.sendRequest(REQUEST);
    world.runFor(StallDetector.RESPONSE_TIMEOUT.plus(StallDetector.BUSY_INTERVAL));

    assertThat(result).isCompletedExceptionally();
    assertThat(link.getLastFailure()).hasMessageContaining("no bytes received");
    world.runFor(StallDetector.IDLE_TIMEOUT);
    assertThat(fixture.server.getConnectionCount()).isZero();
  }

  @Test
  void idleConnectionStaysOpenWithLittleTraffic() {
    long initialBytes = world.getNetwork().getSentBytes();
    world.runFor(Duration.ofHours(1));

    assertThat(client.events).containsExactly("up");
    assertThat(world.getNetwork().getSentBytes() - initialBytes).isLessThan(5_000);
  }

  @Test
  void shortRequestsReplaceHeartbeats() throws IOException {
    List<Frame> frames = new ArrayList<>();
    world.getNetwork().addFrameObserver((_, _, _, message) -> frames.add((Frame) message));
    for (int index = 0; index < 200; index++) {
      world.awaitResult(link.sendRequest(REQUEST));
      world.runFor(Duration.ofSeconds(3));
    }

    assertThat(client.events).containsExactly("up");
    assertThat(frames).filteredOn(Frame::hasHeartbeat).hasSizeLessThan(100);
  }

  private void deferResponses() {
    fixture.responder =
        _ -> {
          deferred.add(new CompletableFuture<>());
          return deferred.getLast();
        };
  }

  private static Share createShare(int size) {
    return Share.newBuilder().setData(ByteString.copyFrom(new byte[size])).build();
  }

  private static Request createUpload(int size) {
    return Request.newBuilder()
        .setPutShares(PutShares.newBuilder().addShares(createShare(size)))
        .build();
  }
}
