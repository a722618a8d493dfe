package no.flette.device.reconcile;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Detects a period in which synced files keep vanishing. A removal or a cross-disk move of the
 * whole root looks like that until it reaches the root marker, so deletes wait for its end. See
 * journal/unintended-deletes.md.
 */
public final class DeleteBurst {
  private static final int MIN_FILES_PER_SECOND = 20;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

  private final Deque<Long> recentNanos = new ArrayDeque<>();
  private final RemovalSeries series = new RemovalSeries();
  private @Nullable Long endNanos;

  /** Records that a file of {@code size} bytes has vanished. */
  public void recordRemoval(long nowNanos, long size) {
    series.recordRemoval(nowNanos, size);
    recordPossibleRemoval(nowNanos);
  }

  /** Records an event that no scan has examined. It counts only at a high rate. */
  public void recordPossibleRemoval(long nowNanos) {
    recentNanos.addLast(nowNanos);
    if (recentNanos.size() == MIN_FILES_PER_SECOND
        && nowNanos - recentNanos.removeFirst() <= SECOND_NANOS) {
      endNanos = nowNanos + QUIET_NANOS;
    }
  }

  public RemovalSeries getSeries() {
    return series;
  }

  /** Returns how long a file that vanished at {@code removalNanos} waits if no further one does. */
  public Duration getDelay(long removalNanos, long nowNanos) {
    long delayNanos = endNanos == null ? 0 : endNanos - nowNanos;
    return Duration.ofNanos(
        Math.max(
            delayNanos, series.containsRemoval(removalNanos) ? series.getDelayNanos(nowNanos) : 0));
  }
}
