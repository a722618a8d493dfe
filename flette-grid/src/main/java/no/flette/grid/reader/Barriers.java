package no.flette.grid.reader;

import static no.flette.grid.placement.Placement.HOLDER_COUNT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.checkpoint.CheckpointCatalog;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.reader.FeedSet.Feed;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;

/**
 * Establishes that the feeds have announced every acknowledged commit, or a checkpoint that covers
 * it. Such a commit is on 10 of N servers, so any N-9 feeds include one of them.
 */
public final class Barriers {
  private static final int MAX_WAITING_COUNT = 256;

  private final class Round {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final Set<Feed> askedFeeds = new LinkedHashSet<>();
    private final Set<GridServer> answeredServers = new LinkedHashSet<>();

    private final boolean isPartial;

    Round(boolean isPartial) {
      this.isPartial = isPartial;
    }

    private boolean hasEnoughAnswers() {
      return !answeredServers.isEmpty()
          && (isPartial
              ? answeredServers.containsAll(pool.listReachableServers())
              : answeredServers.size() >= pool.getServerCount() - (HOLDER_COUNT - 1));
    }

    void advanceRound() {
      // The pool has one open GridServer per number, so these have distinct numbers.
      answeredServers.removeIf(GridServer::isClosed);
      if (hasEnoughAnswers()) {
        rounds.remove(this);
        inbox.completeWhenMerged(catalog.getCoveredDots(), isPartial, result);
        return;
      }
      for (Feed feed : feeds.listSubscribedFeeds()) {
        if (!answeredServers.contains(feed.getServer()) && askedFeeds.add(feed)) {
          scheduler.observeFuture(
              feed.awaitBarrier(isPartial),
              _ -> {
                answeredServers.add(feed.getServer());
                if (rounds.contains(this)) {
                  advanceRound();
                }
              },
              _ -> {
                askedFeeds.remove(feed);
                retryTimer.scheduleRetry();
              });
        }
      }
    }
  }

  private final ServerPool pool;
  private final Scheduler scheduler;
  private final FeedSet feeds;
  private final SegmentInbox inbox;
  private final CheckpointCatalog catalog;
  private final RetryTimer retryTimer;
  private final List<Round> rounds = new ArrayList<>();

  public Barriers(ServerPool pool, FeedSet feeds, SegmentInbox inbox, CheckpointCatalog catalog) {
    this.catalog = catalog;
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.feeds = feeds;
    this.inbox = inbox;
    this.retryTimer = new RetryTimer(scheduler, ServerPool.RETRY_DELAYS, this::advanceAll);
  }

  /** Implements {@code FolderLog.awaitBarrier} and {@code FolderLog.awaitPartialBarrier}. */
  public CompletableFuture<Void> startBarrier(boolean isPartial) {
    rounds.removeIf(round -> round.result.isDone());
    if (rounds.size() >= MAX_WAITING_COUNT) {
      return CompletableFuture.failedFuture(
          new IOException(MAX_WAITING_COUNT + " barriers are already waiting"));
    }
    Round round = new Round(isPartial);
    rounds.add(round);
    retryTimer.resetTimer();
    advanceAll();
    return round.result;
  }

  /** Asks the feeds that a waiting barrier has not asked yet. */
  public void advanceAll() {
    rounds.removeIf(round -> round.result.isDone());
    for (Round round : List.copyOf(rounds)) {
      if (rounds.contains(round)) {
        round.advanceRound();
      }
    }
  }
}
