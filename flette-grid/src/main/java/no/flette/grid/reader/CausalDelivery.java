package no.flette.grid.reader;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;

/**
 * Orders segments so that each follows the dots in its context. The order saves work and transient
 * conflicts but is not needed for correctness, so every wait is bounded, and no dot is awaited
 * again after one timeout.
 */
final class CausalDelivery {
  /** How long an item waits for its context, shortest first. */
  enum Priority {
    /** A save's context often names a large segment that is still loading, and need not wait. */
    SAVE(Duration.ofMillis(5)),
    /** An early merge stores pending dots for every path and later rewrites each of them. */
    URGENT(Duration.ofMillis(500)),
    /** Also stops waiting when no backlog item is delivered for one stall check interval. */
    BACKLOG(Duration.ofSeconds(5));

    private final Duration timeout;

    Priority(Duration timeout) {
      this.timeout = timeout;
    }

    static Priority classifySegment(boolean isImport, boolean isUrgent) {
      if (!isUrgent) {
        return BACKLOG;
      }
      return isImport ? URGENT : SAVE;
    }
  }

  /** Most skipped dots arrive within this time, and a request for them goes to every server. */
  private static final Duration GAP_REPORT_DELAY = Duration.ofMillis(500);

  private static final Duration STALL_CHECK_INTERVAL = Duration.ofMillis(500);

  /** Covers the merge of a checkpoint with a million entries, and leaves time for P5. */
  private static final Duration MAX_CHECKPOINT_WAIT = Duration.ofSeconds(20);

  /** A decoded segment and the callback that merges it. */
  static final class Item {
    private final DotSet dots;
    private final Priority priority;
    private final Runnable merge;
    private DotSet missingDots;
    private long startNanos;

    /** Whether a stall check has skipped each of {@link #missingDots} that no backlog item has. */
    private boolean awaitsOnlyBacklog;

    Item(DotSet dots, DotSet context, Priority priority, Runnable merge) {
      this.dots = dots;
      this.priority = priority;
      this.merge = merge;
      this.missingDots = context;
    }
  }

  private final Environment environment;
  private final Scheduler scheduler;
  private final Supplier<DotSet> knowledge;
  private final Consumer<DotSet> onGap;

  // Each waiting item is indexed under one missing dot, so a merge examines only its dependents.
  private final NavigableMap<Dot, Set<Item>> itemsByAwaitedDot = new TreeMap<>();
  private final Set<Item> waitingBacklog = new LinkedHashSet<>();
  private final Queue<Item> readyBacklog = new ArrayDeque<>();

  /** The dots that the items of each priority no longer wait for. */
  private final Map<Priority, DotSet> skippedDots = new EnumMap<>(Priority.class);

  private boolean isStallCheckScheduled;
  private boolean hasBacklogProgress;
  private long contextDeadlineNanos;

  /** Creates a queue that reports the dots that it stops waiting for to {@code onGap}. */
  CausalDelivery(Environment environment, Supplier<DotSet> knowledge, Consumer<DotSet> onGap) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.knowledge = knowledge;
    this.onGap = onGap;
    this.contextDeadlineNanos = environment.clock().getMonotonicNanos();
  }

  /** Makes all items but saves wait longer, for a checkpoint and for the log that follows it. */
  void setAwaitingCheckpoint(boolean isAwaiting) {
    if (isAwaiting) {
      skippedDots.keySet().retainAll(Set.of(Priority.SAVE));
      waitingBacklog.forEach(item -> item.awaitsOnlyBacklog = false);
    }
    contextDeadlineNanos =
        environment.clock().getMonotonicNanos()
            + (isAwaiting ? MAX_CHECKPOINT_WAIT : Priority.BACKLOG.timeout).toNanos();
  }

  void addItem(Item item) {
    item.startNanos = environment.clock().getMonotonicNanos();
    if (enqueueOrIndex(item)) {
      return;
    }
    if (item.priority != Priority.BACKLOG) {
      scheduler.scheduleTask(item.priority.timeout, () -> expireUrgent(item));
    } else {
      waitingBacklog.add(item);
      scheduleStallCheck();
    }
  }

  /** Returns whether {@code item}, which is not in the index, is ready. */
  private boolean enqueueOrIndex(Item item) {
    item.missingDots = removeResolvedDots(item.missingDots, item.priority);
    if (!item.missingDots.isEmpty()) {
      itemsByAwaitedDot.computeIfAbsent(getAwaitedDot(item), _ -> new LinkedHashSet<>()).add(item);
      return false;
    }
    waitingBacklog.remove(item);
    switch (item.priority) {
      case SAVE -> scheduler.execute(() -> deliverItem(item));
      case URGENT -> scheduler.executeDeferred(() -> deliverItem(item));
      case BACKLOG -> {
        readyBacklog.add(item);
        if (readyBacklog.size() == 1) {
          scheduler.executeDeferred(this::deliverBacklogItem);
        }
      }
    }
    return true;
  }

  private DotSet removeResolvedDots(DotSet dots, Priority priority) {
    return dots.computeDifference(knowledge.get())
        .computeDifference(skippedDots.getOrDefault(priority, DotSet.EMPTY));
  }

  /** Ends the wait for {@code gap} at {@code priority} and at every higher priority. */
  private void skipDots(DotSet gap, Priority priority) {
    for (Priority skipping : EnumSet.range(Priority.SAVE, priority)) {
      skippedDots.merge(
          skipping,
          gap,
          (skipped, _) -> skipped.computeDifference(knowledge.get()).computeUnion(gap));
    }
    wakeItems(gap);
  }

  /** The last dot of an interval normally arrives after the others. */
  private static Dot getAwaitedDot(Item item) {
    DotSet.Interval interval = item.missingDots.getInterval(0);
    return new Dot(interval.replicaId(), interval.last());
  }

  /** One task at a time, so that other deferred tasks do not queue behind the whole backlog. */
  private void deliverBacklogItem() {
    hasBacklogProgress = true;
    deliverItem(readyBacklog.element());
    readyBacklog.remove();
    if (!readyBacklog.isEmpty()) {
      scheduler.executeDeferred(this::deliverBacklogItem);
    }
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
    if (!gap.isEmpty() && awaitsCheckpoint(item)) {
      scheduler.scheduleTask(item.priority.timeout, () -> expireUrgent(item));
    } else if (!gap.isEmpty()) {
      skipDots(gap, item.priority);
      scheduler.scheduleTask(
          GAP_REPORT_DELAY, () -> onGap.accept(gap.computeDifference(knowledge.get())));
    }
  }

  private boolean awaitsCheckpoint(Item item) {
    long nowNanos = environment.clock().getMonotonicNanos();
    return item.priority != Priority.SAVE
        && nowNanos - contextDeadlineNanos < 0
        && nowNanos - item.startNanos < MAX_CHECKPOINT_WAIT.toNanos();
  }

  private void scheduleStallCheck() {
    if (!isStallCheckScheduled && !waitingBacklog.isEmpty()) {
      isStallCheckScheduled = true;
      hasBacklogProgress = false;
      scheduler.scheduleTask(STALL_CHECK_INTERVAL, this::checkStall);
    }
  }

  /**
   * While deliveries continue, only the items past their timeout stop waiting. The context of a
   * younger item is normally still loading.
   */
  private void checkStall() {
    isStallCheckScheduled = false;
    boolean isStalled = !hasBacklogProgress && readyBacklog.isEmpty();
    long nowNanos = environment.clock().getMonotonicNanos();
    List<Item> overdue =
        waitingBacklog.stream()
            .filter(item ->
                !awaitsCheckpoint(item)
                    && (isStalled
                        || nowNanos - item.startNanos >= Priority.BACKLOG.timeout.toNanos()))
            .toList();
    List<Item> unexamined = overdue.stream().filter(item -> !item.awaitsOnlyBacklog).toList();
    unexamined.forEach(item -> item.awaitsOnlyBacklog = true);
    // The queued items keep their order, because their dots are still awaited.
    DotSet absent =
        removeResolvedDots(
            collectMissingDots(unexamined).computeDifference(collectBacklogDots()),
            Priority.BACKLOG);
    // If nothing is absent or ready, the awaited dots were merged elsewhere or form a cycle.
    DotSet gap = absent.isEmpty() && readyBacklog.isEmpty() ? collectMissingDots(overdue) : absent;
    if (!gap.isEmpty()) {
      skipDots(gap, Priority.BACKLOG);
      onGap.accept(gap);
    }
    scheduleStallCheck();
  }

  private static DotSet collectMissingDots(List<Item> items) {
    return items.stream().map(item -> item.missingDots).reduce(DotSet.EMPTY, DotSet::computeUnion);
  }

  private DotSet collectBacklogDots() {
    return DotSet.ofIntervals(
        Stream.concat(waitingBacklog.stream(), readyBacklog.stream())
            .flatMap(item -> item.dots.listIntervals().stream())
            .toList());
  }
}
