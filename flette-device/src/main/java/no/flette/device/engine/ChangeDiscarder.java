package no.flette.device.engine;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.documents.OpenDocuments;
import no.flette.device.filter.OsMetadata;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.QueueTable;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.OutboxCommit;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.queue.OperationQueue;
import no.flette.device.queue.Withdrawals;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.Suspensions;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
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

  private final PathTable table;
  private final ScanQueue scans;
  private final OperationQueue queue;
  private final Suspensions suspensions;
  private final FolderContext context;
  private Result result;

  ChangeDiscarder(
      FolderContext context,
      PathTable table,
      ScanQueue scans,
      OperationQueue queue,
      Suspensions suspensions) {
    this.table = table;
    this.scans = scans;
    this.queue = queue;
    this.suspensions = suspensions;
    this.context = context;
    this.result =
        new Result(
            new ArrayList<>(),
            new TreeMap<>(),
            DiscardedFiles.formatDirectory(context.environment().clock().getWallMillis()),
            false);
  }

  /** Discards the queued changes at and below {@code root}, children first. */
  CompletableFuture<Result> discardChanges(String root) {
    // A full queue has room for further changes only after a discard, so this takes rounds.
    return AsyncLoop.repeatStep(
            context.getScheduler(),
            () ->
                context
                    .generations()
                    .awaitWork(Generations.Kind.QUEUE_EXAMINATION)
                    .thenCompose(_ -> {
                      boolean hasDeferredChanges = scans.admitDeferredScans(root);
                      return discardQueuedChanges(root).thenApply(_ -> hasDeferredChanges);
                    }))
        .thenCompose(_ -> discardCommits(root))
        .thenCompose(_ -> context.index().getTransactions().syncStore(Lane.INTERACTIVE))
        .thenApply(_ -> result);
  }

  /** The files go first. A file that stayed without its operation would be captured again. */
  private CompletableFuture<Void> discardQueuedChanges(String root) {
    Map<Boolean, List<String>> editPathsByIsWithin =
        table
            .streamTasks()
            .filter(ChangeDiscarder::hasEdit)
            .map(task -> task.path)
            .collect(Collectors.partitioningBy(path -> PathKeys.isWithin(path, root)));
    Withdrawals withdrawals = queue.getWithdrawals();
    Withdrawals.Discard discard =
        listSignedPaths(root).isEmpty()
            ? withdrawals.planDiscard(root, editPathsByIsWithin.getOrDefault(false, List.of()))
            : new Withdrawals.Discard();
    NavigableSet<String> paths = new TreeSet<>(discard.savedPaths());
    paths.addAll(editPathsByIsWithin.getOrDefault(true, List.of()));
    discard.paths().addAll(paths);
    // Until its operation is withdrawn, the projection would install a removed entry again.
    Suspensions.Suspension suspension =
        suspensions.suspendRoots(List.copyOf(paths), false, context.getGeneration());
    return AsyncLoop.repeatStep(
            context.getScheduler(),
            () ->
                paths.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : discardFile(paths.removeLast(), discard).thenApply(_ -> true))
        .thenCompose(_ -> withdrawals.applyDiscard(discard, result.backupDirectory()))
        .whenComplete((_, _) -> resumePaths(suspension))
        .thenRun(() -> {
          discard.paths().removeAll(discard.failuresByPath().keySet());
          result.discardedPaths().forEach(discard.paths()::remove);
          result.discardedPaths().addAll(new TreeSet<>(discard.paths()).descendingSet());
          result.failuresByPath().keySet().removeAll(discard.paths());
          result.failuresByPath().putAll(discard.failuresByPath());
        });
  }

  /**
   * Discards the commits that were signed before write access ended, with the later operations.
   * They are merged, and a merge cannot be undone, so the device then restarts and rebuilds the
   * index.
   */
  private CompletableFuture<Void> discardCommits(String root) {
    if (listSignedPaths(root).isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Withdrawals.Discard unsealed = queue.getWithdrawals().planDiscard(root, List.of());
    List<String> paths =
        Stream.concat(listSignedPaths(root).stream(), unsealed.paths().stream())
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList();
    Optional<String> otherPath =
        listSignedPaths("").stream()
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
        suspensions.suspendRoots(paths, false, context.getGeneration());
    Map<String, String> diskPaths = new LinkedHashMap<>();
    paths.forEach(path -> diskPaths.put(path, context.index().getDiskPath(path)));
    List<SpooledFile> saves =
        context.index().getJournal().getQueueTable().listSpooled().stream()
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
              context
                  .getScheduler()
                  .scheduleTask(RESTART_DELAY, () -> rebuildIndex(unsealed.sequences()));
            }),
        error -> {
          paths.forEach(path -> result.failuresByPath().put(path, Errors.describeError(error)));
          resumePaths(suspension);
        });
  }

  private void resumePaths(Suspensions.Suspension suspension) {
    suspension.waitingTasks.forEach(table::wakeTask);
    suspensions.resumeRoots(suspension);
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
    for (int saveIndex = 0; saveIndex < saves.size(); saveIndex++) {
      SpooledFile save = saves.get(saveIndex);
      DiscardedFiles.keepPrivateFile(
          context.workingCopy(),
          save.spoolPath(),
          result.backupDirectory(),
          PathKeys.joinPath("save-" + saveIndex, save.path()));
    }
  }

  private List<String> listSignedPaths(String root) {
    return queue.getStatus().listSignedPaths().stream()
        .filter(path -> PathKeys.isWithin(path, root))
        .toList();
  }

  private void rebuildIndex(List<Long> unsealedSequences) {
    FolderIndex index = context.index();
    QueueTable queueTable = index.getJournal().getQueueTable();
    unsealedSequences.forEach(queueTable::removeOperation);
    for (OutboxCommit commit : queueTable.listCommits()) {
      commit.operationSequences().forEach(queueTable::removeOperation);
      queueTable.removeCommit(commit);
    }
    context.syncIndex(
        Lane.INTERACTIVE, () -> index.reportDamage("it has a commit that was discarded"));
  }

  private static boolean hasEdit(PathTask task) {
    return task.change != null
        && (task.change.isModified || task.isWaitingFor(WaitCondition.WRITABLE_FOLDER));
  }

  private CompletableFuture<Void> discardFile(String path, Withdrawals.Discard discard) {
    if (context.log().findWriteProblem().isEmpty()) {
      discard.failuresByPath().put(path, "the change is being published");
      return CompletableFuture.completedFuture(null);
    }
    PathTask task = table.findTask(path);
    long generation = context.getGeneration();
    String diskPath =
        task == null || task.change == null
            ? context.index().getDiskPath(path)
            : context.index().getDiskPath(path, task.change.diskName);
    PathFilter filter = context.filter();
    LocalFile indexed = context.index().getEntry(path).local();
    return FolderContext.recoverFromFailure(
        context
            .getScheduler()
            .offloadWork(Lane.BULK, () -> revertEntry(diskPath, indexed, filter))
            .thenAccept(isDirectoryKept -> {
              queue.getDelayedSaves().discardSave(path);
              LocalFile row = context.index().getEntry(path).local();
              // Without its row, the absence of the file is no delete.
              if (row != null && !table.isSwapping(path)) {
                table.setRow(path, isDirectoryKept ? row.withoutVersion() : null);
              }
              LocalChange change = table.requestRead(path, Lane.BULK, generation).getChange();
              // No scan reports a file that was already absent.
              if (change.getState() instanceof DiskState.Queued) {
                change.setHint(new DiskState.Suspected(), context.getMonotonicNanos());
              }
            }),
        error -> discard.failuresByPath().put(path, Errors.describeError(error)));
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
