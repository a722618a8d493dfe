package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import no.flette.core.CopyNames;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Projection;
import no.flette.core.Sibling;
import no.flette.core.SmallLists;
import no.flette.core.Version;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.device.history.HistoryApi.SkippedPath;
import no.flette.device.index.rows.Entry;
import no.flette.grid.content.ContentUnavailableException;
import no.flette.grid.pool.ServerPool;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Writes former versions to a destination, a window of paths at a time, and counts the results. */
final class RestoreRun implements HistoryApi.Restore {
  private static final int MAX_INTERACTIVE_PATH_COUNT = 16;
  private static final int MAX_PROGRESS_PATH_COUNT = 100;
  private static final int MAX_PLANNED_PATH_COUNT = 100_000;

  /** The paths started per loop task, so that a restore does not delay a save. */
  private static final int SLICE_SIZE = 256;

  private final String id;
  private final Scheduler scheduler;
  private final String deviceName;
  private final Destination destination;
  private final boolean isMissingOnly;
  private final boolean isDryRun;
  private final Consumer<String> targetListener;
  private final List<HistoryApi.PlannedChange> planned = new ArrayList<>();
  private final CompletableFuture<RestoreStatus> completion = new CompletableFuture<>();
  private final Map<String, CompletableFuture<Boolean>> directoriesByPath = new HashMap<>();

  /** The destinations of the restored entries whose names a conflict copy could have. */
  private final Set<String> markedPaths = new HashSet<>();

  private final List<SkippedPath> skipped = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private NavigableMap<String, List<Version>> remaining = new TreeMap<>();
  private CompletableFuture<Void> pageDone = completedFuture(null);
  private boolean isSliceScheduled;

  /**
   * The paths that earlier pages have written, alone and with each content. The nodes of a conflict
   * can be on several pages.
   */
  private long[] earlierPathHashes = {};

  private LongStream.Builder pagePathHashes = LongStream.builder();

  /** The former files whose names are those of new directories, which the restore removes. */
  private final NavigableMap<String, List<Version>> deferredVersionsByPath = new TreeMap<>();

  /** The writes that may replace a moved file, whose former path can be on any page. */
  private final NavigableMap<String, List<Version>> overwritesByPath = new TreeMap<>();

  private final @Nullable MovedFileGuard movedFiles;
  private boolean defersWrites = true;
  private Consumer<Version> writeListener = _ -> {};

  /** Set once a download has used all its retries, so that a large restore waits only once. */
  private boolean hasUnavailableContent;

  private boolean hasMovedEntry;
  private int maxSkippedPathCount = MAX_PLANNED_PATH_COUNT;
  private int runningCount;
  private long totalCount;
  private long restoredCount;
  private long removedCount;
  private long unchangedCount;
  private long skippedCount;

  /** {@code targetListener} receives each path of the restored tree, even if it is skipped. */
  RestoreRun(
      String id,
      Scheduler scheduler,
      String deviceName,
      Destination destination,
      HistoryApi.Source source,
      Consumer<String> targetListener) {
    this.id = id;
    this.scheduler = scheduler;
    this.deviceName = deviceName;
    this.destination = destination;
    this.movedFiles = destination.findMovedFileGuard();
    this.isMissingOnly = source.isMissingOnly();
    this.isDryRun = source.isDryRun();
    this.targetListener = targetListener;
  }

  @Override
  public RestoreStatus getStatus() {
    return completion.isDone() ? completion.resultNow() : createStatus(false, null);
  }

  @Override
  public CompletableFuture<RestoreStatus> awaitCompletion() {
    return completion.copy();
  }

  /** For a restore whose status is neither kept by a daemon nor sent as a response. */
  void listAllSkippedPaths() {
    maxSkippedPathCount = Integer.MAX_VALUE;
  }

  /** {@code listener} receives each version whose path is restored or unchanged. */
  void setWriteListener(Consumer<Version> listener) {
    writeListener = listener;
  }

  boolean isMissingOnly() {
    return isMissingOnly;
  }

  void addWarning(String warning) {
    if (!warnings.contains(warning)) {
      warnings.add(warning);
    }
  }

  /** Fails if the history has {@code problems}, or only warns if {@code time} allows them. */
  CompletableFuture<Void> checkView(List<String> problems, HistoryApi.Time time) {
    if (!problems.isEmpty()) {
      if (!time.allowsPartialView()) {
        return CompletableFuture.failedFuture(new IOException(describePartialView(problems)));
      }
      addWarning(describePartialView(problems));
    }
    return completedFuture(null);
  }

  CompletableFuture<Void> checkNotEmpty(String path, HistoryApi.Time time) {
    String when =
        time.timeMillis() == Long.MAX_VALUE
            ? "its end"
            : Instant.ofEpochMilli(time.timeMillis()).toString();
    return totalCount > 0
        ? completedFuture(null)
        : CompletableFuture.failedFuture(
            new IOException("the history has nothing at '%s' at %s".formatted(path, when)));
  }

  static String describePartialView(List<String> problems) {
    return "the view of the history is partial: " + String.join("; ", problems);
  }

  /** Restores and empties {@code versionsByPath}. A path that fails is counted as skipped. */
  CompletableFuture<Void> restorePaths(NavigableMap<String, List<Version>> versionsByPath) {
    earlierPathHashes =
        LongStream.concat(LongStream.of(earlierPathHashes), pagePathHashes.build())
            .sorted()
            .toArray();
    pagePathHashes = LongStream.builder();
    if (movedFiles != null) {
      versionsByPath.forEach(movedFiles::addPendingPath);
    }
    versionsByPath.keySet().stream()
        .filter(CopyNames::hasMarker)
        .forEach(path -> markedPaths.add(destination.getEntry(path).path()));
    totalCount += versionsByPath.size();
    return startPaths(versionsByPath);
  }

  /** Records that {@code path} and its ancestors are not new, although nothing is written there. */
  void keepPath(String path) {
    for (String kept = path; !kept.isEmpty(); kept = PathKeys.getParent(kept)) {
      targetListener.accept(kept);
    }
  }

  private CompletableFuture<Void> startPaths(NavigableMap<String, List<Version>> versionsByPath) {
    remaining = versionsByPath;
    pageDone = new CompletableFuture<>();
    scheduleSlice();
    return pageDone;
  }

  /** Reports a file that is not restored, because another one is at {@code path}. */
  void skipTakenName(String path) {
    skipAddedPath(path, RestoreGuard.createTakenNameError());
  }

  /** Reports {@code path}, which is none of the restored tree. */
  void skipAddedPath(String path, IOException error) {
    totalCount++;
    skipPath(path, error);
  }

  /**
   * Reports that the entry with {@code version} has moved from {@code path} out of the restored
   * tree.
   */
  void omitMovedEntry(String path, Version version, Entry current) {
    totalCount++;
    if (!isMissingOnly
        && !(version.item() instanceof Item.Directory)
        && current.getLive().stream().noneMatch(version::hasContentOf)) {
      skipPath(
          path,
          new IOException(
              "it was moved to '%s' and changed; restore that path".formatted(current.path())));
      return;
    }
    unchangedCount++;
    if (!hasMovedEntry) {
      hasMovedEntry = true;
      addWarning(
          "what was moved elsewhere stays there: '%s' is now '%s'".formatted(path, current.path()));
    }
  }

  /** Counts the result of {@code removal}. Never fails. */
  CompletableFuture<Void> countRemoval(String path, CompletableFuture<Boolean> removal) {
    totalCount++;
    return Futures.recoverFromFailure(
        removal.thenAccept(isChanged -> countPath(path, isChanged, true)),
        error -> skipPath(path, error));
  }

  /** Ends the restore when {@code work}, which calls {@link #restorePaths}, has ended. */
  void finishAfter(CompletableFuture<Void> work) {
    scheduler.observeFuture(
        work.thenCompose(_ -> destination.syncWrites()),
        _ -> finishRun(null),
        error -> finishRun(Errors.describeError(error)));
  }

  private void finishRun(@Nullable String error) {
    directoriesByPath.clear();
    completion.complete(createStatus(true, error));
  }

  private RestoreStatus createStatus(boolean isDone, @Nullable String error) {
    return new RestoreStatus(
        id,
        isDone,
        totalCount,
        restoredCount,
        removedCount,
        unchangedCount,
        skippedCount,
        isDone ? List.copyOf(skipped) : skipped.stream().limit(MAX_PROGRESS_PATH_COUNT).toList(),
        isDone ? List.copyOf(planned) : List.of(),
        List.copyOf(warnings),
        error);
  }

  private void scheduleSlice() {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      scheduler.execute(this::startSlice);
    }
  }

  private void startSlice() {
    isSliceScheduled = false;
    for (int count = 0;
        !remaining.isEmpty() && runningCount < destination.getWindowSize();
        count++) {
      if (count == SLICE_SIZE) {
        scheduleSlice();
        return;
      }
      Map.Entry<String, List<Version>> next = remaining.pollFirstEntry();
      startPath(next.getKey(), next.getValue());
    }
    if (runningCount == 0) {
      pageDone.complete(null);
    }
  }

  /**
   * Ends the writes. It calls {@code removeTree} only now, because a file that has moved into a new
   * directory must first be restored at its former path.
   */
  CompletableFuture<Void> restoreDeferredPaths(
      Function<String, CompletableFuture<Void>> removeTree,
      Supplier<CompletableFuture<?>> awaitSynced) {
    defersWrites = false;
    MovedFileGuard guard = Objects.requireNonNull(movedFiles);
    WriteOrder order =
        new WriteOrder(
            overwritesByPath.keySet(), path -> guard.findPendingPath(destination.getEntry(path)));
    return AsyncLoop.repeatStep(scheduler, () -> writeBatch(order.pollBatch()))
        .thenCompose(_ ->
            deferredVersionsByPath.isEmpty()
                ? completedFuture(null)
                : Futures.awaitAll(
                        deferredVersionsByPath.keySet().stream()
                            .filter(path -> !directoriesByPath.containsKey(path))
                            .map(removeTree)
                            .toList())
                    .thenCompose(_ -> awaitSynced.get())
                    .thenCompose(_ -> startPaths(deferredVersionsByPath)));
  }

  private CompletableFuture<Boolean> writeBatch(List<String> paths) {
    NavigableMap<String, List<Version>> batch = new TreeMap<>();
    paths.forEach(path -> batch.put(path, Objects.requireNonNull(overwritesByPath.remove(path))));
    return paths.isEmpty() ? completedFuture(false) : startPaths(batch).thenApply(_ -> true);
  }

  /** Returns true if {@code versions} are written by {@link #restoreDeferredPaths} instead. */
  private boolean deferPath(String path, List<Version> versions) {
    if (movedFiles == null
        || !defersWrites
        || isNameTaken(path)
        || hasRemainingDescendant(path)
        || versions.stream().anyMatch(version -> version.item() instanceof Item.Directory)) {
      return false;
    }
    Entry entry = destination.getEntry(path);
    boolean isDirectory = entry.isDirectoryOnceFetched();
    if (!isDirectory
        && !(movedFiles.mayDisplaceFile(entry, versions) && canDeferOverwrite(entry))) {
      return false;
    }
    Map<String, List<Version>> deferred = isDirectory ? deferredVersionsByPath : overwritesByPath;
    // The nodes of a conflict can be on several pages.
    totalCount -= deferred.containsKey(path) ? 1 : 0;
    deferred.merge(path, versions, SmallLists::concatLists);
    return true;
  }

  /** Beyond a page's worth of memory, only a file with evidence of a move waits. */
  private boolean canDeferOverwrite(Entry entry) {
    return overwritesByPath.size() < FolderHistory.MAX_PAGE_PATH_COUNT
        || Objects.requireNonNull(movedFiles).findPendingPath(entry) != null
        || entry.getLive().stream().anyMatch(live -> MovedFileGuard.hasMoved(entry, live));
  }

  private boolean isNameTaken(String path) {
    return Arrays.binarySearch(earlierPathHashes, NewPathRemover.hashPath(path)) >= 0;
  }

  private boolean isWrittenEarlier(String path, Version version) {
    return Arrays.binarySearch(earlierPathHashes, hashContent(path, version)) >= 0;
  }

  private static long hashContent(String path, Version version) {
    return NewPathRemover.hashPath(path + "\0" + RestorePreview.describeContent(version.item()));
  }

  private boolean hasRemainingDescendant(String path) {
    String descendant = remaining.ceilingKey(path + "/");
    return descendant != null && PathKeys.isWithin(descendant, path);
  }

  private void startPath(String path, List<Version> versions) {
    if (deferPath(path, versions)) {
      return;
    }
    runningCount++;
    scheduler.observeFuture(
        restorePath(
            path,
            SmallLists.mapList(versions, version -> destination.applyRestriction(path, version))),
        isChanged -> {
          countPath(path, isChanged, false);
          finishPath(path, versions, true);
        },
        error -> {
          skipPath(path, error);
          finishPath(path, versions, false);
        });
  }

  private void countPath(String path, boolean isChanged, boolean isRemoval) {
    if (!isChanged) {
      unchangedCount++;
      return;
    }
    restoredCount += isRemoval ? 0 : 1;
    removedCount += isRemoval ? 1 : 0;
    if (isDryRun && planned.size() < MAX_PLANNED_PATH_COUNT) {
      planned.add(new HistoryApi.PlannedChange(path, isRemoval));
    }
  }

  private void skipPath(String path, IOException error) {
    hasUnavailableContent |= error instanceof ContentUnavailableException;
    if (skippedCount++ < maxSkippedPathCount) {
      skipped.add(new SkippedPath(path, Errors.describeError(error)));
    }
  }

  private void finishPath(String path, List<Version> versions, boolean isWritten) {
    if (movedFiles != null) {
      movedFiles.finishPath(path, versions, isWritten);
    }
    if (isWritten) {
      versions.forEach(writeListener);
    }
    runningCount--;
    scheduleSlice();
  }

  private CompletableFuture<Boolean> restorePath(String path, List<Version> versions) {
    targetListener.accept(path);
    try {
      destination.checkPath(path, versions);
    } catch (IOException error) {
      return CompletableFuture.failedFuture(error);
    }
    Entry current = destination.getEntry(path);
    pagePathHashes.add(NewPathRemover.hashPath(path));
    versions.forEach(version -> pagePathHashes.add(hashContent(path, version)));
    boolean isNameTaken = isNameTaken(path);
    List<Version> unwritten =
        SmallLists.filterList(versions, version -> !isWrittenEarlier(path, version));
    if (unwritten.isEmpty()) {
      return completedFuture(false);
    }
    // As beside a directory, each version then gets the name of a conflict copy.
    Projection former =
        Projection.projectVersions(
            unwritten, deviceName, isNameTaken || hasRemainingDescendant(path));
    CompletableFuture<Boolean> isChanged =
        former.isDirectory() && !isNameTaken
            ? ensureDirectory(current.path(), findRestrictedVersion(former))
            : completedFuture(false);
    if (isMissingOnly && (current.isLive() || current.local() != null)) {
      try {
        destination.checkIdentity(current, versions);
      } catch (IOException error) {
        return CompletableFuture.failedFuture(error);
      }
      return isChanged;
    }
    List<RestorePlanner.Step> steps =
        RestorePlanner.planSteps(former, current, markedPaths, deviceName);
    steps.forEach(step -> targetListener.accept(step.path()));
    // A path whose own name is skipped gets no conflict copies either.
    for (RestorePlanner.Step step : SmallLists.filterList(steps, RestorePlanner.Step::mayReplace)) {
      isChanged = writeStep(step).thenCombine(isChanged, Boolean::logicalOr);
    }
    boolean leavesLaterVersion =
        movedFiles != null && RestorePlanner.leavesLaterVersion(versions, current, deviceName);
    return isChanged.thenCompose(isMainChanged ->
        writeCopies(
            path,
            SmallLists.filterList(steps, step -> !step.mayReplace()),
            isMainChanged,
            leavesLaterVersion));
  }

  /** A path that fails after a change counts both as restored and as skipped. */
  private CompletableFuture<Boolean> writeCopies(
      String path,
      List<RestorePlanner.Step> copies,
      boolean isMainChanged,
      boolean leavesLaterVersion) {
    List<CompletableFuture<Boolean>> writes = SmallLists.mapList(copies, this::writeStep);
    return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
        .handle((_, error) -> Optional.ofNullable(error))
        .thenCompose(error -> {
          boolean isChanged =
              isMainChanged
                  || writes.stream()
                      .anyMatch(write -> !write.isCompletedExceptionally() && write.resultNow());
          if (error.isEmpty() && !leavesLaterVersion) {
            return completedFuture(isChanged);
          } else if (isChanged) {
            totalCount++;
            countPath(path, true, false);
          }
          return CompletableFuture.failedFuture(
              error.orElseGet(() ->
                  new IOException(
                      "a later version is still in conflict with the restored one; resolve that")));
        });
  }

  private CompletableFuture<Boolean> writeStep(RestorePlanner.Step step) {
    RestorePlanner.Step allowed =
        new RestorePlanner.Step(step.path(), step.version(), step.mayReplace() && !isMissingOnly);
    return ensureParent(step.path()).thenCompose(_ -> writeFile(allowed));
  }

  private CompletableFuture<Boolean> writeFile(RestorePlanner.Step step) {
    return ServerPool.READ_RETRY_POLICY.runOperation(
        scheduler,
        () -> destination.writeFile(step, getLane()),
        error -> error instanceof ContentUnavailableException && !hasUnavailableContent);
  }

  /** Only a directory with other than the default permissions has to be staged. */
  private static @Nullable Version findRestrictedVersion(Projection directory) {
    Sibling main = directory.main();
    return main != null && main.version().item().permissions().isOwnerOnly()
        ? main.version()
        : null;
  }

  private CompletableFuture<Boolean> ensureParent(String path) {
    String parent = PathKeys.getParent(path);
    return ensureDirectory(parent, destination.findRestrictedDirectory(parent));
  }

  private CompletableFuture<Boolean> ensureDirectory(String path, @Nullable Version version) {
    CompletableFuture<Boolean> created =
        path.isEmpty() ? completedFuture(false) : directoriesByPath.get(path);
    if (created == null) {
      targetListener.accept(path);
      created =
          ensureParent(path)
              .thenCompose(_ -> destination.createDirectory(path, version, getLane()));
      directoriesByPath.put(path, created);
    }
    return created;
  }

  private Lane getLane() {
    return totalCount <= MAX_INTERACTIVE_PATH_COUNT ? Lane.INTERACTIVE : Lane.BULK;
  }
}
