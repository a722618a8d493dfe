package no.flette.cli.api;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** A point in monotonic time until which a blocking caller waits. */
public final class Deadline {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A state outside this process that offers no notification. */
  public interface Condition {
    boolean isMet() throws IOException;
  }

  private final long startNanos = System.nanoTime();
  private final Duration timeout;

  public Deadline(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns the time left, which is zero once the deadline has passed. */
  public Duration getRemaining() {
    Duration remaining = timeout.minusNanos(System.nanoTime() - startNanos);
    return remaining.isNegative() ? Duration.ZERO : remaining;
  }

  /** Returns whether {@code condition} was met in time. It is evaluated at least once. */
  public boolean pollUntil(Condition condition) throws IOException {
    while (!condition.isMet()) {
      if (getRemaining().isZero()) {
        return false;
      }
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while polling");
      }
    }
    return true;
  }
}
