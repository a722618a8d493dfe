package no.flette.device.capture;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import org.jspecify.annotations.Nullable;

/**
 * Lets one half of a possible rename wait until the scans have reached every change that was made
 * before it was found, and so its other half. The tasks that wait at one time share a round.
 */
public final class DetectionBarrier {
  private final FolderContext context;
  private final PathTable table;
  private final ScanQueue scans;
  private final BooleanSupplier hasPostponedRename;
  private Supplier<CompletableFuture<Void>> flushEvents = CompletableFuture::new;

  /** The changes that wait for the next round, with their tasks. */
  private Map<LocalChange, PathTask> nextTasks = new LinkedHashMap<>();

  /** The installs that wait for the next round or the running one. */
  private final Set<PathTask> installs = new LinkedHashSet<>();

  private boolean hasListedFolder;
  private long startedRoundCount;
  private long completedRoundCount;
  private boolean isRunning = true;

  /** {@code hasPostponedRename} tells whether a full queue keeps a renamed directory suspended. */
  public DetectionBarrier(
      FolderContext context, PathTable table, ScanQueue scans, BooleanSupplier hasPostponedRename) {
    this.hasPostponedRename = hasPostponedRename;
    this.context = context;
    this.table = table;
    this.scans = scans;
  }

  /**
   * Allows the first round. Call once the first scan is requested.
   *
   * @param newFlushEvents completes when every change made before its call has a generation
   */
  public void startTracking(Supplier<CompletableFuture<Void>> newFlushEvents) {
    flushEvents = newFlushEvents;
    isRunning = false;
    scheduleRound();
    context
        .getScheduler()
        .observeFuture(
            context.generations().awaitWork(Generations.Kind.LISTING),
            _ -> {
              hasListedFolder = true;
              table
                  .streamTasks()
                  .filter(task ->
                      task.isWaitingFor(WaitCondition.CAPTURE)
                          || task.isWaitingFor(WaitCondition.DETECTION_BARRIER))
                  .toList()
                  .forEach(table::wakeTask);
            });
  }

  /**
   * Returns whether the changes from before the start are known, and their renames captured. A
   * rebuild has no row that it has not compared with the disk. A postponed rename can wait for
   * days, so once the scans have ended it holds back only the installs of its own nodes.
   */
  public boolean hasListedFolder() {
    return hasListedFolder
        || context.index().getMetadata().isRebuilding()
        || (hasPostponedRename.getAsBoolean() && !scans.isSearchingRenames());
  }

  /**
   * Returns a generation that has every change from before the first call for the step of {@code
   * task}. Until those are listed it returns null, and wakes the task afterwards.
   */
  public @Nullable Long requestGeneration(PathTask task) {
    if (context.index().getMetadata().isHashing()) {
      return context.getGeneration(); // The listings of a rebuild wait for the installs.
    } else if (task.install.listedGeneration == null && installs.add(task)) {
      scheduleRound();
    }
    return task.install.listedGeneration;
  }

  private void wakeInstall(PathTask task) {
    if (task.isWaitingFor(WaitCondition.CAPTURE)) {
      table.wakeTask(task);
    }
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
    if (!isRunning && !(nextTasks.isEmpty() && installs.isEmpty())) {
      isRunning = true;
      context.getScheduler().executeDeferred(this::runRound);
    }
  }

  private void runRound() {
    Map<LocalChange, PathTask> tasks = nextTasks;
    nextTasks = new LinkedHashMap<>();
    List<PathTask> roundInstalls = List.copyOf(installs);
    startedRoundCount++;
    CompletableFuture<Long> listed =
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
              long generation = context.getGeneration();
              return context
                  .generations()
                  .awaitWork(Generations.Kind.LISTING)
                  .thenApply(_ -> generation);
            });
    context
        .getScheduler()
        .observeFuture(
            listed,
            generation -> {
              completedRoundCount++;
              for (PathTask install : roundInstalls) {
                installs.remove(install);
                install.install.listedGeneration = generation;
                wakeInstall(install);
              }
              tasks.values().stream()
                  .filter(task -> task.isWaitingFor(WaitCondition.DETECTION_BARRIER))
                  .forEach(table::wakeTask);
              isRunning = false;
              scheduleRound();
            });
  }
}
