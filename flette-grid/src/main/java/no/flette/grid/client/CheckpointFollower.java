package no.flette.grid.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import no.flette.core.DotSet;
import no.flette.grid.FolderId;
import no.flette.grid.client.FeedSet.Feed;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Makes the knowledge cover every checkpoint in the catalog. The missing dots are requested from
 * the log, and the checkpoint is merged if they are many or stop arriving. If too few servers have
 * its pages, a base is merged instead, and the log supplies the remaining dots.
 */
final class CheckpointFollower {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final FolderId folderId;
  private final ShareTransfer transfer;
  private final CheckpointCatalog catalog;
  private final FolderLog.Listener listener;
  private final SegmentInbox inbox;
  private final Consumer<DotSet> onGap;
  private final Supplier<List<Feed>> subscribedFeeds;
  private final RetryTimer retryTimer;

  /** Completes when the running merge ends, with or without success. */
  private @Nullable CompletableFuture<Void> merge;

  private int attemptCount;
  private boolean hasFailed;
  private boolean isStallCheckScheduled;

  CheckpointFollower(
      Scheduler scheduler,
      FolderId folderId,
      ShareTransfer transfer,
      CheckpointCatalog catalog,
      FolderLog.Listener listener,
      SegmentInbox inbox,
      Consumer<DotSet> onGap,
      Supplier<List<Feed>> subscribedFeeds) {
    this.scheduler = scheduler;
    this.folderId = folderId;
    this.transfer = transfer;
    this.catalog = catalog;
    this.listener = listener;
    this.inbox = inbox;
    this.onGap = onGap;
    this.retryTimer = new RetryTimer(scheduler, ServerPool.RETRY_DELAYS, this::mergeUncovered);
    this.subscribedFeeds = subscribedFeeds;
  }

  /**
   * Completes when a feed that listed {@code checkpoint} may subscribe: after an attempt to merge
   * it, if that is cheaper than the log or the log no longer has its dots.
   *
   * @param checkpoint null if it is superseded
   */
  CompletableFuture<Void> prepareSubscription(
      @Nullable ParsedCheckpoint checkpoint, boolean isBase) {
    if (merge != null || checkpoint == null) {
      return merge != null ? merge : CompletableFuture.completedFuture(null);
    }
    DotSet missing = checkpoint.vector().minus(listener.getKnowledge());
    boolean isPreferred =
        isBase || CheckpointPolicy.isFarBehind(missing, checkpoint.checkpoint().entryCount());
    return isPreferred && !missing.isEmpty() && !hasFailed && !inbox.isCatchingUp()
        ? startMerge(checkpoint)
        : CompletableFuture.completedFuture(null);
  }

  /** Requests the dots that the catalog covers and the knowledge lacks. */
  void requestMissingDots() {
    DotSet missing = findMissingDots();
    if (merge != null || missing.isEmpty()) {
      return;
    }
    onGap.accept(missing);
    if (!isStallCheckScheduled && !hasFailed) {
      isStallCheckScheduled = true;
      scheduler.schedule(STALL_TIMEOUT, () -> checkStall(missing));
    }
  }

  /** Retries early, because a new connection or a new key may make the pages readable. */
  void expediteRetry() {
    if (hasFailed && merge == null) {
      retryTimer.expedite();
    }
  }

  private void checkStall(DotSet awaited) {
    isStallCheckScheduled = false;
    if (inbox.isCatchingUp() || !awaited.minus(listener.getKnowledge()).equals(awaited)) {
      requestMissingDots();
    } else {
      mergeUncovered();
    }
  }

  private void mergeUncovered() {
    if (merge != null) {
      return;
    }
    List<ParsedCheckpoint> uncovered =
        catalog.listNewest().stream()
            .map(CheckpointCatalog.Known::checkpoint)
            .filter(checkpoint -> !listener.getKnowledge().containsAll(checkpoint.vector()))
            .toList();
    if (uncovered.isEmpty()) {
      hasFailed = false;
      retryTimer.reset();
    } else {
      // Rotates, so that an unreadable checkpoint does not block a concurrent one.
      var _ = startMerge(uncovered.get(Math.floorMod(attemptCount++, uncovered.size())));
    }
  }

  private CompletableFuture<Void> startMerge(ParsedCheckpoint checkpoint) {
    CompletableFuture<Void> started = new CompletableFuture<>();
    merge = started;
    scheduler.observe(
        chooseSource(checkpoint)
            .thenCompose(source ->
                listener
                    .mergeCheckpoint(new CheckpointReader(scheduler, transfer, source))
                    .thenApply(_ -> source)),
        source -> {
          hasFailed = false;
          retryTimer.reset();
          inbox.acceptCheckpoint(source.vector());
          finishMerge(started);
        },
        error -> {
          if (!hasFailed) {
            LoggerFactory.getLogger(CheckpointFollower.class)
                .warn(
                    "folder {}: checkpoint {} is unreadable and will be retried: {}",
                    folderId,
                    checkpoint.getId(),
                    error.getMessage());
          }
          hasFailed = true;
          retryTimer.schedule();
          finishMerge(started);
        });
    return started;
  }

  /** Only a base is confirmed by every server, so a newer checkpoint may never become readable. */
  private CompletableFuture<ParsedCheckpoint> chooseSource(ParsedCheckpoint checkpoint) {
    if (!hasFailed) {
      return CompletableFuture.completedFuture(checkpoint);
    }
    return BaseCheckpoints.listFallbacks(subscribedFeeds.get(), catalog, checkpoint)
        .thenApply(bases ->
            bases.reversed().stream()
                .filter(base -> !listener.getKnowledge().containsAll(base.vector()))
                .findFirst()
                .orElse(checkpoint));
  }

  private void finishMerge(CompletableFuture<Void> finished) {
    merge = null;
    finished.complete(null);
    requestMissingDots();
  }

  private DotSet findMissingDots() {
    return catalog.getCoveredDots().minus(listener.getKnowledge());
  }
}
