package no.flette.grid.writer;

import com.google.protobuf.ByteString;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.core.Dot;
import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.SignedCommit;
import no.flette.grid.format.WireTypes;
import no.flette.grid.pool.GridServer;
import no.flette.grid.proto.Commit;
import no.flette.grid.trust.Commits;
import no.flette.grid.trust.Replica;
import org.jspecify.annotations.Nullable;

/** The end of the log that this run appends to. Never persisted, so no restore can rewind it. */
final class ReplicaHead {
  private static final int MAX_REMEMBERED_SEGMENT_COUNT = 1024;

  private final Replica replica;
  private final long replicaId;
  private final NavigableMap<Long, ByteString> segmentIdsByFirstCounter = new TreeMap<>();
  private long nextCounter = 1;
  private @Nullable Hash previousCommitHash;
  private long connectionCount;

  /** Starts a log at a time when the pool has opened {@code connectionCount} connections. */
  ReplicaHead(Replica replica, long connectionCount) {
    this.replica = replica;
    this.replicaId = replica.getId();
    this.connectionCount = connectionCount;
  }

  Dot getNextDot() {
    return new Dot(replicaId, nextCounter);
  }

  /**
   * Returns whether the connection to {@code server} is older than the head. A TLS session cannot
   * be shared, so an answer on such a connection is evidence that no copy of this process, such as
   * the original of a resumed VM snapshot, has continued the log.
   */
  boolean isContinuousWith(GridServer server) {
    return server.getConnectionNumber() <= connectionCount;
  }

  Commits.Draft draftCommit(
      FolderId folderId,
      int recordCount,
      SegmentDraft segment,
      ServerSet holders,
      boolean isImport) {
    return new Commits.Draft(
        folderId,
        replica,
        nextCounter,
        recordCount,
        segment.segmentId(),
        segment.body(),
        previousCommitHash,
        holders,
        segment.pathFilter(),
        isImport);
  }

  /** Moves the head past {@code commit}, when the pool has opened {@code connectionCount}. */
  void appendCommit(SignedCommit commit, long connectionCount) {
    segmentIdsByFirstCounter.put(nextCounter, WireTypes.toProto(commit.segmentId()));
    if (segmentIdsByFirstCounter.size() > MAX_REMEMBERED_SEGMENT_COUNT) {
      segmentIdsByFirstCounter.pollFirstEntry();
    }
    nextCounter += commit.recordCount();
    previousCommitHash = commit.hash();
    this.connectionCount = connectionCount;
  }

  /** Returns whether {@code commit} belongs to this replica although this run did not write it. */
  boolean isForkedBy(Commit commit) {
    long counter = commit.getFirstCounter();
    return commit.getReplicaId() == replicaId
        && (segmentIdsByFirstCounter.isEmpty() || counter >= segmentIdsByFirstCounter.firstKey())
        && !commit.getSegmentId().equals(segmentIdsByFirstCounter.get(counter));
  }
}
