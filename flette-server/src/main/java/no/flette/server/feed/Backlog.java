package no.flette.server.feed;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.grid.FolderId;
import no.flette.grid.log.FolderLog;
import no.flette.server.store.CommitIndex;
import no.flette.server.store.CommitKey;
import no.flette.server.store.StoredCommit;

/**
 * Iterates over the stored commits that have some of a set of dots. Each replica is in counter
 * order, and the replicas are merged by arrival. It holds one commit per unfinished replica, and
 * costs one index seek per commit and per interval of the set.
 */
public final class Backlog {
  private static final int NEWEST_ROW_COUNT = 4096;
  private static final int NEWEST_SAVE_COUNT = 64;

  private record Head(StoredCommit stored, List<DotSet.Interval> intervals) {}

  private final CommitIndex commits;
  private final FolderId folderId;
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(Comparator.comparingLong(head -> head.stored().sequence()));

  private Backlog(CommitIndex commits, FolderId folderId) {
    this.commits = commits;
    this.folderId = folderId;
  }

  /** Returns the commits that {@code known} does not cover. */
  static Backlog findUnknown(CommitIndex commits, FolderId folderId, KnownDots known) {
    Backlog backlog = new Backlog(commits, folderId);
    for (Dot last : commits.listLastDots(folderId)) {
      backlog.addHead(
          known
              .findUnknownDots(DotSet.ofRange(last.replicaId(), 1, last.counter()))
              .listIntervals(),
          1);
    }
    return backlog;
  }

  /** Returns the commits that have some of {@code dots}. */
  public static Backlog findContaining(CommitIndex commits, FolderId folderId, DotSet dots) {
    Backlog backlog = new Backlog(commits, folderId);
    List<DotSet.Interval> intervals = dots.listIntervals();
    int start = 0;
    for (int end = 1; end <= intervals.size(); end++) {
      if (end == intervals.size()
          || intervals.get(end).replicaId() != intervals.get(start).replicaId()) {
        backlog.addHead(intervals.subList(start, end), 1);
        start = end;
      }
    }
    return backlog;
  }

  /** Adds the folder's newest commits of ordinary saves to {@code batch}, newest first. */
  public static void addNewestSaves(CommitIndex commits, FolderId folderId, BatchBuilder batch) {
    long firstSequence = Math.max(0, commits.getHead().getSequence() - NEWEST_ROW_COUNT) + 1;
    commits.listFolderLog(folderId, firstSequence, NEWEST_ROW_COUNT).reversed().stream()
        .map(row -> commits.getCommit(CommitKey.of(row)).commit())
        .filter(commit ->
            !commit.isImport() && commit.getDots().countDots() <= FolderLog.MAX_SAVE_RECORD_COUNT)
        .limit(NEWEST_SAVE_COUNT)
        .takeWhile(_ -> !batch.isFull())
        .forEach(batch::addCommit);
  }

  boolean isEmpty() {
    return heads.isEmpty();
  }

  /** Moves commits to {@code batch} until it is full or none is left. */
  public void fillBatch(BatchBuilder batch) {
    while (!heads.isEmpty() && !batch.isFull()) {
      Head head = heads.remove();
      batch.addCommit(head.stored().commit());
      addHead(head.intervals(), head.stored().getKey().lastCounter() + 1);
    }
  }

  private void addHead(List<DotSet.Interval> intervals, long minCounter) {
    for (int index = 0; index < intervals.size(); index++) {
      DotSet.Interval interval = intervals.get(index);
      StoredCommit stored =
          commits.findFirstCommit(
              folderId,
              interval.replicaId(),
              Math.max(minCounter, interval.first()),
              interval.last());
      if (stored != null) {
        heads.add(
            new Head(stored, index == 0 ? intervals : intervals.subList(index, intervals.size())));
        return;
      }
    }
  }
}
