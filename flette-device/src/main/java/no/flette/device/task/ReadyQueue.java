package no.flette.device.task;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import no.flette.device.work.Slices;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** The tasks that need a decision. Saves never wait behind the tasks of an import. */
final class ReadyQueue {
  private static final int MAX_RUNNING_REMOVAL_COUNT = 8192;

  private final Scheduler scheduler;
  private final TaskCounts counts;
  private final Consumer<PathTask> reconciler;
  private final Deque<PathTask> interactive = new ArrayDeque<>();
  private Deque<PathTask> bulk = new ArrayDeque<>();

  /** Bulk tasks whose install has not begun. They wait while too many others have. */
  private Deque<PathTask> newInstalls = new ArrayDeque<>();

  /** The same for deleted files, which must not wait for the downloads of an import (P5). */
  private Deque<PathTask> newRemovals = new ArrayDeque<>();

  private boolean isInteractiveScheduled;
  private boolean isBulkScheduled;

  ReadyQueue(Scheduler scheduler, TaskCounts counts, Consumer<PathTask> reconciler) {
    this.scheduler = scheduler;
    this.counts = counts;
    this.reconciler = reconciler;
  }

  void addTask(PathTask task) {
    task.isReady = true;
    if (task.lane == Lane.INTERACTIVE) {
      interactive.add(task);
    } else if (task.change != null || task.install.fetched != null) {
      bulk.add(task);
    } else {
      (task.install.isRemoval ? newRemovals : newInstalls).add(task);
    }
    scheduleSlices();
  }

  int getRemovalCount() {
    return newRemovals.size();
  }

  void scheduleSlices() {
    if (!isInteractiveScheduled && !interactive.isEmpty()) {
      isInteractiveScheduled = true;
      scheduler.execute(this::runInteractiveSlice);
    }
    if (!isBulkScheduled && hasBulkTask()) {
      isBulkScheduled = true;
      scheduler.executeDeferred(this::runBulkSlice);
    }
  }

  private boolean canStartInstall() {
    return !newInstalls.isEmpty() && !counts.getBulkSteps().isExhausted();
  }

  private boolean canStartRemoval() {
    return !newRemovals.isEmpty()
        && counts.getCount(TaskCounts.Group.REMOVALS) < MAX_RUNNING_REMOVAL_COUNT;
  }

  private boolean hasBulkTask() {
    return !bulk.isEmpty() || canStartInstall() || canStartRemoval();
  }

  private void runInteractiveSlice() {
    for (int count = interactive.size(); count > 0; count--) {
      reconcileIfReady(interactive.poll());
    }
    isInteractiveScheduled = false;
    scheduleSlices();
  }

  private void runBulkSlice() {
    for (int count = 0; count < 2 * Slices.ELEMENT_COUNT && hasBulkTask(); count++) {
      reconcileIfReady(bulk.poll());
      reconcileIfReady(canStartInstall() ? newInstalls.poll() : null);
      reconcileIfReady(canStartRemoval() ? newRemovals.poll() : null);
    }
    if (bulk.isEmpty() && newInstalls.isEmpty() && newRemovals.isEmpty()) {
      // Their arrays never shrink.
      bulk = new ArrayDeque<>();
      newInstalls = new ArrayDeque<>();
      newRemovals = new ArrayDeque<>();
    }
    isBulkScheduled = false;
    scheduleSlices();
  }

  /** A task whose lane or state changed while it was ready is in two queues. */
  private void reconcileIfReady(@Nullable PathTask task) {
    if (task != null && task.isReady) {
      task.isReady = false;
      reconciler.accept(task);
    }
  }
}
