package no.flette.server.service;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.placement.Sites;
import no.flette.grid.proto.CheckSegments;
import no.flette.grid.proto.GetSegments;
import no.flette.grid.proto.ListRecentCommits;
import no.flette.grid.proto.ListSegments;
import no.flette.grid.proto.LogCursor;
import no.flette.grid.proto.LogPage;
import no.flette.grid.proto.ReadLog;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.SegmentChecks;
import no.flette.grid.proto.SegmentKey;
import no.flette.grid.proto.Segments;
import no.flette.platform.Lane;
import no.flette.server.proto.LogRow;
import no.flette.server.repair.Holders;
import no.flette.server.store.Assignment;
import no.flette.server.store.AssignmentLog;
import no.flette.server.store.Availability;
import no.flette.server.store.CommitIndex;
import no.flette.server.store.CommitKey;
import no.flette.server.store.Index;
import no.flette.server.store.Pin;
import no.flette.server.store.PinKey;
import no.flette.server.store.Pins;
import no.flette.server.store.StoredCommit;
import no.flette.server.store.Table;

/** Answers authorized requests about what this server holds. */
final class InventoryService {
  private static final int MAX_KEY_COUNT = 256;
  private static final int TARGET_RESPONSE_BYTES = 1 << 20;

  private final ServerContext context;
  private final CommitIndex commits;
  private final AssignmentLog assignments;

  InventoryService(ServerContext context) {
    this.context = context;
    this.assignments = context.store().getAssignments();
    this.commits = context.store().getCommits();
  }

  LogPage readLog(int peerNumber, ReadLog request) throws FormatException {
    Availability availability =
        new Availability(
            WireTypes.toServerSet(request.getAvailableServers()),
            WireTypes.toServerSet(request.getFullServers()),
            new Sites(request.getSiteIds()));

    LogPage.Builder page = LogPage.newBuilder();
    List<LogRow> rows = commits.listLog(resolveSequence(request.getAfter()) + 1, MAX_KEY_COUNT);
    for (LogRow row : rows) {
      CommitKey key = CommitKey.of(row);
      ServerSet listed = WireTypes.toServerSet(row.getHolders());
      DotSet baseVector = context.store().getCheckpoints().getBaseVector(key.folderId());
      if (!baseVector.containsDot(key.getLastDot())
          && (request.getIsUnfiltered()
              || Holders.shouldHold(
                  peerNumber, new HolderSet(key.folderId(), listed), assignments, availability))) {
        page.addEntries(
            LogPage.Entry.newBuilder().setKey(key.toProto()).setHolders(row.getHolders()));
      }
    }
    if (request.getIsUnfiltered()) {
      page.addAllNewServers(context.repairServices().listNewServers());
    }
    boolean isComplete = rows.size() < MAX_KEY_COUNT;
    return page.setCursor(createCursor(isComplete ? commits.getHead() : rows.getLast()))
        .setIsComplete(isComplete)
        .setHead(createCursor(commits.getHead()))
        .setAssignmentHead(assignments.getHead())
        .setSpace(context.rebalancer().getPublisher().getReport())
        .setWrittenOffServers(context.repairServices().encodeWriteOffs())
        .setDiskState(context.repairServices().getDiskState())
        .setMilestoneDigest(context.store().getCheckpoints().getMilestones().getDigest())
        .setCheckpointDigest(context.store().getCheckpoints().getDigest())
        .setIsRecovering(context.repairServices().getRecovery().isRecovering())
        .setIsIntact(context.repairServices().getRecovery().isIntact())
        .build();
  }

  Response listRecentCommits(ListRecentCommits request) {
    RecentCommitScan scan =
        new RecentCommitScan(
            context.store(),
            Set.copyOf(request.getCheckpointIdsList()),
            resolveSequence(request.getAfter()));
    return Response.newBuilder()
        .setRecentCommits(scan.scanPage(CommitKey.of(request.getAfterKey())))
        .build();
  }

  Response getSegments(GetSegments request) throws FormatException {
    List<CommitKey> keys = parseKeys(request.getKeysList());
    for (CommitKey key : keys) {
      if (!commits.containsCommit(key)) {
        throw new FormatException("no stored commit ends at " + key);
      }
    }
    return createSegmentsResponse(keys);
  }

  Response listSegments(FolderId folderId, ListSegments request) {
    SegmentKey after = request.getAfter();
    CommitKey afterKey = new CommitKey(folderId, after.getReplicaId(), after.getLastCounter());
    return createSegmentsResponse(
        commits.listKeys(
            Table.COMMIT.encodeKey(folderId.value()),
            Index.getSuccessor(afterKey.encodeKey(Table.COMMIT)),
            MAX_KEY_COUNT));
  }

  /** A peer may release its copy on this answer, so the volumes are checked first. */
  CompletableFuture<Response> checkSegments(CheckSegments request) throws FormatException {
    checkRange("key count", request.getKeysCount(), 1, MAX_KEY_COUNT);
    List<PinKey> keys = new ArrayList<>();
    Set<Long> volumeIds = new TreeSet<>();
    for (SegmentKey key : request.getKeysList()) {
      keys.add(PinKey.of(key));
      volumeIds.addAll(context.store().getPins().locateRanges(keys.getLast()).volumeIds());
    }
    Assignment expected =
        request.hasAssignment() ? Assignment.fromProto(request.getAssignment()) : null;
    // A group's pin and an assignment are only in the index, and must outlast a power loss.
    boolean needsSync =
        expected != null
            && expected.isMoved()
            && keys.stream().anyMatch(key -> key.kind() == SegmentKey.Kind.GROUP);
    return context
        .store()
        .getVerifier()
        .checkVolumes(Lane.BULK, volumeIds)
        .thenApply(_ ->
            createChecksResponse(
                expected == null || expected.equals(assignments.getAssignment(expected.set()))
                    ? keys
                    : List.of()))
        .thenCompose(response ->
            needsSync
                    && !response.getSegmentChecks().getSegmentIdsList().stream()
                        .allMatch(ByteString::isEmpty)
                ? context.store().makeIndexDurable().thenApply(_ -> response)
                : CompletableFuture.completedFuture(response));
  }

  private Response createChecksResponse(List<PinKey> keys) {
    SegmentChecks.Builder checks = SegmentChecks.newBuilder();
    Pins pins = context.store().getPins();
    for (PinKey key : keys) {
      Pin pin = pins.findPin(key);
      checks.addSegmentIds(
          pin != null && pins.findMissingRanges(pin.key()).isEmpty()
              ? WireTypes.toProto(pin.id())
              : ByteString.EMPTY);
    }
    return Response.newBuilder().setSegmentChecks(checks).build();
  }

  CompletableFuture<Response> getStatus() {
    return context
        .readStatus()
        .thenApply(status ->
            Response.newBuilder()
                .setStatus(status)
                .putAllUnreadRemovalCounts(context.repairServices().countUnreadRemovals())
                .build());
  }

  private long resolveSequence(LogCursor cursor) {
    return isInLog(cursor) ? cursor.getSequence() : 0;
  }

  /** A cursor from before a wipe or a rollback of this server fails this check. */
  private boolean isInLog(LogCursor cursor) {
    List<LogRow> rows = commits.listLog(cursor.getSequence(), 1);
    LogRow row = rows.isEmpty() ? commits.getHead() : rows.getFirst();
    return createCursor(row).equals(cursor)
        || (row.getSequence() - 1 == cursor.getSequence()
            && row.getPreviousDigest() == cursor.getDigest());
  }

  private Response createSegmentsResponse(List<CommitKey> keys) {
    Segments.Builder segments = Segments.newBuilder();
    int size = 0;
    for (int index = 0; index < keys.size() && size < TARGET_RESPONSE_BYTES; index++) {
      StoredCommit stored = commits.getCommit(keys.get(index));
      Segments.Entry entry =
          Segments.Entry.newBuilder()
              .setCommit(stored.commit().signed())
              .setHeader(commits.getHeader(stored.getKey()))
              .setIsPinned(commits.isPinned(stored.commit()))
              .build();
      segments.addEntries(entry);
      size += entry.getSerializedSize();
    }
    return Response.newBuilder().setSegments(segments).build();
  }

  private static LogCursor createCursor(LogRow row) {
    return LogCursor.newBuilder().setSequence(row.getSequence()).setDigest(row.getDigest()).build();
  }

  private static List<CommitKey> parseKeys(List<SegmentKey> keys) throws FormatException {
    checkRange("key count", keys.size(), 1, MAX_KEY_COUNT);
    return keys.stream().map(CommitKey::of).toList();
  }
}
