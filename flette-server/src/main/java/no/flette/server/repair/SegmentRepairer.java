package no.flette.server.repair;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.format.PackRanges;
import no.flette.grid.proto.SegmentKey;
import no.flette.platform.Lane;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import no.flette.server.store.Pin;
import no.flette.server.store.RepairQueue;
import no.flette.server.store.RepairQueue.Task;
import no.flette.server.store.ShareStore;
import no.flette.server.store.WritePurpose;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the missing ranges of pins. New tasks are ranked before anything is rebuilt, so those
 * with the fewest shares go first.
 */
final class SegmentRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRepairer.class);
  private static final int RANK_BATCH_COUNT = 64;
  private static final int PARALLEL_TASK_COUNT = 16;
  private static final int TRANSFER_BYTES = 1 << 20;
  private static final int TRANSFER_RANGE_COUNT = 256;

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final RepairQueue queue;
  private final Rebuilder rebuilder;
  private final RateLimiter rateLimiter;
  private final RetryTimer retryTimer;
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
            SelfHealing.RETRY_DELAYS,
            () -> {
              isRetryDue = true;
              resume();
            });
  }

  /** Retries failed repairs soon, because more sources may be reachable. */
  void expediteRetry() {
    retryTimer.resetDelay();
  }

  /** Starts the next step, if there is one and none is running. */
  void resume() {
    if (isRunning || store.getIndex().isReadOnly()) {
      return;
    }
    if (isRetryDue) {
      List<Task> deferred = queue.listTasks(RepairQueue.DEFERRED, RANK_BATCH_COUNT);
      isRetryDue = deferred.size() == RANK_BATCH_COUNT;
      runStep(rankTasks(deferred));
      return;
    }
    List<Task> tasks = queue.listTasks(RepairQueue.UNRANKED, RANK_BATCH_COUNT);
    if (tasks.isEmpty()) {
      return;
    }
    long rank = tasks.getFirst().rank();
    List<Task> batch = tasks.stream().filter(task -> task.rank() == rank).toList();
    if (rank == RepairQueue.UNRANKED) {
      runStep(rankTasks(batch));
    } else if (rank == RepairQueue.DEFERRED) {
      retryTimer.schedule();
    } else {
      runStep(
          CompletableFuture.allOf(
              batch.stream()
                  .limit(PARALLEL_TASK_COUNT)
                  .map(this::repairSegment)
                  .toArray(CompletableFuture<?>[]::new)));
    }
  }

  private void runStep(CompletableFuture<Void> step) {
    isRunning = true;
    scheduler.observe(
        step,
        _ -> {
          isRunning = false;
          resume();
        });
  }

  private CompletableFuture<Void> rankTasks(List<Task> tasks) {
    List<Task> pinnedTasks = new ArrayList<>();
    List<Pin> pins = new ArrayList<>();
    for (Task task : tasks) {
      Pin pin = store.getPins().findPin(task.key());
      if (pin == null) {
        queue.removeTask(task);
      } else {
        pinnedTasks.add(task);
        pins.add(pin);
      }
    }
    store.getIndex().commit();
    if (pins.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return SegmentCensus.findHolders(peers, pins)
        .thenAccept(holders -> {
          for (int index = 0; index < pins.size(); index++) {
            queue.setRank(pinnedTasks.get(index), holders.get(index).numbers().size() + 1L);
          }
          store.getIndex().commit();
        });
  }

  private CompletableFuture<Void> repairSegment(Task task) {
    Pin pin = store.getPins().findPin(task.key());
    List<PackRange> missing = store.getPins().findMissingRanges(task.key());
    CompletableFuture<Void> result = new CompletableFuture<>();
    rebuildBatches(
        task,
        pin == null ? ServerSet.EMPTY : pin.holders(),
        PackRanges.partition(missing, TRANSFER_BYTES, TRANSFER_RANGE_COUNT).iterator(),
        result);
    return result;
  }

  /** Continues past a batch without enough sources, since each rebuilt range adds redundancy. */
  private void rebuildBatches(
      Task task,
      ServerSet hint,
      Iterator<List<PackRange>> batches,
      CompletableFuture<Void> result) {
    if (!batches.hasNext() || store.getPins().findPin(task.key()) == null) {
      finishTask(task, result);
      return;
    }
    List<PackRange> batch = batches.next();
    WritePurpose purpose =
        task.key().kind() == SegmentKey.Kind.PAGES ? WritePurpose.CHECKPOINT : WritePurpose.DATA;
    scheduler.observe(
        rateLimiter
            .acquireBytes(PackRanges.sumLengths(batch))
            .thenCompose(_ ->
                rebuilder.rebuildRanges(Lane.BULK, purpose, task.key().folderId(), batch, hint)),
        _ -> rebuildBatches(task, hint, batches, result),
        failure -> {
          LOGGER.debug("Repairing {} failed", task.key(), failure);
          finishTask(task, result);
        });
  }

  private void finishTask(Task task, CompletableFuture<Void> result) {
    if (!store.getPins().findMissingRanges(task.key()).isEmpty()) {
      queue.setRank(task, RepairQueue.DEFERRED);
    } else {
      queue.removeTask(task);
    }
    store.getIndex().commit();
    result.complete(null);
  }
}
