package no.flette.device.install;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Segment;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.Snapshot;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.BlockedPaths;
import no.flette.device.work.FolderContext;
import no.flette.device.work.WorkToken;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Brings the working copy to the merged state, one path at a time, around the user's own work. */
public final class Installer {
  /** What the installer needs to know about, and report to, the publishing side. */
  public interface LocalChanges {
    boolean containsPath(String path);

    boolean isModified(String path);

    @Nullable Hash findModifiedHash(String path);

    /** Requests a scan of {@code path}, and passes ownership of {@code token}. */
    void rescanPath(String path, Lane lane, WorkToken token);

    void onDirectoryInstalled(String path);

    /** Removes the versions that the unread part of the log may have replaced long ago. */
    Entry hideReplayedVersions(Entry entry);

    default void rescanPath(String path, WorkToken token) {
      rescanPath(path, Lane.INTERACTIVE, token);
    }

    /**
     * Queues a capture of an indexed path at once, which keeps the installer away until it ends.
     */
    void requestCapture(String path);

    /** Moves a capture of {@code path} that is queued behind an import to the interactive lane. */
    void promoteCapture(String path);

    /**
     * Publishes the private file {@code displacedPath} at {@code path}, as an edit of {@code base}.
     */
    void rescueDisplacedFile(String path, String displacedPath, Snapshot snapshot, DotSet base);
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final LocalChanges localChanges;
  private final TaskTable tasks;
  private final Renames renames;
  private final Swapper swapper;
  private final JobRunner runner;
  private final TaskPlanner planner;

  public Installer(FolderContext context, TransferSlots limits, LocalChanges localChanges) {
    this.context = context;
    this.index = context.index();
    this.localChanges = localChanges;
    this.tasks = new TaskTable(context, this::planTask);
    this.renames = new Renames(index, tasks);
    this.swapper = new Swapper(context, localChanges, path -> requestInstall(path, Lane.BULK));
    this.runner =
        new JobRunner(
            context,
            tasks,
            new Stager(context, limits, swapper::addJob),
            swapper,
            renames,
            this::handleFailure);
    this.planner = new TaskPlanner(context, localChanges, tasks, runner, renames);
  }

  /** Resumes the work of the previous run. */
  public void startInstalls() {
    swapper.recoverIntents();
    index.listConflictPaths("", Integer.MAX_VALUE).forEach(path -> requestInstall(path, Lane.BULK));
    if (index.getCount(Counter.UNSETTLED) > 0 || !context.filter().hasOnlyDefaults()) {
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

  /** The same for those who wait for {@code token}, whose ownership passes. */
  public void requestAll(WorkToken token) {
    tasks.requestSweep(token);
  }

  /** Reconciles {@code path} with the index. */
  public void requestInstall(String path, Lane lane) {
    tasks.requestTask(path, lane);
  }

  /** Reconciles {@code path}, and the paths that it depends on, even while paused. */
  public void expediteInstall(String path, Lane lane) {
    tasks.expediteTask(path, lane);
  }

  /** Lets the files that a merged segment renames be moved instead of downloaded. */
  public void linkRenames(Segment segment) {
    renames.linkTasks(segment);
  }

  /** Retries every path that is blocked, held or unavailable. */
  public void retryAll() {
    tasks.retrySuspended(null);
  }

  /** Retries the blocked and held paths that a change in {@code directory} may have freed. */
  public void retryDirectory(String directory) {
    tasks.retrySuspended(directory);
    Task task = tasks.findTask(directory);
    if (task != null && task.hasUnsyncedChildren && task.timer != null) {
      tasks.enqueueTask(task);
    }
  }

  /** See {@code DeviceApi.resolveConflict}. */
  public CompletableFuture<Void> resolveConflict(String path, String keepPath) throws IOException {
    Resolution resolution = Resolution.createResolution(index, path, keepPath);
    Task task = tasks.requireTask(path, Lane.INTERACTIVE, context.remoteWork().openToken());
    if (task.resolution != null) {
      throw new IOException("another resolution of " + path + " is in progress");
    }
    task.resolution = resolution;
    return resolution
        .result()
        .thenCompose(_ -> index.getTransactions().syncStore(Lane.INTERACTIVE));
  }

  public Restorations createRestorations() {
    return new Restorations(context, localChanges, tasks, runner);
  }

  /** Returns whether older saves can use the interactive lane and leave capacity for new ones. */
  public boolean hasSpareInteractiveCapacity() {
    return tasks.hasSpareInteractiveCapacity();
  }

  /** Returns whether older paths can be expedited and leave capacity for new ones. */
  public boolean hasSpareExpeditedCapacity() {
    return tasks.hasSpareExpeditedCapacity();
  }

  public long getBacklogCount() {
    return tasks.getBacklogCount();
  }

  public BlockedPaths getBlocked() {
    return tasks.getBlocked();
  }

  private void planTask(Task task) {
    planner.planTask(task);
  }

  private void handleFailure(Task task, Outcome failure) {
    planner.handleFailure(task, failure);
  }
}
