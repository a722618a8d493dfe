package no.flette.device.engine;

import static no.flette.device.work.Generations.Kind.ACKNOWLEDGEMENT;
import static no.flette.device.work.Generations.Kind.TRANSMISSION;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.LogRecord;
import no.flette.device.index.Journal;
import no.flette.device.index.OutboxCommit;
import no.flette.device.index.SpooledFile;
import no.flette.device.publish.Spool;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.SaveTrace;
import no.flette.grid.log.FolderLog;
import no.flette.grid.log.SegmentLostException;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** The commits that are not acknowledged. Their spooled saves stay on disk until they are (I8). */
final class Outbox {
  private final FolderContext context;
  private final Generations generations;
  private final Journal journal;
  private final PathTable table;
  private final Spool spool;
  private final RecentSaves recentSaves = new RecentSaves();
  private final Map<String, Integer> commitCountsByPath = new HashMap<>();
  private final List<Runnable> unsent = new ArrayList<>();
  private long nextSequence;
  private @Nullable String lastFailure;

  Outbox(FolderContext context, PathTable table, Spool spool) {
    this.context = context;
    this.generations = context.generations();
    this.journal = context.index().getJournal();
    this.table = table;
    this.spool = spool;
    journal.listCommits().forEach(commit -> unsent.add(registerCommit(commit)));
  }

  /** Sends the commits of earlier runs. */
  void resendCommits() {
    unsent.forEach(Runnable::run);
    unsent.clear();
  }

  boolean containsPath(String path) {
    return commitCountsByPath.containsKey(path);
  }

  int getPathCount() {
    return commitCountsByPath.size();
  }

  RecentSaves getRecentSaves() {
    return recentSaves;
  }

  /** Returns why the servers refused a change, if they have accepted none since. */
  Optional<String> findLastFailure() {
    return Optional.ofNullable(lastFailure);
  }

  void setLastFailure(IOException error) {
    lastFailure = Errors.describeError(error);
  }

  /** Stores a commit in the current transaction, and sends it once that is durable. */
  void addCommit(FolderLog.PreparedSegment prepared, List<SpooledFile> spooled) {
    List<LogRecord> records = prepared.segment().segment().records();
    OutboxCommit commit =
        new OutboxCommit(
            nextSequence,
            prepared.commit(),
            records.stream().map(LogRecord::getWrittenPath).toList(),
            spooled.stream().map(SpooledFile::sequence).toList());
    journal.putCommit(commit);
    recentSaves.addCommit(commit.sequence(), records);
    lastFailure = null;
    context.syncIndex(Lane.INTERACTIVE, registerCommit(commit));
  }

  /** Returns the action that sends {@code commit}. */
  private Runnable registerCommit(OutboxCommit commit) {
    long generation = generations.getCurrent();
    nextSequence = commit.sequence() + 1;
    commit.paths().forEach(path -> commitCountsByPath.merge(path, 1, Integer::sum));
    generations.addWork(TRANSMISSION, generation);
    generations.addWork(ACKNOWLEDGEMENT, generation);
    return () -> sendCommit(commit, generation);
  }

  private void sendCommit(OutboxCommit commit, long generation) {
    commit.paths().forEach(path -> SaveTrace.COMMITTED.recordStage(context, path));
    context
        .getScheduler()
        .observeFuture(
            context
                .log()
                .publishCommit(commit.commit())
                .whenComplete((_, _) -> generations.removeWork(TRANSMISSION, generation))
                .exceptionallyCompose(error -> replaceLostSegment(commit, error)),
            _ -> {
              removeCommit(commit);
              generations.removeWork(ACKNOWLEDGEMENT, generation);
            });
  }

  private void removeCommit(OutboxCommit commit) {
    journal.removeCommit(commit);
    List<SpooledFile> spooled = spool.listCommitted(commit);
    spool.deleteFiles(spooled);
    spooled.stream()
        .map(file -> table.findTask(file.path()))
        .filter(Objects::nonNull)
        .forEach(table::wakeTask);
    recentSaves.markAcknowledged(commit.sequence(), context.environment().clock().getWallMillis());
    for (String path : commit.paths()) {
      commitCountsByPath.computeIfPresent(path, (_, count) -> count == 1 ? null : count - 1);
      PathTask task = table.findTask(path);
      if (task != null) {
        Stream.concat(Stream.of(task), table.listCopyTasks(path).stream())
            .filter(waiter -> waiter.isWaitingFor(WaitCondition.ACKNOWLEDGEMENT))
            .forEach(table::wakeTask);
      }
    }
  }

  /** The commit stays in the outbox until the segments that replace it are acknowledged. */
  private CompletableFuture<Void> replaceLostSegment(OutboxCommit commit, Throwable error) {
    return Futures.requireIoException(error) instanceof SegmentLostException lost
        ? new LostSegment(context, table, spool, lost.getDots(), commit)
            .republishPaths()
            .thenCompose(_ -> generations.awaitWork(TRANSMISSION))
        : CompletableFuture.failedFuture(error);
  }
}
