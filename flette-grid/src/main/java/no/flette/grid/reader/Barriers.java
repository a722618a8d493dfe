package no.flette.grid.reader;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ServerSet;
import no.flette.grid.checkpoint.CheckpointCatalog;
import no.flette.grid.placement.QuorumRule;
import no.flette.grid.placement.UnreadRemovals;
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
  private static final Duration WRITE_OFF_POLL_INTERVAL = Duration.ofSeconds(5);

  /** The servers without which a barrier completes. Those that are removed later still count. */
  private record Omission(List<GridServer> servers, UnreadRemovals removals) {
    /** Returns the members that are not {@code excluded}, or none if they can hide no commit. */
    List<Integer> listPossibleHolders(List<GridServer> excluded) {
      List<GridServer> remaining =
          servers.stream().filter(server -> !excluded.contains(server)).toList();
      return removals.mayHideCommit(remaining.stream().map(GridServer::getNumber).toList())
          ? remaining.stream()
              .filter(server -> !server.isClosed())
              .map(GridServer::getNumber)
              .toList()
          : List.of();
    }
  }

  private final class Round {
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final Set<Feed> askedFeeds = new LinkedHashSet<>();

    /** Those that have answered since the last poll. */
    private final Set<GridServer> answeredServers = new LinkedHashSet<>();

    private final Map<GridServer, BarrierAnswer> answersByServer = new LinkedHashMap<>();
    private final boolean isPartial;
    private boolean isPollScheduled;

    Round(boolean isPartial) {
      this.isPartial = isPartial;
    }

    private boolean hasEnoughAnswers() {
      Map<Integer, ServerSet> answers = new TreeMap<>();
      answersByServer.forEach(
          (server, answer) -> answers.put(server.getNumber(), answer.writtenOff()));
      int serverCount =
          answersByServer.values().stream().mapToInt(BarrierAnswer::serverCount).max().orElse(0);
      return !answers.isEmpty()
          && (isPartial
              ? answersByServer.keySet().containsAll(pool.listReachableServers())
              : pool.getQuorumRule().hasBarrierQuorum(answers, serverCount)
                  && (!mayMissCommit() || pool.getQuorumRule().areOthersWrittenOff(answers)));
    }

    private Omission getOmission() {
      UnreadRemovals removals = UnreadRemovals.NONE;
      for (BarrierAnswer answer : answersByServer.values()) {
        removals = removals.mergeReport(answer.unreadRemovalCounts());
      }
      return new Omission(
          pool.getQuorumRule().servers().numbers().stream()
              .map(pool::getServer)
              .filter(server -> !answersByServer.containsKey(server))
              .toList(),
          removals);
    }

    private boolean mayMissCommit() {
      return !getOmission().listPossibleHolders(List.of()).isEmpty();
    }

    private boolean awaitsSubstitutes() {
      return answersByServer.values().stream()
          .anyMatch(answer ->
              answer.serverCount() > pool.getServerCount()
                  || !answer.unreadRemovalCounts().isEmpty());
    }

    /**
     * Asks again, because servers may have written off the others or replaced removed ones since.
     */
    private void pollWriteOffs() {
      isPollScheduled = false;
      askedFeeds.removeIf(feed -> answeredServers.contains(feed.getServer()));
      answeredServers.clear();
      advanceAll();
    }

    void advanceRound() {
      // The pool has one open GridServer per number, so these have distinct numbers.
      answersByServer.keySet().removeIf(GridServer::isClosed);
      if (hasEnoughAnswers()) {
        rounds.remove(this);
        if (!isPartial) {
          omission = getOmission();
        }
        inbox.completeWhenMerged(catalog.getCoveredDots(), isPartial, result);
        return;
      }
      if (!isPartial
          && !isPollScheduled
          && (pool.getQuorumRule().isMajority(answersByServer.size()) || awaitsSubstitutes())) {
        isPollScheduled = true;
        scheduler.scheduleTask(WRITE_OFF_POLL_INTERVAL, this::pollWriteOffs);
      }
      for (Feed feed : feeds.listSubscribedFeeds()) {
        if (!answeredServers.contains(feed.getServer()) && askedFeeds.add(feed)) {
          scheduler.observeFuture(
              feed.awaitBarrier(isPartial),
              answer -> {
                answeredServers.add(feed.getServer());
                answersByServer.put(feed.getServer(), answer);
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
  private Omission omission = new Omission(List.of(), UnreadRemovals.NONE);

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

  /** Implements {@code FolderLog.listUnansweredServers}. */
  public List<Integer> listUnansweredServers() {
    return omission.listPossibleHolders(List.of());
  }

  /** Implements {@code FolderLog.listOmittedServers}. */
  public List<Integer> listOmittedServers() {
    return omission.listPossibleHolders(pool.listReachableServers());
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
