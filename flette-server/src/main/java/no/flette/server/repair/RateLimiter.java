package no.flette.server.repair;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Clock;
import no.flette.platform.Scheduler;

/** Spaces transfers so that their average rate stays within a limit. */
public final class RateLimiter {
  private final Scheduler scheduler;
  private final Clock clock;
  private final long bytesPerSecond;
  private long nextStartNanos;

  public RateLimiter(Scheduler scheduler, Clock clock, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.bytesPerSecond = bytesPerSecond;
    this.nextStartNanos = clock.getMonotonicNanos();
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Completes when a transfer of {@code bytes} may start. */
  public CompletableFuture<Void> acquireBytes(long bytes) {
    long nowNanos = clock.getMonotonicNanos();
    long delayNanos = Math.max(0, nextStartNanos - nowNanos);
    nextStartNanos =
        nowNanos + delayNanos + Duration.ofSeconds(bytes).dividedBy(bytesPerSecond).toNanos();
    CompletableFuture<Void> result = new CompletableFuture<>();
    scheduler.scheduleTask(Duration.ofNanos(delayNanos), () -> result.complete(null));
    return result;
  }
}
