package no.flette.server.retention;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Scheduler;
import no.flette.server.store.Index;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the steps of one background activity, one at a time. An idle job has no timer. */
final class BackgroundJob {
  /** The delay that ends the job until the next {@link #requestRun}. */
  static final long IDLE = Long.MAX_VALUE;

  /** The pause between two batches of index work, which leaves the event loop to requests. */
  static final long BATCH_PAUSE_MILLIS = 5;

  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundJob.class);
  private static final long WAKE_DELAY_MILLIS = 1000;
  private static final long MAX_RETRY_DELAY_MILLIS = Duration.ofMinutes(2).toMillis();

  /** Deadlines are wall-clock times, so a long wait is computed again in case the clock changed. */
  private static final long MAX_DELAY_MILLIS = Duration.ofHours(6).toMillis();

  /** A bounded amount of work. */
  interface Step {
    /** Returns the delay before the next step in milliseconds. A failure is retried later. */
    CompletableFuture<Long> runStep() throws IOException;
  }

  private final Scheduler scheduler;
  private final Index index;
  private final Step step;
  private Scheduler.@Nullable Timer timer;
  private long retryDelayMillis = WAKE_DELAY_MILLIS;
  private boolean isRunning;
  private boolean isDue;

  BackgroundJob(Scheduler scheduler, Index index, Step step) {
    this.scheduler = scheduler;
    this.index = index;
    this.step = step;
  }

  static CompletableFuture<Long> continueAfter(long delayMillis) {
    return CompletableFuture.completedFuture(delayMillis);
  }

  /** Runs a step within a second, so that a burst of events costs one step. */
  void requestRun() {
    if (!isDue) {
      isDue = true;
      if (!isRunning) {
        scheduleStep(WAKE_DELAY_MILLIS);
      }
    }
  }

  /** Like {@link #requestRun}, without the delay, for work that a user waits for. */
  void requestImmediateRun() {
    isDue = true;
    if (!isRunning) {
      scheduleStep(0);
    }
  }

  private void scheduleStep(long delayMillis) {
    if (timer != null) {
      timer.cancel();
    }
    long effectiveMillis = isDue ? Math.min(delayMillis, WAKE_DELAY_MILLIS) : delayMillis;
    isDue = effectiveMillis <= WAKE_DELAY_MILLIS;
    timer =
        effectiveMillis == IDLE
            ? null
            : scheduler.scheduleTask(
                Duration.ofMillis(Math.clamp(effectiveMillis, 0, MAX_DELAY_MILLIS)),
                this::startStep);
  }

  private void startStep() {
    isDue = false;
    isRunning = true;
    try {
      index.requireWritable();
      scheduler.observeFuture(step.runStep(), this::finishStep, this::retryStep);
    } catch (IOException failure) {
      retryStep(failure);
    }
  }

  private void finishStep(long delayMillis) {
    isRunning = false;
    retryDelayMillis = WAKE_DELAY_MILLIS;
    scheduleStep(delayMillis);
  }

  private void retryStep(IOException failure) {
    isRunning = false;
    scheduleStep(retryDelayMillis);
    if (retryDelayMillis < MAX_RETRY_DELAY_MILLIS
        && 2 * retryDelayMillis >= MAX_RETRY_DELAY_MILLIS) {
      LOGGER.warn("{} is delayed: {}", step.getClass().getSimpleName(), failure.getMessage());
    }
    retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
  }
}
