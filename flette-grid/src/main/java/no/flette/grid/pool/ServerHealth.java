package no.flette.grid.pool;

import java.time.Duration;
import java.util.function.LongSupplier;

/** What a device knows about one server's responsiveness. Times are monotonic nanoseconds. */
public final class ServerHealth {
  /** A late server is avoided for this multiple of its lateness, so a brief delay costs little. */
  private static final int PENALTY_FACTOR = 16;

  private static final Duration MAX_PENALTY = Duration.ofSeconds(15);
  private static final Duration DISK_FULL_PENALTY = Duration.ofSeconds(30);

  /** A probe's answer can queue behind a large response, so received bytes extend its deadline. */
  private static final Duration PROGRESS_EXTENSION = Duration.ofMillis(250);

  /** Exceeds the round trip to another site, including the queue of a busy uplink. */
  private static final Duration CROSS_SITE_PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final LongSupplier receivedBytes;
  private long lastReceivedBytes;
  private int overdueRequestCount;
  private boolean isProbeOutstanding;
  private boolean hasRefusedShares;
  private long probeDeadlineNanos = Long.MAX_VALUE;
  private long penaltyEndNanos = Long.MIN_VALUE;
  private long diskFullEndNanos = Long.MIN_VALUE;
  private long slowDiskEndNanos = Long.MIN_VALUE;

  ServerHealth(LongSupplier receivedBytes) {
    this.receivedBytes = receivedBytes;
  }

  void recordOverdueRequest() {
    overdueRequestCount++;
  }

  /** Records the end of a request that was passed to {@link #recordOverdueRequest}. */
  void recordLateResult(long nowNanos, long latenessNanos) {
    overdueRequestCount--;
    long penaltyNanos = Math.min(MAX_PENALTY.toNanos(), PENALTY_FACTOR * latenessNanos);
    penaltyEndNanos = Math.max(penaltyEndNanos, nowNanos + penaltyNanos);
  }

  void recordDiskFull(long nowNanos) {
    diskFullEndNanos = nowNanos + DISK_FULL_PENALTY.toNanos();
    hasRefusedShares = true;
  }

  void recordStoredShares() {
    hasRefusedShares = false;
  }

  /**
   * Returns whether the server has stored no share of a save since it last reported a full disk.
   */
  boolean hasRefusedShares() {
    return hasRefusedShares;
  }

  /** Returns false if the previous probe is still unanswered, which makes another one redundant. */
  boolean tryStartProbe() {
    if (isProbeOutstanding) {
      return false;
    }
    isProbeOutstanding = true;
    lastReceivedBytes = receivedBytes.getAsLong();
    return true;
  }

  /** Sets the time after which the outstanding probe, if any, makes the server unresponsive. */
  void limitProbe(long deadlineNanos) {
    if (isProbeOutstanding && probeDeadlineNanos == Long.MAX_VALUE) {
      probeDeadlineNanos = deadlineNanos;
    }
  }

  void finishProbe() {
    isProbeOutstanding = false;
    probeDeadlineNanos = Long.MAX_VALUE;
  }

  /** Records what the answer to a probe says about the server's disk. */
  void setDiskSlow(boolean isSlow, long nowNanos) {
    slowDiskEndNanos = isSlow ? nowNanos + MAX_PENALTY.toNanos() : Long.MIN_VALUE;
  }

  /**
   * Returns whether the server has not answered a probe that its peers answered long before, or has
   * answered that its disk does not.
   */
  public boolean isUnresponsive(long nowNanos) {
    if (nowNanos >= probeDeadlineNanos && receivedBytes.getAsLong() != lastReceivedBytes) {
      lastReceivedBytes = receivedBytes.getAsLong();
      probeDeadlineNanos = nowNanos + PROGRESS_EXTENSION.toNanos();
    }
    return nowNanos >= probeDeadlineNanos || nowNanos < slowDiskEndNanos;
  }

  /** Returns whether the server is worth trying in place of a faster one at another site. */
  public boolean isUsableAcrossSites(long nowNanos) {
    return !isDiskFull(nowNanos)
        && (!isUnresponsive(nowNanos)
            || nowNanos - probeDeadlineNanos < CROSS_SITE_PROBE_TIMEOUT.toNanos());
  }

  /** Returns whether the server has reported neither a full nor a stalled disk. */
  boolean hasWorkingDisk(long nowNanos) {
    return !isDiskFull(nowNanos) && nowNanos >= slowDiskEndNanos;
  }

  /** Returns whether a request is overdue or recently was. */
  public boolean isSlow(long nowNanos) {
    return overdueRequestCount > 0 || nowNanos < penaltyEndNanos;
  }

  public boolean isDiskFull(long nowNanos) {
    return nowNanos < diskFullEndNanos;
  }
}
