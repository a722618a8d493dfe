package no.flette.device.capture;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;

/**
 * Lets one half of a possible rename wait until the scans have reached every change that was made
 * before it was found, and so its other half. The tasks that wait at one time share a round.
 */
public final class DetectionBarrier {
  private final FolderContext context;
  private final PathTable table;
  private final ScanQueue scans;
  private Supplier<CompletableFuture<Void>> flushEvents = CompletableFuture::new;

  /** The changes that wait for the next round, with their tasks. */
  private Map<LocalChange, PathTask> nextTasks = new LinkedHashMap<>();

  private long startedRoundCount;
  private long completedRoundCount;
  private boolean isRunning = true;

  public DetectionBarrier(FolderContext context, PathTable table, ScanQueue scans) {
    this.context = context;
    this.table = table;
    this.scans = scans;
  }

  /**
   * Allows the first round.
   *
   * @param newFlushEvents completes when every change made before its call has a generation
   */
  public void startTracking(Supplier<CompletableFuture<Void>> newFlushEvents) {
    flushEvents = newFlushEvents;
    isRunning = false;
    scheduleRound();
  }

  boolean hasPassed(LocalChange change) {
    return change.barrierRound != 0 && change.barrierRound <= completedRoundCount;
  }

  /** Wakes {@code task} after the next round, unless its change already awaits one. */
  public void addTask(PathTask task) {
    LocalChange change = task.getChange();
    if (change.barrierRound == 0) {
      change.barrierRound = startedRoundCount + 1;
      nextTasks.put(change, task);
      scheduleRound();
    }
  }

  private void scheduleRound() {
    if (!isRunning && !nextTasks.isEmpty()) {
      isRunning = true;
      context.getScheduler().executeDeferred(this::runRound);
    }
  }

  private void runRound() {
    Map<LocalChange, PathTask> tasks = nextTasks;
    nextTasks = new LinkedHashMap<>();
    startedRoundCount++;
    CompletableFuture<Void> listed =
        flushEvents
            .get()
            .thenCompose(_ -> {
              tasks.keySet().stream()
                  .map(change ->
                      change.getState() instanceof DiskState.Absent
                          ? ScanQueue.ChangeType.PRESENT
                          : ScanQueue.ChangeType.ABSENT)
                  .distinct()
                  .forEach(scans::repeatDeferredScans);
              return context.generations().awaitWork(Generations.Kind.LISTING);
            });
    context
        .getScheduler()
        .observeFuture(
            listed,
            _ -> {
              completedRoundCount++;
              tasks.values().stream()
                  .filter(task -> task.isWaitingFor(WaitCondition.DETECTION_BARRIER))
                  .forEach(table::wakeTask);
              isRunning = false;
              scheduleRound();
            });
  }
}
