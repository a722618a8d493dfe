package no.flette.device.history;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.device.engine.Restorations;
import no.flette.device.work.FolderContext;
import no.flette.platform.RetryPolicy;
import no.flette.platform.RetryTimer;

/** Repeats a change of the working copy while its path is being published or updated. */
final class BusyRetry {
  interface Attempt {
    CompletableFuture<Boolean> startAttempt() throws IOException;
  }

  private static final Duration DELAY = Duration.ofMillis(500);

  /** A path usually becomes free within these retries. */
  private static final RetryPolicy POLICY =
      new RetryPolicy(new RetryTimer.Delays(DELAY, DELAY), 10);

  private BusyRetry() {}

  static CompletableFuture<Boolean> runAttempts(FolderContext context, Attempt attempt) {
    return POLICY.runOperation(
        context.getScheduler(),
        () -> {
          try {
            return attempt.startAttempt();
          } catch (IOException error) {
            return CompletableFuture.failedFuture(error);
          }
        },
        Restorations.BusyException.class::isInstance);
  }
}
