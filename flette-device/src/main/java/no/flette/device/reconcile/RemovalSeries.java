package no.flette.device.reconcile;

import java.time.Duration;

/**
 * Estimates by when a tool that empties the root would remove its next file. A gap that exceeds the
 * estimate is a <em>pause</em>, in which the deletes are published.
 */
public final class RemovalSeries {
  private static final long MIN_TIMEOUT_NANOS = DeleteRules.SETTLE_DELAY.toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int GAP_FACTOR = 3;

  /** A long series has more to lose from one stall of the disk. */
  private static final int DURATION_DIVISOR = 4;

  /** A move may first copy a next file of the same size, at the 20 MB/s of a slow USB disk. */
  private static final long COPY_NANOS_PER_BYTE = 50;

  /** The removals, halved by each creation; 0 without a series. */
  private long netCount;

  private long startNanos;
  private long lastNanos;
  private long timeoutNanos;
  private long lastPauseNanos;

  void recordRemoval(long nowNanos, long size) {
    long gapNanos = nowNanos - lastNanos;
    if (netCount == 0 || gapNanos > MAX_TIMEOUT_NANOS) {
      restartSeries(nowNanos, 0, 0);
    } else if (gapNanos <= timeoutNanos) {
      raiseTimeout(Math.max(GAP_FACTOR * gapNanos, (nowNanos - startNanos) / DURATION_DIVISOR));
    } else if (lastPauseNanos == 0) {
      restartSeries(nowNanos, 0, gapNanos);
    } else {
      // Two pauses show a slow tool. The longer one may be a user who waited for the timeout.
      restartSeries(nowNanos, GAP_FACTOR * Math.min(gapNanos, lastPauseNanos), 0);
    }
    raiseTimeout(size * COPY_NANOS_PER_BYTE);
    lastNanos = nowNanos;
    netCount++;
  }

  /**
   * Records that a file has appeared, returned or changed, which shows a user at work, and no such
   * tool.
   */
  public void recordCreation() {
    netCount = Math.max(0, Math.min(netCount / 2, netCount - 2));
  }

  /** Forgets the removals so far, unless they still delay deletes. */
  public void resetIfPaused(long nowNanos) {
    if (getDelayNanos(nowNanos) == 0) {
      netCount = 0;
    }
  }

  /** A later series does not delay the deletes of one that has ended. */
  boolean containsRemoval(long removalNanos) {
    return startNanos - removalNanos < MIN_TIMEOUT_NANOS;
  }

  long getDelayNanos(long nowNanos) {
    return netCount == 0 ? 0 : Math.max(0, lastNanos + timeoutNanos - nowNanos);
  }

  private void restartSeries(long nowNanos, long newTimeoutNanos, long pauseNanos) {
    netCount = 0;
    startNanos = nowNanos;
    timeoutNanos = newTimeoutNanos;
    lastPauseNanos = pauseNanos;
  }

  private void raiseTimeout(long nanos) {
    timeoutNanos = Math.clamp(Math.max(timeoutNanos, nanos), MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }
}
