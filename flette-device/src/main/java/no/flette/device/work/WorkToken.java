package no.flette.device.work;

import org.jspecify.annotations.Nullable;

/** One unit of unfinished work in a {@link WorkTracker}. Closed exactly once. */
public final class WorkToken {
  private final WorkTracker tracker;
  private final long generation;

  WorkToken(WorkTracker tracker, long generation) {
    this.tracker = tracker;
    this.generation = generation;
    tracker.changeCount(generation, 1);
  }

  /** Returns a token for work that derives from this one, and is awaited by the same callers. */
  public WorkToken forkToken() {
    return new WorkToken(tracker, generation);
  }

  public void close() {
    tracker.changeCount(generation, -1);
  }

  /** Closes the newer of two tokens for the same work, and returns the older. */
  public static WorkToken mergeTokens(@Nullable WorkToken first, WorkToken second) {
    if (first == null) {
      return second;
    }
    boolean isFirstOlder = first.generation <= second.generation;
    (isFirstOlder ? second : first).close();
    return isFirstOlder ? first : second;
  }
}
