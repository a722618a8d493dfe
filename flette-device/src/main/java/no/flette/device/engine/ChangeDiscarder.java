package no.flette.device.engine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.filter.OsMetadata;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.device.install.OpenDocuments;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/**
 * Discards the local changes of a device without write access. It moves the changed files out of
 * the working copy. Such a device publishes no delete, so it then downloads the folder's versions
 * again.
 */
public final class ChangeDiscarder {
  /**
   * The outcome of a discard.
   *
   * @param backupDirectory where the discarded files are, relative to the folder root
   */
  public record Result(
      List<String> discardedPaths, Map<String, String> failuresByPath, String backupDirectory) {}

  private final EngineState state;
  private final FolderContext context;
  private final Result result;

  ChangeDiscarder(EngineState state) {
    this.state = state;
    this.context = state.context();
    this.result =
        new Result(
            new ArrayList<>(),
            new TreeMap<>(),
            DiscardedFiles.formatDirectory(context.environment().clock().getWallMillis()));
  }

  /** Discards the queued changes at and below {@code root}, children first. */
  public CompletableFuture<Result> discardChanges(String root) {
    for (String path : state.outbox().listPaths(root)) {
      result
          .failuresByPath()
          .put(
              path,
              "a change was signed before write access ended; it stays queued until this device may write again");
    }
    // A full queue has room for further changes only after a discard, so this takes rounds.
    return AsyncLoop.repeatStep(
            context.getScheduler(),
            () ->
                context
                    .generations()
                    .awaitWork(Generations.Kind.QUEUE_EXAMINATION)
                    .thenCompose(_ -> {
                      boolean hasDeferredChanges = state.scans().admitDeferredScans(root);
                      return discardQueuedChanges(root).thenApply(_ -> hasDeferredChanges);
                    }))
        .thenCompose(_ -> context.index().getTransactions().syncStore(Lane.INTERACTIVE))
        .thenApply(_ -> result);
  }

  private CompletableFuture<Void> discardQueuedChanges(String root) {
    Iterator<PathTask> tasks =
        state
            .table()
            .streamTasks()
            .filter(task -> PathKeys.isWithin(task.path, root) && hasEdit(task))
            .sorted(Comparator.comparing((PathTask task) -> task.path).reversed())
            .toList()
            .iterator();
    return AsyncLoop.repeatStep(
        context.getScheduler(),
        () ->
            tasks.hasNext()
                ? discardChange(tasks.next()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false));
  }

  /** Runs {@link Step.WithdrawSpooled} and {@link Step.DiscardSpooled}. */
  void discardOldestSave(PathTask task) {
    SpooledFile file = Objects.requireNonNull(state.spool().findOldest(task.path));
    String diskPath = context.index().getDiskPath(task.path, file.diskName());
    DiskState next =
        task.getChange().getState() instanceof DiskState.Absent
            ? new DiskState.Absent()
            : new DiskState.Suspected();
    state.table().startStep(task, PathTask.Status.RUNNING);
    context
        .getScheduler()
        .observeFuture(
            state
                .automaticBackups()
                .runBackup(
                    task.lane,
                    directory -> {
                      Snapshot current = context.workingCopy().takeSnapshot(diskPath);
                      if (current == null || !current.hasContentOf(file.snapshot())) {
                        moveSaveToBackup(file, directory);
                      }
                    }),
            _ -> {
              state.spool().discardFile(file);
              task.getChange().setHint(next, context.getMonotonicNanos());
              state.table().finishStep(task);
            },
            error -> {
              task.getChange()
                  .setResult(
                      new DiskState.Unreadable(Errors.describeError(error), false),
                      context.getMonotonicNanos());
              state.table().finishStep(task);
            });
  }

  private void moveSaveToBackup(SpooledFile file, String directory) throws IOException {
    DiscardedFiles.keepPrivateFile(
        context.workingCopy(),
        file.spoolPath(),
        directory,
        PathKeys.joinPath("save-" + file.sequence(), file.path()));
  }

  private boolean hasEdit(PathTask task) {
    return task.change != null
        && (task.change.isModified
            || task.isWaitingFor(WaitCondition.WRITABLE_FOLDER)
            || hasSettledDelete(task.path));
  }

  private boolean hasSettledDelete(String path) {
    LocalFile row = context.index().getEntry(path).local();
    return row != null && row.isDeleteSettled();
  }

  private CompletableFuture<Void> discardChange(PathTask task) {
    String path = task.path;
    if (isPublishable(path)) {
      result.failuresByPath().put(path, "the change is being published");
      return CompletableFuture.completedFuture(null);
    }
    long generation = context.getGeneration();
    String diskPath =
        context.index().getDiskPath(path, task.change == null ? null : task.change.diskName);
    PathFilter filter = context.filter();
    return FolderContext.recoverFromFailure(
        Workers.runAction(context.getScheduler(), Lane.BULK, () -> removeEntry(diskPath, filter))
            .thenCompose(
                _ -> AsyncLoop.repeatStep(context.getScheduler(), () -> discardNextSave(path)))
            .thenRun(() -> {
              result.discardedPaths().add(path);
              result.failuresByPath().remove(path);
              LocalChange change =
                  state.table().requestRead(path, task.lane, generation).getChange();
              LocalFile row = context.index().getEntry(path).local();
              if (row != null && row.isDeleteSettled()) {
                state.table().setRow(path, row.withDeletedLevels(0));
              }
              // No scan reports a file that was already absent.
              if (change.getState() instanceof DiskState.Queued) {
                change.setHint(new DiskState.Suspected(), context.getMonotonicNanos());
              }
            }),
        error -> result.failuresByPath().put(path, Errors.describeError(error)));
  }

  private boolean isPublishable(String path) {
    return context.log().findWriteProblem().isEmpty() || state.spool().hasCommitted(path);
  }

  /** Completes with whether {@code path} had a spooled save to discard. */
  private CompletableFuture<Boolean> discardNextSave(String path) {
    SpooledFile file = state.spool().findOldest(path);
    if (file == null || isPublishable(path)) {
      return CompletableFuture.completedFuture(false);
    }
    return Workers.runAction(
            context.getScheduler(),
            Lane.BULK,
            () -> moveSaveToBackup(file, result.backupDirectory()))
        .thenApply(_ -> {
          if (file.equals(state.spool().findOldest(path)) && !isPublishable(path)) {
            state.spool().discardFile(file);
          }
          return true;
        });
  }

  private void removeEntry(String diskPath, PathFilter filter) throws IOException {
    FileSystem fileSystem = context.getFileSystem();
    context.workingCopy().verifyRoot();
    FileStat stat = fileSystem.statPath(diskPath);
    if (stat == null) {
      return;
    }
    if (stat.type() == FileStat.Type.DIRECTORY) {
      OsMetadata.deleteDirectory(fileSystem, filter, diskPath);
    } else if (stat.type() == FileStat.Type.FILE
        && new OpenDocuments(fileSystem, filter, context.lockNames())
            .findHold(diskPath)
            .isPresent()) {
      throw new IOException("the file is open in an application; close it first");
    } else {
      moveToBackup(diskPath);
    }
  }

  private void moveToBackup(String diskPath) throws IOException {
    String backupPath = PathKeys.joinPath(result.backupDirectory(), diskPath);
    FileOperations.ensureDirectory(context.getFileSystem(), PathKeys.getParent(backupPath));
    context.getFileSystem().renamePath(diskPath, backupPath);
  }
}
