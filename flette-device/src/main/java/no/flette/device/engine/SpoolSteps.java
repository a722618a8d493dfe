package no.flette.device.engine;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.publish.CaptureReader;
import no.flette.device.publish.Spool;
import no.flette.device.reconcile.DiskState;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/** Copies saves to the spool. */
final class SpoolSteps {
  private final EngineState state;
  private final FolderContext context;
  private final PathTable table;

  SpoolSteps(EngineState state) {
    this.state = state;
    this.context = state.context();
    this.table = state.table();
  }

  CompletableFuture<Void> spoolSave(PathTask task, DiskState.Present content) {
    table.startStep(task, PathTask.Status.RUNNING);
    LocalChange change = task.getChange();
    change.hasUnreadSave = false;
    markInScope(task);
    queueRenamedState(task, content);
    task.hasUncopiedSave &= !content.stat().equals(task.savedStat);
    return copySave(task, content, () -> true)
        .thenAccept(failure -> {
          if (failure.filter(Spool.Failure::isTransient).isPresent()) {
            context
                .getScheduler()
                .scheduleTask(
                    Backoff.getDelay(change.spoolFailureCount++), () -> retryCopy(task, change));
          }
          if (context.log().findWriteProblem().isPresent()) {
            // No wait can end meanwhile, so the next save gets a delay of its own.
            task.saveReadNanos = null;
          }
          change.setResult(new DiskState.Queued(), context.getMonotonicNanos());
          table.finishStep(task);
        });
  }

  /** Any later change of a renamed file hides the time of its rename, which only its copy has. */
  private void queueRenamedState(PathTask task, DiskState.Present content) {
    if (task.getChange().renamedFrom != null) {
      state.spool().queueIfChanged(task.path, content.stat());
    }
  }

  /** The file is present at a synced path, so its later absence is a delete. */
  private void markInScope(PathTask task) {
    Entry entry = context.index().getEntry(task.path);
    LocalFile file = entry.local();
    if (file != null
        && file.presence() == LocalFile.Presence.OUT_OF_SCOPE
        && context.filter().classifyEntry(entry) == PathFilter.Verdict.SYNCED) {
      context.index().setLocal(task.path, file.withPresence(LocalFile.Presence.IN_SCOPE));
    }
  }

  /** Makes a copy that is published only if the save is overwritten or removed before that. */
  CompletableFuture<Void> copyDelayedSave(
      PathTask task, DiskState.Present content, BooleanSupplier isNeeded) {
    LocalChange change = task.getChange();
    change.delayedStat = content.stat();
    queueRenamedState(task, content);
    // The grid has a renamed file's content, so its copy must not take the budget of a save.
    boolean isRenamed = change.isRenamed(content);
    return state
        .spool()
        .copyDelayedSave(
            task.path,
            change.diskName,
            content,
            isRenamed ? Priority.IMPORT : Priority.of(task.lane, content.stat().size()),
            isNeeded)
        .thenAccept(failure -> {
          if (isNeeded.getAsBoolean() && !isRenamed) {
            state.spool().setProblem(task.path, failure.map(Spool.Failure::reason).orElse(null));
          }
        });
  }

  /**
   * Copies the file in the working copy while the task's upload runs. The base of the path cannot
   * change meanwhile, so it is that of the copy.
   *
   * @return whether the copy must be attempted again
   */
  CompletableFuture<Boolean> copyDuringUpload(PathTask task, Lane lane) {
    LocalChange change = task.getChange();
    int uploadCount = change.uploadCount;
    BooleanSupplier isUploading =
        () ->
            change.equals(task.change)
                && change.isUploading
                && change.uploadCount == uploadCount
                // After a rename the file at the path is another one, and the rows are yet to
                // follow.
                && !state.suspensions().containsPath(task.path);
    String diskPath = context.index().getDiskPath(task.path, change.diskName);
    CaptureReader.Request request =
        new CaptureReader.Request(
            diskPath, null, null, state.spool().findDelayedSnapshot(task.path), false, false, null);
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
            isUploading.getAsBoolean() && result instanceof DiskState.Present present
                ? copyUploadingSave(task, present, isUploading)
                : CompletableFuture.completedFuture(!(result instanceof DiskState.Absent)))
        .thenApply(needsRetry -> needsRetry || !isUploading.getAsBoolean());
  }

  private CompletableFuture<Boolean> copyUploadingSave(
      PathTask task, DiskState.Present present, BooleanSupplier isUploading) {
    LocalChange change = task.getChange();
    if (!change.needsSpoolCopy(present)
        || context.filter().classifyPath(task.path, false) == PathFilter.Verdict.IGNORED) {
      return CompletableFuture.completedFuture(false);
    }
    state.spool().queueIfOverwritten(task.path, present);
    if (change.isUploadOf(present) && state.spool().findOldest(task.path) == null) {
      return copyDelayedSave(task, present, isUploading).thenApply(_ -> false);
    }
    // If the upload fails, a read must separate this file from a deleted one at its path.
    change.hasUnreadSave = true;
    return copySave(task, present, isUploading)
        .thenApply(failure -> {
          boolean isTransient = failure.filter(Spool.Failure::isTransient).isPresent();
          if (isTransient) {
            change.spooledState = null;
          }
          return isTransient;
        });
  }

  private CompletableFuture<Optional<Spool.Failure>> copySave(
      PathTask task, DiskState.Present content, BooleanSupplier isNeeded) {
    LocalChange change = task.getChange();
    return state
        .spool()
        .copySave(
            task.path,
            change.diskName,
            content,
            Priority.of(task.lane, content.stat().size()),
            isNeeded)
        .thenApply(failure -> {
          if (isNeeded.getAsBoolean()) {
            change.spooledState =
                new DiskState.Present(content.stat(), content.hash(), false, null);
            state.spool().setProblem(task.path, failure.map(Spool.Failure::reason).orElse(null));
          }
          return failure;
        });
  }

  private void retryCopy(PathTask task, LocalChange change) {
    if (change.equals(task.change)) {
      change.spooledState = null;
      if (task.wait != null && change.getState() instanceof DiskState.Queued) {
        change.hasUnreadSave = true;
        change.setHint(new DiskState.Suspected(), context.getMonotonicNanos());
        table.wakeTask(task);
      }
    }
  }
}
