package no.flette.device.work;

import java.time.Duration;
import no.flette.platform.RetryTimer;

/** The retry delays of all work on a working copy. */
public final class Backoff {
  private static final RetryTimer.Delays DELAYS =
      new RetryTimer.Delays(Duration.ofMillis(25), Duration.ofSeconds(15));

  private Backoff() {}

  public static Duration getDelay(int previousFailureCount) {
    return DELAYS.getDelay(previousFailureCount);
  }
}
