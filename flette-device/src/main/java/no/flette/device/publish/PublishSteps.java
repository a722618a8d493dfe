package no.flette.device.publish;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.capture.CaptureSteps;
import no.flette.device.capture.SaveTimes;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.queue.CaptureReader;
import no.flette.device.queue.Draft;
import no.flette.device.queue.OperationQueue;
import no.flette.device.queue.SavedContent;
import no.flette.device.queue.Spool;
import no.flette.device.queue.SyncIsolation;
import no.flette.device.queue.UploadBatch;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.Step;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.RenameSource;
import no.flette.device.task.Suspensions;
import no.flette.device.transfer.FileChangedException;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.Slices;
import no.flette.grid.Priority;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Step.Upload}. A save is captured as soon as its bytes are safe from the next
 * overwrite: on the grid or, if that is unavailable or slow, in the spool.
 */
public final class PublishSteps {
  /** One upload of a file in the working copy. */
  private static final class Attempt {
    final PathTask task;

    /** The state that was read, without its bytes. */
    final DiskState.Present read;

    @Nullable CompletableFuture<UploadBatch.Stored> result;

    Attempt(PathTask task, DiskState.Present read) {
      this.task = task;
      this.read = read.withoutBytes();
    }
  }

  private final OperationQueue queue;
  private final CaptureSteps captures;
  private final Suspensions suspensions;
  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;
  private final Spool spool;

  /** The captures of one batch would otherwise delay every save by 40 ms. */
  private final Executor importExecutor;

  /** The running upload of each task. The result of any other is dropped. */
  private final Map<PathTask, Attempt> attemptsByTask = new HashMap<>();

  // The steps that were decided for the batch that has just been read.
  private final Map<Attempt, UploadBatch.Source> sourcesByAttempt = new LinkedHashMap<>();
  private final List<CompletableFuture<Void>> copies = new ArrayList<>();

  public PublishSteps(
      FolderContext context,
      PathTable table,
      OperationQueue queue,
      CaptureSteps captures,
      Suspensions suspensions) {
    this.queue = queue;
    this.captures = captures;
    this.suspensions = suspensions;
    this.context = context;
    this.index = context.index();
    this.table = table;
    this.spool = queue.getSpool();
    this.importExecutor = Slices.createExecutor(context.environment());
  }

  public void addUpload(PathTask task) {
    table.startStep(task, PathTask.Status.RUNNING);
    LocalChange change = task.getChange();
    DiskState.Present present = (DiskState.Present) change.getState();
    boolean canUpload =
        !change.lacksTransferSlot
            && context.log().findWriteProblem().isEmpty()
            && (change.retryNanos == null || context.hasElapsed(change.retryNanos, Duration.ZERO));
    boolean prefersCopy =
        !canUpload || change.retryNanos != null || queue.hasLargeUpload(task.path);
    if (prefersCopy && change.needsSpoolCopy(present)) {
      task.hasUncopiedSave &= !present.stat().equals(task.savedStat);
      copies.add(
          copyFile(task, present)
              .thenAcceptAsync(
                  result -> recordCopy(task, present, result), context.getScheduler()));
    } else if (!canUpload) {
      finishStep(task, new DiskState.Queued());
    } else {
      Attempt attempt = new Attempt(task, present);
      String diskPath = index.getDiskPath(task.path, change.diskName);
      LocalFile origin = findOrigin(task);
      Version predecessor = origin == null ? null : origin.version();
      change.isUploading = true;
      attemptsByTask.put(task, attempt);
      sourcesByAttempt.put(
          attempt,
          new UploadBatch.Source(
              task.path,
              diskPath,
              present,
              diskPath,
              present.stat(),
              predecessor == null || predecessor.dot().isProvisional() ? null : predecessor,
              !change.ignoresWriters));
    }
  }

  /** Runs {@link Step.CopyDelayedSave}. */
  public void copyDelayedSave(PathTask task, DiskState.Present present) {
    task.getChange().delayedStat = present.stat();
    if (queue.getDelayedSaves().hasCurrentCopy(task.path, present)) {
      table.wakeTask(task);
      return;
    }
    table.startStep(task, PathTask.Status.RUNNING);
    copies.add(
        copyFile(task, present)
            .thenAccept(result -> {
              Optional.ofNullable(result.file()).ifPresent(queue.getDelayedSaves()::addSave);
              spool.setProblem(task.path, result.problem());
              table.finishStep(task);
            }));
  }

  /** Starts the uploads of a batch. Completes when they and its spool copies have ended. */
  public CompletableFuture<Void> startUploads(Priority priority) {
    List<CompletableFuture<Void>> futures = new ArrayList<>(copies);
    List<Attempt> attempts = List.copyOf(sourcesByAttempt.keySet());
    List<UploadBatch.Source> sources = List.copyOf(sourcesByAttempt.values());
    sourcesByAttempt.clear();
    copies.clear();
    Set<String> pathsToSync = new LinkedHashSet<>();
    sources.forEach(source -> addPathsToSync(source, pathsToSync));
    boolean isRetry =
        attempts.stream().anyMatch(attempt -> attempt.task.getChange().failureCount > 0);
    boolean hasDiskError =
        attempts.stream().anyMatch(attempt -> attempt.task.getChange().readFailureCount > 0);
    Iterator<CompletableFuture<UploadBatch.Stored>> results =
        (hasDiskError
                ? SyncIsolation.uploadFiles(context, priority, sources, pathsToSync)
                : UploadBatch.uploadFiles(context, priority, sources, pathsToSync, isRetry))
            .iterator();
    Executor executor = priority == Priority.IMPORT ? importExecutor : Runnable::run;
    for (Attempt attempt : attempts) {
      attempt.result = results.next();
      futures.add(
          FolderContext.recoverFromFailure(
              attempt.result.thenAcceptAsync(stored -> recordUpload(attempt, stored), executor),
              error -> recordFailure(attempt, error)));
    }
    return Futures.awaitAll(futures);
  }

  /**
   * Copies and captures the file whose upload is slow. The queue takes over that upload.
   *
   * @return whether the copy must be attempted again
   */
  public CompletableFuture<Boolean> copyDuringUpload(PathTask task, Lane lane) {
    Attempt attempt = attemptsByTask.get(task);
    if (attempt == null) {
      return CompletableFuture.completedFuture(true);
    }
    CaptureReader.Request request =
        new CaptureReader.Request(
            index.getDiskPath(task.path, task.getChange().diskName),
            null,
            null,
            null,
            false,
            false,
            null);
    PathFilter filter = context.filter();
    return context
        .getScheduler()
        .offloadWork(
            lane,
            () ->
                CaptureReader.readBatch(context.workingCopy(), filter, List.of(request)).getFirst())
        .exceptionally(error -> {
          var _ = Futures.requireIoException(error);
          return new DiskState.RootMissing();
        })
        .thenCompose(result ->
            canCopy(attempt) && result instanceof DiskState.Present present
                ? copyUploadingSave(attempt, present)
                : CompletableFuture.completedFuture(
                    !canCopy(attempt) || !(result instanceof DiskState.Absent)));
  }

  /** Ends the running upload of {@code task}, if it has one. Its file is read again. */
  public void interruptUpload(PathTask task) {
    if (attemptsByTask.remove(task) != null) {
      task.getChange().setHint(new DiskState.Suspected(), context.getMonotonicNanos());
      table.wakeDependents(task.path);
      table.finishStep(task);
    }
  }

  /** After a rename the file at the path is another one, and the rows are yet to follow. */
  private boolean canCopy(Attempt attempt) {
    return attempt.equals(attemptsByTask.get(attempt.task))
        && !suspensions.containsPath(attempt.task.path);
  }

  private CompletableFuture<Boolean> copyUploadingSave(Attempt attempt, DiskState.Present present) {
    PathTask task = attempt.task;
    if (!task.getChange().needsSpoolCopy(present)
        || context.filter().classifyPath(task.path, false) == PathFilter.Verdict.IGNORED) {
      return CompletableFuture.completedFuture(false);
    }
    return copyFile(task, present)
        .thenApply(result -> {
          SpooledFile file = result.file();
          if (!canCopy(attempt)) {
            spool.deleteFiles(file == null ? List.of() : List.of(file));
            return true;
          } else if (file == null) {
            task.getChange().spooledState = result.isTransient() ? null : present.withoutBytes();
            spool.setProblem(task.path, result.problem());
            return result.isTransient();
          }
          attemptsByTask.remove(task);
          boolean isUploaded = present.isSameStateAs(attempt.read);
          if (!isUploaded) {
            context.transfers().getUploader().interruptUpload(task.path);
          }
          captureCopy(task, file, isUploaded ? attempt.result : null);
          return false;
        });
  }

  private CompletableFuture<Spool.Result> copyFile(PathTask task, DiskState.Present present) {
    return spool.copyFile(
        task.path,
        task.getChange().diskName,
        present.withoutBytes(),
        Priority.of(task.lane, present.stat().size()));
  }

  private void recordCopy(PathTask task, DiskState.Present present, Spool.Result result) {
    LocalChange change = task.getChange();
    if (result.file() != null) {
      captureCopy(task, result.file(), null);
      return;
    }
    spool.setProblem(task.path, result.problem());
    change.spooledState = present.withoutBytes();
    if (result.isTransient()) {
      context
          .getScheduler()
          .scheduleTask(
              Backoff.getDelay(change.spoolFailureCount++), () -> retryCopy(task, change));
    }
    if (context.log().findWriteProblem().isPresent()) {
      // No wait can end meanwhile, so the next save gets a delay of its own.
      task.saveReadNanos = null;
    }
    finishStep(task, new DiskState.Queued());
  }

  private void retryCopy(PathTask task, LocalChange change) {
    if (change.equals(task.change)) {
      change.spooledState = null;
      if (task.wait != null && change.getState() instanceof DiskState.Queued) {
        change.setHint(new DiskState.Suspected(), context.getMonotonicNanos());
        table.wakeTask(task);
      }
    }
  }

  private void captureCopy(
      PathTask task, SpooledFile file, @Nullable CompletableFuture<UploadBatch.Stored> upload) {
    Snapshot snapshot = file.snapshot();
    Content content = new Content(snapshot.stat().size(), snapshot.hash(), List.of(), List.of());
    captureSave(task, content, snapshot, SavedContent.ofSpooled(file).withUpload(upload), false);
  }

  private void recordUpload(Attempt attempt, UploadBatch.Stored stored) {
    if (attemptsByTask.remove(attempt.task, attempt)) {
      SaveTrace.STORED.recordStage(context, attempt.task.path);
      captureSave(
          attempt.task,
          stored.content(),
          stored.snapshot(),
          SavedContent.ofUpload(stored),
          stored.isOutdated());
    }
  }

  private void captureSave(
      PathTask task, Content content, Snapshot snapshot, SavedContent saved, boolean isOutdated) {
    if (suspensions.containsPath(task.path)) {
      // The row may belong to a file that has been renamed.
      queue.releaseContent(saved);
      finishStep(task, new DiskState.Suspected());
      return;
    }
    FileStat stat = snapshot.stat();
    LocalFile row = index.getEntry(task.path).local();
    LocalFile origin = findOrigin(task);
    Permissions permissions =
        origin == null
            ? stat.permissions()
            : origin.snapshot().derivePermissions(origin.version(), stat);
    captures.captureSave(
        task,
        new Draft(
            new Item.File(content, stat.modifiedNanos(), permissions),
            snapshot,
            task.getChange().diskName,
            saved.withPreviousRow(row),
            new SaveTimes(context, table).estimateSaveMillis(task, row, stat),
            isOutdated));
  }

  private void recordFailure(Attempt attempt, IOException error) {
    PathTask task = attempt.task;
    if (attemptsByTask.remove(task, attempt)) {
      finishStep(
          task,
          switch (error) {
            case FileChangedException _ ->
                new DiskState.Unsettled(Backoff.getDelay(task.getChange().failureCount++));
            case FileSystemException _ ->
                new DiskState.Unreadable(Errors.describeError(error), true);
            default -> {
              queue.reportFailure(error);
              yield new DiskState.Rejected();
            }
          });
    }
  }

  private void finishStep(PathTask task, DiskState result) {
    task.getChange().setResult(result, context.getMonotonicNanos());
    table.wakeDependents(task.path);
    table.finishStep(task);
  }

  /** Returns the row of the file before the change, at its present or its former name. */
  private @Nullable LocalFile findOrigin(PathTask task) {
    RenameSource renamedFrom = task.getChange().renamedFrom;
    return renamedFrom == null ? index.getEntry(task.path).local() : renamedFrom.file();
  }

  /** Adds the file, its directory, and the directory of each ancestor that has itself changed. */
  private void addPathsToSync(UploadBatch.Source source, Set<String> pathsToSync) {
    pathsToSync.add(source.diskPath());
    String directory = PathKeys.getParent(source.path());
    while (pathsToSync.add(index.getDiskPath(directory)) && isChanged(directory)) {
      directory = PathKeys.getParent(directory);
    }
  }

  private boolean isChanged(String directory) {
    PathTask task = table.findTask(directory);
    LocalFile row = directory.isEmpty() ? null : index.getEntry(directory).local();
    return (task != null && task.change != null) || (row != null && queue.isUnacknowledged(row));
  }
}
