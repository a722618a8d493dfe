package no.flette.device.install;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.install.Outcome.Kind;
import no.flette.device.install.Planner.HoldReason;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Decides whether a task starts the operations that {@link Planner} lists, waits or ends. */
final class TaskPlanner {
  /** A local change usually ends sooner than this, so no copy needs to appear beside it. */
  private static final Duration HOLD_GRACE_PERIOD = Duration.ofSeconds(3);

  private static final Duration HOLD_POLL_INTERVAL = Duration.ofMillis(500);

  /** A failing path is reported, and no longer awaited, after this many attempts. */
  private static final int BLOCKED_FAILURE_COUNT = 6;

  private final FolderContext context;
  private final FolderIndex index;
  private final Installer.LocalChanges localChanges;
  private final TaskTable tasks;
  private final JobRunner runner;
  private final Renames renames;
  private final TreeOrder treeOrder;

  TaskPlanner(
      FolderContext context,
      Installer.LocalChanges localChanges,
      TaskTable tasks,
      JobRunner runner,
      Renames renames) {
    this.context = context;
    this.index = context.index();
    this.localChanges = localChanges;
    this.tasks = tasks;
    this.runner = runner;
    this.renames = renames;
    this.treeOrder = new TreeOrder(context, tasks);
  }

  void planTask(Task task) {
    if (context.swapLocks().isLocked(task.path)) {
      tasks.suspendTask(task, Backoff.getDelay(task.failureCount++), true);
    } else if (task.resolution != null) {
      startResolution(task, task.resolution);
    } else if (task.isOpen || task.hasUnsyncedChildren) {
      runner.recheckHold(task, () -> planOperations(task));
    } else if (!renames.awaitSource(task)) {
      planOperations(task);
    }
    if (task.state != Task.State.RUNNING) {
      renames.cancelMove(task);
    }
  }

  /** Returns the entry as this device is to show it: outside the selection, nothing exists. */
  private Entry getSelectedEntry(String path) {
    Entry entry = index.getEntry(path);
    return context.filter().classifyEntry(entry) == PathFilter.Verdict.UNSELECTED
        ? new Entry(path, PathState.EMPTY, 0, entry.local(), entry.copyPaths())
        : localChanges.hideReplayedVersions(entry);
  }

  private boolean canModify(Entry entry) {
    return context.filter().classifyEntry(entry) == PathFilter.Verdict.SYNCED
        || context.filter().canEvict(entry);
  }

  private void planOperations(Task task) {
    resumeSkippedChildren(task);
    Entry entry = getSelectedEntry(task.path);
    List<Operation> operations = listOperations(entry, HoldReason.NONE, null);
    // Unsynced children hold only a removal, which a later version of the directory cancels.
    task.hasUnsyncedChildren =
        task.hasUnsyncedChildren && operations.stream().anyMatch(Operation::removesDirectory);
    if ((operations.isEmpty() && (entry.getMain() != null || !entry.isLive()))
        || !canModify(index.getEntry(task.path))) {
      finishTask(task);
      return;
    }
    if (task.lane == Lane.INTERACTIVE) {
      // A stale scan of the previous install can have nominated the path.
      localChanges.promoteCapture(task.path);
    }
    HoldReason hold = findHold(task, entry);
    if (hold == null) {
      tasks.suspendTask(task, HOLD_POLL_INTERVAL, true);
      return;
    }
    if (hold != HoldReason.NONE) {
      operations = listOperations(entry, hold, findHeldHash(entry));
    }
    List<Operation> available =
        operations.stream().filter(operation -> !awaitsLocalChange(entry, operation)).toList();
    if (available.isEmpty()) {
      awaitRelease(task, entry, operations.isEmpty() && hold != HoldReason.NONE);
    } else if (arePrerequisitesMet(task, available)) {
      runner.startJob(task, available, operation -> isStillValid(task, operation, hold));
    }
  }

  /** A version stays out of the main file while the delete of its conflict copy is pending. */
  private boolean awaitsLocalChange(Entry entry, Operation operation) {
    Operation.Target target = operation.target();
    return localChanges.containsPath(operation.path())
        || (target != null
            && target.copy() == null
            && entry.copyPaths().stream()
                .filter(localChanges::containsPath)
                .map(path -> Objects.requireNonNull(index.getEntry(path).local()))
                .anyMatch(copy -> copy.isConflictCopyOf(target.base())));
  }

  private List<Operation> listOperations(Entry entry, HoldReason hold, @Nullable Hash heldHash) {
    Map<String, LocalFile> copies = new LinkedHashMap<>();
    entry
        .copyPaths()
        .forEach(path -> copies.put(path, Objects.requireNonNull(index.getEntry(path).local())));
    return Planner.planOperations(
        new Planner.Input(
            entry,
            copies,
            context.deviceName(),
            hold,
            heldHash,
            path ->
                index.getEntry(path).isLive()
                    || (index.getEntry(path).local() != null && !copies.containsKey(path))));
  }

  /** Returns how the main file is held, or null if it is too early to tell. */
  private @Nullable HoldReason findHold(Task task, Entry entry) {
    LocalFile main = entry.getMain();
    boolean isUnpublished = main != null && main.isUnpublished();
    if (task.hasUnsyncedChildren || (isUnpublished && main != null && !main.base().isEmpty())) {
      return HoldReason.MODIFIED;
    }
    if (!isUnpublished && !localChanges.containsPath(task.path)) {
      task.heldSinceNanos = null;
      return task.isOpen ? HoldReason.IN_USE : HoldReason.NONE;
    }
    long heldSinceNanos =
        Objects.requireNonNullElseGet(task.heldSinceNanos, context::getMonotonicNanos);
    task.heldSinceNanos = heldSinceNanos;
    if (!context.hasElapsed(heldSinceNanos, HOLD_GRACE_PERIOD)) {
      return null;
    }
    return localChanges.isModified(task.path) ? HoldReason.MODIFIED : HoldReason.IN_USE;
  }

  private @Nullable Hash findHeldHash(Entry entry) {
    LocalFile main = entry.getMain();
    if (localChanges.containsPath(entry.path())) {
      return localChanges.findModifiedHash(entry.path());
    }
    return main == null || main.isDirectory() ? null : main.snapshot().hash();
  }

  /** Waits because nothing can be done now. If {@code isShown}, every version is visible. */
  private void awaitRelease(Task task, Entry entry, boolean isShown) {
    LocalFile local = entry.local();
    if (!isShown && local != null && local.copy() != null) {
      tasks.requestTask(local.copy().ownerPath(), task.lane);
    }
    Duration delay = Backoff.getDelay(task.failureCount++);
    boolean isAwaited = !isShown && task.failureCount < 2 * BLOCKED_FAILURE_COUNT;
    String reason = null;
    if (task.isOpen) {
      reason = "the file is open on this device; it is updated when it is closed";
    } else if (!isShown && !isAwaited) {
      reason = "the update waits until a local change is published";
    }
    tasks.getBlocked().setReason(task.path, reason);
    tasks.suspendTask(task, delay, isAwaited);
  }

  /**
   * A main file whose version was replaced during the download is installed anyway. Otherwise a
   * file that changes faster than it downloads would never arrive.
   */
  private boolean isStillValid(Task task, Operation operation, HoldReason hold) {
    Entry entry = getSelectedEntry(task.path);
    if (operation.target() != null && !index.isLocalDirectory(PathKeys.getParent(task.path))) {
      return false;
    }
    if (operation.path().equals(task.path)
        && operation.needsStaging()
        && !Objects.requireNonNull(operation.target()).isDirectory()
        && entry.childCount() == 0
        && entry.hasLiveFile()
        && !entry.isConflict()
        && entry.copyPaths().isEmpty()) {
      return true;
    }
    return listOperations(entry, hold, hold == HoldReason.NONE ? null : findHeldHash(entry))
        .contains(operation);
  }

  /** Returns true if the operations can start; otherwise makes the task wait or end. */
  private boolean arePrerequisitesMet(Task task, List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation.target() != null && operation.previous() == null) {
        Optional<String> problem =
            context.getFileSystem().findNameProblem(PathKeys.getName(operation.path()));
        if (problem.isPresent()) {
          task.failureCount = Math.max(task.failureCount, BLOCKED_FAILURE_COUNT);
          handleFailure(task, new Outcome(Kind.FAILED, problem.get()));
          return false;
        }
        if (!index.isLocalDirectory(PathKeys.getParent(task.path))) {
          if (!treeOrder.awaitParent(task)) {
            finishTask(task);
          }
          return false;
        }
      } else if (operation.removesDirectory()) {
        TreeOrder.Children children = treeOrder.awaitChildren(task);
        if (children == TreeOrder.Children.RETAINED) {
          handleFailure(task, Outcome.of(Kind.NOT_EMPTY));
        }
        if (children != TreeOrder.Children.NONE) {
          return false;
        }
      }
    }
    return !renames.awaitTarget(task);
  }

  private static String describeFailure(Outcome failure) {
    if (failure.kind() == Kind.UNAVAILABLE) {
      return "the download is waiting for the servers: " + failure.reason();
    }
    return failure.reason().isEmpty()
        ? "the file on disk is in use or keeps changing"
        : failure.reason();
  }

  void handleFailure(Task task, Outcome failure) {
    if (failure.kind() == Kind.OPEN && !task.isOpen) {
      task.isOpen = true;
      planOperations(task);
    } else if (failure.kind() == Kind.NOT_EMPTY && !task.hasUnsyncedChildren) {
      task.hasUnsyncedChildren = true;
      planOperations(task);
    } else {
      // The source of a case-only rename is what takes the name, so it must not wait any longer.
      tasks.wakeDependents(task);
      boolean isPersistent = ++task.failureCount >= BLOCKED_FAILURE_COUNT;
      tasks
          .getBlocked()
          .setReason(
              task.path,
              !isPersistent || failure.kind() == Kind.OBSOLETE ? null : describeFailure(failure));
      tasks.suspendTask(
          task,
          Backoff.getDelay(task.failureCount - 1),
          !tasks.getBlocked().containsPath(task.path) || failure.kind() == Kind.UNAVAILABLE);
    }
  }

  /**
   * Makes the main file the kept version, to be published as the successor of all that was shown.
   */
  private void startResolution(Task task, Resolution resolution) {
    task.resolution = null;
    LocalFile main = index.getEntry(task.path).getMain();
    LocalFile kept = resolution.kept();
    if (main == null
        || !resolution.shownDots().containsAll(main.base())
        || (kept.copy() == null ? !main.base().equals(kept.base()) : main.isDirectory())) {
      resolution.failResolution(task.path + " changed; list the conflict again");
    } else if (kept.copy() == null) {
      index.setLocal(task.path, main.markUnpublished(resolution.shownDots()));
      localChanges.rescanPath(task.path, context.localWork().openToken());
      resolution.result().complete(null);
    } else if (localChanges.isModified(task.path) || main.isUnpublished()) {
      resolution.failResolution(
          task.path
              + " has a change that is not published yet; keep that file, or wait until it is published");
    } else {
      runner.startResolution(
          task,
          new Operation(
              task.path,
              main,
              new Operation.Target(null, resolution.shownDots(), kept.version(), true)),
          resolution);
      return;
    }
    tasks.enqueueTask(task);
  }

  /** The children need only the directory; its own task can stay suspended for other reasons. */
  private void resumeSkippedChildren(Task task) {
    if (task.hasSkippedChildren && index.isLocalDirectory(task.path)) {
      task.hasSkippedChildren = false;
      tasks.requestSweep(Objects.requireNonNull(task.token).forkToken());
    }
  }

  private void finishTask(Task task) {
    treeOrder.retryParentRemoval(task);
    runner.discardStagedFile(task);
    tasks.removeTask(task);
  }
}
