package no.flette.device.install;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.core.SharedBudget;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.IndexCursor;
import no.flette.device.work.BlockedPaths;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Slices;
import no.flette.device.work.WorkToken;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * The install tasks of one folder and their state transitions.
 *
 * <p>The index is the durable backlog. When too many tasks exist, further paths are left there, and
 * a sweep of the index finds them later.
 */
final class TaskTable {
  private static final int MAX_INTERACTIVE_TASK_COUNT = 512;

  /** Separate from the shared budget, which the paused tasks can exhaust. */
  private static final int MAX_EXPEDITED_TASK_COUNT = 60_000;

  private static final int SWEEP_PAGE_SIZE = 256;

  private final FolderContext context;
  private final Consumer<Task> planTask;
  private final Deque<Task> interactiveQueue = new ArrayDeque<>();

  /** The queued tasks that are not expedited, while the table is paused. */
  private final Set<Task> pausedTasks = new LinkedHashSet<>();

  private final Map<String, Set<Task>> suspendedByDirectory = new HashMap<>();
  private final BlockedPaths blocked = new BlockedPaths();
  private final SharedBudget.Account awaitedTasks;
  private final SharedBudget.Account bulkJobs;
  private Map<String, Task> tasksByPath = new LinkedHashMap<>();
  private Deque<Task> bulkQueue = new ArrayDeque<>();
  private int interactiveJobCount;
  private boolean isInteractivePlanningScheduled;
  private boolean isBulkPlanningScheduled;
  private boolean isPaused;
  private IndexCursor sweepCursor;
  private @Nullable WorkToken sweepToken;
  private @Nullable WorkToken nextSweepToken;

  TaskTable(FolderContext context, Consumer<Task> planTask) {
    this.context = context;
    this.sweepCursor = new IndexCursor(context.index(), SWEEP_PAGE_SIZE);
    this.planTask = planTask;
    this.awaitedTasks = context.budgets().tasks().openAccount();
    this.bulkJobs = context.budgets().bulkJobs().openAccount();
  }

  @Nullable Task findTask(String path) {
    return tasksByPath.get(path);
  }

  Stream<Task> streamTasks() {
    return tasksByPath.values().stream();
  }

  BlockedPaths getBlocked() {
    return blocked;
  }

  boolean hasSpareInteractiveCapacity() {
    return interactiveQueue.size() + interactiveJobCount < MAX_INTERACTIVE_TASK_COUNT / 2;
  }

  boolean hasSpareExpeditedCapacity() {
    return countUnpausedTasks() < MAX_EXPEDITED_TASK_COUNT / 4;
  }

  long getBacklogCount() {
    return sweepToken == null
        ? awaitedTasks.getUsage()
        : Math.max(awaitedTasks.getUsage(), context.index().getCount(Counter.UNSETTLED));
  }

  /** Plans {@code path} again, unless it is settled. */
  void requestTask(String path, Lane lane) {
    if (!tasksByPath.containsKey(path) && !needsPlanning(context.index().getEntry(path))) {
      return;
    }
    boolean isInteractive =
        lane == Lane.INTERACTIVE
            && pausedTasks.size() + interactiveQueue.size() + interactiveJobCount
                < MAX_INTERACTIVE_TASK_COUNT;
    if (isInteractive || !awaitedTasks.isExhausted() || tasksByPath.containsKey(path)) {
      requireTask(
          path, isInteractive ? Lane.INTERACTIVE : Lane.BULK, context.remoteWork().openToken());
    } else {
      requestSweep();
    }
  }

  /** Plans {@code path} again even while paused, unless it is settled. */
  void expediteTask(String path, Lane lane) {
    if (isPaused
        && (tasksByPath.containsKey(path)
            || (countUnpausedTasks() < MAX_EXPEDITED_TASK_COUNT
                && needsPlanning(context.index().getEntry(path))))) {
      markExpedited(requireTask(path, lane, context.remoteWork().openToken()));
    }
  }

  /** Plans {@code path} again whatever the backlog, and takes ownership of {@code token}. */
  Task requireTask(String path, Lane lane, WorkToken token) {
    Task task = tasksByPath.computeIfAbsent(path, _ -> new Task(path, lane));
    awaitedTasks.addUsage(task.token == null ? 1 : 0);
    task.token = WorkToken.mergeTokens(task.token, token);
    boolean isPromoted = lane == Lane.INTERACTIVE && task.lane == Lane.BULK;
    task.lane = isPromoted ? lane : task.lane;
    task.renameTarget = null;
    if (task.state == Task.State.RUNNING) {
      task.isRequestedAgain = true;
    } else if (task.state == Task.State.WAITING || isPromoted) {
      enqueueTask(task);
    }
    return task;
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    List<Task> tasks = List.copyOf(pausedTasks);
    pausedTasks.clear();
    tasks.forEach(this::addToQueue);
    schedulePlanning();
  }

  void requestSweep() {
    requestSweep(context.remoteWork().openToken());
  }

  /** Takes ownership of {@code token}, so that those who wait for it also wait for the sweep. */
  void requestSweep(WorkToken token) {
    nextSweepToken = WorkToken.mergeTokens(nextSweepToken, token);
    if (sweepToken == null) {
      startNextSweep();
    }
  }

  /** Retries the tasks that wait for a timer, in all directories or in one. */
  void retrySuspended(@Nullable String directory) {
    Stream<Task> tasks =
        directory == null
            ? streamTasks()
            : suspendedByDirectory.getOrDefault(directory, Set.of()).stream();
    tasks.filter(task -> task.timer != null).toList().forEach(this::enqueueTask);
  }

  void enqueueTask(Task task) {
    setState(task, Task.State.QUEUED);
    if (task.token == null) {
      awaitedTasks.addUsage(1);
      task.token = context.remoteWork().openToken();
    }
    addToQueue(task);
  }

  /** Waits until {@code prerequisite} ends or is suspended. */
  void awaitTask(Task task, Task prerequisite) {
    setState(task, Task.State.WAITING);
    if (prerequisite.dependents == null) {
      prerequisite.dependents = new ArrayList<>();
    }
    prerequisite.dependents.add(task);
    if (task.isExpedited) {
      markExpedited(prerequisite);
    }
  }

  /**
   * Waits for a retry.
   *
   * @param isAwaited whether callers that wait for the folder to be in sync wait for this path
   */
  void suspendTask(Task task, Duration delay, boolean isAwaited) {
    setState(task, Task.State.WAITING);
    task.timer = context.getScheduler().scheduleTask(delay, () -> enqueueTask(task));
    if (!isAwaited) {
      suspendedByDirectory
          .computeIfAbsent(PathKeys.getParent(task.path), _ -> new LinkedHashSet<>())
          .add(task);
      releaseTask(task);
    }
  }

  void removeTask(Task task) {
    setState(task, Task.State.WAITING);
    tasksByPath.remove(task.path);
    context.transfers().getStager().forgetDownload(task.path);
    if (tasksByPath.isEmpty() && bulkQueue.isEmpty()) {
      // Their arrays never shrink.
      tasksByPath = new LinkedHashMap<>();
      bulkQueue = new ArrayDeque<>();
    }
    blocked.setReason(task.path, null);
    releaseTask(task);
  }

  void setState(Task task, Task.State state) {
    if (task.timer != null) {
      task.timer.cancel();
      task.timer = null;
      suspendedByDirectory.computeIfPresent(
          PathKeys.getParent(task.path),
          (_, tasks) -> tasks.remove(task) && tasks.isEmpty() ? null : tasks);
    }
    task.state = state;
    task.isRequestedAgain = false;
  }

  void changeJobCount(Lane lane, int delta) {
    if (lane == Lane.INTERACTIVE) {
      interactiveJobCount += delta;
    } else {
      bulkJobs.addUsage(delta);
      schedulePlanning();
    }
  }

  void wakeDependents(Task task) {
    List<Task> dependents = Objects.requireNonNullElse(task.dependents, List.of());
    task.dependents = null;
    dependents.forEach(this::wakeTask);
  }

  /** Plans {@code task} again if it waits for another task. */
  void wakeTask(Task task) {
    if (task.state == Task.State.WAITING && task.timer == null && task.token != null) {
      enqueueTask(task);
    }
  }

  private int countUnpausedTasks() {
    return tasksByPath.size() - pausedTasks.size();
  }

  private void markExpedited(Task task) {
    task.isExpedited = true;
    if (pausedTasks.remove(task)) {
      addToQueue(task);
    }
  }

  private void addToQueue(Task task) {
    if (isPaused && !task.isExpedited) {
      pausedTasks.add(task);
    } else {
      if (task.lane == Lane.INTERACTIVE) {
        interactiveQueue.add(task);
      } else if (task.staged != null) {
        bulkQueue.addFirst(task); // A moved file has no visible name until this task has run.
      } else {
        bulkQueue.add(task);
      }
      schedulePlanning();
    }
  }

  private void releaseTask(Task task) {
    wakeDependents(task);
    if (task.token != null) {
      awaitedTasks.addUsage(-1);
      task.token.close();
      task.token = null;
    }
    schedulePlanning();
  }

  private boolean needsPlanning(Entry entry) {
    return switch (context.filter().classifyEntry(entry)) {
      case SYNCED -> !entry.isSettled() && !entry.isLocalOnly();
      case IGNORED -> false;
      case UNSELECTED ->
          (entry.local() != null || !entry.copyPaths().isEmpty())
              && context.filter().canEvict(entry);
    };
  }

  private void schedulePlanning() {
    if (!isInteractivePlanningScheduled && !interactiveQueue.isEmpty()) {
      isInteractivePlanningScheduled = true;
      context.getScheduler().execute(this::planInteractiveTasks);
    }
    if (!isBulkPlanningScheduled && (canPlanBulk() || canSweep())) {
      isBulkPlanningScheduled = true;
      context.getScheduler().executeDeferred(this::planBulkSlice);
    }
  }

  private boolean canPlanBulk() {
    return !bulkQueue.isEmpty() && !bulkJobs.isExhausted();
  }

  private boolean canSweep() {
    return !isPaused && sweepToken != null && awaitedTasks.isMostlyUnused();
  }

  private void planInteractiveTasks() {
    for (int count = interactiveQueue.size(); count > 0; count--) {
      planIfQueued(interactiveQueue.remove());
    }
    isInteractivePlanningScheduled = false;
    schedulePlanning();
  }

  private void planBulkSlice() {
    for (int count = 0; count < 4 * Slices.ELEMENT_COUNT && canPlanBulk(); count++) {
      planIfQueued(bulkQueue.remove());
    }
    if (sweepToken != null && canSweep()) {
      sweepSlice(sweepToken);
    }
    isBulkPlanningScheduled = false;
    schedulePlanning();
  }

  /** A promoted task is in both queues. */
  private void planIfQueued(Task task) {
    if (task.state == Task.State.QUEUED) {
      planTask.accept(task);
    }
  }

  private void sweepSlice(WorkToken token) {
    for (Entry entry : sweepCursor.readPage()) {
      if (needsPlanning(entry)) {
        requireTask(entry.path(), Lane.BULK, token.forkToken());
      }
    }
    if (sweepCursor.isExhausted()) {
      token.close();
      startNextSweep();
    }
  }

  private void startNextSweep() {
    sweepToken = nextSweepToken;
    nextSweepToken = null;
    sweepCursor = new IndexCursor(context.index(), SWEEP_PAGE_SIZE);
    schedulePlanning();
  }
}
