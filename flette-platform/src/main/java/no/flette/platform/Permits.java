package no.flette.platform;

import java.util.ArrayDeque;
import java.util.Deque;

/** A fair counting semaphore for the event loop. */
public final class Permits {
  private final Scheduler scheduler;
  private final Deque<Runnable> waiters = new ArrayDeque<>();
  private int availableCount;

  public Permits(Scheduler scheduler, int count) {
    this.scheduler = scheduler;
    this.availableCount = count;
  }

  /** Runs {@code holder} as a new task once it has a permit. */
  public void acquirePermit(Runnable holder) {
    if (availableCount > 0) {
      availableCount--;
      scheduler.execute(holder);
    } else {
      waiters.add(holder);
    }
  }

  public void releasePermit() {
    if (waiters.isEmpty()) {
      availableCount++;
    } else {
      scheduler.execute(waiters.remove());
    }
  }
}
