package no.flette.device.work;

import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;

/**
 * Lets a caller wait for the work that exists now, while new work keeps arriving. Work carries the
 * generation in which it began, and passes it on to the work that it causes. Each wait ends the
 * current generation.
 */
public final class Generations {
  /** The generation of no work. It is larger than any other, so the minimum merges two. */
  public static final long NONE = Long.MAX_VALUE;

  /** The generation of work that every wait must cover. */
  public static final long OLDEST = 0;

  /** What a wait is for. */
  public enum Kind {
    /** Local changes, until a scan has compared them, even if a full queue defers their tasks. */
    LISTING,
    /** Local changes, until a scan has found them and each removal has its time. */
    DETECTION,

    /** Local changes, until they are read and their next step is known. */
    EXAMINATION,
    /** The same, without those that a full queue has deferred. */
    QUEUE_EXAMINATION,
    /** Local changes, until they are committed. */
    PUBLICATION,
    /** Commits, until the servers have acknowledged or lost them. */
    TRANSMISSION,
    /** Commits, until they or their replacements are acknowledged. */
    ACKNOWLEDGEMENT,
    /** Merged changes, until they are in the working copy. */
    INSTALLATION
  }

  private final Scheduler scheduler;
  private final Map<Kind, Tracker> trackers = new EnumMap<>(Kind.class);
  private long current = OLDEST;

  public Generations(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public long getCurrent() {
    return current;
  }

  /** Returns the oldest generation that has work of {@code kind}, or else the current one. */
  public long getOldest(Kind kind) {
    return Math.min(current, getTracker(kind).getOldest());
  }

  public void addWork(Kind kind, long generation) {
    getTracker(kind).changeCount(generation, 1);
  }

  public void removeWork(Kind kind, long generation) {
    getTracker(kind).changeCount(generation, -1);
  }

  /** Changes the generation of one unit of work, and returns {@code newGeneration}. */
  public long moveWork(Kind kind, long oldGeneration, long newGeneration) {
    if (oldGeneration != newGeneration) {
      addWork(kind, newGeneration);
      removeWork(kind, oldGeneration);
    }
    return newGeneration;
  }

  /**
   * Completes, in a loop task of its own, when no work of the current or an earlier generation
   * exists. The caller may cancel it.
   */
  public CompletableFuture<Void> awaitWork(Kind kind) {
    Tracker tracker = getTracker(kind);
    long generation = current++;
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    tracker.waiters.put(generation, waiter);
    Futures.onCancel(waiter, () -> tracker.waiters.remove(generation));
    tracker.scheduleCompletion();
    return waiter;
  }

  /** Returns whether work that a completed wait skipped because it was blocked has resumed. */
  public boolean hasResumedWork(Kind kind) {
    Tracker tracker = getTracker(kind);
    return tracker.getOldest() <= tracker.completedGeneration;
  }

  private Tracker getTracker(Kind kind) {
    return trackers.computeIfAbsent(kind, _ -> new Tracker());
  }

  private final class Tracker {
    final NavigableMap<Long, Integer> counts = new TreeMap<>();
    final NavigableMap<Long, CompletableFuture<Void>> waiters = new TreeMap<>();
    long completedGeneration = OLDEST - 1;

    long getOldest() {
      return counts.isEmpty() ? NONE : counts.firstKey();
    }

    void changeCount(long generation, int delta) {
      if (generation != NONE && counts.merge(generation, delta, Integer::sum) == 0) {
        counts.remove(generation);
        scheduleCompletion();
      }
    }

    /** Checks again in a new task, because the caller may be about to pass the generation on. */
    void scheduleCompletion() {
      if (canComplete()) {
        scheduler.execute(() -> {
          if (canComplete()) {
            completedGeneration = waiters.firstKey();
            waiters.pollFirstEntry().getValue().complete(null);
            scheduleCompletion();
          }
        });
      }
    }

    private boolean canComplete() {
      return !waiters.isEmpty() && waiters.firstKey() < getOldest();
    }
  }
}
