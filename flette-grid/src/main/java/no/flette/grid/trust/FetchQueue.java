package no.flette.grid.trust;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import no.flette.platform.Scheduler;

/**
 * Lets a node download statements from one server at a time, because all have the same ones. A
 * download without progress delays the next only briefly. Confined to the event loop.
 */
public final class FetchQueue {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(6);

  /** Exceeds the heartbeats of one interval. */
  private static final int MIN_PROGRESS_BYTES = 1024;

  private final Scheduler scheduler;
  private CompletableFuture<Void> lastRelease = CompletableFuture.completedFuture(null);
  private long progressCount;

  FetchQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns a value that increases while a long download is in progress. */
  public long getProgressCount() {
    return progressCount;
  }

  /** Starts {@code fetch} once the earlier ones have ended or stalled. */
  public <T> CompletableFuture<T> runFetch(
      LongSupplier receivedBytes, Supplier<CompletableFuture<T>> fetch) {
    CompletableFuture<Void> previous = lastRelease;
    CompletableFuture<Void> release = new CompletableFuture<>();
    lastRelease = release;
    return previous
        .thenCompose(_ -> {
          scheduleCheck(receivedBytes, release);
          return fetch.get();
        })
        .whenComplete((_, _) -> release.complete(null));
  }

  private void scheduleCheck(LongSupplier receivedBytes, CompletableFuture<Void> release) {
    long startBytes = receivedBytes.getAsLong();
    Scheduler.Timer timer =
        scheduler.scheduleTask(
            CHECK_INTERVAL,
            () -> {
              if (receivedBytes.getAsLong() - startBytes < MIN_PROGRESS_BYTES) {
                release.complete(null);
              } else {
                progressCount++;
                scheduleCheck(receivedBytes, release);
              }
            });
    var _ = release.thenRun(timer::cancel);
  }
}
