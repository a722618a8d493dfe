package no.flette.grid.reader;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;

/**
 * Orders segments so that each follows the dots in its context. The order saves work and transient
 * conflicts but is not needed for correctness, so every wait is bounded, and no dot is awaited
 * again after one timeout.
 */
final class CausalDelivery {
  /** A save's context often names a large segment that is still loading, and need not wait. */
  private static final Duration SAVE_TIMEOUT = Duration.ofMillis(5);

  /** An early merge stores pending dots for every path and later rewrites each of them. */
  private static final Duration URGENT_TIMEOUT = Duration.ofMillis(500);

  /** Most skipped dots arrive within this time, and a request for them goes to every server. */
  private static final Duration GAP_REPORT_DELAY = Duration.ofMillis(500);

  /** The backlog waits while deliveries continue, up to {@link #MAX_BACKLOG_WAIT}. */
  private static final Duration BACKLOG_STALL_TIMEOUT = Duration.ofMillis(500);

  private static final Duration MAX_BACKLOG_WAIT = Duration.ofSeconds(5);

  /** A decoded segment and the callback that merges it. */
  static final class Item {
    private final DotSet dots;
    private final boolean isUrgent;
    private final Runnable merge;
    private DotSet missingDots;

    Item(DotSet dots, DotSet context, boolean isUrgent, Runnable merge) {
      this.dots = dots;
      this.isUrgent = isUrgent;
      this.merge = merge;
      this.missingDots = context;
    }

    private boolean isSave() {
      return isUrgent && dots.countDots() <= FolderLog.MAX_SAVE_RECORD_COUNT;
    }
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final Supplier<DotSet> knowledge;
  private final Consumer<DotSet> onGap;

  // Each waiting item is indexed under one missing dot, so a merge examines only its dependents.
  private final NavigableMap<Dot, Set<Item>> itemsByAwaitedDot = new TreeMap<>();
  private final Map<Item, Long> backlogWaitStartNanos = new LinkedHashMap<>();
  private final Queue<Item> readyBacklog = new ArrayDeque<>();
  private DotSet skippedBySaves = DotSet.EMPTY;
  private DotSet skippedByUrgent = DotSet.EMPTY;
  private DotSet skippedByAll = DotSet.EMPTY;
  private boolean isBacklogDeliveryScheduled;
  private boolean isStallCheckScheduled;
  private boolean hasBacklogProgress;

  /** Creates a queue that reports the dots that it stops waiting for to {@code onGap}. */
  CausalDelivery(Environment environment, Supplier<DotSet> knowledge, Consumer<DotSet> onGap) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.knowledge = knowledge;
    this.onGap = onGap;
  }

  void add(Item item) {
    if (enqueueOrIndex(item)) {
      return;
    }
    if (item.isUrgent) {
      scheduler.schedule(item.isSave() ? SAVE_TIMEOUT : URGENT_TIMEOUT, () -> expireUrgent(item));
    } else {
      backlogWaitStartNanos.put(item, environment.clock().getMonotonicNanos());
      scheduleStallCheck();
    }
  }

  /** Returns whether {@code item}, which is not in the index, is ready. */
  private boolean enqueueOrIndex(Item item) {
    DotSet missing = item.missingDots.minus(knowledge.get()).minus(skippedByAll);
    missing = item.isUrgent ? missing.minus(skippedByUrgent) : missing;
    item.missingDots = item.isSave() ? missing.minus(skippedBySaves) : missing;
    if (!item.missingDots.isEmpty()) {
      itemsByAwaitedDot.computeIfAbsent(getAwaitedDot(item), _ -> new LinkedHashSet<>()).add(item);
      return false;
    }
    backlogWaitStartNanos.remove(item);
    if (item.isSave()) {
      scheduler.execute(() -> deliverItem(item));
    } else if (item.isUrgent) {
      scheduler.executeDeferred(() -> deliverItem(item));
    } else {
      readyBacklog.add(item);
      scheduleDelivery();
    }
    return true;
  }

  /** The last dot of an interval normally arrives after the others. */
  private static Dot getAwaitedDot(Item item) {
    DotSet.Interval interval = item.missingDots.listIntervals().getFirst();
    return new Dot(interval.replicaId(), interval.last());
  }

  private void scheduleDelivery() {
    if (!isBacklogDeliveryScheduled && !readyBacklog.isEmpty()) {
      isBacklogDeliveryScheduled = true;
      scheduler.executeDeferred(this::deliverBacklogItem);
    }
  }

  private void deliverBacklogItem() {
    hasBacklogProgress = true;
    deliverItem(readyBacklog.remove());
    isBacklogDeliveryScheduled = false;
    scheduleDelivery();
  }

  private void deliverItem(Item item) {
    item.merge.run();
    wakeItems(item.dots);
  }

  /** Examines the items that wait for some of {@code dots}. */
  void wakeItems(DotSet dots) {
    List<Item> woken = new ArrayList<>();
    for (DotSet.Interval interval : dots.listIntervals()) {
      Dot first = new Dot(interval.replicaId(), interval.first());
      Dot last = new Dot(interval.replicaId(), interval.last());
      Map<Dot, Set<Item>> awaiting = itemsByAwaitedDot.subMap(first, true, last, true);
      awaiting.values().forEach(woken::addAll);
      awaiting.clear();
    }
    woken.forEach(this::enqueueOrIndex);
  }

  private void expireUrgent(Item item) {
    DotSet gap = item.missingDots;
    if (!gap.isEmpty()) {
      if (item.isSave()) {
        skippedBySaves = skippedBySaves.minus(knowledge.get()).union(gap);
      } else {
        skippedByUrgent = skippedByUrgent.minus(knowledge.get()).union(gap);
      }
      wakeItems(gap);
      scheduler.schedule(GAP_REPORT_DELAY, () -> onGap.accept(gap.minus(knowledge.get())));
    }
  }

  private void scheduleStallCheck() {
    if (!isStallCheckScheduled && !backlogWaitStartNanos.isEmpty()) {
      isStallCheckScheduled = true;
      hasBacklogProgress = false;
      scheduler.schedule(BACKLOG_STALL_TIMEOUT, this::checkStall);
    }
  }

  private void checkStall() {
    isStallCheckScheduled = false;
    if (backlogWaitStartNanos.isEmpty()) {
      return;
    }
    long waitNanos =
        environment.clock().getMonotonicNanos() - backlogWaitStartNanos.values().iterator().next();
    if (!hasBacklogProgress || waitNanos >= MAX_BACKLOG_WAIT.toNanos()) {
      skipAbsentDots();
    }
    scheduleStallCheck();
  }

  /** Stops waiting for the dots that no queued item has, which keeps those items in order. */
  private void skipAbsentDots() {
    DotSet missing = DotSet.EMPTY;
    List<DotSet.Interval> queued = new ArrayList<>();
    for (Item item : backlogWaitStartNanos.keySet()) {
      missing = missing.union(item.missingDots);
      queued.addAll(item.dots.listIntervals());
    }
    readyBacklog.forEach(item -> queued.addAll(item.dots.listIntervals()));
    DotSet absent =
        missing.minus(DotSet.ofIntervals(queued)).minus(knowledge.get()).minus(skippedByAll);
    // If nothing is absent or ready, the awaited dots were merged elsewhere or form a cycle.
    DotSet gap = absent.isEmpty() && readyBacklog.isEmpty() ? missing : absent;
    skippedByAll = skippedByAll.minus(knowledge.get()).union(gap);
    wakeItems(gap);
    onGap.accept(gap);
  }
}
