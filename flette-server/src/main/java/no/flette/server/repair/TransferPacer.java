package no.flette.server.repair;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.grid.proto.Response;
import no.flette.platform.Clock;
import no.flette.platform.Scheduler;

/**
 * Decides how fast a server rebuilds. A transfer that yields to saves is small, runs alone, and is
 * followed by a pause of its own duration. It thereby slows down with the disks and links that it
 * uses.
 */
public final class TransferPacer {
  private static final int PARALLEL_TRANSFER_COUNT = 16;
  private static final int MAX_TRANSFER_BYTES = 1 << 20;
  private static final int YIELDING_TRANSFER_BYTES = 256 << 10;

  private final Scheduler scheduler;
  private final Clock clock;
  private final RateLimiter rateLimiter;

  // Only the own saves are reported, or two rebuilding servers would keep each other yielding.
  private final SaveActivity ownSaves;
  private final SaveActivity sourceSaves;

  TransferPacer(Scheduler scheduler, Clock clock, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.rateLimiter = new RateLimiter(scheduler, clock, bytesPerSecond);
    this.ownSaves = new SaveActivity(clock);
    this.sourceSaves = new SaveActivity(clock);
  }

  public SaveActivity getOwnSaves() {
    return ownSaves;
  }

  public void observeSource(Response response) {
    if (response.getIsServingSaves()) {
      sourceSaves.recordSave();
    }
  }

  RateLimiter getRateLimiter() {
    return rateLimiter;
  }

  int getParallelCount(boolean isMove) {
    return isYielding(isMove) ? 1 : PARALLEL_TRANSFER_COUNT;
  }

  int getTransferBytes(boolean isMove) {
    return (int)
        Math.min(
            isYielding(isMove) ? YIELDING_TRANSFER_BYTES : MAX_TRANSFER_BYTES,
            rateLimiter.getBytesPerSecond());
  }

  /**
   * Runs {@code transfer} within the rate limit, and completes when the next may take its place.
   */
  CompletableFuture<Void> runTransfer(
      boolean isMove, long byteCount, Supplier<CompletableFuture<?>> transfer) {
    return rateLimiter
        .acquireBytes(byteCount)
        .thenCompose(_ -> {
          long startNanos = clock.getMonotonicNanos();
          return transfer
              .get()
              .thenCompose(_ ->
                  isYielding(isMove)
                      ? pauseFor(Duration.ofNanos(clock.getMonotonicNanos() - startNanos))
                      : CompletableFuture.completedFuture(null));
        });
  }

  private boolean isYielding(boolean isMove) {
    return isMove && (ownSaves.isActive() || sourceSaves.isActive());
  }

  private CompletableFuture<Void> pauseFor(Duration duration) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    scheduler.scheduleTask(duration, () -> result.complete(null));
    return result;
  }
}
