package no.flette.device.engine;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.LocalFile;
import no.flette.device.publish.CaptureReader;
import no.flette.device.publish.Spool;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.RebuildPhase;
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

  private static final int MAX_BACKLOG_COPY_COUNT = 512;

  /** An unread file with an older modification time may have been written by a restore. */
  private static final Duration MAX_SAVE_AGE = Duration.ofMinutes(1);

  private final EngineState state;
  private final FolderContext context;
  private final PathTable table;

  /** The saves that may be waiting for a transfer slot, or for an upload in the bulk lane. */
  private final Set<PathTask> backlog = new LinkedHashSet<>();

  /** Returns whether the oldest monitored upload is still running. */
  private BooleanSupplier oldestUpload = () -> false;

  private boolean isBacklogCheckScheduled;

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
    BooleanSupplier isUploading =
        () -> change.equals(task.change) && change.isUploading && change.uploadCount == uploadCount;
    oldestUpload = oldestUpload.getAsBoolean() ? oldestUpload : isUploading;
    if (task.lane == Lane.INTERACTIVE) {
      scheduleCheck(
          task,
          isUploading,
          isSpooled && change.failureCount == 0 ? SPOOLED_STALL_TIMEOUT : STALL_TIMEOUT,
          0);
    }
  }

  /**
   * Starts to monitor a queued read. New files are omitted, because on a slow link they look like a
   * stall.
   */
  void monitorRead(PathTask task) {
    if (context.index().getEntry(task.path).local() != null) {
      backlog.add(task);
      scheduleBacklogCheck();
    }
  }

  /**
   * A backlog waits long on any link, so it is copied only while the whole folder makes no
   * progress.
   */
  private void scheduleBacklogCheck() {
    if (isBacklogCheckScheduled || backlog.isEmpty()) {
      return;
    }
    isBacklogCheckScheduled = true;
    BooleanSupplier upload = oldestUpload;
    long progress = getFolderProgress();
    context
        .getScheduler()
        .scheduleTask(
            STALL_TIMEOUT,
            () -> {
              backlog.removeIf(task -> task.change == null || task.isStalled());
              boolean isStalled = upload.getAsBoolean() && getFolderProgress() == progress;
              context
                  .getScheduler()
                  .observeFuture(
                      isStalled ? copyBacklog() : CompletableFuture.completedFuture(null),
                      _ -> {
                        isBacklogCheckScheduled = false;
                        scheduleBacklogCheck();
                      });
            });
  }

  private long getFolderProgress() {
    return state.outbox().getCommitCount()
        + context.transfers().listProgress().stream().mapToLong(TransferProgress::doneBytes).sum();
  }

  private CompletableFuture<Void> copyBacklog() {
    List<PathTask> tasks =
        backlog.stream().filter(this::canCopyFromBacklog).limit(MAX_BACKLOG_COPY_COUNT).toList();
    // The next check begins with the other tasks.
    tasks.forEach(backlog::remove);
    backlog.addAll(tasks);
    return Futures.awaitAll(
        tasks.stream()
            .map(task -> {
              LocalChange change = task.getChange();
              LocalFile file = context.index().getEntry(task.path).local();
              return copyCurrentSave(
                  task,
                  () ->
                      change.equals(task.change)
                          && canCopyFromBacklog(task)
                          && Objects.equals(file, context.index().getEntry(task.path).local()));
            })
            .toList());
  }

  /**
   * Omits the unread files whose read may give them another base, or find that they are no save.
   */
  private boolean canCopyFromBacklog(PathTask task) {
    LocalChange change = task.change;
    if (change == null || change.isUploading) {
      return change != null && task.lane == Lane.BULK;
    }
    LocalFile file = context.index().getEntry(task.path).local();
    return task.status == PathTask.Status.QUEUED
        && change.scannedStat != null
        && context.workingCopy().isRecent(change.scannedStat.modifiedNanos(), MAX_SAVE_AGE)
        && file != null
        && file.isPublished()
        && file.copy() == null
        && !file.isDirectory()
        && !file.isRemoved()
        && state.rebuild().scope().getPhase(task.path) == RebuildPhase.DONE
        && !state.suspensions().containsPath(task.path)
        && !context.locklessTypes().matchesPath(task.path)
        && context.filter().classifyPath(task.path, false) != PathFilter.Verdict.IGNORED;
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
