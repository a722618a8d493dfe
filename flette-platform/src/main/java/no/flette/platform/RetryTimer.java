package no.flette.platform;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a task after a delay that doubles with each run. At most one run is pending. */
public final class RetryTimer {
  /** The first and the longest delay of a timer. */
  public record Delays(Duration min, Duration max) {}

  private final Scheduler scheduler;
  private final Delays delays;
  private final Runnable task;
  private Duration delay;
  private Scheduler.@Nullable Timer timer;

  public RetryTimer(Scheduler scheduler, Delays delays, Runnable task) {
    this.scheduler = scheduler;
    this.delays = delays;
    this.task = task;
    this.delay = delays.min();
  }

  /** Schedules a run unless one is pending. */
  public void schedule() {
    if (timer == null) {
      timer = scheduler.schedule(delay, this::runTask);
    }
  }

  /** Schedules a run after the minimum delay. A pending run with that delay is not postponed. */
  public void expedite() {
    resetDelay();
    schedule();
  }

  /** Restores the minimum delay, also for a pending run, but adds no run. */
  public void resetDelay() {
    if (!delay.equals(delays.min())) {
      boolean wasPending = timer != null;
      reset();
      if (wasPending) {
        schedule();
      }
    }
  }

  /** Cancels the pending run and restores the minimum delay. */
  public void reset() {
    delay = delays.min();
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void runTask() {
    timer = null;
    delay = Duration.ofNanos(Math.min(2 * delay.toNanos(), delays.max().toNanos()));
    task.run();
  }
}
