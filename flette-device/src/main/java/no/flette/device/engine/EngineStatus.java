package no.flette.device.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import no.flette.device.documents.RetainedFiles;
import no.flette.device.filter.PathWarning;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.queue.Activity;
import no.flette.device.queue.AutomaticBackups;
import no.flette.device.queue.OperationQueue;
import no.flette.device.queue.QueueStatus;
import no.flette.device.task.IndexSweep;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.TaskCounts;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;

/** Reads a folder's unfinished work from its path table. */
public final class EngineStatus {
  private final FolderContext context;
  private final OperationQueue queue;
  private final RetainedFiles retainedFiles;
  private final AutomaticBackups automaticBackups;
  private final PathTable table;
  private final IndexSweep sweep;
  private final QueueStatus queueStatus;

  EngineStatus(
      FolderContext context,
      PathTable table,
      OperationQueue queue,
      RetainedFiles retainedFiles,
      AutomaticBackups automaticBackups,
      IndexSweep sweep) {
    this.context = context;
    this.queue = queue;
    this.retainedFiles = retainedFiles;
    this.automaticBackups = automaticBackups;
    this.table = table;
    this.sweep = sweep;
    this.queueStatus = queue.getStatus();
  }

  /** Returns the number of local changes that are neither acknowledged nor blocked. */
  public long getQueuedCount() {
    return (long) table.getCounts().getCount(TaskCounts.Group.QUEUED)
        + Math.max(0, queueStatus.getNodeCount() - queueStatus.listBlocked().size());
  }

  /** Returns the number of merged changes that are on their way to the working copy. */
  public long getInstallCount() {
    long count = table.getCounts().getCount(TaskCounts.Group.INSTALLS);
    return sweep.hasWork() && context.filterLoader().getResidentPaths() == null
        ? Math.max(count, context.index().getCount(Counter.UNSETTLED))
        : count;
  }

  /** Returns whether {@code path} has a local change that is not acknowledged. */
  public boolean isQueued(String path) {
    LocalFile row = context.index().getEntry(path).local();
    return (row != null && queue.isUnacknowledged(row)) || hasUncapturedChange(path);
  }

  /** Returns whether {@code path} has a local change that has no queued operation yet. */
  public boolean hasUncapturedChange(String path) {
    PathTask task = table.findTask(path);
    return task != null && task.share.isIn(TaskCounts.Group.QUEUED);
  }

  /** Returns the warning about replaced files whose space only a reboot frees. */
  public Optional<PathWarning> findRetentionWarning() {
    return retainedFiles.findWarning();
  }

  /** Returns the warning about files that the device has moved to {@code .flette/discarded}. */
  public Optional<PathWarning> findDiscardWarning() {
    return automaticBackups.findWarning();
  }

  public int getBlockedCount() {
    return table.getBlockedTasks().size() + queueStatus.listBlocked().size();
  }

  public Stream<BlockedPath> streamBlocked() {
    return Stream.concat(
        table.getBlockedTasks().stream().map(task -> Objects.requireNonNull(task.blockage)),
        queueStatus.listBlocked().stream());
  }

  /** Returns why local changes cannot be saved now. */
  public Optional<String> findWriteProblem() {
    return context
        .log()
        .findWriteProblem()
        .or(() -> queueStatus.findLastFailure().filter(_ -> getQueuedCount() > 0));
  }

  public Optional<String> findQueueLimitProblem() {
    return queueStatus.findLimitProblem();
  }

  /** Returns why a queued save has no copy in the spool. */
  public Optional<String> findSpoolProblem() {
    return queue.getSpool().findProblem();
  }

  /** Returns the oldest changes that are neither acknowledged nor blocked, and the latest saves. */
  public Activity getActivity() {
    Activity captured = queueStatus.getActivity();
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
