package no.flette.grid.reader;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import no.flette.core.DotSet;
import no.flette.grid.checkpoint.CheckpointCatalog;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.GetCommits;
import no.flette.grid.proto.Request;
import no.flette.grid.reader.FeedSet.Feed;
import no.flette.platform.Scheduler;

/**
 * Finds merged commits that no reachable server has. A writer can lose its outbox after it reached
 * one server, and that server can fail after it announced the commit and before a peer copied it.
 * Other devices can then learn of the commit only from a checkpoint.
 *
 * <p>A writer sends its commits in order, so only the last dot of each interval is looked up.
 */
public final class LostCommitDetector {
  /** Combines the connectivity changes of one outage into few checks. */
  private static final Duration CHECK_DELAY = Duration.ofSeconds(15);

  private final Scheduler scheduler;
  private final FeedSet feeds;
  private final CheckpointCatalog catalog;
  private final Supplier<DotSet> knowledge;
  private final Supplier<CompletableFuture<Void>> barrier;
  private final Consumer<DotSet> onLost;
  private boolean isBusy;
  private boolean needsCheck;

  /**
   * Creates an idle instance.
   *
   * @param barrier completes when all own commits are acknowledged, and the subscribed feeds
   *     include a holder of every acknowledged commit
   */
  public LostCommitDetector(
      Scheduler scheduler,
      FeedSet feeds,
      CheckpointCatalog catalog,
      Supplier<DotSet> knowledge,
      Supplier<CompletableFuture<Void>> barrier,
      Consumer<DotSet> onLost) {
    this.scheduler = scheduler;
    this.feeds = feeds;
    this.catalog = catalog;
    this.knowledge = knowledge;
    this.barrier = barrier;
    this.onLost = onLost;
  }

  /** Reports that a server may have failed, or returned without its data. */
  public void requestCheck() {
    needsCheck = true;
    if (!isBusy) {
      isBusy = true;
      scheduler.schedule(CHECK_DELAY, this::runCheck);
    }
  }

  private void runCheck() {
    needsCheck = false;
    DotSet lastDots = getLastDots(knowledge.get().minus(catalog.getCoveredDots()));
    if (lastDots.isEmpty()) {
      isBusy = false;
      return;
    }
    scheduler.observe(
        barrier.get().thenCompose(_ -> findAbsentDots(lastDots, feeds.listSubscribedFeeds())),
        absentDots -> {
          isBusy = false;
          if (!catalog.getCoveredDots().containsAll(absentDots)) {
            onLost.accept(absentDots);
          }
          if (needsCheck) {
            requestCheck();
          }
        },
        _ -> scheduler.schedule(CHECK_DELAY, this::runCheck));
  }

  private static DotSet getLastDots(DotSet dots) {
    return DotSet.ofIntervals(
        dots.listIntervals().stream()
            .map(interval ->
                new DotSet.Interval(interval.replicaId(), interval.last(), interval.last()))
            .toList());
  }

  /** Queries one server at a time, so that each commit is transferred once. */
  private static CompletableFuture<DotSet> findAbsentDots(DotSet dots, List<Feed> feeds) {
    if (dots.isEmpty() || feeds.isEmpty()) {
      return CompletableFuture.completedFuture(dots);
    }
    GetCommits.Builder getCommits = GetCommits.newBuilder().setDots(WireTypes.toProto(dots));
    return feeds
        .getFirst()
        .send(Request.newBuilder().setGetCommits(getCommits))
        .thenCompose(response -> {
          DotSet remaining = dots.minus(AnnouncedSegment.collectDots(response.getCommits()));
          return findAbsentDots(
              remaining, remaining.equals(dots) ? feeds.subList(1, feeds.size()) : feeds);
        });
  }
}
