package no.flette.server.service;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ParsedHeader;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Abort;
import no.flette.grid.proto.Announcement;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.GetCommits;
import no.flette.grid.proto.Prepare;
import no.flette.grid.proto.PreparedList;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.Response;
import no.flette.grid.rpc.RemoteException;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.DeviceInfo;
import no.flette.grid.trust.Member;
import no.flette.grid.trust.Membership;
import no.flette.platform.Lane;
import no.flette.server.feed.Backlog;
import no.flette.server.feed.BatchBuilder;
import no.flette.server.proto.PrepareRecord;
import no.flette.server.store.ExtentIndex;
import no.flette.server.store.Index;
import no.flette.server.store.PreparedIndex;
import no.flette.server.store.ShareData;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCommit;
import no.flette.server.store.Table;
import no.flette.server.store.WriteOrigin;
import no.flette.server.store.WritePurpose;

/** Answers authorized requests that prepare, commit, abort and look up segments. */
final class SegmentService {
  private static final int MAX_BODY_SHARE_BYTES = 8 << 10;
  private static final int MAX_LOOKUP_INTERVAL_COUNT = 65_536;
  private static final int MAX_LISTED_COUNT = 256;
  private static final int SCAN_ROW_COUNT = 64;

  private final ServerContext context;
  private final ShareStore store;
  private final Member peer;
  private final PreparedContent preparedContent = new PreparedContent();

  SegmentService(ServerContext context, Member peer) {
    this.context = context;
    this.store = context.store();
    this.peer = peer;
  }

  CompletableFuture<Response> prepareSegment(FolderId folderId, Prepare request)
      throws IOException {
    ParsedHeader header = ParsedHeader.parseHeader(request.getHeader());
    List<ShareData> shares = ShareService.parseShares(request.getSharesList());
    if (isCoveredByBase(folderId, header.getDots())) {
      return CompletableFuture.completedFuture(ShareService.createMissingResponse(List.of()));
    }
    Dot first = header.firstDot();
    StoredCommit stored =
        store
            .getCommits()
            .findFirstCommit(
                folderId,
                first.replicaId(),
                first.counter(),
                first.counter() + header.recordCount() - 1);
    if (stored != null && !stored.commit().segmentId().equals(header.segmentId())) {
      throw new RemoteException(
          Failure.Code.DOTS_TAKEN,
          "segment %s overlaps the stored commit %s".formatted(first, stored.commit().getDots()));
    }
    List<PackRange> supplied = shares.stream().map(ShareData::range).toList();
    ExtentIndex.Lookup reused =
        store
            .getExtents()
            .locateRanges(folderId, PackRanges.subtractRanges(header.references(), supplied));
    List<PackRange> missing = reused.missingRanges();
    boolean isPinned =
        stored != null
            ? store.getCommits().isPinned(stored.commit())
            : store.getCommits().getPrepared().findRecord(folderId, header.segmentId()) != null;
    preparedContent.recordPrepare(folderId, header.segmentId(), shares);

    PrepareRecord record =
        PrepareRecord.newBuilder()
            .setHeader(header.bytes())
            .setOwner(peer.fingerprint().hex())
            .setTimeMillis(context.clock().getWallMillis())
            .build();
    long lossCount = store.getExtents().getLossCount();
    boolean isForReclamation =
        WritePurpose.DATA.raiseForSegment(header.references()) == WritePurpose.RECLAMATION;
    WriteOrigin origin =
        WriteOrigin.ofRequest(
            peer.fingerprint(), isForReclamation ? supplied : header.references());
    CompletableFuture<Void> write =
        isPinned || !missing.isEmpty()
            ? store.putShares(Lane.INTERACTIVE, origin, folderId, shares)
            : store.putPrepared(origin, folderId, shares, record);
    return store
        .getVerifier()
        .checkDuringWrite(reused.volumeIds(), write)
        .thenApply(_ ->
            ShareService.createMissingResponse(
                missing.isEmpty() ? findLostRanges(folderId, header, lossCount) : missing));
  }

  CompletableFuture<Response> putCommit(FolderId folderId, PutCommit request) throws IOException {
    SignedCommit commit = Commits.parseCommit(request.getCommit());
    if (!commit.folder().equals(folderId)) {
      throw new FormatException(
          "the commit belongs to folder " + commit.folder() + "; expected " + folderId);
    }
    if (isCoveredByBase(folderId, commit.getDots())) {
      return CompletableFuture.completedFuture(Response.getDefaultInstance());
    }
    StoredCommit stored = store.getCommits().findOverlap(commit);
    boolean isStored = stored != null && stored.commit().hash().equals(commit.hash());
    if (!isStored) {
      authorizeCommit(commit);
    }
    if (stored != null && !isStored) {
      throw new RemoteException(
          Failure.Code.DOTS_TAKEN,
          "commit %s overlaps the stored commit %s"
              .formatted(commit.getDots(), stored.commit().getDots()));
    }
    ParsedHeader header =
        ParsedHeader.parseHeader(
            stored != null
                ? store.getCommits().getHeader(stored.getKey())
                : getPreparedHeader(commit));
    header.checkCommit(commit);
    if (!commit.isImport()) {
      context.repairServices().getPacer().getOwnSaves().recordSave();
    }
    requireReferences(commit, header);
    long lossCount = store.getExtents().getLossCount();
    return admitCommit(commit, header)
        .thenCompose(_ ->
            findLostRanges(folderId, header, lossCount).isEmpty()
                ? CompletableFuture.completedFuture(Response.getDefaultInstance())
                : RpcChannel.refuseRequest(
                    Failure.Code.NOT_PREPARED,
                    "a range of segment " + commit.segmentId() + " was collected or is damaged"));
  }

  Response listPrepared(FolderId folderId) {
    PreparedIndex prepared = store.getCommits().getPrepared();
    byte[] prefix = Table.PREPARED.encodeKey(folderId.value());
    List<PreparedList.Entry> entries = new ArrayList<>();
    List<PreparedIndex.Segment> page = prepared.listSegments(prefix, prefix, SCAN_ROW_COUNT);
    while (!page.isEmpty() && entries.size() < MAX_LISTED_COUNT) {
      page.stream()
          .filter(segment -> segment.record().getOwner().equals(peer.fingerprint().hex()))
          .limit(MAX_LISTED_COUNT - entries.size())
          .map(this::describePrepared)
          .forEach(entries::add);
      page =
          prepared.listSegments(
              prefix, Index.getSuccessor(page.getLast().encodeKey()), SCAN_ROW_COUNT);
    }
    entries.sort(Comparator.comparingLong(PreparedList.Entry::getAgeMillis).reversed());
    return Response.newBuilder()
        .setPrepared(PreparedList.newBuilder().addAllEntries(entries))
        .build();
  }

  CompletableFuture<Response> abortSegment(FolderId folderId, Abort request) throws IOException {
    Hash segmentId = WireTypes.toHash(request.getSegmentId());
    PrepareRecord prepared = store.getCommits().getPrepared().findRecord(folderId, segmentId);
    if (prepared == null) {
      return CompletableFuture.completedFuture(Response.getDefaultInstance());
    }
    if (!prepared.getOwner().equals(peer.fingerprint().hex())) {
      throw new RemoteException(
          Failure.Code.FORBIDDEN, "segment " + segmentId + " was prepared by another node");
    }
    return store.abortPrepared(folderId, segmentId).thenApply(_ -> Response.getDefaultInstance());
  }

  Response getCommits(FolderId folderId, GetCommits request) throws FormatException {
    checkRange(
        "interval count", request.getDots().getReplicaIdsCount(), 0, MAX_LOOKUP_INTERVAL_COUNT);
    DotSet dots = WireTypes.fromProto(request.getDots());
    BatchBuilder batch = new BatchBuilder();
    if (request.getIsForNewestSaves()) {
      Backlog.addNewestSaves(store.getCommits(), folderId, batch);
    } else {
      Backlog.findContaining(store.getCommits(), folderId, dots).fillBatch(batch);
    }
    return Response.newBuilder().setCommits(batch.buildBatch()).build();
  }

  private boolean isCoveredByBase(FolderId folderId, DotSet dots) {
    return store.getCheckpoints().getBaseVector(folderId).containsAll(dots);
  }

  /**
   * Returns the references that were collected or found damaged between a check and the indexing of
   * the record that pins them. After that none can be collected, so the check and the pin are
   * atomic for the sender.
   */
  private List<PackRange> findLostRanges(
      FolderId folderId, ParsedHeader header, long checkedLossCount) {
    return store.getExtents().getLossCount() == checkedLossCount
            || isCoveredByBase(folderId, header.getDots())
        ? List.of()
        : store.getExtents().findMissingRanges(folderId, header.references());
  }

  private PreparedList.Entry describePrepared(PreparedIndex.Segment segment) {
    ParsedHeader header = segment.header();
    return PreparedList.Entry.newBuilder()
        .setSegmentId(WireTypes.toProto(header.segmentId()))
        .setReplicaId(header.firstDot().replicaId())
        .setFirstCounter(header.firstDot().counter())
        .setAgeMillis(
            Math.max(0, context.clock().getWallMillis() - segment.record().getTimeMillis()))
        .build();
  }

  /** A commit that one server accepted stays valid, so servers may pass on a former writer's. */
  private void authorizeCommit(SignedCommit commit) throws RemoteException {
    Membership membership = context.membership().getMembership();
    try {
      Commits.verifyCommit(commit, membership);
    } catch (IOException e) {
      throw new RemoteException(Failure.Code.FORBIDDEN, String.valueOf(e.getMessage()));
    }
    if (peer instanceof DeviceInfo && !membership.canWrite(commit.device(), commit.folder())) {
      throw new RemoteException(
          Failure.Code.FORBIDDEN,
          "device '%s' may no longer write folder %s".formatted(commit.device(), commit.folder()));
    }
  }

  private ByteString getPreparedHeader(SignedCommit commit) throws RemoteException {
    PrepareRecord prepared =
        store.getCommits().getPrepared().findRecord(commit.folder(), commit.segmentId());
    if (prepared == null) {
      throw new RemoteException(
          Failure.Code.NOT_PREPARED, "segment " + commit.segmentId() + " is not prepared");
    }
    return prepared.getHeader();
  }

  private void requireReferences(SignedCommit commit, ParsedHeader header) throws RemoteException {
    List<PackRange> missing =
        store.getExtents().findMissingRanges(commit.folder(), header.references());
    if (!missing.isEmpty()) {
      throw new RemoteException(
          Failure.Code.NOT_PREPARED,
          "segment %s lacks %d ranges, first %s"
              .formatted(commit.segmentId(), missing.size(), missing.getFirst()));
    }
  }

  /** Attaches a small body's share, which saves every subscriber a round trip. */
  private CompletableFuture<Void> admitCommit(SignedCommit commit, ParsedHeader header) {
    Announcement.Builder announcement =
        Announcement.newBuilder().addAllContentShares(preparedContent.removeShares(commit));
    PackRange body = commit.body().getFirst().range();
    if (commit.body().size() > 1 || body.length() > MAX_BODY_SHARE_BYTES) {
      return context.commitLog().admitLiveCommit(commit, header, announcement);
    }
    return store
        .readShares(Lane.INTERACTIVE, commit.folder(), List.of(body))
        .thenCompose(data ->
            data.getFirst().isEmpty()
                ? RpcChannel.refuseRequest(
                    Failure.Code.NOT_PREPARED, "the share of the body " + body + " is damaged")
                : context
                    .commitLog()
                    .admitLiveCommit(
                        commit,
                        header,
                        announcement.setBodyShare(
                            ShareMessages.createShare(body, data.getFirst()))));
  }
}
