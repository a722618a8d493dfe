package no.flette.device.engine;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import no.flette.device.filter.PathFilter;
import no.flette.device.publish.CaptureReader;
import no.flette.device.publish.Spool;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.Step;
import no.flette.device.transfer.TransferProgress;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/**
 * Runs {@link Step.Spool}. Also spools the saves of a path whose upload has stalled, because a lost
 * connection is detected only after several seconds.
 */
final class SpoolSteps {
  /** An upload that makes no progress for this long counts as stalled. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

  /** The same for a spooled save. On a slow link the spool would otherwise never drain. */
  private static final Duration SPOOLED_STALL_TIMEOUT = Duration.ofSeconds(5);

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

  /** Starts to monitor the upload that {@code task} has just begun. */
  void monitorUpload(PathTask task, boolean isSpooled) {
    LocalChange change = task.getChange();
    int uploadCount = ++change.uploadCount;
    change.isUploading = true;
    if (task.lane == Lane.INTERACTIVE) {
      scheduleCheck(
          task,
          () ->
              change.equals(task.change) && change.isUploading && change.uploadCount == uploadCount,
          isSpooled && change.failureCount == 0 ? SPOOLED_STALL_TIMEOUT : STALL_TIMEOUT,
          0);
    }
  }

  private void scheduleCheck(
      PathTask task, BooleanSupplier isUploading, Duration timeout, long sentBytes) {
    context
        .getScheduler()
        .scheduleTask(
            timeout,
            () -> {
              if (!isUploading.getAsBoolean()) {
                return;
              }
              long currentBytes = getSentBytes(task.path);
              context
                  .getScheduler()
                  .observeFuture(
                      currentBytes > sentBytes
                          ? CompletableFuture.completedFuture(null)
                          : copyCurrentSave(task, isUploading),
                      _ -> scheduleCheck(task, isUploading, timeout, currentBytes));
            });
  }

  private long getSentBytes(String path) {
    return context.transfers().listProgress().stream()
        .filter(progress -> progress.path().equals(path))
        .mapToLong(TransferProgress::doneBytes)
        .sum();
  }

  /** The base of the path cannot change while {@code isUploading}, so it is that of the copy. */
  private CompletableFuture<Void> copyCurrentSave(PathTask task, BooleanSupplier isUploading) {
    LocalChange change = task.getChange();
    CaptureReader.Request request =
        new CaptureReader.Request(
            context.index().getDiskPath(task.path, change.diskName),
            null,
            null,
            false,
            false,
            null);
    PathFilter filter = context.filter();
    return Futures.ignoreIoFailure(
        context
            .getScheduler()
            .offloadWork(
                Lane.INTERACTIVE,
                () -> CaptureReader.readBatch(context.workingCopy(), filter, List.of(request)))
            .thenCompose(results ->
                isUploading.getAsBoolean()
                        && results.getFirst() instanceof DiskState.Present present
                        && change.needsSpoolCopy(present)
                    ? copySave(task, present, isUploading)
                        .thenAccept(failure -> {
                          if (failure.filter(Spool.Failure::isTransient).isPresent()) {
                            change.spooledState = null;
                          }
                        })
                    : CompletableFuture.completedFuture(null)));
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
