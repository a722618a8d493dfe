package no.flette.server.repair;

import java.time.Duration;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Runs a task after a delay that doubles with each run. */
final class RetryTimer {
  private static final Duration MIN_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_DELAY = Duration.ofMinutes(2);

  private final Scheduler scheduler;
  private final Runnable task;
  private Duration delay = MIN_DELAY;
  private Scheduler.@Nullable Timer timer;

  RetryTimer(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  /** Has no effect if the timer is running. */
  void start() {
    if (timer == null) {
      timer = scheduler.schedule(delay, this::runTask);
    }
  }

  /** Returns to the shortest delay, also for a running timer. */
  void expedite() {
    boolean isLonger = !delay.equals(MIN_DELAY);
    delay = MIN_DELAY;
    if (timer != null && isLonger) {
      timer.cancel();
      timer = null;
      start();
    }
  }

  private void runTask() {
    timer = null;
    delay = delay.multipliedBy(2).compareTo(MAX_DELAY) < 0 ? delay.multipliedBy(2) : MAX_DELAY;
    task.run();
  }
}
