package no.flette.server.repair;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.placement.Placement;
import no.flette.grid.proto.SegmentKey;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import no.flette.server.store.Availability;
import no.flette.server.store.Pin;
import no.flette.server.store.PinKey;
import no.flette.server.store.RepairQueue;
import no.flette.server.store.RepairQueue.Task;
import no.flette.server.store.ShareStore;

/**
 * Rebuilds the missing ranges of pins. New tasks are ranked before anything is rebuilt, so those
 * with the fewest shares go first, and moves last.
 */
final class SegmentRepairer {
  private static final int BATCH_TASK_COUNT = 256;

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final RepairQueue queue;
  private final Rebuilder rebuilder;
  private final TransferPacer pacer;
  private final RetryTimer retryTimer;
  private final Set<PinKey> refusedPageKeys = new HashSet<>();
  private boolean isRunning;
  private boolean isRetryDue;
  private boolean hasStaleMoves = true;

  /** No peer has changed since this server last had nothing to repair. */
  private boolean isSettled;

  SegmentRepairer(
      Scheduler scheduler,
      Peers peers,
      ShareStore store,
      Rebuilder rebuilder,
      TransferPacer pacer) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.store = store;
    this.queue = store.getRepairQueue();
    this.rebuilder = rebuilder;
    this.pacer = pacer;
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

  /** Counts the shares of the queued moves again, because one of their holders may have failed. */
  void recountMoves() {
    isSettled = false;
    hasStaleMoves = true;
  }

  /**
   * Until {@link #recountMoves}, takes new pins of moved holder sets for moves without counting
   * their shares.
   */
  void markSettled() {
    isSettled = true;
  }

  boolean isSettled() {
    return isSettled;
  }

  boolean hasMoves() {
    return !listMoves(1).isEmpty();
  }

  /** Returns about {@code limit} of the tasks that may have fewer than 10 shares. */
  List<Task> listRepairs(int limit) {
    long minRank = isSettled && hasMoves() ? RepairQueue.UNRANKED + 1 : RepairQueue.UNRANKED;
    long endRank = hasStaleMoves ? RepairQueue.DEFERRED : RepairQueue.MOVE;
    return Stream.concat(
            queue.listTasks(minRank, limit).stream()
                .filter(task -> task.rank() < endRank && !isUnrankedMove(task)),
            queue.listTasks(RepairQueue.DEFERRED, limit).stream())
        .toList();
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
    if (hasStaleMoves && hasMoves()) {
      List<Task> moves = listMoves(BATCH_TASK_COUNT);
      queue.replaceTasks(
          moves, moves.stream().map(task -> new Task(RepairQueue.UNRANKED, task.key())).toList());
      runStep(CompletableFuture.completedFuture(null));
      return;
    }
    hasStaleMoves = false;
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
      if (rank == RepairQueue.MOVE && !queue.listTasks(RepairQueue.DEFERRED, 1).isEmpty()) {
        retryTimer.scheduleRetry();
      }
      runStep(
          new RepairBatch(
                  scheduler,
                  store,
                  rebuilder,
                  pacer,
                  folderId -> recordRefusedPages(batch, folderId))
              .rebuildTasks(batch)
              .thenAccept(this::finishTasks));
    }
  }

  private boolean isUnrankedMove(Task task) {
    Pin pin =
        isSettled && task.rank() == RepairQueue.UNRANKED
            ? store.getPins().findPin(task.key())
            : null;
    return pin != null && isIncoming(pin);
  }

  private List<Task> listMoves(int limit) {
    return queue.listTasks(RepairQueue.MOVE, limit).stream()
        .filter(task -> task.rank() == RepairQueue.MOVE)
        .toList();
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
    List<Task> uncountedTasks = new ArrayList<>();
    List<Task> moves = new ArrayList<>();
    List<Task> pinnedTasks = new ArrayList<>();
    List<Pin> pins = new ArrayList<>();
    for (Task task : tasks) {
      Pin pin = store.getPins().findPin(task.key());
      if (pin == null) {
        uncountedTasks.add(task);
      } else if (isSettled && isIncoming(pin)) {
        uncountedTasks.add(task);
        moves.add(new Task(RepairQueue.MOVE, task.key()));
      } else {
        pinnedTasks.add(task);
        pins.add(pin);
      }
    }
    queue.replaceTasks(uncountedTasks, moves);
    if (pins.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return HolderQuery.findHolders(peers, pins)
        .thenAccept(holders -> {
          List<Task> ranked = new ArrayList<>();
          for (int index = 0; index < pins.size(); index++) {
            ranked.add(
                new Task(computeRank(pins.get(index), holders.get(index)), pins.get(index).key()));
          }
          queue.replaceTasks(pinnedTasks, ranked);
        });
  }

  private long computeRank(Pin pin, ServerSet holders) {
    if (isMoved(pin)) {
      Availability availability = peers.getAvailability();
      if (holders.numbers().stream().filter(availability.available().numbers()::contains).count()
          >= Placement.HOLDER_COUNT) {
        if (isIncoming(pin)) {
          return RepairQueue.MOVE;
        }
        if (!Holders.shouldHold(
            peers.getSelfNumber(), pin.getSet(), store.getAssignments(), availability)) {
          return RepairQueue.DEFERRED; // Trimming will release it.
        }
      }
    }
    return holders.numbers().size() + 1L;
  }

  private boolean isMoved(Pin pin) {
    return pin.key().kind() != SegmentKey.Kind.PAGES
        && store.getAssignments().getAssignment(pin.getSet()).isMoved();
  }

  private boolean isIncoming(Pin pin) {
    return isMoved(pin)
        && store.getAssignments().wasExcluded(pin.getSet())
        && store
            .getAssignments()
            .getHolders(pin.getSet())
            .numbers()
            .contains(peers.getSelfNumber());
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
