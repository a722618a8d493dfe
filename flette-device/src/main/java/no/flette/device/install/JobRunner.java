package no.flette.device.install;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import no.flette.core.Item;
import no.flette.device.filter.OsMetadata;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.install.Outcome.Kind;
import no.flette.device.transfer.FileStager;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** Runs the operations of a task, and returns the task to planning when all have ended. */
final class JobRunner {
  private final FolderContext context;
  private final FolderIndex index;
  private final TaskTable tasks;
  private final Stager stager;
  private final Swapper swapper;
  private final Renames renames;
  private final BiConsumer<Task, Outcome> onFailure;

  /** Creates a runner that calls {@code onFailure} when none of a task's operations was applied. */
  JobRunner(
      FolderContext context,
      TaskTable tasks,
      Stager stager,
      Swapper swapper,
      Renames renames,
      BiConsumer<Task, Outcome> onFailure) {
    this.context = context;
    this.index = context.index();
    this.tasks = tasks;
    this.stager = stager;
    this.swapper = swapper;
    this.renames = renames;
    this.onFailure = onFailure;
  }

  void startJob(Task task, List<Operation> operations, Predicate<Operation> isValid) {
    startJob(task, operations, isValid, _ -> {});
  }

  /** Starts an operation with an unpublished target, and reports its outcome in a new task. */
  void startUnpublished(
      Task task, Operation operation, Predicate<Operation> isValid, Consumer<Outcome> onOutcome) {
    startJob(task, List.of(operation), isValid, onOutcome);
  }

  void startResolution(Task task, Operation operation, Resolution resolution) {
    startJob(
        task,
        List.of(operation),
        _ -> true,
        outcome -> {
          switch (outcome.kind()) {
            case APPLIED -> resolution.result().complete(null);
            case OPEN ->
                resolution.failResolution(task.path + " is open in an application; close it first");
            case CHANGED ->
                resolution.failResolution(task.path + " changed; list the conflict again");
            case OBSOLETE ->
                context
                    .getScheduler()
                    .scheduleTask(
                        Backoff.getDelay(0), () -> retryResolution(task.path, resolution));
            default -> resolution.failResolution(outcome.reason());
          }
        });
  }

  /** Finds out whether an open file is still open, or a directory still occupied, and continues. */
  void recheckHold(Task task, Runnable continuation) {
    tasks.setState(task, Task.State.RUNNING);
    String diskPath = index.getDiskPath(task.path);
    boolean isDirectory = task.hasUnsyncedChildren;
    FileSystem fileSystem = context.getFileSystem();
    Consumer<Boolean> update =
        isHeld -> {
          if (isHeld && task.isRequestedAgain) {
            tasks.enqueueTask(
                task); // The answer may predate the change that requested the task again.
            return;
          }
          task.isOpen &= isHeld && !isDirectory;
          task.hasUnsyncedChildren &= isHeld;
          continuation.run();
        };
    PathFilter filter = context.filter();
    context
        .getScheduler()
        .observeFuture(
            context
                .getScheduler()
                .offloadWork(
                    task.lane,
                    () ->
                        isDirectory
                            ? !OsMetadata.hasOnlyMetadata(fileSystem, filter, diskPath)
                            : new OpenDocuments(fileSystem, filter).isOpen(diskPath)),
            update,
            _ -> update.accept(false));
  }

  void discardStagedFile(Task task) {
    if (task.staged != null) {
      swapper.discardAfterSync(List.of(task.staged.path()));
      task.staged = null;
    }
  }

  private void startJob(
      Task task,
      List<Operation> operations,
      Predicate<Operation> isValid,
      Consumer<Outcome> onOutcome) {
    tasks.setState(task, Task.State.RUNNING);
    SaveTrace.PLANNED.recordStage(context, task.path);
    task.runningJobCount = operations.size();
    task.hasProgress = false;
    task.failure = null;
    tasks.changeJobCount(task.lane, operations.size());
    for (Operation operation : operations) {
      InstallJob job =
          new InstallJob(
              operation,
              task.lane,
              operation.needsStaging() ? findSource(task, operation) : null,
              () -> isValid.test(operation),
              (finished, outcome) -> {
                finishJob(task, finished, outcome);
                // A new task, because the index is in the middle of a batch update.
                if (operation.target() != null && operation.target().isUnpublished()) {
                  context.getScheduler().execute(() -> onOutcome.accept(outcome));
                }
              });
      job.move = renames.createMove(task, operation);
      if (operation.needsStaging()
          && task.staged != null
          && task.staged.dot().equals(job.getVersion().dot())) {
        job.staged = task.staged;
        task.staged = null;
      }
      if (operation.needsStaging() && job.staged == null) {
        stager.addJob(job);
      } else {
        swapper.addJob(job);
      }
    }
  }

  /**
   * A check that finds the file unchanged also makes a job obsolete. The planner validates again.
   */
  private void retryResolution(String path, Resolution resolution) {
    Task task = tasks.requireTask(path, Lane.INTERACTIVE, context.remoteWork().openToken());
    if (task.resolution == null && resolution.remainingRetryCount() > 0) {
      task.resolution = resolution.createRetry();
    } else {
      resolution.failResolution(path + " changed; list the conflict again");
    }
  }

  /** Returns a local file with the same content or, failing that, the file being replaced. */
  private FileStager.@Nullable LocalSource findSource(Task task, Operation operation) {
    if (task.failureCount > 1) {
      return null; // The source may be what fails.
    }
    Item item = Objects.requireNonNull(operation.target()).getItem();
    List<String> paths = new ArrayList<>(index.getEntry(task.path).copyPaths());
    paths.addFirst(task.path);
    if (task.renameSource != null) {
      paths.add(task.renameSource);
    }
    FileStager.LocalSource source = null;
    for (String path : paths) {
      LocalFile local = index.getEntry(path).local();
      if (local != null
          && local.version() != null
          && local.snapshot().isFile()
          && (source == null || local.snapshot().hasContentOf(item))) {
        source = new FileStager.LocalSource(index.getDiskPath(path), local.version());
      }
    }
    return source;
  }

  private void finishJob(Task task, InstallJob job, Outcome outcome) {
    tasks.changeJobCount(job.lane, -1);
    renames.cancelMove(task);
    if (job.staged != null) {
      discardStagedFile(task);
      task.staged = job.staged;
    }
    if (outcome.kind() == Kind.APPLIED) {
      task.hasProgress = true;
      task.failureCount = 0;
      tasks.getBlocked().setReason(task.path, null);
    } else {
      // An open copy only delays its own removal; it does not hold the main file.
      boolean isOpenCopy = outcome.kind() == Kind.OPEN && !job.operation.path().equals(task.path);
      task.failure =
          isOpenCopy
              ? new Outcome(Kind.FAILED, job.operation.path() + " is open on this device")
              : outcome;
    }
    if (--task.runningJobCount > 0) {
      return;
    }
    Outcome failure = task.failure;
    boolean revealsHold =
        failure != null && (failure.kind() == Kind.OPEN || failure.kind() == Kind.NOT_EMPTY);
    if (failure == null || ((task.hasProgress || task.isRequestedAgain) && !revealsHold)) {
      tasks.enqueueTask(task);
    } else {
      onFailure.accept(task, failure);
    }
  }
}
