package no.flette.device.queue;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PathKeys;
import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.reconcile.DiskState;
import no.flette.device.transfer.FileChangedException;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.NoSpaceException;
import org.jspecify.annotations.Nullable;

/** Makes and deletes the private copies of saves, within their budgets. */
public final class Spool {
  /**
   * The outcome of a copy.
   *
   * @param file null if the save has no copy, because of {@code problem}
   * @param isTransient whether another attempt may succeed
   */
  public record Result(@Nullable SpooledFile file, @Nullable String problem, boolean isTransient) {}

  private static final Duration SYNC_DELAY = Duration.ofMillis(250);

  private final FolderContext context;
  private final SpoolBudget saveBudget = new SpoolBudget(false);
  private final SpoolBudget importBudget = new SpoolBudget(true);

  /** By path, why its newest save has no copy. */
  private final SequencedMap<String, String> problemsByPath = new LinkedHashMap<>();

  private Scheduler.@Nullable Timer syncTimer;

  Spool(FolderContext context) {
    this.context = context;
  }

  /**
   * Copies the regular file at {@code path}, if it is still in the state {@code expected}. The
   * caller must queue or delete the copy.
   */
  public CompletableFuture<Result> copyFile(
      String path, @Nullable String diskName, DiskState.Present expected, Priority priority) {
    long size = expected.stat().size();
    SpooledFile.Kind kind =
        priority == Priority.IMPORT ? SpooledFile.Kind.IMPORT : SpooledFile.Kind.SAVE;
    SpoolBudget budget = getBudget(kind);
    Optional<String> limit = budget.findExceededLimit(size);
    if (limit.isPresent()) {
      return CompletableFuture.completedFuture(new Result(null, limit.get(), false));
    }
    String diskPath = context.index().getDiskPath(path, diskName);
    String spoolPath =
        context
            .privateArea()
            .allocatePath(context.privateArea().chooseDirectory(priority.getLane()));
    budget.addFile(size); // Concurrent copies share the limit.
    return context
        .getScheduler()
        .offloadWork(
            priority.getLane(),
            () -> writeCopy(diskPath, spoolPath, expected, budget.getMinUsableBytes()))
        .handle((snapshot, error) -> {
          if (error == null) {
            return new Result(
                new SpooledFile(path, spoolPath, snapshot, diskName, kind), null, false);
          }
          budget.removeFile(size);
          context.discardFiles(List.of(spoolPath));
          IOException cause = Futures.requireIoException(error);
          return new Result(
              null, Errors.describeError(cause), !(cause instanceof NoSpaceException));
        });
  }

  /** Deletes {@code files} once the index is durable. A retained file stays. */
  public void deleteFiles(List<SpooledFile> files) {
    files.stream()
        .filter(file -> !file.isDisplaced())
        .forEach(file -> getBudget(file.kind()).removeFile(file.snapshot().stat().size()));
    context.discardAfterSync(
        files.stream()
            .map(SpooledFile::spoolPath)
            .filter(path -> context.index().getJournal().findRetained(path) == null)
            .toList());
  }

  /** Records why the newest save of {@code path} has no copy; null if it has one or needs none. */
  public void setProblem(String path, @Nullable String reason) {
    problemsByPath.compute(path, (_, _) -> reason);
  }

  public Optional<String> findProblem() {
    return Optional.ofNullable(problemsByPath.firstEntry())
        .map(first ->
            "a later save would replace the queued one of %s%s, which has no copy in the spool: %s"
                .formatted(
                    first.getKey(),
                    problemsByPath.size() > 1
                        ? " and of " + (problemsByPath.size() - 1) + " other files"
                        : "",
                    first.getValue()));
  }

  /** Adds a copy of an earlier run to its budget. */
  void countFile(SpooledFile file) {
    if (!file.isDisplaced()) {
      getBudget(file.kind()).addFile(file.snapshot().stat().size());
    }
  }

  /** Makes the index durable soon. An offline device makes no commit, which would do that. */
  void scheduleSync() {
    if (syncTimer == null) {
      syncTimer =
          context
              .getScheduler()
              .scheduleTask(
                  SYNC_DELAY,
                  () -> {
                    syncTimer = null;
                    countChangeAndSync();
                  });
    }
  }

  /**
   * Nothing else counts a blocked operation without content, so an earlier image of the working
   * copy would fit the index.
   */
  private void countChangeAndSync() {
    WorkingCopy workingCopy = context.workingCopy();
    context.syncIndex(Lane.BULK, () -> {});
    context
        .getScheduler()
        .observeFuture(
            Workers.runAction(
                context.getScheduler(), Lane.BULK, () -> workingCopy.syncChanges(List.of())),
            _ ->
                context
                    .index()
                    .getMetadata()
                    .setChangeCount(workingCopy.marker().getDurableChangeCount()),
            error -> Futures.requireIoException(error));
  }

  /** Reports that a commit is about to sync the index. */
  void cancelSync() {
    if (syncTimer != null) {
      syncTimer.cancel();
      syncTimer = null;
    }
  }

  private Snapshot writeCopy(
      String diskPath, String spoolPath, DiskState.Present expected, long minUsableBytes)
      throws IOException {
    WorkingCopy workingCopy = context.workingCopy();
    FileSystem fileSystem = workingCopy.fileSystem();
    if (fileSystem.getUsableBytes() < minUsableBytes + expected.stat().size()) {
      throw new NoSpaceException(
          diskPath, null, "the spool leaves " + (minUsableBytes >> 30) + " GiB of the disk free");
    }
    PrivateArea.restoreDirectory(fileSystem, PathKeys.getParent(spoolPath));
    workingCopy.copyFile(diskPath, spoolPath);
    Snapshot copy = workingCopy.takeSnapshot(spoolPath);
    FileStat current = fileSystem.statPath(diskPath);
    if (copy == null
        || current == null
        || !(expected.hash() != null
            ? expected.hash().equals(copy.hash())
            : new Snapshot(expected.stat(), copy.hash(), true).matchesStat(current))) {
      throw new IOException(diskPath + " changed while it was spooled");
    }
    workingCopy.syncChanges(
        List.of(spoolPath, PathKeys.getParent(spoolPath), diskPath, PathKeys.getParent(diskPath)));
    FileChangedException.requirePresent(fileSystem, diskPath);
    return new Snapshot(expected.stat(), copy.hash(), expected.isRacy());
  }

  private SpoolBudget getBudget(SpooledFile.Kind kind) {
    return kind == SpooledFile.Kind.IMPORT ? importBudget : saveBudget;
  }
}
