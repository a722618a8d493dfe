package no.flette.device.recovery;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import no.flette.core.Hash;
import no.flette.device.index.Snapshot;
import no.flette.platform.Clock;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Delays the changes that may be the first part of a restore into a running folder, until the
 * restore has reached {@code .flette} or has ended without doing so. It never decides what an edit
 * is. Confined to the event loop.
 *
 * <p>A restore shows itself by synced files that get an older modification time, or are rewritten
 * with the same bytes. An ordinary save does neither.
 */
public final class RestoreBurst {
  private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

  /** A change with a current modification time may be an ordinary save, so it waits no longer. */
  private static final long MAX_SAVE_HOLD_NANOS = Duration.ofSeconds(30).toNanos();

  private final Clock clock;
  private long startNanos;
  private long endNanos = Long.MIN_VALUE;
  private long latestChangeNanos;
  private String firstPath = "";
  private boolean hasSeveralPaths;

  public RestoreBurst(Clock clock) {
    this.clock = clock;
  }

  /**
   * Notes a capture of the file that the index knows as {@code indexed}. A repeated capture of the
   * same write has no effect.
   *
   * @param hash null if the content is known to differ
   */
  public void observeCapture(String path, Snapshot indexed, FileStat stat, @Nullable Hash hash) {
    if (latestChangeNanos > getWallNanos() + QUIET_NANOS) {
      latestChangeNanos = 0;
    }
    boolean isNewWrite =
        stat.changeNanos() > latestChangeNanos
            && stat.changeNanos() <= getWallNanos() + QUIET_NANOS
            && stat.changeNanos() >= getWallNanos() - MAX_SAVE_HOLD_NANOS;
    if (!indexed.isFile()
        || indexed.matchesStat(stat)
        || (stat.modifiedNanos() >= indexed.stat().modifiedNanos()
            && !indexed.hash().equals(hash))) {
      return;
    }
    long nowNanos = clock.getMonotonicNanos();
    if (isNewWrite) {
      if (nowNanos >= endNanos) {
        startNanos = nowNanos;
        firstPath = path;
        hasSeveralPaths = false;
      }
      latestChangeNanos = stat.changeNanos();
      endNanos = nowNanos + QUIET_NANOS;
    }
    hasSeveralPaths |= !path.equals(firstPath);
  }

  /** Returns how long a changed entry must wait before its next capture; zero if it need not. */
  public Duration getHoldDelay(FileStat stat) {
    long nowNanos = clock.getMonotonicNanos();
    boolean isBackdated = stat.modifiedNanos() < stat.changeNanos() - QUIET_NANOS;
    boolean isHeld =
        nowNanos < endNanos
            && (isBackdated || (hasSeveralPaths && nowNanos - startNanos < MAX_SAVE_HOLD_NANOS));
    return isHeld ? Duration.ofNanos(endNanos - nowNanos) : Duration.ZERO;
  }

  private long getWallNanos() {
    return TimeUnit.MILLISECONDS.toNanos(clock.getWallMillis());
  }
}
