package no.flette.device.work;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import no.flette.device.disk.LockNames;
import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.filter.FilterLoader;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.transfer.FolderTransfers;
import no.flette.grid.client.OpenNotices;
import no.flette.grid.content.FolderContent;
import no.flette.grid.history.LogSearch;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileSystem;

/** What the components of one running folder share. */
public record FolderContext(
    Environment environment,
    String deviceName,
    String folderName,
    FolderIndex index,
    WorkingCopy workingCopy,
    FilterLoader filterLoader,
    PrivateArea privateArea,
    LockNames lockNames,
    LocklessTypes locklessTypes,
    WriteAccess writeAccess,
    Supplier<Duration> retention,
    FolderLog log,
    LogSearch search,
    FolderContent content,
    FolderTransfers transfers,
    OpenNotices notices,
    Generations generations,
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

  public Duration getElapsed(long startNanos) {
    return Duration.ofNanos(getMonotonicNanos() - startNanos);
  }

  /** Returns whether {@code duration} has passed since the monotonic time {@code startNanos}. */
  public boolean hasElapsed(long startNanos, Duration duration) {
    return getMonotonicNanos() - startNanos >= duration.toNanos();
  }

  /**
   * Returns the time of the servers, unless too few are reachable or its measurement is running.
   */
  public OptionalLong findGridMillis() {
    Long offsetMillis =
        log.findWriteProblem().isPresent() ? null : search.getClockOffsetMillis().getNow(null);
    return offsetMillis == null
        ? OptionalLong.empty()
        : OptionalLong.of(environment.clock().getWallMillis() + offsetMillis);
  }

  public CompletableFuture<Void> awaitDelay(Duration delay) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    getScheduler().scheduleTask(delay, () -> elapsed.complete(null));
    return elapsed;
  }

  /** Runs {@code onDurable} once the index is on disk. A failure of the index stops the device. */
  public void syncIndex(Lane lane, Runnable onDurable) {
    getScheduler().observeFuture(index.getTransactions().syncStore(lane), _ -> onDurable.run());
  }

  /** Returns the generation of work that begins now. */
  public long getGeneration() {
    return generations.getCurrent();
  }

  /**
   * Runs work on a worker until it succeeds, as it does once a missing root is back.
   *
   * @param createWork receives the number of failed attempts
   */
  public <T> CompletableFuture<T> retryOnWorker(Lane lane, IntFunction<Callable<T>> createWork) {
    CompletableFuture<T> result = new CompletableFuture<>();
    startAttempt(lane, createWork, 0, result);
    return result;
  }

  /** Deletes private files once no durable row refers to them. */
  public void discardAfterSync(List<String> privatePaths) {
    if (!privatePaths.isEmpty()) {
      getScheduler().execute(() -> syncIndex(Lane.BULK, () -> discardFiles(privatePaths)));
    }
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
    return Futures.recoverFromFailure(future, onFailure);
  }

  private <T> void startAttempt(
      Lane lane,
      IntFunction<Callable<T>> createWork,
      int failureCount,
      CompletableFuture<T> result) {
    getScheduler()
        .observeFuture(
            getScheduler().offloadWork(lane, createWork.apply(failureCount)),
            result::complete,
            _ ->
                getScheduler()
                    .scheduleTask(
                        Backoff.getDelay(failureCount),
                        () -> startAttempt(lane, createWork, failureCount + 1, result)));
  }
}
