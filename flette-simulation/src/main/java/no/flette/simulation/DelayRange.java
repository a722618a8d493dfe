package no.flette.simulation;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A long-tailed delay: 95% of samples are in the lowest tenth of the range. */
public record DelayRange(long minNanos, long maxNanos) {
  public static DelayRange of(Duration min, Duration max) {
    return new DelayRange(min.toNanos(), max.toNanos());
  }

  long sampleNanos(RandomGenerator random) {
    long span = maxNanos - minNanos;
    return minNanos + random.nextLong((random.nextInt(20) == 0 ? span : span / 10) + 1);
  }
}
