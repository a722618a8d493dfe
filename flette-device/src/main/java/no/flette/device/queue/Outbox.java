package no.flette.device.queue;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.Segment;
import no.flette.device.index.local.QueueTable;
import no.flette.device.index.rows.OutboxCommit;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.SaveTrace;
import no.flette.grid.log.FolderLog;
import no.flette.grid.log.SegmentLostException;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import org.slf4j.LoggerFactory;

/**
 * The commits that are not acknowledged. Their operations stay in the queue until they are (I8).
 */
final class Outbox {
  /** Receives the outcome of each commit. */
  interface Listener {
    void onAcknowledged(OutboxCommit commit);

    /** Completes, in the loop task that queues the operations again, when the commit may go. */
    CompletableFuture<Void> onLost(OutboxCommit commit, DotSet dots);
  }

  private final FolderContext context;
  private final Generations generations;
  private final QueueTable table;
  private final Listener listener;
  private final RecentSaves recentSaves = new RecentSaves();
  private final SequencedMap<Long, OutboxCommit> commitsBySequence = new LinkedHashMap<>();
  private final List<Runnable> unsent = new ArrayList<>();
  private final long firstSequence;
  private long nextSequence;

  Outbox(FolderContext context, Listener listener) {
    this.context = context;
    this.generations = context.generations();
    this.table = context.index().getJournal().getQueueTable();
    this.listener = listener;
    table.listCommits().forEach(commit -> unsent.add(registerCommit(commit)));
    this.firstSequence = nextSequence;
  }

  /** Sends the commits of earlier runs. */
  void resendCommits() {
    unsent.forEach(Runnable::run);
    unsent.clear();
  }

  Collection<OutboxCommit> listCommits() {
    return commitsBySequence.values();
  }

  /** Returns whether a commit of an earlier run remains. */
  boolean hasEarlierCommits() {
    return !commitsBySequence.isEmpty() && commitsBySequence.firstEntry().getKey() < firstSequence;
  }

  RecentSaves getRecentSaves() {
    return recentSaves;
  }

  /** Stores a commit in the current transaction, and sends it once that is durable. */
  void addCommit(FolderLog.PreparedSegment prepared, List<QueueEntry> entries) {
    Segment segment = prepared.segment().segment();
    OutboxCommit commit =
        new OutboxCommit(
            nextSequence,
            prepared.commit(),
            entries.stream().map(entry -> entry.getPath()).toList(),
            entries.stream().map(QueueEntry::getSequence).toList(),
            segment.firstDot(),
            List.of());
    table.putCommit(commit);
    recentSaves.addCommit(commit.sequence(), segment.records());
    context.syncIndex(Lane.INTERACTIVE, registerCommit(commit));
  }

  /** Returns the action that sends {@code commit}. */
  private Runnable registerCommit(OutboxCommit commit) {
    long generation = generations.getCurrent();
    nextSequence = commit.sequence() + 1;
    commitsBySequence.put(commit.sequence(), commit);
    generations.addWork(Generations.Kind.TRANSMISSION, generation);
    generations.addWork(Generations.Kind.ACKNOWLEDGEMENT, generation);
    return () -> sendCommit(commit, generation);
  }

  private void sendCommit(OutboxCommit commit, long generation) {
    commit.paths().forEach(path -> SaveTrace.COMMITTED.recordStage(context, path));
    CompletableFuture<Void> finished =
        context
            .log()
            .publishCommit(commit.commit())
            .whenComplete(
                (_, _) -> generations.removeWork(Generations.Kind.TRANSMISSION, generation))
            .thenRunAsync(
                () -> {
                  removeCommit(commit);
                  recentSaves.markAcknowledged(
                      commit.sequence(), context.environment().clock().getWallMillis());
                  listener.onAcknowledged(commit);
                },
                context.getScheduler())
            .exceptionallyCompose(error -> replaceLostSegment(commit, error));
    context
        .getScheduler()
        .observeFuture(
            finished, _ -> generations.removeWork(Generations.Kind.ACKNOWLEDGEMENT, generation));
  }

  private void removeCommit(OutboxCommit commit) {
    commitsBySequence.remove(commit.sequence());
    table.removeCommit(commit);
  }

  /** Completes when the segments that replace the lost one are acknowledged. */
  private CompletableFuture<Void> replaceLostSegment(OutboxCommit commit, Throwable error) {
    if (!(Futures.requireIoException(error) instanceof SegmentLostException lost)) {
      return CompletableFuture.failedFuture(error);
    }
    LoggerFactory.getLogger(Outbox.class)
        .warn(
            "folder {}: the servers lost the uncommitted segment {}; publishing its {} paths again",
            context.folderName(),
            lost.getDots(),
            commit.paths().size());
    return listener
        .onLost(commit, lost.getDots())
        .thenCompose(_ -> {
          removeCommit(commit);
          recentSaves.removeCommit(commit.sequence());
          return generations.awaitWork(Generations.Kind.PUBLICATION);
        })
        .thenCompose(_ -> generations.awaitWork(Generations.Kind.TRANSMISSION));
  }
}
