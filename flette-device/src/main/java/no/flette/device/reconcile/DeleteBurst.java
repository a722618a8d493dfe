package no.flette.device.reconcile;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Detects a period in which synced files vanish quickly. A removal or a cross-disk move of the
 * whole root looks like that until it reaches the root marker, so deletes wait for its end.
 */
public final class DeleteBurst {
  private static final int MIN_FILES_PER_SECOND = 20;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

  private final Deque<Long> recentNanos = new ArrayDeque<>();
  private @Nullable Long endNanos;

  public void recordRemoval(long nowNanos) {
    recentNanos.addLast(nowNanos);
    if (recentNanos.size() == MIN_FILES_PER_SECOND
        && nowNanos - recentNanos.removeFirst() <= SECOND_NANOS) {
      endNanos = nowNanos + QUIET_NANOS;
    }
  }

  /** Returns the time until the burst ends if no further file vanishes; zero without a burst. */
  public Duration getDelay(long nowNanos) {
    return Duration.ofNanos(endNanos == null ? 0 : Math.max(0, endNanos - nowNanos));
  }
}
