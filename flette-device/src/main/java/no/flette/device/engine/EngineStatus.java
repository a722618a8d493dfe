package no.flette.device.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import no.flette.device.filter.PathWarning;
import no.flette.device.index.Counter;
import no.flette.device.index.LocalFile;
import no.flette.device.publish.Activity;
import no.flette.device.queue.QueueStatus;
import no.flette.device.work.BlockedPath;

/** Reads a folder's unfinished work from its path table. */
public final class EngineStatus {
  private final EngineState state;
  private final PathTable table;
  private final IndexSweep sweep;
  private final QueueStatus queue;

  EngineStatus(EngineState state, IndexSweep sweep) {
    this.state = state;
    this.table = state.table();
    this.sweep = sweep;
    this.queue = state.queue().getStatus();
  }

  /** Returns the number of local changes that are neither acknowledged nor blocked. */
  public long getQueuedCount() {
    return (long) table.getCounts().getCount(TaskCounts.Group.QUEUED)
        + Math.max(0, queue.getNodeCount() - queue.listBlocked().size());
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
    LocalFile row = state.context().index().getEntry(path).local();
    return (row != null && state.queue().isUnacknowledged(row))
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

  public int getBlockedCount() {
    return table.getBlockedTasks().size() + queue.listBlocked().size();
  }

  public Stream<BlockedPath> streamBlocked() {
    return Stream.concat(
        table.getBlockedTasks().stream().map(task -> Objects.requireNonNull(task.blockage)),
        queue.listBlocked().stream());
  }

  /** Returns why local changes cannot be saved now. */
  public Optional<String> findWriteProblem() {
    return state
        .context()
        .log()
        .findWriteProblem()
        .or(() -> queue.findLastFailure().filter(_ -> getQueuedCount() > 0));
  }

  /** Returns why a queued save has no copy in the spool. */
  public Optional<String> findSpoolProblem() {
    return state.queue().getSpool().findProblem();
  }

  /** Returns the oldest changes that are neither acknowledged nor blocked, and the latest saves. */
  public Activity getActivity() {
    Activity captured = queue.getActivity();
    List<Activity.QueuedPath> queued = new ArrayList<>(captured.queued());
    table
        .streamTasks()
        .filter(task -> task.share.isIn(TaskCounts.Group.QUEUED))
        .filter(
            task -> captured.queued().stream().noneMatch(other -> other.path().equals(task.path)))
        .limit(QueueStatus.MAX_ACTIVITY_PATH_COUNT - queued.size())
        .forEach(task -> queued.add(new Activity.QueuedPath(task.path, getQueueReason(task))));
    return new Activity(queued, captured.saved());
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
