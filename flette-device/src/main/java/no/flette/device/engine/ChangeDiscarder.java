package no.flette.device.engine;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.filter.OsMetadata;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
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
import org.jspecify.annotations.Nullable;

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
   * @param isRestarting whether the device is about to restart and rebuild the index
   */
  public record Result(
      List<String> discardedPaths,
      Map<String, String> failuresByPath,
      String backupDirectory,
      boolean isRestarting) {}

  /** Lets the command's response precede the restart. */
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  private final EngineState state;
  private final FolderContext context;
  private Result result;

  ChangeDiscarder(EngineState state) {
    this.state = state;
    this.context = state.context();
    this.result =
        new Result(
            new ArrayList<>(),
            new TreeMap<>(),
            DiscardedFiles.formatDirectory(context.environment().clock().getWallMillis()),
            false);
  }

  /** Discards the queued changes at and below {@code root}, children first, and then the moves. */
  CompletableFuture<Result> discardChanges(String root, MovePublisher movePublisher) {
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
        .thenCompose(_ -> discardCommits(root))
        .thenCompose(_ -> discardMoves(root, movePublisher))
        .thenCompose(_ -> context.index().getTransactions().syncStore(Lane.INTERACTIVE))
        .thenApply(_ -> result);
  }

  private CompletableFuture<Void> discardMoves(String root, MovePublisher movePublisher) {
    Set<String> listedPaths = new HashSet<>(result.discardedPaths());
    List<String> keptPaths =
        state
            .table()
            .streamTasks()
            .filter(task -> !PathKeys.isWithin(task.path, root) && hasEdit(task))
            .map(task -> task.path)
            .toList();
    return new MoveDiscarder(
            context,
            movePublisher,
            root,
            path -> {
              if (listedPaths.add(path)) {
                result.discardedPaths().add(path);
              }
            })
        .discardMoves(keptPaths, result.failuresByPath());
  }

  private CompletableFuture<Void> discardQueuedChanges(String root) {
    Iterator<PathTask> tasks =
        state
            .table()
            .streamTasks()
            .filter(task -> PathKeys.isWithin(task.path, root) && hasEdit(task))
            .filter(task -> !state.outbox().containsPath(task.path))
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

  /**
   * Discards the commits that were signed before write access ended. They are merged, and a merge
   * cannot be undone, so the device then restarts and rebuilds the index.
   */
  private CompletableFuture<Void> discardCommits(String root) {
    List<String> paths =
        state.outbox().listPaths(root).stream().sorted(Comparator.reverseOrder()).toList();
    if (paths.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Optional<String> otherPath =
        state.outbox().listPaths("").stream()
            .filter(path -> !PathKeys.isWithin(path, root))
            .min(Comparator.naturalOrder());
    if (otherPath.isPresent() || context.log().findWriteProblem().isEmpty()) {
      String reason =
          otherPath
              .map(
                  "the change was signed together with that of %s; discard a directory that has both"
                      ::formatted)
              .orElse("the change is being published");
      paths.forEach(path -> result.failuresByPath().put(path, reason));
      return CompletableFuture.completedFuture(null);
    }
    // The index would install the discarded versions again.
    Suspensions.Suspension suspension =
        state.suspensions().suspendRoots(paths, false, context.getGeneration());
    Map<String, String> diskPaths = new LinkedHashMap<>();
    paths.forEach(path -> diskPaths.put(path, context.index().getDiskPath(path)));
    List<SpooledFile> saves =
        context.index().getJournal().listSpooled().stream()
            .filter(file -> diskPaths.containsKey(file.path()))
            .toList();
    PathFilter filter = context.filter();
    return FolderContext.recoverFromFailure(
        Workers.runAction(
                context.getScheduler(),
                Lane.BULK,
                () -> removeSignedEntries(diskPaths.values(), saves, filter))
            .thenRun(() -> {
              result.discardedPaths().addAll(paths);
              result =
                  new Result(
                      result.discardedPaths(),
                      result.failuresByPath(),
                      result.backupDirectory(),
                      true);
              context.getScheduler().scheduleTask(RESTART_DELAY, () -> rebuildIndex(saves));
            }),
        error -> {
          paths.forEach(path -> result.failuresByPath().put(path, Errors.describeError(error)));
          suspension.waitingTasks.forEach(state.table()::wakeTask);
          state.suspensions().resumeRoots(suspension);
        });
  }

  /** Blocking. A directory stays if it has other entries. */
  private void removeSignedEntries(
      Collection<String> diskPaths, List<SpooledFile> saves, PathFilter filter) throws IOException {
    for (String diskPath : diskPaths) {
      try {
        removeEntry(diskPath, filter);
      } catch (DirectoryNotEmptyException _) {
        // The rebuild matches the directory, or queues it as an ordinary change.
      }
    }
    for (SpooledFile save : saves) {
      moveSaveToBackup(save, result.backupDirectory());
    }
  }

  private void rebuildIndex(List<SpooledFile> saves) {
    FolderIndex index = context.index();
    saves.forEach(index.getJournal()::removeSpooled);
    index.getJournal().listCommits().forEach(index.getJournal()::removeCommit);
    context.syncIndex(
        Lane.INTERACTIVE, () -> index.reportDamage("it has a commit that was discarded"));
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

  private static boolean hasEdit(PathTask task) {
    return task.change != null
        && (task.change.isModified || task.isWaitingFor(WaitCondition.WRITABLE_FOLDER));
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
    LocalFile indexed = context.index().getEntry(path).local();
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(Lane.BULK, () -> revertEntry(diskPath, indexed, filter))
            .thenCompose(isDirectoryKept -> {
              state.spool().discardDelayedSave(path);
              LocalFile row = context.index().getEntry(path).local();
              if (isDirectoryKept && row != null && row.isDirectory() && row.isUnpublished()) {
                state.table().setRow(path, row.withoutVersion());
              }
              return AsyncLoop.repeatStep(context.getScheduler(), () -> discardNextSave(path));
            })
            .thenRun(() -> {
              result.discardedPaths().add(path);
              result.failuresByPath().remove(path);
              LocalChange change =
                  state.table().requestRead(path, task.lane, generation).getChange();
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

  /**
   * Removes the entry, unless it is an indexed directory with other entries in it. Returns true for
   * such a directory, which gets the permissions of its row {@code indexed} back.
   */
  private boolean revertEntry(String diskPath, @Nullable LocalFile indexed, PathFilter filter)
      throws IOException {
    try {
      removeEntry(diskPath, filter);
      return false;
    } catch (DirectoryNotEmptyException error) {
      if (indexed == null || !indexed.isDirectory()) {
        throw error;
      }
      FileSystem fileSystem = context.getFileSystem();
      fileSystem.setPermissions(
          diskPath, indexed.snapshot().stat().permissions().withoutPartialMark());
      fileSystem.syncPaths(List.of(diskPath));
      return true;
    }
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
