package no.flette.grid.pool;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Computes how many bytes in flight fill one direction of a link and keep its queue short.
 *
 * <p>A queue on the link delays every response, and a busy server only its own. So one response
 * within the target delay shows that the window may grow, and only a series without one shrinks it.
 * The mean delay has a longer target, which bounds a queue in front of only some servers.
 *
 * <p>A server's own slow link delays its responses equally at every window. A delay that the
 * smallest window had too is therefore no queue. See journal/transfer-scheduler.md.
 */
final class LinkController {
  private static final int MIN_SLICE_BYTES = 32 << 10;
  private static final long MIN_WINDOW_BYTES = 4L * MIN_SLICE_BYTES;
  private static final long MAX_WINDOW_BYTES = 256 << 20;
  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(30).toNanos();
  private static final long MAX_MEAN_DELAY_NANOS = Duration.ofMillis(400).toNanos();

  private static final int SLICES_PER_WINDOW = 16;

  /** A transit time within this multiple of its baseline has not grown with the window. */
  private static final double BASELINE_TOLERANCE = 1.15;

  /** Enough to include each of a pack's holders, even when reads choose among them at random. */
  private static final int SERIES_LENGTH = 32;

  /** While saves use a distant link, an ambiguous delay counts as a queue in front of them. */
  private static final int SERIES_LENGTH_DURING_SAVES = 4;

  /**
   * One response.
   *
   * @param flightBytes the bytes in flight when the request was sent, including its own
   * @param hasUncountedBytes whether requests that had timed out may have used the link too
   * @param unrelatedNanos the part of {@code latencyNanos} in the server or in the other
   *     direction's queue
   * @param roundTripNanos the server's latency on an idle link
   */
  record Sample(
      TransferScheduler.Destination destination,
      int byteCount,
      long flightBytes,
      boolean hasUncountedBytes,
      long latencyNanos,
      long unrelatedNanos,
      long roundTripNanos) {
    /** Returns the time for the request's own bytes and for the queue in front of them. */
    long getTransitNanos() {
      return Math.max(0, latencyNanos - unrelatedNanos - roundTripNanos);
    }
  }

  /** Per server, the shortest transit time per byte since it answered at the smallest window. */
  private final SequencedMap<TransferScheduler.Destination, Double> baselines =
      new LinkedHashMap<>();

  private long windowBytes = MIN_WINDOW_BYTES;
  private boolean hasSeenQueue;
  private long sampleCount;
  private double meanLatencyNanos;
  private double meanDelayNanos;
  private double meanRoundTripNanos;

  // The samples since the last adjustment.
  private int seriesCount;
  private long seriesBytes;
  private double seriesDelayNanos = Double.MAX_VALUE;

  long getWindowBytes() {
    return windowBytes;
  }

  boolean hasSeenQueue() {
    return hasSeenQueue;
  }

  int getSliceBytes() {
    return (int) Math.max(MIN_SLICE_BYTES, Long.highestOneBit(windowBytes / SLICES_PER_WINDOW));
  }

  /** Returns a latency that a working server seldom exceeds. */
  long getLongLatencyNanos() {
    return (long) (2 * meanLatencyNanos);
  }

  /** Returns the time after which an unanswered request no longer counts as in flight. */
  Duration getTimeout() {
    return Duration.ofNanos(MAX_MEAN_DELAY_NANOS + getLongLatencyNanos());
  }

  /** Returns the time for {@code byteCount} bytes at somewhat more than the measured rate. */
  long getPacingNanos(int byteCount) {
    return (long) (0.7 * meanLatencyNanos * Math.min(0.5, (double) byteCount / windowBytes));
  }

  /**
   * Adjusts the window by half of its error per round trip. It grows only if it {@code isLimiting}.
   */
  void addSample(Sample sample, boolean isLimiting, boolean favorsSaves) {
    double weight = 1.0 / Math.min(++sampleCount, SLICES_PER_WINDOW);
    meanLatencyNanos += weight * (sample.latencyNanos() - meanLatencyNanos);
    meanRoundTripNanos += weight * (sample.roundTripNanos() - meanRoundTripNanos);
    // A request's own transmission is not a queue.
    double ownNanos = meanLatencyNanos * sample.byteCount() / sample.flightBytes();
    double toleratedNanos = BASELINE_TOLERANCE * updateBaseline(sample) - TARGET_DELAY_NANOS;
    double delayNanos =
        Math.max(
            0, sample.getTransitNanos() - Math.max(ownNanos, favorsSaves ? 0 : toleratedNanos));
    meanDelayNanos += weight * (delayNanos - meanDelayNanos);
    seriesBytes += sample.byteCount();
    // A server that is much nearer than the others is on this side of the slow link.
    if (2 * sample.roundTripNanos() >= meanRoundTripNanos) {
      seriesDelayNanos = Math.min(seriesDelayNanos, delayNanos);
      if (++seriesCount >= (favorsSaves ? SERIES_LENGTH_DURING_SAVES : SERIES_LENGTH)
          || delayNanos < TARGET_DELAY_NANOS
          || meanDelayNanos > MAX_MEAN_DELAY_NANOS) {
        adjustWindow(isLimiting);
      }
    }
  }

  /** Returns the sample's transit time at the smallest window, or 0 if that is unknown. */
  private double updateBaseline(Sample sample) {
    // Larger slices grow with the window, so a proportional baseline would never stop its growth.
    int byteCount = Math.clamp(sample.byteCount(), MIN_SLICE_BYTES / 2, MIN_SLICE_BYTES);
    double nanosPerByte = (double) sample.getTransitNanos() / byteCount;
    if (sample.byteCount() >= MIN_SLICE_BYTES / 2) {
      if (windowBytes == MIN_WINDOW_BYTES
          && sample.flightBytes() - sample.byteCount() < MIN_WINDOW_BYTES
          && !sample.hasUncountedBytes()) {
        baselines.putLast(sample.destination(), nanosPerByte);
      } else {
        baselines.computeIfPresent(sample.destination(), (_, old) -> Math.min(old, nanosPerByte));
      }
    }
    return baselines.isEmpty()
        ? 0
        : byteCount
            * baselines.getOrDefault(sample.destination(), baselines.lastEntry().getValue());
  }

  private void adjustWindow(boolean isLimiting) {
    double errorNanos =
        Math.min(TARGET_DELAY_NANOS - seriesDelayNanos, MAX_MEAN_DELAY_NANOS - meanDelayNanos);
    // An empty queue does not show how much of the link is unused, so the window grows fast.
    boolean isQueueEmpty = errorNanos > 0.75 * TARGET_DELAY_NANOS;
    double growth = errorNanos / (isQueueEmpty ? TARGET_DELAY_NANOS : meanLatencyNanos);
    hasSeenQueue |= !isQueueEmpty;
    if (growth < 0 || isLimiting) {
      long stepBytes = (long) (Math.min(seriesBytes, windowBytes) * Math.clamp(growth, -1, 1) / 2);
      windowBytes = Math.clamp(windowBytes + stepBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
    seriesCount = 0;
    seriesBytes = 0;
    seriesDelayNanos = Double.MAX_VALUE;
  }
}
