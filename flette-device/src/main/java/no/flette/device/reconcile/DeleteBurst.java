package no.flette.device.reconcile;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Detects a period in which synced files keep vanishing. A removal or a cross-disk move of the
 * whole root looks like that until it reaches the root marker, so deletes wait for its end, within
 * the bound of {@link HeuristicDelay}. See journal/unintended-deletes.md.
 */
public final class DeleteBurst {
  private static final int MIN_FILES_PER_SECOND = 20;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

  private final Deque<Long> recentNanos = new ArrayDeque<>();
  private final RemovalSeries series = new RemovalSeries();
  private final ChangeRate rate = new ChangeRate();
  private @Nullable Long endNanos;

  /** Records that a file of {@code size} bytes has vanished. */
  public void recordRemoval(long nowNanos, long size) {
    series.recordRemoval(nowNanos, size);
    rate.recordChange(nowNanos);
    recentNanos.addLast(nowNanos);
    if (recentNanos.size() == MIN_FILES_PER_SECOND
        && nowNanos - recentNanos.removeFirst() <= SECOND_NANOS) {
      endNanos = nowNanos + QUIET_NANOS;
    }
  }

  public RemovalSeries getSeries() {
    return series;
  }

  /**
   * Returns the delay of a file that vanished at {@code removalNanos}.
   *
   * @param mayHold false if an earlier series has released the delete
   */
  public HeuristicDelay getDelay(long removalNanos, long nowNanos, boolean mayHold) {
    long delayNanos =
        Math.max(
            endNanos == null ? 0 : endNanos - nowNanos,
            series.containsRemoval(removalNanos) ? series.getDelayNanos(nowNanos) : 0);
    return new HeuristicDelay(
        Duration.ofNanos(delayNanos),
        Duration.ofNanos(nowNanos - removalNanos),
        mayHold && rate.isHigh(nowNanos)
            ? "the delete waits until files stop vanishing, because the whole folder may be being removed"
            : null);
  }
}
