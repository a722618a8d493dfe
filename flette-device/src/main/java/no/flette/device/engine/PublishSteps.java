package no.flette.device.engine;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.SpooledFile;
import no.flette.device.publish.SyncIsolation;
import no.flette.device.publish.UploadBatch;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.LocalState;
import no.flette.device.transfer.FileChangedException;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.grid.Priority;
import no.flette.grid.proto.Failure;
import no.flette.grid.rpc.RemoteException;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Runs the steps between the read of a local change and its seal. */
final class PublishSteps {
  private final EngineState state;
  private final FolderContext context;
  private final FolderIndex index;
  private final PathTable table;
  private final SpoolSteps spoolSteps;

  /** Identifies the running upload of each path. The result of any other is dropped. */
  private final Map<String, Object> attemptsByPath = new HashMap<>();

  // The steps that were decided for the batch that has just been read.

  private final List<UploadBatch.Source> sources = new ArrayList<>();
  private final List<CompletableFuture<Void>> spoolCopies = new ArrayList<>();

  PublishSteps(EngineState state) {
    this.state = state;
    this.context = state.context();
    this.index = context.index();
    this.table = state.table();
    this.spoolSteps = new SpoolSteps(state);
  }

  void updateRow(PathTask task, @Nullable LocalFile file) {
    if (task.getChange().getState() instanceof DiskState.Present present
        && context.filter().classifyPath(task.path, present.isDirectory())
            == PathFilter.Verdict.IGNORED) {
      state.rebuild().scope().addIgnoredPath(task.path);
    } else if (file != null) {
      state.scanIndexedState(task, index.getEntry(task.path).local(), file.snapshot());
    }
    boolean isNewRow = index.getEntry(task.path).local() == null;
    long generation = task.getChange().generation;
    table.setRow(task, file);
    state.endChange(task);

    PublishView facts = new PublishView(state, task, index.getEntry(task.path));
    if (isNewRow
        && facts.getLocalState() instanceof LocalState.Unmatched(LocalFile unmatched)
        && facts.postdatesRebuild(unmatched.snapshot().stat())) {
      // The save is spooled only now, because without a row it would be published without a match.
      table.requireChange(task, generation);
    }
    table.wakeTask(task);
  }

  void markRemoved(PathTask task) {
    table.setRow(task, state.markRemoved(task.path, getRow(task.path)));
    table.wakeTask(task);
  }

  void resolveForCopy(PathTask task) {
    new CopyOwners(state).replaceCopy(task);
    updateRow(task, null);
  }

  void spoolSave(PathTask task, DiskState.Present content) {
    spoolCopies.add(spoolSteps.spoolSave(task, content));
  }

  void copyDelayedSave(PathTask task, DiskState.Present content) {
    table.startStep(task, PathTask.Status.RUNNING);
    spoolCopies.add(
        spoolSteps
            .copyDelayedSave(task, content, () -> true)
            .thenRun(() -> table.finishStep(task)));
  }

  /** Completes with whether the copy must be attempted again. */
  CompletableFuture<Boolean> copyDuringUpload(PathTask task, Lane lane) {
    return spoolSteps.copyDuringUpload(task, lane);
  }

  void addUpload(PathTask task) {
    SaveTrace.CAPTURED.recordStage(context, task.path);
    table.startStep(task, PathTask.Status.RUNNING);
    LocalChange change = task.getChange();
    SpooledFile spooled =
        change.getState() instanceof DiskState.Spooled(SpooledFile file, _) ? file : null;
    DiskState.Present content =
        switch (change.getState()) {
          case DiskState.Present present -> present;
          case DiskState.Spooled oldest -> oldest.content();
          default -> null;
        };
    boolean isRemoved = spooled != null && spooled.removal() != null;
    LocalFile file =
        spooled != null && isRemoved ? spooled.getRemovedFile() : index.getEntry(task.path).local();
    if (content == null
        && spooled == null
        && file != null
        && file.isRemoved()
        && file.copy() == null
        && !file.isDeleteSettled()) {
      // The upload can fail after the path was used again.
      index.setLocal(task.path, file.withDeletedLevels(1));
    }
    LocalFile predecessor =
        change.renamedFrom == null || isRemoved ? file : change.renamedFrom.file();
    String diskPath =
        spooled != null ? spooled.spoolPath() : index.getDiskPath(task.path, change.diskName);
    FileStat stat =
        content == null ? null : spooled != null ? spooled.snapshot().stat() : content.stat();

    change.startUpload();
    sources.add(
        new UploadBatch.Source(
            task.path,
            diskPath,
            spooled != null ? spooled.diskName() : change.diskName,
            content,
            spooled,
            file,
            change.isReuseDisabled || predecessor == null ? null : predecessor.version(),
            stat == null ? Permissions.DEFAULT : derivePermissions(predecessor, stat),
            !change.ignoresWriters,
            stat != null
                && file != null
                && state
                    .renameCandidates()
                    .isReplacement(task.path, file, stat, Objects.requireNonNull(content).hash()),
            estimateSaveMillis(task, file, stat)));
  }

  private static Permissions derivePermissions(@Nullable LocalFile file, FileStat stat) {
    return file == null
        ? stat.permissions()
        : file.snapshot().derivePermissions(file.version(), stat);
  }

  private long estimateSaveMillis(
      PathTask task, @Nullable LocalFile file, @Nullable FileStat stat) {
    LocalChange change = task.getChange();
    long detectionMillis =
        context.environment().clock().getWallMillis()
            - context.getElapsed(change.startNanos).toMillis();
    if (stat == null) {
      return file != null && file.isRemoved() ? file.removedMillis() : detectionMillis;
    }
    long changeMillis = TimeUnit.NANOSECONDS.toMillis(stat.changeNanos());
    if (changeMillis == 0) {
      return detectionMillis;
    }
    if (file != null
        && file.isUnpublished()
        && !file.base().isEmpty()
        && !(change.getState() instanceof DiskState.Spooled)) {
      // A resolution publishes a file that has not changed.
      return Math.max(changeMillis, detectionMillis);
    }
    // A file keeps its change time when its directory is moved into the folder or over another.
    String directory = PathKeys.getParent(task.path);
    long arrivalMillis =
        TimeUnit.NANOSECONDS.toMillis(index.getMoves().inodes().getReplacementNanos(directory));
    if (file == null || !file.isPublished() || change.renamedFrom != null) {
      arrivalMillis = Math.max(arrivalMillis, estimateArrivalMillis(directory));
    }
    if (change.getState() instanceof DiskState.Spooled(_, DiskState.Present copy) && copy != null) {
      // The file was in the folder when it was copied, whatever happened to its directory later.
      arrivalMillis =
          Math.min(arrivalMillis, TimeUnit.NANOSECONDS.toMillis(copy.stat().changeNanos()));
    }
    return Math.max(changeMillis, Math.min(detectionMillis, arrivalMillis));
  }

  /** Returns a time at which {@code directory} was in the folder; the maximum if none is known. */
  private long estimateArrivalMillis(String directory) {
    if (directory.isEmpty()) {
      return 0;
    }
    LocalFile local = index.getEntry(directory).local();
    if (local != null && local.version() != null) {
      return local.version().timeMillis();
    }
    PathTask task = table.findTask(directory);
    if (task == null || task.change == null) {
      return Long.MAX_VALUE;
    }
    if (task.change.draft != null) {
      return task.change.draft.saveMillis();
    }
    return estimateSaveMillis(task, null, task.change.directoryStat);
  }

  /** Starts the uploads of a batch. Completes when they and its spool copies have ended. */
  CompletableFuture<Void> startUploads(Priority priority) {
    List<CompletableFuture<Void>> futures = new ArrayList<>(spoolCopies);
    Object attempt = new Object();
    Consumer<UploadBatch.Result> listener =
        result -> {
          if (attemptsByPath.remove(result.path(), attempt)) {
            recordUpload(result);
          }
        };
    List<UploadBatch.Source> group = new ArrayList<>();
    Set<String> pathsToSync = new LinkedHashSet<>();
    Map<UploadBatch.Source, Set<String>> pathsByFailedSource = new LinkedHashMap<>();
    for (UploadBatch.Source source : sources) {
      attemptsByPath.put(source.path(), attempt);
      PathTask task = getTask(source.path());
      if (task.getChange().readFailureCount > 0) {
        addPathsToSync(
            task, source, pathsByFailedSource.computeIfAbsent(source, _ -> new LinkedHashSet<>()));
      } else {
        group.add(source);
        addPathsToSync(task, source, pathsToSync);
      }
    }
    if (!group.isEmpty()) {
      boolean isRetry =
          group.stream().anyMatch(source -> getTask(source.path()).getChange().failureCount > 0);
      for (var results : UploadBatch.storeChanges(context, priority, group, pathsToSync, isRetry)) {
        futures.add(results.thenAccept(list -> list.forEach(listener)));
      }
    }
    if (!pathsByFailedSource.isEmpty()) {
      futures.add(SyncIsolation.storeChanges(context, priority, pathsByFailedSource, listener));
    }
    sources.clear();
    spoolCopies.clear();
    return Futures.awaitAll(futures);
  }

  /**
   * Adds the file unless only an ancestor was renamed, its directory, and the directory of each
   * ancestor that has itself changed.
   */
  private void addPathsToSync(PathTask task, UploadBatch.Source source, Set<String> pathsToSync) {
    RenameCandidates.Source renamedFrom = task.getChange().renamedFrom;
    if (source.content() != null
        && (renamedFrom == null
            || !renamedFrom.file().snapshot().isCurrent(source.content().stat()))) {
      pathsToSync.add(source.diskPath());
    }
    for (PathTask changed = task; changed != null && changed.change != null; ) {
      String directory = PathKeys.getParent(changed.path);
      pathsToSync.add(index.getDiskPath(directory));
      changed = table.findTask(directory);
    }
  }

  /** Ends the running upload of {@code task}, if it has one. Its file is read again. */
  void interruptUpload(PathTask task) {
    if (attemptsByPath.remove(task.path) != null) {
      task.getChange().setHint(new DiskState.Suspected(), context.getMonotonicNanos());
      table.wakeDependents(task.path);
      table.finishStep(task);
    }
  }

  private void recordUpload(UploadBatch.Result result) {
    PathTask task = getTask(result.path());
    LocalChange change = task.getChange();
    change.hasReusedContent |= result.reusesContent();
    change.isReuseDisabled |= change.hasReusedContent && result.error() != null;
    DiskState next =
        switch (result.error()) {
          case null -> new DiskState.Stored();
          case FileChangedException _ ->
              new DiskState.Unsettled(Backoff.getDelay(change.failureCount++));
          case FileSystemException error ->
              new DiskState.Unreadable(Errors.describeError(error), true);
          case IOException error -> {
            state.outbox().setLastFailure(error);
            yield new DiskState.Rejected();
          }
        };
    if (next instanceof DiskState.Rejected) {
      change.isGridFull = isDiskFull(result.error());
    }
    change.setResult(next, context.getMonotonicNanos());
    change.draft = result.draft();
    SaveTrace.STORED.recordStage(context, task.path);
    table.wakeDependents(task.path);
    table.finishStep(task);
  }

  private LocalFile getRow(String path) {
    return Objects.requireNonNull(index.getEntry(path).local());
  }

  private PathTask getTask(String path) {
    return Objects.requireNonNull(table.findTask(path));
  }

  static boolean isDiskFull(@Nullable Throwable error) {
    return error != null
        && ((error instanceof IOException cause
                && RemoteException.hasCode(cause, Failure.Code.DISK_FULL))
            || isDiskFull(error.getCause()));
  }
}
