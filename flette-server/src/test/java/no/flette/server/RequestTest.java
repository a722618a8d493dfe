package no.flette.server;

import static no.flette.server.TestGrid.CONFIG;
import static no.flette.server.TestGrid.FIRST_TEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.Priority;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.proto.Abort;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.DotSetProto;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.GetCommits;
import no.flette.grid.proto.GetSegments;
import no.flette.grid.proto.GetShares;
import no.flette.grid.proto.ListSegments;
import no.flette.grid.proto.Prepare;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.PutShares;
import no.flette.grid.proto.RangeProto;
import no.flette.grid.proto.ReadLog;
import no.flette.grid.proto.Replicate;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Share;
import no.flette.grid.proto.Signed;
import no.flette.grid.proto.Subscribe;
import no.flette.grid.rpc.RemoteException;
import no.flette.grid.trust.Replica;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestTest {
  private TestGrid grid;
  private TestSegment segment;

  @BeforeEach
  void startGrid() throws IOException {
    grid = TestGrid.startGrid(11, CONFIG);
    segment = grid.createSegment(50_000, FIRST_TEN);
  }

  @Test
  void prepareReportsMissingReferencesAndPinsNothing() throws IOException {
    PackRange head = new PackRange(segment.range().packId(), 0, 20_000);
    Share partial =
        ShareMessages.createShare(head, segment.encodeShare(0).getData().substring(0, 20_000));

    Response response = grid.writer.callServer(0, segment.createPrepare(partial));

    assertThat(WireTypes.fromRangeProtos(response.getMissingRanges().getRangesList()))
        .containsExactly(new PackRange(head.packId(), 20_000, 30_000));
    assertRefused(grid.writer, segment.createPutCommit(), Failure.Code.NOT_PREPARED);
    grid.storeSegment(segment, List.of(0));
    assertThat(grid.hasShare(0, segment)).isTrue();
  }

  @Test
  void storedBytesAreNeverOverwritten() throws IOException {
    grid.storeSegment(segment, List.of(0));

    grid.writer.callServer(0, createPutShares(segment.encodeShare(1)));

    assertThat(grid.hasShare(0, segment)).isTrue();
  }

  @Test
  void readerCompletesAnotherDevicesCommit() throws IOException {
    grid.prepareSegment(segment, List.of(0));

    grid.reader.callServer(0, segment.createPutCommit());

    Request.Builder lookup =
        segment
            .createRequest()
            .setGetCommits(
                GetCommits.newBuilder().setDots(WireTypes.toProto(segment.commit().getDots())));
    assertThat(grid.reader.callServer(0, lookup).getCommits().getAnnouncementsList())
        .extracting(Announcement::getCommit)
        .containsExactly(segment.commit().signed());
  }

  @Test
  void concurrentCommitsOfOneDotAdmitExactlyOne() throws IOException {
    TestSegment fork = grid.createSegment(1, 100, FIRST_TEN);
    grid.prepareSegment(segment, List.of(0));
    grid.prepareSegment(fork, List.of(0));

    CompletableFuture<Response> first = grid.writer.sendRequest(0, segment.createPutCommit());
    CompletableFuture<Response> second = grid.writer.sendRequest(0, fork.createPutCommit());
    grid.waitUntil(() -> first.isDone() && second.isDone());

    assertThat(first.isCompletedExceptionally()).isNotEqualTo(second.isCompletedExceptionally());
    TestSegment refused = first.isCompletedExceptionally() ? segment : fork;
    assertRefused(grid.writer, refused.createPutCommit(), Failure.Code.DOTS_TAKEN);
    assertRefused(grid.writer, refused.createPrepare(), Failure.Code.DOTS_TAKEN);
  }

  @Test
  void abortReleasesOnlyTheOwnersSegment() throws IOException {
    grid.prepareSegment(segment, List.of(0));
    grid.changeMembership(edit -> edit.grantAccess("reader", grid.folderId, true));
    Request.Builder abort =
        segment
            .createRequest()
            .setAbort(
                Abort.newBuilder().setSegmentId(WireTypes.toProto(segment.commit().segmentId())));

    assertRefused(grid.reader, abort, Failure.Code.FORBIDDEN);
    grid.writer.callServer(0, abort);

    assertRefused(grid.writer, segment.createPutCommit(), Failure.Code.NOT_PREPARED);
  }

  @Test
  void requestsNeedAGrantForTheirFolder() throws IOException {
    grid.storeSegment(segment, List.of(0));

    assertRefused(grid.reader, createPutShares(segment.encodeShare(0)), Failure.Code.FORBIDDEN);
    assertRefused(grid.reader, segment.createPrepare(), Failure.Code.FORBIDDEN);
    assertRefused(grid.outsider, segment.createGetShares(), Failure.Code.FORBIDDEN);
    assertRefused(
        grid.outsider,
        segment.createRequest().setSubscribe(Subscribe.newBuilder()),
        Failure.Code.FORBIDDEN);
    assertRefused(
        grid.outsider,
        segment.createRequest().setListSegments(ListSegments.newBuilder()),
        Failure.Code.FORBIDDEN);
    assertRefused(
        grid.writer,
        segment.createRequest().setReadLog(ReadLog.newBuilder()),
        Failure.Code.FORBIDDEN);
    assertRefused(
        grid.writer,
        segment.createRequest().setGetSegments(GetSegments.newBuilder()),
        Failure.Code.FORBIDDEN);
  }

  @Test
  void commitNeedsTheSignatureOfACurrentWriter() throws IOException {
    TestSegment forged =
        TestSegment.createSegment(
            grid.random,
            grid.reader.identity,
            grid.folderId,
            Replica.generateReplica("writer", grid.random),
            1,
            100,
            FIRST_TEN);
    grid.prepareSegment(forged, List.of(0));
    grid.prepareSegment(segment, List.of(0));
    assertRefused(grid.writer, forged.createPutCommit(), Failure.Code.FORBIDDEN);

    grid.changeMembership(edit -> edit.revokeAccess("writer", grid.folderId));

    assertRefused(grid.reader, segment.createPutCommit(), Failure.Code.FORBIDDEN);
  }

  @Test
  void malformedRequestsAreRefusedAndServiceContinues() throws IOException {
    RangeProto range = WireTypes.toProto(segment.range());
    ByteString garbage = ByteString.copyFromUtf8("not a message");
    List<Request.Builder> requests =
        List.of(
            createPutShares(segment.encodeShare(0).toBuilder().setCrc32C(1).build()),
            createPutShares(
                segment.encodeShare(0).toBuilder()
                    .setRange(range.toBuilder().setLength(7))
                    .build()),
            createGetShares(range.toBuilder().setLength(9 << 20)),
            createGetShares(range.toBuilder().setOffset(-1)),
            createGetShares(range.toBuilder().setOffset(Integer.MAX_VALUE - 1)),
            createGetShares(range.toBuilder().setPackId(garbage)),
            segment
                .createRequest()
                .setPriority(Priority.SMALL_SAVE.toProto())
                .setReplicate(Replicate.newBuilder().addRanges(range).setSourceServers(garbage)),
            segment.createRequest().setPrepare(Prepare.newBuilder().setHeader(garbage)),
            segment
                .createRequest()
                .setPutCommit(
                    PutCommit.newBuilder().setCommit(Signed.newBuilder().setPayload(garbage))),
            segment.createRequest().setAbort(Abort.newBuilder().setSegmentId(garbage)),
            segment
                .createRequest()
                .setSubscribe(
                    Subscribe.newBuilder().setKnown(DotSetProto.newBuilder().addReplicaIds(1))));

    requests.forEach(request -> assertRefused(grid.writer, request, Failure.Code.MALFORMED));

    grid.storeSegment(segment, List.of(0));
    assertThat(grid.hasShare(0, segment)).isTrue();
  }

  @Test
  void limitOfMilestonesExemptsAnArchive() throws IOException {
    grid.crashServers(TestGrid.listRange(1, 11));
    for (int index = 0; index < 1000; index++) {
      putMilestoneDraft(index, /* isArchive= */ false);
    }

    assertThatThrownBy(() -> putMilestoneDraft(1000, /* isArchive= */ false))
        .hasMessageContaining("limit of 1000 milestones");
    putMilestoneDraft(1000, /* isArchive= */ true);
  }

  @Test
  void fullDiskRefusesWritesAndServesReads() throws IOException {
    grid.storeSegment(segment, List.of(0));
    TestSegment next = grid.createSegment(50_000, FIRST_TEN);
    grid.getDisk(0).setUsableBytes(0);

    assertRefused(grid.writer, next.createPrepare(next.encodeShare(0)), Failure.Code.DISK_FULL);
    assertThat(grid.hasShare(0, segment)).isTrue();
    assertThat(grid.readStatus().servers().getFirst().state()).isEqualTo(GridStatus.State.FULL);

    grid.getDisk(0).setUsableBytes(1 << 30);
    grid.storeSegment(next, List.of(0));
    assertThat(grid.hasShare(0, next)).isTrue();
  }

  @Test
  void replicateUsesAnyThreePeersAndIgnoresAPausedOne() throws IOException {
    grid.prepareSegment(segment, List.of(1, 2, 3, 4));
    grid.getNode(1).setPaused(true);
    TestSegment absent = grid.createSegment(100, FIRST_TEN);
    grid.prepareSegment(absent, List.of(2, 3));

    CompletableFuture<Response> response = grid.writer.sendRequest(10, createReplicate(segment));

    assertThat(
            grid.world
                .awaitResult(response, Duration.ofSeconds(2))
                .getMissingRanges()
                .getRangesList())
        .isEmpty();
    assertThat(grid.hasShare(10, segment)).isTrue();
    assertThat(
            grid.writer.callServer(10, createReplicate(absent)).getMissingRanges().getRangesList())
        .containsExactly(WireTypes.toProto(absent.range()));
  }

  @Test
  void replicateStoresNothingFromContradictorySources() throws IOException {
    grid.prepareSegment(segment, List.of(1, 2, 3));
    grid.writer.callServer(4, createPutShares(segment.encodeShare(99)));
    assertThat(
            grid.writer.callServer(10, createReplicate(segment)).getMissingRanges().getRangesList())
        .hasSize(1);

    grid.prepareSegment(segment, List.of(5));

    assertThat(
            grid.writer.callServer(10, createReplicate(segment)).getMissingRanges().getRangesList())
        .isEmpty();
    assertThat(grid.hasShare(10, segment)).isTrue();
  }

  private static Request.Builder createReplicate(TestSegment source) {
    return source
        .createRequest()
        .setPriority(Priority.SMALL_SAVE.toProto())
        .setReplicate(
            Replicate.newBuilder()
                .addRanges(WireTypes.toProto(source.range()))
                .setSourceServers(WireTypes.toProto(new ServerSet(FIRST_TEN))));
  }

  private Request.Builder createPutShares(Share share) {
    return segment.createRequest().setPutShares(PutShares.newBuilder().addShares(share));
  }

  private Request.Builder createGetShares(RangeProto.Builder range) {
    return segment.createRequest().setGetShares(GetShares.newBuilder().addRanges(range));
  }

  private static void assertRefused(
      TestGrid.Device device, Request.Builder request, Failure.Code expected) {
    assertThatThrownBy(() -> device.callServer(0, request))
        .isInstanceOfSatisfying(
            RemoteException.class, refusal -> assertThat(refusal.getCode()).isEqualTo(expected));
  }

  private void putMilestoneDraft(int index, boolean isArchive) throws IOException {
    grid.writer.callServer(
        0,
        Request.newBuilder()
            .setFolderId(grid.folderId.value())
            .setPutCheckpoint(grid.createMilestoneDraft(index, isArchive)));
  }
}
