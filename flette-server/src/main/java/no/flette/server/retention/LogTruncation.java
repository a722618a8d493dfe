package no.flette.server.retention;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.server.store.CommitIndex;
import no.flette.server.store.Index;
import no.flette.server.store.PreparedIndex;
import no.flette.server.store.StoredCheckpoint;
import no.flette.server.store.StoredCommit;
import no.flette.server.store.Table;

/** One pass that drops the commits and the prepared segments that a base covers. */
final class LogTruncation {
  private static final int BATCH_COUNT = 64;

  private final CommitIndex commits;
  private final StoredCheckpoint base;
  private final Deque<DotSet.Interval> intervals = new ArrayDeque<>();
  private byte[] nextPreparedKey;

  LogTruncation(CommitIndex commits, StoredCheckpoint base) {
    this.commits = commits;
    this.base = base;
    this.nextPreparedKey = getPreparedPrefix();
    // Only the replicas with stored commits are visited, however many the vector has.
    for (Dot last : commits.listLastDots(base.getFolderId())) {
      intervals.addAll(base.parsed().vector().restrictTo(last.replicaId()).listIntervals());
    }
  }

  boolean isFor(StoredCheckpoint currentBase) {
    return base.getId().equals(currentBase.getId());
  }

  /** Drops one batch, and returns whether the pass is complete. The caller commits the index. */
  boolean runStep() {
    if (intervals.isEmpty()) {
      return releasePrepared();
    }
    for (int count = 0; count < BATCH_COUNT && !intervals.isEmpty(); count++) {
      DotSet.Interval interval = intervals.remove();
      StoredCommit stored =
          commits.findFirstCommit(
              base.getFolderId(), interval.replicaId(), interval.first(), interval.last());
      if (stored != null) {
        intervals.addFirst(
            new DotSet.Interval(
                interval.replicaId(), stored.getKey().lastCounter() + 1, interval.last()));
        if (base.parsed().vector().containsAll(stored.commit().getDots())) {
          commits.dropCommit(stored);
        }
      }
    }
    return false;
  }

  private boolean releasePrepared() {
    List<PreparedIndex.Segment> segments =
        commits.getPrepared().listSegments(getPreparedPrefix(), nextPreparedKey, BATCH_COUNT);
    for (PreparedIndex.Segment segment : segments) {
      nextPreparedKey = Index.getSuccessor(segment.encodeKey());
      if (base.parsed().vector().containsAll(segment.header().getDots())) {
        commits.releasePrepared(segment.folderId(), segment.header());
      }
    }
    return segments.isEmpty();
  }

  private byte[] getPreparedPrefix() {
    return Table.PREPARED.encodeKey(base.getFolderId().value());
  }
}
