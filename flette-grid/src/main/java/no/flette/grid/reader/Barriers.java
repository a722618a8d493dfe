package no.flette.grid.reader;

import no.flette.core.ServerSet;
import java.util.Map;
import java.util.LinkedHashMap;
import java.util.TreeMap;
import no.flette.grid.placement.QuorumRule;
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
 * it. The {@link QuorumRule} decides which feeds suffice.
 */
public final class Barriers {
  private static final int MAX_WAITING_COUNT = 256;

  private final class Round {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final Set<Feed> askedFeeds = new LinkedHashSet<>();
    private final Map<GridServer, List<ServerSet>> coveredSitesByServer = new LinkedHashMap<>();

    private final Set<Feed> provisionalFeeds = new LinkedHashSet<>();
private final boolean isPartial;

    Round(boolean isPartial) {
      this.isPartial = isPartial;
    }

    private boolean hasEnoughAnswers() {
      if (isPartial) {
        return !coveredSitesByServer.isEmpty() && coveredSitesByServer.keySet().containsAll(pool.listReachableServers());
      }
      Map<Integer, List<ServerSet>> answers = new TreeMap<>();
      coveredSitesByServer.forEach((server, sites) -> answers.put(server.getNumber(), sites));
      return pool.getQuorumRule().hasQuorum(answers);
    }

    /** Returns whether {@code server} has answered, and may cover more sites later. */
    private boolean hasProvisionalAnswer(GridServer server) {
      List<ServerSet> sites = coveredSitesByServer.get(server);
      return sites != null && !pool.getQuorumRule().coversOtherSites(server.getNumber(), sites);
    }

    private boolean needsAnswer(GridServer server) {
      return !coveredSitesByServer.containsKey(server) || hasProvisionalAnswer(server);
    }

    void advanceRound() {
      // The pool has one open GridServer per number, so these have distinct numbers.
      coveredSitesByServer.keySet().removeIf(GridServer::isClosed);
      if (hasEnoughAnswers()) {
        rounds.remove(this);
        inbox.completeWhenMerged(catalog.getCoveredDots(), isPartial, result);
        return;
      }
      for (Feed feed : feeds.listSubscribedFeeds()) {
        if (needsAnswer(feed.getServer()) && askedFeeds.add(feed)) {
          scheduler.observeFuture(
              feed.awaitBarrier(isPartial),
              sites -> {
                coveredSitesByServer.put(feed.getServer(), sites);
                if (hasProvisionalAnswer(feed.getServer())) {
                  provisionalFeeds.add(feed);
                  retryTimer.scheduleRetry();
                }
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
    this.retryTimer = new RetryTimer(scheduler, ServerPool.RETRY_DELAYS, this::retryRounds);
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

  private void retryRounds() {
    for (Round round : rounds) {
      round.askedFeeds.removeAll(round.provisionalFeeds);
      round.provisionalFeeds.clear();
    }
    advanceAll();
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
