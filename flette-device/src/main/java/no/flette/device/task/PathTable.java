package no.flette.device.task;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.reconcile.Outcome;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * One task per unfinished path of a folder, what each waits for, and the only writer of bases. The
 * working copy and the index are the durable backlog, so paths beyond the budgets are left there.
 */
public final class PathTable {
  private final FolderContext context;
  private final FolderIndex index;
  private final ScanQueue scans;
  private final TaskCounts counts;
  private final ReadyQueue ready;
  private final PrivateAreaRepair privateAreaRepair;
  private final Set<PathTask> blockedTasks = new LinkedHashSet<>();
  private final TaskGroups rowChangesByDirectory = new TaskGroups();
  private final TaskGroups dependentsByPath = new TaskGroups();
  private final TaskGroups copiesByOwner = new TaskGroups();

  /** The tasks that an event in a directory may release. */
  private final TaskGroups heldByDirectory = new TaskGroups();

  private Map<String, PathTask> tasksByPath = new LinkedHashMap<>();

  /** The same tasks, so that those of a subtree are adjacent. */
  private final NavigableMap<String, PathTask> sortedTasks = new TreeMap<>();

  /** Creates a table that passes each task that needs a decision to {@code reconciler}. */
  public PathTable(FolderContext context, ScanQueue scans, Consumer<PathTask> reconciler) {
    this.context = context;
    this.index = context.index();
    this.scans = scans;
    this.privateAreaRepair = new PrivateAreaRepair(context);
    this.counts = new TaskCounts(context.generations(), context.budgets());
    this.ready = new ReadyQueue(context.getScheduler(), counts, reconciler);
  }

  public TaskCounts getCounts() {
    return counts;
  }

  public @Nullable PathTask findTask(String path) {
    return tasksByPath.get(path);
  }

  public boolean isSwapping(String path) {
    PathTask task = findTask(path);
    return task != null && task.status == PathTask.Status.SWAPPING;
  }

  /** Returns the tasks, oldest first. */
  public Stream<PathTask> streamTasks() {
    return tasksByPath.values().stream();
  }

  /** Returns the tasks at and below {@code root}, which is not the folder's root. */
  public List<PathTask> listTreeTasks(String root) {
    List<PathTask> tasks = new ArrayList<>();
    Optional.ofNullable(findTask(root)).ifPresent(tasks::add);
    // '0' is the successor of the separator.
    sortedTasks.subMap(root + "/", root + "0").values().forEach(tasks::add);
    return tasks;
  }

  public Set<PathTask> getBlockedTasks() {
    return blockedTasks;
  }

  /** Returns, by directory, the tasks that have a local change or a swap. */
  public TaskGroups getRowChanges() {
    return rowChangesByDirectory;
  }

  public boolean hasDependents(String path) {
    return dependentsByPath.hasTasks(path);
  }

  public List<PathTask> listDependents(String path) {
    return dependentsByPath.listTasks(path);
  }

  /** Returns whether {@code task} waits for {@code other}, directly or through further paths. */
  public boolean awaitsTask(PathTask task, PathTask other) {
    Set<PathTask> visited = new HashSet<>();
    PathTask next = task;
    while (next != null && !next.equals(other) && visited.add(next)) {
      next = findAwaitedTask(next);
    }
    return other.equals(next);
  }

  /** Returns the task of the last path that the wait of {@code task} names. */
  public @Nullable PathTask findAwaitedTask(PathTask task) {
    return task.wait == null || task.wait.paths().isEmpty()
        ? null
        : findTask(task.wait.paths().getLast());
  }

  public List<PathTask> listCopyTasks(String ownerPath) {
    return copiesByOwner.listTasks(ownerPath);
  }

  public List<PathTask> listHeldTasks(String directory) {
    return heldByDirectory.listTasks(directory);
  }

  /** Returns the task of {@code path}. A save promotes a background check of the same file. */
  public PathTask requireTask(String path, Lane lane) {
    PathTask task = tasksByPath.get(path);
    if (task == null) {
      task = new PathTask(path, lane, context.getMonotonicNanos());
      tasksByPath.put(path, task);
      sortedTasks.put(path, task);
    } else if (lane == Lane.INTERACTIVE && task.lane == Lane.BULK) {
      task.lane = lane;
      task.isReady = false;
      wakeTask(task);
    }
    return task;
  }

  /** Returns the task's local change, which belongs to {@code generation} or an older one. */
  public LocalChange requireChange(PathTask task, long generation) {
    if (task.change == null) {
      task.change =
          new LocalChange(
              generation, index.getEntry(task.path).local(), context.getMonotonicNanos());
      if (task.isReady) {
        ready.addTask(task);
      }
    }
    task.change.generation = Math.min(task.change.generation, generation);
    updateCounts(task);
    return task.change;
  }

  /** Makes {@code path} be read, whatever its metadata. */
  public PathTask requestRead(String path, Lane lane, long generation) {
    PathTask task = requireTask(path, lane);
    requireChange(task, generation);
    retryTask(task);
    return task;
  }

  public PathTask requestInstall(String path, Lane lane, long generation) {
    PathTask task = requireTask(path, lane);
    task.installGeneration =
        Math.min(task.installGeneration, Math.min(generation, context.getGeneration()));
    task.install.isRequestedAgain = true;
    boolean isRemoval = isRemoval(index.getEntry(path));
    task.isReady &= task.install.isRemoval || !isRemoval;
    task.install.isRemoval = isRemoval;
    retryTask(task);
    return task;
  }

  /**
   * Passes the lane and the generations of {@code dependent} on to {@code path}. A task that waits
   * for a retry keeps its timer.
   */
  public PathTask requestPrerequisite(String path, PathTask dependent) {
    PathTask task = requireTask(path, getInheritedLane(path, dependent));
    boolean isOlder = dependent.installGeneration < task.installGeneration;
    task.installGeneration = Math.min(task.installGeneration, dependent.installGeneration);
    if (task.change != null && dependent.change != null) {
      isOlder |= dependent.change.generation < task.change.generation;
      task.change.generation = Math.min(task.change.generation, dependent.change.generation);
    }
    if (task.wait == null
        || task.isWaitingFor(WaitCondition.COPIES)
        || (isOlder && !task.wait.paths().isEmpty())) {
      wakeTask(task);
    }
    updateCounts(task);
    return task;
  }

  /** The removal of a directory is urgent for its children only if a file waits for its name. */
  private Lane getInheritedLane(String path, PathTask dependent) {
    return dependent.lane == Lane.INTERACTIVE
            && dependent.change == null
            && PathKeys.getParent(path).equals(dependent.path)
            && !index.getEntry(dependent.path).hasLiveFile()
        ? Lane.BULK
        : dependent.lane;
  }

  /** Returns whether {@code entry} has a deleted file, whose install needs no download. */
  boolean isRemoval(Entry entry) {
    return entry.getMain() != null && !entry.isLive() && index.findTarget(entry.path()) == null;
  }

  int getReadyRemovalCount() {
    return ready.getRemovalCount();
  }

  public void setOwner(PathTask task, @Nullable String ownerPath) {
    if (task.install.ownerPath != null) {
      copiesByOwner.removeTask(task.install.ownerPath, task);
    }
    task.install.ownerPath = ownerPath;
    if (ownerPath != null) {
      copiesByOwner.addTask(ownerPath, task);
    }
  }

  /** Wakes a task on request. If it is blocked, waits cover it until it fails again. */
  public void retryTask(PathTask task) {
    task.isExempt = false;
    wakeTask(task);
  }

  public void wakeTask(PathTask task) {
    endWait(task);
    if (!task.isReady) {
      ready.addTask(task);
    }
    updateCounts(task);
  }

  public void wakeDependents(String path) {
    listDependents(path).forEach(this::wakeTask);
  }

  public void startStep(PathTask task, PathTask.Status status) {
    task.status = status;
    task.install.isRequestedAgain = false;
    updateCounts(task);
  }

  public void finishStep(PathTask task) {
    task.status = PathTask.Status.IDLE;
    wakeTask(task);
  }

  public void startWait(PathTask task, Step.Wait wait) {
    task.wait = wait;
    if (wait.condition() != WaitCondition.DOWNLOAD) {
      setBlockage(task, wait.blockage());
    }
    task.isExempt &= !wait.condition().endsByItself();
    if (wait.condition() == WaitCondition.INSTALL_RETRY
        || wait.condition() == WaitCondition.DOWNLOAD_RETRY) {
      privateAreaRepair.startRepair();
    }
    if (wait.timeout() != null) {
      task.timer = context.getScheduler().scheduleTask(wait.timeout(), () -> wakeTask(task));
    }
    if (!wait.paths().isEmpty()) {
      dependentsByPath.addTask(wait.paths().getLast(), task);
      wait.paths().forEach(path -> requestPrerequisite(path, task));
    }
    if (task.change == null && task.isStalled()) {
      heldByDirectory.addTask(getHeldDirectory(task), task);
    }
    repeatScan(task);
    updateCounts(task);
  }

  /** Records what the working copy holds at the task's path, and wakes what depends on that. */
  public void setRow(PathTask task, @Nullable LocalFile file) {
    LocalFile previous = index.getEntry(task.path).local();
    index.setLocal(
        task.path, file == null ? null : context.filter().markIfOutOfScope(task.path, file));
    setBlockage(task, null);
    task.install.isMatchRejected = false;
    wakeDependents(task.path);
    for (LocalFile row : Arrays.asList(previous, file)) {
      if (row != null && row.copy() != null) {
        requestInstall(row.copy().ownerPath(), task.lane, task.installGeneration);
        wakeDependents(row.copy().ownerPath());
      }
    }
    PathTask parent = file == null ? findTask(PathKeys.getParent(task.path)) : null;
    if (parent != null && previous != null && parent.install.hasFailed(Outcome.Kind.NOT_EMPTY)) {
      requestInstall(parent.path, parent.lane, task.installGeneration);
    } else if (parent == null
        && file == null
        && previous != null
        && previous.isDirectory()
        && !PathKeys.getParent(task.path).isEmpty()) {
      // The parent may have existed only for this directory.
      requestInstall(PathKeys.getParent(task.path), task.lane, task.installGeneration);
    }
    if (task.path.equals(PathFilter.IGNORE_FILE_PATH)) {
      context.filterLoader().reloadRules();
    }
  }

  /** The same for a path that has no step in progress. */
  public void setRow(String path, @Nullable LocalFile file) {
    PathTask task = requireTask(path, Lane.BULK);
    setRow(task, file);
    wakeTask(task);
  }

  /** Repeats the scan, if any, whose result arrived during the task's last step. */
  public void repeatScan(PathTask task) {
    if (task.rescanGeneration != Generations.NONE) {
      if (task.hasDeferredWrite) {
        task.hasDeferredWrite = false;
        index.markRacy(task.path);
      }
      scans.scanPath(task.path, task.lane, task.rescanGeneration);
      task.rescanGeneration = Generations.NONE;
    }
  }

  public void removeTask(PathTask task) {
    tasksByPath.remove(task.path);
    sortedTasks.remove(task.path);
    if (tasksByPath.isEmpty()) {
      tasksByPath = new LinkedHashMap<>(); // A hash table never shrinks.
    }
    task.isReady = false;
    setOwner(task, null);
    setBlockage(task, null);
    repeatScan(task);
    wakeDependents(task.path);
    setShare(task, TaskCounts.Share.NONE);
  }

  public void endWait(PathTask task) {
    if (task.timer != null) {
      task.timer.cancel();
      task.timer = null;
    }
    if (task.wait != null) {
      heldByDirectory.removeTask(getHeldDirectory(task), task);
      if (!task.wait.paths().isEmpty()) {
        dependentsByPath.removeTask(task.wait.paths().getLast(), task);
      }
      task.wait = null;
    }
  }

  private static String getHeldDirectory(PathTask task) {
    return task.isWaitingFor(WaitCondition.EMPTY_DIRECTORY)
        ? task.path
        : PathKeys.getParent(task.path);
  }

  /** Reports the task's path during a step that is retried. Waits still cover it. */
  public void reportRetry(PathTask task, String reason) {
    setBlockage(task, new BlockedPath(task.path, reason, BlockedPath.Kind.NOTICE));
    task.isExempt = false;
    updateCounts(task);
  }

  public void clearBlockage(PathTask task) {
    setBlockage(task, null);
    updateCounts(task);
  }

  private void setBlockage(PathTask task, @Nullable BlockedPath blockage) {
    if (blockage != null) {
      blockedTasks.add(task);
    } else if (task.blockage != null) {
      blockedTasks.remove(task);
    }
    task.blockage = blockage;
    task.isExempt = blockage != null;
  }

  public void updateCounts(PathTask task) {
    setShare(task, TaskCounts.computeShare(task));
  }

  private void setShare(PathTask task, TaskCounts.Share share) {
    boolean changesRow = share.isIn(TaskCounts.Group.ROW_CHANGES);
    boolean changedRow = task.share.isIn(TaskCounts.Group.ROW_CHANGES);
    boolean mayHaveBeenFull = counts.getChanges().hasUsedReserve();
    counts.setShare(task, share);
    ready.scheduleSlices();
    if (mayHaveBeenFull && !counts.getChanges().isExhausted()) {
      scans.scheduleConsumer();
    }
    if (changesRow && !changedRow) {
      rowChangesByDirectory.addTask(PathKeys.getParent(task.path), task);
    } else if (changedRow && !changesRow) {
      String directory = PathKeys.getParent(task.path);
      rowChangesByDirectory.removeTask(directory, task);
      PathTask parent = findTask(directory);
      if (parent != null
          && parent.isWaitingFor(WaitCondition.CHILD_CHANGES)
          && !rowChangesByDirectory.hasTasks(directory)) {
        wakeTask(parent);
      }
    }
  }
}
