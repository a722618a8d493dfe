package no.flette.platform.net;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One direction's rate limit, shared by all connections of a node. Thread-safe. */
public final class BandwidthLimit {
  public static final long UNLIMITED_RATE = Long.MAX_VALUE;
  public static final BandwidthLimit NONE = new BandwidthLimit(UNLIMITED_RATE);

  /** Unused capacity accumulates for this long, which absorbs timer jitter and small messages. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final long bytesPerSecond;
  private final AtomicLong nextFreeNanos = new AtomicLong(System.nanoTime());

  public BandwidthLimit(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  boolean isUnlimited() {
    return bytesPerSecond == UNLIMITED_RATE;
  }

  /** Accounts for {@code bytes} and returns how long the caller must pause, in nanoseconds. */
  long consumeBytes(int bytes) {
    if (isUnlimited()) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    long costNanos = TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
    long endNanos =
        nextFreeNanos.updateAndGet(
            freeNanos -> nowNanos + Math.max(freeNanos - nowNanos, -BURST_NANOS) + costNanos);
    return Math.max(0, endNanos - nowNanos);
  }
}
