package no.flette.platform;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a task after a delay that doubles with each run. At most one run is pending. */
public final class RetryTimer {
  /** An exponential backoff: the first and the longest delay. */
  public record Delays(Duration min, Duration max) {
    public Duration getDelay(int previousRetryCount) {
      Duration delay = min.multipliedBy(1L << Math.min(previousRetryCount, Integer.SIZE));
      return delay.compareTo(max) < 0 ? delay : max;
    }
  }

  private final Scheduler scheduler;
  private final Delays delays;
  private final Runnable task;
  private int runCount;
  private Scheduler.@Nullable Timer timer;

  public RetryTimer(Scheduler scheduler, Delays delays, Runnable task) {
    this.scheduler = scheduler;
    this.delays = delays;
    this.task = task;
  }

  /** Schedules a run unless one is pending. */
  public void scheduleRetry() {
    if (timer == null) {
      timer = scheduler.scheduleTask(delays.getDelay(runCount), this::runTask);
    }
  }

  /** Schedules a run after the minimum delay. A pending run with that delay is not postponed. */
  public void expediteRetry() {
    resetDelay();
    scheduleRetry();
  }

  /** Restores the minimum delay, also for a pending run, but adds no run. */
  public void resetDelay() {
    if (runCount > 0) {
      boolean wasPending = timer != null;
      resetTimer();
      if (wasPending) {
        scheduleRetry();
      }
    }
  }

  /** Cancels the pending run and restores the minimum delay. */
  public void resetTimer() {
    runCount = 0;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void runTask() {
    timer = null;
    runCount++;
    task.run();
  }
}
