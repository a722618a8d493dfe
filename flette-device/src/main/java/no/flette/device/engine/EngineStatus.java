package no.flette.device.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.device.filter.PathWarning;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.publish.Activity;
import no.flette.device.work.BlockedPath;

/** Reads a folder's unfinished work from its path table. */
public final class EngineStatus {
  private final EngineState state;
  private final PathTable table;
  private final IndexSweep sweep;

  EngineStatus(EngineState state, IndexSweep sweep) {
    this.state = state;
    this.table = state.table();
    this.sweep = sweep;
  }

  /** Returns the number of local changes that are neither acknowledged nor blocked. */
  public long getQueuedCount() {
    return (long) table.getCounts().getCount(TaskCounts.Group.QUEUED)
        + state.outbox().getPathCount()
        + state.context().index().getCount(Counter.UNPUBLISHED_MOVES);
  }

  /** Returns the number of merged changes that are on their way to the working copy. */
  public long getInstallCount() {
    long count = table.getCounts().getCount(TaskCounts.Group.INSTALLS);
    return sweep.hasWork()
        ? Math.max(count, state.context().index().getCount(Counter.UNSETTLED))
        : count;
  }

  /** Returns whether {@code path} has a local change that is not acknowledged. */
  public boolean isQueued(String path) {
    PathTask task = table.findTask(path);
    return state.outbox().containsPath(path)
        || (task != null && task.share.isIn(TaskCounts.Group.QUEUED));
  }

  /** Returns the warning about replaced files whose space only a reboot frees. */
  public Optional<PathWarning> findRetentionWarning() {
    return state.retainedFiles().findWarning();
  }

  /** Returns the warning about files that the device has moved to {@code .flette/discarded}. */
  public Optional<PathWarning> findDiscardWarning() {
    return state.automaticBackups().findWarning();
  }

  /**
   * Returns the paths whose conflict in the index is only one with a file that the user has
   * deleted.
   */
  public Set<String> listResolvedConflicts() {
    return state.spool().listRemovalPaths().stream()
        .map(state.context().index()::getEntry)
        .filter(entry ->
            entry.isConflict() && !state.getQueuedDeletes().hideVersions(entry).isConflict())
        .map(Entry::path)
        .collect(Collectors.toSet());
  }

  public QueuedConflicts getQueuedConflicts() {
    return state.queuedConflicts();
  }

  public int getBlockedCount() {
    return table.getBlockedTasks().size();
  }

  public Stream<BlockedPath> streamBlocked() {
    return table.getBlockedTasks().stream().map(task -> Objects.requireNonNull(task.blockage));
  }

  /** Returns why local changes cannot be saved now. */
  public Optional<String> findWriteProblem() {
    return state
        .context()
        .log()
        .findWriteProblem()
        .or(() -> state.outbox().findLastFailure().filter(_ -> getQueuedCount() > 0));
  }

  /** Returns why a queued save has no copy in the spool. */
  public Optional<String> findSpoolProblem() {
    return state.spool().findProblem();
  }

  /** Returns the oldest changes that are neither acknowledged nor blocked, and the latest saves. */
  public Activity getActivity() {
    RecentSaves recentSaves = state.outbox().getRecentSaves();
    List<Activity.QueuedPath> queued = new ArrayList<>(recentSaves.listUnacknowledged());
    table
        .streamTasks()
        .filter(task -> task.share.isIn(TaskCounts.Group.QUEUED))
        .limit(RecentSaves.MAX_PATH_COUNT - queued.size())
        .forEach(task -> queued.add(new Activity.QueuedPath(task.path, getQueueReason(task))));
    return new Activity(queued, recentSaves.listSaved());
  }

  private static Activity.QueueReason getQueueReason(PathTask task) {
    if (task.wait == null) {
      return task.status == PathTask.Status.RUNNING
          ? Activity.QueueReason.UPLOAD
          : Activity.QueueReason.BACKLOG;
    }
    return switch (task.wait.condition()) {
      case SETTLING -> Activity.QueueReason.APPLICATION;
      case READ_RETRY, UPLOAD_RETRY -> Activity.QueueReason.RETRY;
      case WRITABLE_FOLDER, IGNORE_RULES, HISTORY_SEARCH -> Activity.QueueReason.FOLDER_PROBLEM;
      default -> Activity.QueueReason.BACKLOG;
    };
  }
}
