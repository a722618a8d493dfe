package no.flette.device.work;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.filter.FilterLoader;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.Snapshot;
import no.flette.device.transfer.FolderTransfers;
import no.flette.grid.client.OpenNotices;
import no.flette.grid.content.FolderContent;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileSystem;

/**
 * What the components of one running folder share.
 *
 * @param localWork tracks local changes from the first hint until acknowledgement
 * @param remoteWork tracks merged changes until they are in the working copy
 */
public record FolderContext(
    Environment environment,
    String deviceName,
    String folderName,
    FolderIndex index,
    WorkingCopy workingCopy,
    FilterLoader filterLoader,
    PrivateArea privateArea,
    SwapLocks swapLocks,
    FolderLog log,
    FolderContent content,
    FolderTransfers transfers,
    OpenNotices notices,
    WorkTracker localWork,
    WorkTracker remoteWork,
    QueueBudgets budgets) {
  /** Returns the current filter, which may be passed to workers. */
  public PathFilter filter() {
    return filterLoader.getFilter();
  }

  public Scheduler getScheduler() {
    return environment.scheduler();
  }

  public FileSystem getFileSystem() {
    return workingCopy.fileSystem();
  }

  public long getMonotonicNanos() {
    return environment.clock().getMonotonicNanos();
  }

  /** Returns whether {@code duration} has passed since the monotonic time {@code startNanos}. */
  public boolean hasElapsed(long startNanos, Duration duration) {
    return getMonotonicNanos() - startNanos >= duration.toNanos();
  }

  /** Runs {@code onDurable} once the index is on disk. A failure of the index stops the device. */
  public void syncIndex(Lane lane, Runnable onDurable) {
    getScheduler().observeFuture(index.getTransactions().syncStore(lane), _ -> onDurable.run());
  }

  /**
   * Passes a new local token to {@code rescan} once a write would change the timestamps of {@code
   * snapshot}.
   */
  public void scheduleRacyRescan(Snapshot snapshot, Consumer<WorkToken> rescan) {
    getScheduler()
        .scheduleTask(
            WorkingCopy.getTimestampTick(snapshot.stat()).multipliedBy(2),
            () -> rescan.accept(localWork.openToken()));
  }

  /** Deletes private files in the background. No durable row may refer to them. */
  public void discardFiles(List<String> privatePaths) {
    if (!privatePaths.isEmpty()) {
      getScheduler()
          .observeFuture(
              Workers.runAction(
                  getScheduler(), Lane.BULK, () -> workingCopy.discardFiles(privatePaths)),
              _ -> {});
    }
  }

  /**
   * Maps an I/O failure of {@code future} to a call of {@code onFailure}. A defect passes through.
   */
  public static CompletableFuture<Void> recoverFromFailure(
      CompletableFuture<Void> future, Consumer<IOException> onFailure) {
    return future
        .handle((_, error) -> Optional.ofNullable(error))
        .thenAccept(error -> error.map(Futures::requireIoException).ifPresent(onFailure));
  }
}
