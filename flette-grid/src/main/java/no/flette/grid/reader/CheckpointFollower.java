package no.flette.grid.reader;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import no.flette.core.DotSet;
import no.flette.grid.FolderId;
import no.flette.grid.checkpoint.BaseCheckpoints;
import no.flette.grid.checkpoint.CheckpointCatalog;
import no.flette.grid.checkpoint.CheckpointPolicy;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.log.FolderLog;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.platform.Futures;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import org.slf4j.LoggerFactory;

/**
 * Makes the knowledge cover every checkpoint in the catalog. The missing dots are requested from
 * the log, and the checkpoint is merged if they are many or stop arriving. If too few servers have
 * its pages, a base is merged instead, and the log supplies the remaining dots. The feeds announce
 * new commits throughout (P5).
 */
public final class CheckpointFollower {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

  /** A merge costs about this much, so a large checkpoint is worth a longer wait for the log. */
  private static final Duration STALL_TIME_PER_ENTRY = Duration.ofNanos(20_000);

  /** Servers soon drop a superseded checkpoint, which is no reason to read the log instead. */
  private static final int MAX_SUPERSEDED_FAILURE_COUNT = 2;

  private static final long MAX_STALL_ENTRY_COUNT = 500_000;

  private final Scheduler scheduler;
  private final FolderId folderId;
  private final ShareTransfer transfer;
  private final CheckpointCatalog catalog;
  private final BaseCheckpoints baseCheckpoints;
  private final FolderLog.Listener listener;
  private final SegmentInbox inbox;
  private final Consumer<DotSet> onGap;
  private final Supplier<FeedSet> feeds;
  private final RetryTimer retryTimer;

  private boolean isMerging;

  private int attemptCount;
  private int supersededFailureCount;
  private boolean hasFailed;

  /** Whether the last attempt failed with the present connections and keys. */
  private boolean isFailureCurrent;

  private boolean isStallCheckScheduled;

  public CheckpointFollower(
      Scheduler scheduler,
      FolderId folderId,
      ShareTransfer transfer,
      CheckpointCatalog catalog,
      BaseCheckpoints baseCheckpoints,
      FolderLog.Listener listener,
      SegmentInbox inbox,
      Consumer<DotSet> onGap,
      Supplier<FeedSet> feeds) {
    this.scheduler = scheduler;
    this.folderId = folderId;
    this.transfer = transfer;
    this.catalog = catalog;
    this.baseCheckpoints = baseCheckpoints;
    this.listener = listener;
    this.inbox = inbox;
    this.onGap = onGap;
    this.retryTimer = new RetryTimer(scheduler, ServerPool.RETRY_DELAYS, this::mergeUncovered);
    this.feeds = feeds;
  }

  /** Finishes the merge that the listener's previous run left incomplete, if there is one. */
  public void resumeMerge() {
    listener.resumeCheckpointMerge().ifPresent(this::observeMerge);
  }

  /** Merges {@code checkpoint} if that is cheaper than the log, or the log lacks its dots. */
  void offerCheckpoint(ParsedCheckpoint checkpoint, boolean isBase) {
    if (isMerging || hasFailed || inbox.isCatchingUp()) {
      return;
    }
    DotSet missing = checkpoint.vector().computeDifference(listener.getKnowledge());
    if (isBase
        ? !missing.isEmpty()
        : CheckpointPolicy.isFarBehind(missing, checkpoint.checkpoint().entryCount())) {
      startMerge(checkpoint);
    }
  }

  /** Requests the dots that the catalog covers and the knowledge lacks. */
  void requestMissingDots() {
    DotSet missing = findMissingDots();
    if (isMerging || missing.isEmpty()) {
      return;
    }
    onGap.accept(missing);
    if (!isStallCheckScheduled && !hasFailed) {
      isStallCheckScheduled = true;
      scheduler.scheduleTask(getStallTimeout(), () -> checkStall(missing));
    }
  }

  /** Retries early, because a new connection or a new key may make the pages readable. */
  public void expediteRetry() {
    isFailureCurrent = false;
    if (hasFailed && !isMerging) {
      retryTimer.expediteRetry();
    }
  }

  private Duration getStallTimeout() {
    long entryCount =
        catalog.listNewest().stream()
            .mapToLong(known -> known.checkpoint().checkpoint().entryCount())
            .max()
            .orElse(0);
    return STALL_TIMEOUT.plus(
        STALL_TIME_PER_ENTRY.multipliedBy(Math.min(entryCount, MAX_STALL_ENTRY_COUNT)));
  }

  private void checkStall(DotSet awaited) {
    isStallCheckScheduled = false;
    if (inbox.isCatchingUp()
        || !awaited.computeDifference(listener.getKnowledge()).equals(awaited)) {
      requestMissingDots();
    } else {
      mergeUncovered();
    }
  }

  private void mergeUncovered() {
    if (isMerging) {
      return;
    }
    List<ParsedCheckpoint> uncovered =
        catalog.listNewest().stream()
            .map(CheckpointCatalog.Known::checkpoint)
            .filter(checkpoint -> !listener.getKnowledge().containsAll(checkpoint.vector()))
            .toList();
    if (uncovered.isEmpty()) {
      hasFailed = false;
      retryTimer.resetTimer();
    } else {
      // Rotates, so that an unreadable checkpoint does not block a concurrent one.
      startMerge(uncovered.get(Math.floorMod(attemptCount++, uncovered.size())));
    }
  }

  private void startMerge(ParsedCheckpoint checkpoint) {
    observeMerge(mergeCheckpoint(checkpoint));
  }

  private CompletableFuture<DotSet> mergeCheckpoint(ParsedCheckpoint checkpoint) {
    return chooseSource(checkpoint)
        .thenCompose(source ->
            listener
                .mergeCheckpoint(new CheckpointReader(scheduler, transfer, source))
                .thenApply(_ -> source.vector()))
        .exceptionallyCompose(error -> {
          IOException failure = Futures.requireIoException(error);
          Optional<ParsedCheckpoint> successor =
              catalog.listNewest().stream()
                  .map(CheckpointCatalog.Known::checkpoint)
                  .filter(newer -> newer.supersedesCheckpoint(checkpoint))
                  .findFirst();
          return successor.isPresent() && supersededFailureCount++ < MAX_SUPERSEDED_FAILURE_COUNT
              ? mergeCheckpoint(successor.get())
              : CompletableFuture.failedFuture(failure);
        });
  }

  /**
   * The backlog follows the checkpoint, because a segment that precedes its context rewrites its
   * rows twice. After a failure it no longer waits, since the checkpoint may stay unreadable.
   */
  private void observeMerge(CompletableFuture<DotSet> mergedVector) {
    isMerging = true;
    setBacklogPaused(!expectsFailure());
    isFailureCurrent = true;
    scheduler.observeFuture(
        mergedVector,
        vector -> {
          hasFailed = false;
          retryTimer.resetTimer();
          supersededFailureCount = 0;
          inbox.acceptCheckpoint(vector);
          finishMerge();
        },
        error -> {
          if (!hasFailed) {
            LoggerFactory.getLogger(CheckpointFollower.class)
                .warn(
                    "folder {}: a checkpoint is unreadable and will be retried: {}",
                    folderId,
                    error.getMessage());
          }
          hasFailed = true;
          retryTimer.scheduleRetry();
          finishMerge();
        });
  }

  /** A failure during a partition says nothing about the checkpoint. */
  private boolean expectsFailure() {
    return hasFailed && isFailureCurrent;
  }

  private void setBacklogPaused(boolean isPaused) {
    inbox.setAwaitingCheckpoint(isPaused);
    feeds.get().updateBacklogPause();
  }

  /** Only a base is confirmed by every server, so a newer checkpoint may never become readable. */
  private CompletableFuture<ParsedCheckpoint> chooseSource(ParsedCheckpoint checkpoint) {
    if (!expectsFailure()) {
      return CompletableFuture.completedFuture(checkpoint);
    }
    return baseCheckpoints
        .listFallbacks(checkpoint)
        .thenApply(bases ->
            bases.reversed().stream()
                .filter(base -> !listener.getKnowledge().containsAll(base.vector()))
                .findFirst()
                .orElse(checkpoint));
  }

  private void finishMerge() {
    isMerging = false;
    setBacklogPaused(false);
    requestMissingDots();
  }

  private DotSet findMissingDots() {
    return catalog.getCoveredDots().computeDifference(listener.getKnowledge());
  }
}
