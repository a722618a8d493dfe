package no.flette.device.capture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.device.filter.PathFilter;
import no.flette.device.recovery.ForgottenSegments;
import no.flette.device.work.FolderContext;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Holds back deletes and moves after an absence until the log is merged, because the merge can show
 * that a delete has lost to a concurrent move. Otherwise the file would be missing everywhere until
 * the device that moved it merges the delete, and that device may be offline.
 */
public final class CatchUp {
  /**
   * A barrier needs more servers than a write does. After this delay, a change waits only while the
   * backlog may have a record that this device wrote before a rollback.
   */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** After this delay, a new file waits only while the backlog may have an ignore rule. */
  private static final Duration REACHABLE_LOGS_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RULE_POLL_INTERVAL = Duration.ofSeconds(5);

  private final FolderContext context;
  private @Nullable CompletableFuture<Void> merged;
  private CompletableFuture<Void> reachableLogsMerged = CompletableFuture.completedFuture(null);

  public CatchUp(FolderContext context) {
    this.context = context;
  }

  boolean isRunning() {
    return merged != null && !merged.isDone();
  }

  public boolean isFinished() {
    return merged != null && merged.isDone();
  }

  /** Returns whether the reachable servers may have an ignore rule that is not merged yet. */
  public boolean isMergingReachableLogs() {
    return merged == null || !reachableLogsMerged.isDone();
  }

  /**
   * Starts a catch-up if the folder has just become writable, and runs {@code onDone} after each
   * part.
   */
  public void observeConnectivity(Runnable onDone) {
    if (context.log().findWriteProblem().isPresent()) {
      merged = null;
    } else if (merged == null) {
      CompletableFuture<Void> barrier = context.log().awaitBarrier();
      CompletableFuture<Void> partialBarrier = context.log().awaitPartialBarrier();
      merged = limitWait(barrier, TIMEOUT, done -> awaitOwnRecords(done, partialBarrier), onDone);
      reachableLogsMerged =
          limitWait(partialBarrier, REACHABLE_LOGS_TIMEOUT, this::awaitRules, onDone);
    }
  }

  /**
   * Completes {@code done} with {@code partialBarrier}, or once a search shows that the backlog has
   * no forgotten record.
   */
  private void awaitOwnRecords(
      CompletableFuture<Void> done, CompletableFuture<Void> partialBarrier) {
    if (partialBarrier.isDone()) {
      done.complete(null);
    } else if (!done.isDone()) {
      Scheduler scheduler = context.getScheduler();
      scheduler.observeFuture(partialBarrier, _ -> done.complete(null), _ -> done.complete(null));
      scheduler.observeFuture(
          ForgottenSegments.mayHaveUnmergedRecords(context),
          mayHaveRecords -> {
            if (!mayHaveRecords) {
              done.complete(null);
            }
          },
          _ -> {});
    }
  }

  /** Completes {@code done} once no reachable server has an unmerged record of the ignore file. */
  private void awaitRules(CompletableFuture<Void> done) {
    if (done.isDone() || merged == null) {
      return;
    }
    Scheduler scheduler = context.getScheduler();
    Runnable retry = () -> scheduler.scheduleTask(RULE_POLL_INTERVAL, () -> awaitRules(done));
    scheduler.observeFuture(
        mayHaveUnmergedRules(),
        mayHaveRules -> {
          if (mayHaveRules) {
            retry.run();
          } else {
            done.complete(null);
          }
        },
        _ -> retry.run());
  }

  /** The bases are listed last, because a server can truncate its log during the search. */
  private CompletableFuture<Boolean> mayHaveUnmergedRules() {
    List<DotSet> candidates = new ArrayList<>();
    LogSearch.Visitor visitor =
        new LogSearch.Visitor() {
          @Override
          public boolean needsSegment(DotSet dots) {
            return !isMerged(dots);
          }

          @Override
          public void onSegment(CommittedSegment committed) {
            if (committed.segment().records().stream()
                .anyMatch(record -> record.getWrittenPath().equals(PathFilter.IGNORE_FILE_PATH))) {
              candidates.add(committed.segment().getDots());
            }
          }
        };
    return context
        .search()
        .searchSegments(PathFilter.IGNORE_FILE_PATH, visitor)
        .thenCompose(_ -> context.search().listBases())
        .thenApply(bases ->
            !Stream.concat(candidates.stream(), bases.stream().map(ParsedCheckpoint::vector))
                .allMatch(this::isMerged));
  }

  private boolean isMerged(DotSet dots) {
    return context.index().getKnowledge().containsAll(dots);
  }

  private CompletableFuture<Void> limitWait(
      CompletableFuture<Void> barrier,
      Duration timeout,
      Consumer<CompletableFuture<Void>> onTimeout,
      Runnable onDone) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Scheduler scheduler = context.getScheduler();
    scheduler.scheduleTask(timeout, () -> onTimeout.accept(done));
    scheduler.observeFuture(barrier, _ -> done.complete(null), _ -> done.complete(null));
    scheduler.observeFuture(done, _ -> onDone.run());
    return done;
  }
}
