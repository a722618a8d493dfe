package no.flette.server.repair;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.FolderId;
import no.flette.grid.proto.SegmentKey;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import no.flette.server.store.Pin;
import no.flette.server.store.PinKey;
import no.flette.server.store.RepairQueue;
import no.flette.server.store.RepairQueue.Task;
import no.flette.server.store.ShareStore;

/**
 * Rebuilds the missing ranges of pins. New tasks are ranked before anything is rebuilt, so those
 * with the fewest shares go first.
 */
final class SegmentRepairer {
  private static final int BATCH_TASK_COUNT = 256;

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final RepairQueue queue;
  private final Rebuilder rebuilder;
  private final RateLimiter rateLimiter;
  private final RetryTimer retryTimer;
  private final Set<PinKey> refusedPageKeys = new HashSet<>();
  private boolean isRunning;
  private boolean isRetryDue;

  SegmentRepairer(
      Scheduler scheduler,
      Peers peers,
      ShareStore store,
      Rebuilder rebuilder,
      RateLimiter rateLimiter) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.store = store;
    this.queue = store.getRepairQueue();
    this.rebuilder = rebuilder;
    this.rateLimiter = rateLimiter;
    this.retryTimer =
        new RetryTimer(
            scheduler,
            RepairServices.RETRY_DELAYS,
            () -> {
              isRetryDue = true;
              resumeRepairs();
            });
    // The previous run may have failed to store these. Reporting them only after the next attempt
    // would restart the peers' timers.
    queue.listTasks(RepairQueue.UNRANKED, BATCH_TASK_COUNT).stream()
        .map(Task::key)
        .filter(key -> key.kind() == SegmentKey.Kind.PAGES)
        .forEach(refusedPageKeys::add);
  }

  /** Retries failed repairs soon, because more sources may be reachable. */
  void expediteRetry() {
    retryTimer.resetDelay();
  }

  /** Returns whether the pages of a checkpoint did not fit on the disk, and are still missing. */
  boolean lacksSpaceForPages() {
    refusedPageKeys.removeIf(key -> store.getPins().findMissingRanges(key).isEmpty());
    return !refusedPageKeys.isEmpty();
  }

  /** Starts the next step, if there is one and none is running. */
  void resumeRepairs() {
    if (isRunning || queue.isReadOnly()) {
      return;
    }
    if (isRetryDue) {
      List<Task> deferred = queue.listTasks(RepairQueue.DEFERRED, BATCH_TASK_COUNT);
      isRetryDue = deferred.size() == BATCH_TASK_COUNT;
      runStep(rankTasks(deferred));
      return;
    }
    List<Task> tasks = queue.listTasks(RepairQueue.UNRANKED, BATCH_TASK_COUNT);
    if (tasks.isEmpty()) {
      return;
    }
    long rank = tasks.getFirst().rank();
    List<Task> batch = tasks.stream().filter(task -> task.rank() == rank).toList();
    if (rank == RepairQueue.UNRANKED) {
      runStep(rankTasks(batch));
    } else if (rank == RepairQueue.DEFERRED) {
      retryTimer.scheduleRetry();
    } else {
      runStep(
          new RepairBatch(
                  scheduler,
                  store,
                  rebuilder,
                  rateLimiter,
                  folderId -> recordRefusedPages(batch, folderId))
              .rebuildTasks(batch)
              .thenAccept(this::finishTasks));
    }
  }

  private void recordRefusedPages(List<Task> batch, FolderId folderId) {
    batch.stream()
        .map(Task::key)
        .filter(key -> key.kind() == SegmentKey.Kind.PAGES && key.folderId().equals(folderId))
        .forEach(refusedPageKeys::add);
  }

  private void runStep(CompletableFuture<Void> step) {
    isRunning = true;
    scheduler.observeFuture(
        step,
        _ -> {
          isRunning = false;
          resumeRepairs();
        });
  }

  private CompletableFuture<Void> rankTasks(List<Task> tasks) {
    List<Task> unpinnedTasks = new ArrayList<>();
    List<Task> pinnedTasks = new ArrayList<>();
    List<Pin> pins = new ArrayList<>();
    for (Task task : tasks) {
      Pin pin = store.getPins().findPin(task.key());
      if (pin == null) {
        unpinnedTasks.add(task);
      } else {
        pinnedTasks.add(task);
        pins.add(pin);
      }
    }
    queue.replaceTasks(unpinnedTasks, List.of());
    if (pins.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return HolderQuery.findHolders(peers, pins)
        .thenAccept(holders -> {
          List<Task> ranked = new ArrayList<>();
          for (int index = 0; index < pins.size(); index++) {
            ranked.add(new Task(holders.get(index).numbers().size() + 1L, pins.get(index).key()));
          }
          queue.replaceTasks(pinnedTasks, ranked);
        });
  }

  private void finishTasks(List<Task> tasks) {
    queue.replaceTasks(
        tasks,
        tasks.stream()
            .filter(task -> !store.getPins().findMissingRanges(task.key()).isEmpty())
            .map(task -> new Task(RepairQueue.DEFERRED, task.key()))
            .toList());
  }
}
