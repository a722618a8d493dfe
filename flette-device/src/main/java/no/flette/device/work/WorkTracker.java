package no.flette.device.work;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/** Lets a caller wait for the work that exists now, while new work keeps arriving. */
public final class WorkTracker {
  private final Scheduler scheduler;
  private final NavigableMap<Long, Integer> openCountByGeneration = new TreeMap<>();
  private final NavigableMap<Long, CompletableFuture<Void>> waitersByGeneration = new TreeMap<>();
  private long generation;

  public WorkTracker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public WorkToken openToken() {
    return new WorkToken(this, generation);
  }

  /** Completes when the tokens open now, and all their forks, are closed. */
  public CompletableFuture<Void> awaitOpenTokens() {
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    long waiterGeneration = generation++;
    waitersByGeneration.put(waiterGeneration, waiter);
    Futures.onCancel(waiter, () -> waitersByGeneration.remove(waiterGeneration));
    completeWaiters();
    return waiter;
  }

  void changeCount(long tokenGeneration, int delta) {
    if (openCountByGeneration.merge(tokenGeneration, delta, Integer::sum) == 0) {
      openCountByGeneration.remove(tokenGeneration);
      completeWaiters();
    }
  }

  private void completeWaiters() {
    long oldest = openCountByGeneration.isEmpty() ? generation : openCountByGeneration.firstKey();
    while (!waitersByGeneration.isEmpty() && waitersByGeneration.firstKey() < oldest) {
      CompletableFuture<Void> waiter = waitersByGeneration.pollFirstEntry().getValue();
      // A new task, because the closing code may be in the middle of an update.
      scheduler.execute(() -> waiter.complete(null));
    }
  }
}
