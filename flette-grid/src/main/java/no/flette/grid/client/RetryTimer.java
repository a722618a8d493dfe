package no.flette.grid.client;

import java.time.Duration;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Runs a task after a delay that doubles with each run. At most one run is pending. */
final class RetryTimer {
  private static final Duration MIN_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_DELAY = Duration.ofSeconds(20);

  private final Scheduler scheduler;
  private final Runnable task;
  private Duration delay = MIN_DELAY;
  private Scheduler.@Nullable Timer timer;

  RetryTimer(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  /** Schedules a run unless one is pending. */
  void schedule() {
    if (timer == null) {
      timer = scheduler.schedule(delay, this::runTask);
    }
  }

  /** Schedules a run after the minimum delay. A pending run with that delay is not postponed. */
  void expedite() {
    if (!delay.equals(MIN_DELAY)) {
      reset();
    }
    schedule();
  }

  /** Cancels the pending run and restores the minimum delay. */
  void reset() {
    delay = MIN_DELAY;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void runTask() {
    timer = null;
    delay = Duration.ofNanos(Math.min(2 * delay.toNanos(), MAX_DELAY.toNanos()));
    task.run();
  }
}
