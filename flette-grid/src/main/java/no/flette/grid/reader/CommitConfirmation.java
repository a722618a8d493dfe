package no.flette.grid.reader;

import static no.flette.grid.placement.Placement.HOLDER_COUNT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import no.flette.core.DotSet;
import no.flette.grid.FolderId;
import no.flette.grid.checkpoint.CheckpointCatalog;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/**
 * Establishes that 10 servers have commits whose acknowledgements the writer has lost with its
 * outbox. Reachable holders have prepared the segments, and copy the commits themselves.
 */
public final class CommitConfirmation {
  /** About 4 s, in which the connections of a starting device open. */
  private static final int RETRY_COUNT_BEFORE_RESEND = 4;

  private final ServerPool pool;
  private final Scheduler scheduler;
  private final CommitLookup lookup;
  private final CheckpointCatalog catalog;
  private final BiConsumer<DotSet, Map<GridServer, DotSet>> resendCommits;
  private final List<CompletableFuture<Void>> delayedResults = new ArrayList<>();

  /**
   * {@code resendCommits} receives the dots that may need a substitute, and the dots that each
   * server has.
   */
  public CommitConfirmation(
      ServerPool pool,
      FolderId folderId,
      CheckpointCatalog catalog,
      BiConsumer<DotSet, Map<GridServer, DotSet>> resendCommits) {
    this.resendCommits = resendCommits;
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.lookup = new CommitLookup(pool, folderId);
    this.catalog = catalog;
  }

  /** Implements {@code FolderLog.awaitConfirmation}. */
  public CompletableFuture<Void> awaitConfirmation(DotSet dots) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    askServers(dots, result, 0);
    return result;
  }

  /** Returns whether a running wait has found a commit on too few servers. */
  public boolean isDelayed() {
    return delayedResults.stream().anyMatch(result -> !result.isDone());
  }

  private void askServers(DotSet dots, CompletableFuture<Void> result, int retryCount) {
    DotSet uncovered = dots.computeDifference(catalog.getCoveredDots());
    if (uncovered.isEmpty() || result.isDone()) {
      result.complete(null);
      return;
    }
    // Element n has the dots that at least n servers have confirmed.
    List<DotSet> dotsByCount = new ArrayList<>(Collections.nCopies(HOLDER_COUNT + 1, DotSet.EMPTY));
    dotsByCount.set(0, uncovered);
    Map<GridServer, DotSet> storedDotsByServer = new LinkedHashMap<>();
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    for (GridServer server : pool.listReachableServers()) {
      answers.add(
          Futures.ignoreIoFailure(
              lookup
                  .findStoredDots(server, uncovered)
                  .thenAccept(stored -> {
                    storedDotsByServer.put(server, stored);
                    countDots(stored, dotsByCount);
                    if (dotsByCount.getLast().containsAll(uncovered)) {
                      result.complete(null);
                    }
                  })));
    }
    scheduler.observeFuture(
        Futures.awaitAll(answers),
        _ -> {
          DotSet unconfirmed = uncovered.computeDifference(dotsByCount.getLast());
          if (!result.isDone()
              && retryCount >= RETRY_COUNT_BEFORE_RESEND
              && storedDotsByServer.size() >= HOLDER_COUNT
              && storedDotsByServer.size() < pool.getServerCount()) {
            resendCommits.accept(unconfirmed, storedDotsByServer);
          }
          scheduleRetry(unconfirmed, result, retryCount);
        });
  }

  private static void countDots(DotSet stored, List<DotSet> dotsByCount) {
    for (int count = HOLDER_COUNT; count > 0; count--) {
      dotsByCount.set(
          count, dotsByCount.get(count).computeUnion(dotsByCount.get(count - 1).intersect(stored)));
    }
  }

  private void scheduleRetry(DotSet dots, CompletableFuture<Void> result, int retryCount) {
    delayedResults.removeIf(CompletableFuture::isDone);
    if (!result.isDone()) {
      if (retryCount == 0) {
        delayedResults.add(result);
      }
      scheduler.scheduleTask(
          ServerPool.READ_RETRY_POLICY.delays().getDelay(retryCount),
          () -> askServers(dots, result, retryCount + 1));
    }
  }
}
