package no.flette.device.work;

import java.time.Duration;

/** Retry delays that double with each consecutive failure. */
public final class Backoff {
  private static final long FIRST_DELAY_MILLIS = 25;
  private static final long MAX_DELAY_MILLIS = 15_000;

  private Backoff() {}

  public static Duration getDelay(int previousFailureCount) {
    return Duration.ofMillis(
        Math.min(
            MAX_DELAY_MILLIS, FIRST_DELAY_MILLIS << Math.min(previousFailureCount, Integer.SIZE)));
  }
}
