package no.flette.device.engine;

import static no.flette.device.work.Generations.Kind.ACKNOWLEDGEMENT;
import static no.flette.device.work.Generations.Kind.TRANSMISSION;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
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
  private final AutomaticBackups backups;
  private final Supplier<MovePublisher> publisher;
  private final RecentSaves recentSaves = new RecentSaves();
  private final Map<String, Integer> commitCountsByPath = new HashMap<>();
  private final Map<Long, OutboxCommit> commits = new LinkedHashMap<>();
  private final List<Runnable> unsent = new ArrayList<>();
  private long nextSequence;
  private @Nullable String lastFailure;

  Outbox(
      FolderContext context,
      PathTable table,
      Spool spool,
      AutomaticBackups backups,
      Supplier<MovePublisher> publisher) {
    this.backups = backups;
    this.publisher = publisher;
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

  /** Makes the commits also cover the paths that their files have after a rename. */
  void addMovedPaths(UnaryOperator<String> mapPath) {
    commits.replaceAll((sequence, commit) -> {
      List<String> moved =
          commit.paths().stream()
              .filter(path -> !mapPath.apply(path).equals(path))
              .map(mapPath)
              .distinct()
              .toList();
      if (moved.isEmpty()) {
        return commit;
      }
      moved.forEach(path -> commitCountsByPath.merge(path, 1, Integer::sum));
      OutboxCommit extended =
          new OutboxCommit(
              sequence,
              commit.commit(),
              Stream.concat(commit.paths().stream(), moved.stream()).toList(),
              commit.spoolSequences());
      journal.putCommit(extended);
      return extended;
    });
  }

  boolean containsPath(String path) {
    return commitCountsByPath.containsKey(path);
  }

  /** Returns the paths at and below {@code root} that a commit writes. */
  List<String> listPaths(String root) {
    return commitCountsByPath.keySet().stream()
        .filter(path -> PathKeys.isWithin(path, root))
        .toList();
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

  /** A lack of servers is reported by the log, and only while it lasts. */
  void setLastFailure(IOException error) {
    lastFailure = context.log().findWriteProblem().isPresent() ? null : Errors.describeError(error);
  }

  /** Stores a commit in the current transaction, and sends it once that is durable. */
  void addCommit(FolderLog.PreparedSegment prepared, List<SpooledFile> spooled) {
    List<LogRecord> records =
        prepared.segment().segment().records().stream()
            .filter(record -> !record.isCollection())
            .toList();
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
    commits.put(commit.sequence(), commit);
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
                .exceptionallyCompose(error ->
                    replaceLostSegment(commits.getOrDefault(commit.sequence(), commit), error)),
            _ -> {
              removeCommit(Objects.requireNonNull(commits.remove(commit.sequence())));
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
        ? new LostSegment(context, table, spool, publisher.get(), backups, lost.getDots(), commit)
            .republishPaths()
            .thenCompose(_ -> generations.awaitWork(TRANSMISSION))
        : CompletableFuture.failedFuture(error);
  }
}
