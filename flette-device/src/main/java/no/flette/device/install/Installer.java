package no.flette.device.install;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.IgnoreRules;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.device.DeviceApi;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.install.Outcome.Kind;
import no.flette.device.install.Planner.Hold;
import no.flette.device.work.Backoff;
import no.flette.device.work.BlockedPaths;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Ticket;
import no.flette.device.work.TransferLimits;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Brings the working copy to the merged state, one path at a time, around the user's own work. */
public final class Installer {
  /** A local change usually ends sooner than this, so no copy needs to appear beside it. */
  private static final Duration HOLD_GRACE_PERIOD = Duration.ofSeconds(3);

  private static final Duration HOLD_POLL_INTERVAL = Duration.ofMillis(500);

  /** A failing path is reported, and no longer awaited, after this many attempts. */
  private static final int BLOCKED_FAILURE_COUNT = 6;

  /** What the installer needs to know about, and report to, the publishing side. */
  public interface LocalChanges {
    boolean contains(String path);

    boolean isModified(String path);

    @Nullable Hash findModifiedHash(String path);

    /** Requests a scan of {@code path}, and passes ownership of {@code ticket}. */
    void rescan(String path, Lane lane, Ticket ticket);

    void onDirectoryInstalled(String path);

    /** Removes the versions that the unread part of the log may have replaced long ago. */
    Entry hideReplayedVersions(Entry entry);

    default void rescan(String path, Ticket ticket) {
      rescan(path, Lane.INTERACTIVE, ticket);
    }

    /**
     * Queues a capture of an indexed path at once, which keeps the installer away until it ends.
     */
    void nominate(String path);

    /**
     * Publishes the private file {@code displacedPath} at {@code path}, as an edit of {@code base}.
     */
    void rescue(String path, String displacedPath, Snapshot snapshot, DotSet base);
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final LocalChanges localChanges;
  private final TaskTable tasks;
  private final Swapper swapper;
  private final JobRunner runner;

  public Installer(FolderContext context, TransferLimits limits, LocalChanges localChanges) {
    this.context = context;
    this.index = context.index();
    this.localChanges = localChanges;
    this.tasks = new TaskTable(context, this::planTask);
    this.swapper = new Swapper(context, localChanges, path -> request(path, Lane.BULK));
    this.runner =
        new JobRunner(
            context,
            tasks,
            new Stager(context, limits, swapper::add),
            swapper,
            this::handleFailure);
  }

  /** Resumes the work of the previous run. */
  public void start() {
    swapper.recoverIntents();
    index.listConflictPaths("", Integer.MAX_VALUE).forEach(path -> request(path, Lane.BULK));
    if (index.getCount(Counter.UNSETTLED) > 0 || !context.filter().isEmpty()) {
      tasks.requestSweep();
    }
  }

  /** While paused, requests are collected and only expedited paths are planned. */
  public void setPaused(boolean isPaused) {
    tasks.setPaused(isPaused);
  }

  /** Reconciles every path with the index. */
  public void requestAll() {
    tasks.requestSweep();
  }

  /** Reconciles {@code path} with the index. */
  public void request(String path, Lane lane) {
    tasks.request(path, lane);
  }

  /** Reconciles {@code path}, and the paths that it depends on, even while paused. */
  public void expedite(String path, Lane lane) {
    tasks.expedite(path, lane);
  }

  /** Lets the files that a merged segment renames be copied locally instead of downloaded. */
  public void linkRenames(Segment segment) {
    Map<Hash, Task> removalsByHash = new HashMap<>();
    for (LogRecord record : segment.records()) {
      Task task = record.item() == null ? tasks.find(record.path()) : null;
      Entry entry = task == null ? null : index.getEntry(record.path());
      if (task != null
          && entry != null
          && entry.getMain() != null
          && entry.getMain().snapshot().isFile()
          && !entry.exists()) {
        removalsByHash.put(entry.getMain().snapshot().hash(), task);
      }
    }
    for (LogRecord record : removalsByHash.isEmpty() ? List.<LogRecord>of() : segment.records()) {
      Task source =
          record.item() instanceof Item.File file
              ? removalsByHash.get(file.content().hash())
              : null;
      Task target = tasks.find(record.path());
      if (source != null && target != null && !index.isLocalDirectory(target.path)) {
        target.renameSource = source.path;
        source.renameTarget = target.path;
      }
    }
  }

  /** Retries every path that is blocked, held or unavailable. */
  public void retryAll() {
    tasks.retrySuspended(null);
  }

  /** Retries the blocked and held paths that a change in {@code directory} may have freed. */
  public void retryDirectory(String directory) {
    tasks.retrySuspended(directory);
    Task task = tasks.find(directory);
    if (task != null && task.hasUnsyncedChildren && task.timer != null) {
      tasks.enqueue(task);
    }
  }

  /** See {@link DeviceApi#resolveConflict}. */
  public CompletableFuture<Void> resolveConflict(String path, String keepPath) throws IOException {
    Resolution resolution = Resolution.create(index, path, keepPath);
    Task task = tasks.require(path, Lane.INTERACTIVE, context.remoteWork().openTicket());
    if (task.resolution != null) {
      throw new IOException("another resolution of " + path + " is in progress");
    }
    task.resolution = resolution;
    return resolution.result().thenCompose(_ -> index.getTransactions().sync(Lane.INTERACTIVE));
  }

  public Restorations createRestorations() {
    return new Restorations(context, localChanges, tasks, runner);
  }

  public long getBacklogCount() {
    return tasks.getBacklogCount();
  }

  public BlockedPaths getBlocked() {
    return tasks.getBlocked();
  }

  private void planTask(Task task) {
    if (context.swapLocks().isLocked(task.path)) {
      tasks.suspend(task, Backoff.getDelay(task.failureCount++), true);
    } else if (task.resolution != null) {
      startResolution(task, task.resolution);
    } else if (task.isOpen || task.hasUnsyncedChildren) {
      runner.recheckHold(task, () -> planOperations(task));
    } else {
      planOperations(task);
    }
  }

  /** Returns the entry as this device is to show it: outside the selection, nothing exists. */
  private Entry getSelectedEntry(String path) {
    Entry entry = index.getEntry(path);
    return context.filter().classify(entry) == PathFilter.Verdict.UNSELECTED
        ? new Entry(path, PathState.EMPTY, 0, entry.local(), entry.copyPaths())
        : localChanges.hideReplayedVersions(entry);
  }

  private void planOperations(Task task) {
    Entry entry = getSelectedEntry(task.path);
    List<Operation> operations = plan(entry, Hold.NONE, null);
    if ((operations.isEmpty() && (entry.getMain() != null || !entry.exists()))
        || context.filter().classify(entry) == PathFilter.Verdict.IGNORED) {
      finish(task);
      return;
    }
    Hold hold = findHold(task, entry);
    if (hold == null) {
      tasks.suspend(task, HOLD_POLL_INTERVAL, true);
      return;
    }
    if (hold != Hold.NONE) {
      operations = plan(entry, hold, findHeldHash(entry));
    }
    List<Operation> available =
        operations.stream().filter(operation -> !awaitsLocalChange(entry, operation)).toList();
    if (available.isEmpty()) {
      awaitRelease(task, entry, operations.isEmpty() && hold != Hold.NONE);
    } else if (arePrerequisitesMet(task, available)) {
      runner.start(task, available, operation -> isStillValid(task, operation, hold));
    }
  }

  /** A version stays out of the main file while the delete of its conflict copy is pending. */
  private boolean awaitsLocalChange(Entry entry, Operation operation) {
    Operation.Target target = operation.target();
    return localChanges.contains(operation.path())
        || (target != null
            && target.copy() == null
            && entry.copyPaths().stream()
                .filter(localChanges::contains)
                .map(path -> Objects.requireNonNull(index.getEntry(path).local()))
                .anyMatch(copy -> copy.isConflictCopyOf(target.base())));
  }

  private List<Operation> plan(Entry entry, Hold hold, @Nullable Hash heldHash) {
    Map<String, LocalFile> copies = new LinkedHashMap<>();
    entry
        .copyPaths()
        .forEach(path -> copies.put(path, Objects.requireNonNull(index.getEntry(path).local())));
    return Planner.plan(
        new Planner.Input(
            entry,
            copies,
            context.deviceName(),
            hold,
            heldHash,
            path ->
                index.getEntry(path).exists()
                    || (index.getEntry(path).local() != null && !copies.containsKey(path))));
  }

  /** Returns how the main file is held, or null if it is too early to tell. */
  private @Nullable Hold findHold(Task task, Entry entry) {
    LocalFile main = entry.getMain();
    boolean isUnpublished = main != null && main.isUnpublished();
    if (task.hasUnsyncedChildren || (isUnpublished && main != null && !main.base().isEmpty())) {
      return Hold.MODIFIED;
    }
    if (!isUnpublished && !localChanges.contains(task.path)) {
      task.heldSinceNanos = null;
      return task.isOpen ? Hold.IN_USE : Hold.NONE;
    }
    long heldSinceNanos =
        Objects.requireNonNullElseGet(task.heldSinceNanos, context::getMonotonicNanos);
    task.heldSinceNanos = heldSinceNanos;
    if (!context.hasElapsed(heldSinceNanos, HOLD_GRACE_PERIOD)) {
      return null;
    }
    return localChanges.isModified(task.path) ? Hold.MODIFIED : Hold.IN_USE;
  }

  private @Nullable Hash findHeldHash(Entry entry) {
    LocalFile main = entry.getMain();
    if (localChanges.contains(entry.path())) {
      return localChanges.findModifiedHash(entry.path());
    }
    return main == null || main.isDirectory() ? null : main.snapshot().hash();
  }

  /** Waits because nothing can be done now. If {@code isShown}, every version is visible. */
  private void awaitRelease(Task task, Entry entry, boolean isShown) {
    LocalFile local = entry.local();
    if (!isShown && local != null && local.copy() != null) {
      request(local.copy().ownerPath(), task.lane);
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
    tasks.suspend(task, delay, isAwaited);
  }

  /** Returns true if the operations can start; otherwise makes the task wait or end. */
  private boolean arePrerequisitesMet(Task task, List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation.target() != null && operation.previous() == null) {
        Optional<String> problem =
            findNameProblem(operation.path(), operation.target().isDirectory());
        if (problem.isPresent()) {
          task.failureCount = Math.max(task.failureCount, BLOCKED_FAILURE_COUNT);
          handleFailure(task, new Outcome(Kind.FAILED, problem.get()));
          return false;
        }
        if (!index.isLocalDirectory(PathKeys.getParent(task.path))) {
          awaitParent(task);
          return false;
        }
      } else if (operation.removesDirectory() && awaitChildren(task)) {
        return false;
      }
    }
    Task renameTarget = task.renameTarget == null ? null : tasks.find(task.renameTarget);
    task.renameTarget = null;
    if (renameTarget != null
        && renameTarget.ticket != null
        && !index.getEntry(task.path).exists()) {
      tasks.awaitTask(task, renameTarget);
      return false;
    }
    return true;
  }

  private Optional<String> findNameProblem(String path, boolean isDirectory) {
    String name = PathKeys.getName(path);
    return IgnoreRules.classify(name, isDirectory) == IgnoreRules.Tier.SYNCED
        ? context.getFileSystem().findNameProblem(name)
        : Optional.of("the name matches an ignore rule");
  }

  private void awaitParent(Task task) {
    String parentPath = PathKeys.getParent(task.path);
    for (String path = parentPath; !index.isLocalDirectory(path); path = PathKeys.getParent(path)) {
      Task ancestor = tasks.find(path);
      if (context.filter().classify(index.getEntry(path)) != PathFilter.Verdict.SYNCED) {
        finish(task);
        return;
      }
      if (ancestor != null && ancestor.ticket == null) {
        // Only the blocked directory is reported and retried, however many files it has.
        ancestor.hasSkippedChildren = true;
        finish(task);
        return;
      }
    }
    Task parent = tasks.find(parentPath);
    // A parent that waits for a retry keeps its timer; one that waits for a rename must not.
    if (parent == null || parent.timer == null) {
      parent = tasks.require(parentPath, task.lane, Objects.requireNonNull(task.ticket).fork());
    }
    tasks.awaitTask(task, parent);
  }

  /** Returns true, and makes the task wait, if the directory still has indexed children. */
  private boolean awaitChildren(Task task) {
    Task pendingChild = null;
    boolean hasChildren = false;
    for (Entry child : index.listChildren(task.path)) {
      LocalFile local = child.local();
      if (local != null) {
        hasChildren = true;
      }
      if (local != null && context.filter().classify(child) != PathFilter.Verdict.IGNORED) {
        String ownerPath = local.copy() == null ? child.path() : local.copy().ownerPath();
        Task childTask = tasks.find(ownerPath);
        childTask =
            childTask != null
                ? childTask
                : tasks.require(ownerPath, task.lane, Objects.requireNonNull(task.ticket).fork());
        pendingChild = childTask.ticket != null ? childTask : pendingChild;
      }
    }
    if (pendingChild != null) {
      tasks.awaitTask(task, pendingChild);
    } else if (hasChildren) {
      handleFailure(task, Outcome.of(Kind.NOT_EMPTY));
    }
    return hasChildren;
  }

  /**
   * A main file whose version was replaced during the download is installed anyway. Otherwise a
   * file that changes faster than it downloads would never arrive.
   */
  private boolean isStillValid(Task task, Operation operation, Hold hold) {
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
    return plan(entry, hold, hold == Hold.NONE ? null : findHeldHash(entry)).contains(operation);
  }

  private static String describeFailure(Outcome failure) {
    if (failure.kind() == Kind.UNAVAILABLE) {
      return "the download is waiting for the servers: " + failure.reason();
    }
    return failure.reason().isEmpty()
        ? "the file on disk is in use or keeps changing"
        : failure.reason();
  }

  private void handleFailure(Task task, Outcome failure) {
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
      tasks.suspend(
          task,
          Backoff.getDelay(task.failureCount - 1),
          !tasks.getBlocked().contains(task.path) || failure.kind() == Kind.UNAVAILABLE);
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
      resolution.fail(task.path + " changed; list the conflict again");
    } else if (kept.copy() == null) {
      index.setLocal(task.path, main.markUnpublished(resolution.shownDots()));
      localChanges.rescan(task.path, context.localWork().openTicket());
      resolution.result().complete(null);
    } else if (localChanges.isModified(task.path) || main.isUnpublished()) {
      resolution.fail(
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
    tasks.enqueue(task);
  }

  private void finish(Task task) {
    if (task.hasSkippedChildren && index.isLocalDirectory(task.path)) {
      tasks.requestSweep(Objects.requireNonNull(task.ticket).fork());
    }
    runner.discardStagedFile(task);
    tasks.remove(task);
  }
}
