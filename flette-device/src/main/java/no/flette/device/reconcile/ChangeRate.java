package no.flette.device.reconcile;

import java.util.ArrayDeque;
import java.util.Deque;

/** Tells whether a series of changes is faster than a user or an ordinary job makes them. */
public final class ChangeRate {
  private static final int MAX_ORDINARY_COUNT = 100;

  /** The monotonic times of the latest changes, oldest first. */
  private final Deque<Long> recentNanos = new ArrayDeque<>();

  public void recordChange(long nowNanos) {
    recentNanos.addLast(nowNanos);
    if (recentNanos.size() > MAX_ORDINARY_COUNT + 1) {
      recentNanos.removeFirst();
    }
  }

  /**
   * Returns whether over 100 changes were recorded in the last {@link HeuristicDelay#MAX_DELAY}.
   */
  public boolean isHigh(long nowNanos) {
    return recentNanos.size() > MAX_ORDINARY_COUNT
        && nowNanos - recentNanos.getFirst() <= HeuristicDelay.MAX_DELAY.toNanos();
  }
}
