package no.flette.device.ondemand;

import static no.flette.core.SmallLists.filterList;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.device.claims.ClaimProtection;
import no.flette.device.documents.RetainedFiles;
import no.flette.device.documents.UnseenVersions;
import no.flette.device.engine.FolderEngine;
import no.flette.device.filter.PathFilter;
import no.flette.device.filter.PinnedPaths;
import no.flette.device.filter.ResidentPaths;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.transfer.DiskReserve;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import org.jspecify.annotations.Nullable;

/** Fetches, pins and frees the files of one folder. Call on the event loop. */
public final class OnDemandFiles {
  /** After this long, a save at an evicted path conflicts with the version that it had. */
  private static final Duration EVICTED_BASE_LIFETIME = Duration.ofDays(30);

  /**
   * The files at and below one path.
   *
   * @param missingCount the files of which this device lacks a current version
   * @param excludedCount the further files that are ignored or outside the selection
   */
  public record Usage(
      long fileCount, long bytes, long missingCount, long missingBytes, long excludedCount) {}

  /**
   * What {@link #freePath} has removed, and the files that are open, unsaved, in conflict or
   * retained already.
   *
   * @param bytes the space that has become free, which excludes the {@link RetainedFiles}
   * @param warning null unless one of the files is retained
   */
  public record FreeResult(
      long fileCount, long bytes, List<String> keptPaths, @Nullable String warning) {
    public FreeResult(long fileCount, long bytes, List<String> keptPaths) {
      this(fileCount, bytes, keptPaths, null);
    }
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final FolderEngine engine;
  private final ScanQueue scans;
  private final ClaimProtection protection;
  private final Supplier<CompletableFuture<Void>> flushEvents;
  private final PinnedPaths pins;
  private final Subtrees subtrees;
  private final Fetches fetches;
  private final Evictions evictions;
  private final CacheLimit cache;

  /** {@code flushEvents} completes when every change made before its call has a generation. */
  public OnDemandFiles(
      FolderContext context,
      FolderEngine engine,
      ScanQueue scans,
      ClaimProtection protection,
      Supplier<CompletableFuture<Void>> flushEvents,
      BooleanSupplier canDownload,
      BooleanSupplier canDownloadAll,
      long cacheBytes) {
    ResidentPaths residentPaths = Objects.requireNonNull(context.filterLoader().getResidentPaths());
    this.context = context;
    this.index = context.index();
    this.engine = engine;
    this.scans = scans;
    this.flushEvents = flushEvents;
    this.protection = protection;
    this.pins = residentPaths.getPins();
    this.subtrees = new Subtrees(context.getScheduler(), index);
    this.fetches = new Fetches(context, engine, residentPaths, canDownload);
    this.evictions = new Evictions(context, engine, scans, residentPaths, flushEvents);
    this.cache =
        new CacheLimit(context, pins, evictions, fetches, subtrees, canDownloadAll, cacheBytes);
  }

  public void startTracking() {
    index.addLocalObserver(this::observeRow);
    index.addLocalObserver(getUnseenVersions()::observeRow);
    engine.getLoadedDocuments().setReadObserver(this::observeRead);
    cache.requestPass();
    long oldestMillis =
        context.environment().clock().getWallMillis() - EVICTED_BASE_LIFETIME.toMillis();
    context
        .getScheduler()
        .observeFuture(
            index.getOnDemandTable().expireEvictedFiles(context.getScheduler(), oldestMillis),
            _ -> {});
  }

  /**
   * Completes when the working copy has the file {@code requestedPath} with all its versions, or
   * the directory without its entries. The caller may cancel it.
   */
  public CompletableFuture<Void> fetchPath(String requestedPath) {
    String path = getAbsentEntries().getOwnerPath(requestedPath);
    for (String ancestor = path; !ancestor.isEmpty(); ancestor = PathKeys.getParent(ancestor)) {
      evictions.endEviction(ancestor);
    }
    cache.recordUse(path);
    return path.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : Futures.composeCancellable(
            fetches.fetchPath(path),
            _ ->
                index.isLocalDirectory(path)
                    ? awaitDirectoryScan(path)
                    : protection.awaitProtection(path));
  }

  /** Only its recorded inode identifies an empty directory after a rename. */
  private CompletableFuture<Void> awaitDirectoryScan(String path) {
    scans.scanPath(path, Lane.INTERACTIVE, context.getGeneration());
    return context.generations().awaitWork(Generations.Kind.LISTING);
  }

  /** Durably pins {@code path} and starts its downloads. Fails if they do not fit on the disk. */
  public CompletableFuture<Usage> pinPath(String path) throws IOException {
    Optional<IOException> problem = findPathProblem(path);
    if (problem.isPresent()) {
      throw problem.get();
    }
    return requireUsableFolder()
        .thenCompose(_ ->
            context
                .getScheduler()
                .offloadWork(Lane.INTERACTIVE, context.getFileSystem()::getUsableBytes))
        .thenCompose(usableBytes ->
            computeUsage(path)
                .thenCompose(usage ->
                    usage.missingBytes() > Math.max(0, usableBytes - DiskReserve.RESERVE_BYTES)
                        ? CompletableFuture.<Usage>failedFuture(
                            new IOException(
                                "pinning '%s' downloads %d MiB, but the disk has %d MiB free, of which %d MiB stay unused"
                                    .formatted(
                                        path.isEmpty() ? context.folderName() : path,
                                        Math.ceilDiv(usage.missingBytes(), 1 << 20),
                                        usableBytes >> 20,
                                        DiskReserve.RESERVE_BYTES >> 20)))
                        : startPin(path).thenApply(_ -> usage)));
  }

  public AbsentEntries getAbsentEntries() {
    return new AbsentEntries(context, protection, new StableDirectories(context, engine));
  }

  /** Checks the rename of a directory, and keeps its files in the cache until that can follow. */
  public CompletableFuture<AbsentEntries.RenameCheck> prepareRename(String source, String target) {
    evictions.endEvictionsWithin(source);
    cache.holdTree(source);
    return getAbsentEntries().checkRename(source, target);
  }

  public UnseenVersions getUnseenVersions() {
    return engine.getLoadedDocuments().getUnseenVersions();
  }

  public List<String> listPins() {
    return pins.listPaths();
  }

  /**
   * Like {@link #computeUsage}, with everything that was acknowledged anywhere before the call.
   * Fails if {@code path} is gone, because no missing file would mean that a pin is ready.
   */
  public CompletableFuture<Usage> computeCurrentUsage(String path) {
    return Futures.composeCancellable(
        Futures.composeCancellable(requireUsableFolder(), _ -> context.log().awaitBarrier()),
        _ ->
            flushEvents
                .get()
                // A rename on this device may have moved absent files into the path.
                .thenCompose(_ -> context.generations().awaitWork(Generations.Kind.LISTING))
                .thenCompose(_ -> index.awaitProjection())
                .thenCompose(_ -> computeStableUsage(path)));
  }

  /** A rename during the count can move files from its remainder to the part that is done. */
  private CompletableFuture<Usage> computeStableUsage(String path) {
    return computeUsage(path)
        .thenCompose(usage -> {
          Optional<IOException> problem = findPathProblem(path);
          if (problem.isPresent()) {
            return CompletableFuture.failedFuture(problem.get());
          }
          return usage.missingCount() > 0
              ? CompletableFuture.completedFuture(usage)
              : index
                  .awaitProjection()
                  .thenCompose(_ -> computeUsage(path))
                  .thenCompose(repeated ->
                      repeated.fileCount() < usage.fileCount()
                          ? computeStableUsage(path)
                          : CompletableFuture.completedFuture(repeated));
        });
  }

  private Optional<IOException> findPathProblem(String path) {
    Entry entry = index.getEntry(path);
    String name = PathKeys.joinPath(context.folderName(), path);
    if (!path.isEmpty() && !entry.isLive()) {
      return Optional.of(
          new IOException(
              "folder '%s' has no path '%s'; if it was renamed, 'flette pin --list' shows its pin"
                  .formatted(context.folderName(), path)));
    } else if (entry.getLive().stream()
        .anyMatch(version -> version.item() instanceof Item.Symlink)) {
      return Optional.of(
          new IOException("'%s' is a symbolic link; pin its target instead".formatted(name)));
    }
    return context.filter().classifyPath(path, entry.showsDirectory()) == PathFilter.Verdict.SYNCED
        ? Optional.empty()
        : Optional.of(new IOException("'%s' is ignored, or outside the selection".formatted(name)));
  }

  public CompletableFuture<Usage> computeUsage(String path) {
    LongSummaryStatistics all = new LongSummaryStatistics();
    LongSummaryStatistics missing = new LongSummaryStatistics();
    AtomicLong excludedCount = new AtomicLong();
    return subtrees
        .visitLiveEntries(
            path,
            entry -> {
              if (entry.hasLiveFile()
                  && context.filter().classifyPath(entry.path(), false)
                      == PathFilter.Verdict.SYNCED) {
                long size =
                    entry.getLive().stream()
                        .mapToLong(version -> version.item().getFileSize())
                        .sum();
                all.accept(size);
                if (entry.local() == null
                    || entry.local().presence() != LocalFile.Presence.IN_SCOPE
                    || !index
                        .getShownDots(entry.path())
                        .containsAll(entry.view().getVersionDots())) {
                  missing.accept(size);
                }
              } else if (entry.hasLiveFile()) {
                excludedCount.incrementAndGet();
              }
            })
        .thenApply(_ ->
            new Usage(
                all.getCount(),
                all.getSum(),
                missing.getCount(),
                missing.getSum(),
                excludedCount.get()));
  }

  /** Removes the pins at and below {@code path}, and every entry there that is not in use. */
  public CompletableFuture<FreeResult> freePath(String path) {
    return requireUsableFolder().thenCompose(_ -> Futures.startOperation(() -> startFree(path)));
  }

  /** Without its root no scan ends, and without access no file could be downloaded again. */
  private CompletableFuture<Void> requireUsableFolder() {
    return context.writeAccess().canRead()
        ? Workers.runAction(
            context.getScheduler(), Lane.INTERACTIVE, context.workingCopy()::verifyRoot)
        : CompletableFuture.failedFuture(
            new IOException(
                "folder '%s' is retired or no longer shared with this device, so no file can be downloaded"
                    .formatted(context.folderName())));
  }

  private CompletableFuture<FreeResult> startFree(String path) throws IOException {
    String pinnedPath = path.isEmpty() ? null : pins.findPinnedPath(PathKeys.getParent(path));
    if (pinnedPath != null) {
      throw new IOException(
          "'%s' is in the pinned directory '%s'; free that instead"
              .formatted(path, PathKeys.joinPath(context.folderName(), pinnedPath)));
    }
    List<String> pinnedPaths =
        filterList(pins.listPaths(), pinned -> PathKeys.isWithin(pinned, path));
    if (!path.isEmpty() && pinnedPaths.isEmpty() && index.getEntry(path).isEmpty()) {
      throw new IOException("folder '%s' has no path '%s'".formatted(context.folderName(), path));
    }
    pinnedPaths.forEach(pins::removePin);
    long startMillis = context.environment().clock().getWallMillis();
    Map<String, Long> sizesByPath = new LinkedHashMap<>();
    NavigableMap<Integer, List<String>> pathsByDepth = new TreeMap<>();
    return subtrees
        .visitLocalEntries(
            path,
            entry -> {
              int depth =
                  entry.isLocalDirectory() ? PathKeys.countLevels(entry.path()) : Integer.MAX_VALUE;
              pathsByDepth.computeIfAbsent(depth, _ -> new ArrayList<>()).add(entry.path());
              if (!entry.isLocalDirectory() && !entry.path().equals(PathFilter.IGNORE_FILE_PATH)) {
                sizesByPath.put(entry.path(), getSize(entry));
              }
            })
        .thenCompose(_ -> evictDeepestFirst(pathsByDepth))
        .thenCompose(_ -> index.getTransactions().syncStore(Lane.BULK))
        .thenCompose(_ -> {
          cache.requestPass();
          return computeFreeResult(sizesByPath, startMillis);
        });
  }

  private CompletableFuture<FreeResult> computeFreeResult(
      Map<String, Long> sizesByPath, long startMillis) {
    List<String> keptPaths =
        sizesByPath.keySet().stream().filter(file -> index.getEntry(file).local() != null).toList();
    keptPaths.forEach(sizesByPath::remove);
    int fileCount = sizesByPath.size();
    RetainedFiles retainedFiles = engine.getRetainedFiles();
    boolean hasRetainedFile =
        sizesByPath
            .keySet()
            .removeIf(file -> retainedFiles.hasFileDisplacedSince(file, startMillis));
    long bytes = sizesByPath.values().stream().mapToLong(Long::longValue).sum();
    return retainedFiles
        .selectDuplicatePaths(keptPaths)
        .thenCompose(duplicates -> {
          if (!hasRetainedFile && duplicates.isEmpty()) {
            return CompletableFuture.completedFuture(new FreeResult(fileCount, bytes, keptPaths));
          }
          String prefix =
              duplicates.isEmpty()
                  ? ""
                  : "%d file(s) stay until their earlier copies in .flette/ are deleted; "
                      .formatted(duplicates.size());
          return retainedFiles
              .describeUsage()
              .thenApply(usage -> new FreeResult(fileCount, bytes, keptPaths, prefix + usage));
        });
  }

  private CompletableFuture<Void> evictDeepestFirst(
      NavigableMap<Integer, List<String>> pathsByDepth) {
    return pathsByDepth.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : evictions
            .evictPaths(pathsByDepth.pollLastEntry().getValue(), _ -> true)
            .thenCompose(_ -> evictDeepestFirst(pathsByDepth));
  }

  private CompletableFuture<Void> startPin(String path) {
    pins.addPin(path);
    return index
        .getTransactions()
        .syncStore(Lane.INTERACTIVE)
        .thenCompose(_ ->
            subtrees.visitLiveEntries(
                path, entry -> engine.requestInstall(entry.path(), Lane.BULK)));
  }

  private void observeRow(Entry before, Entry after) {
    String path = after.path();
    if (after.local() != null) {
      if (before.local() == null) {
        var _ = index.getOnDemandTable().takeEvictedFile(after);
      }
      // An action stores its rows before the projection has its operations.
      context.getScheduler().executeDeferred(() -> pins.refreshPin(path));
      cache.recordGrowth(path, getSize(after) - getSize(before));
      fetches.observeRow(after.local().getOwnerPath(path));
    } else if (before.local() != null) {
      evictions.observeRemoval(path, before.local());
    }
  }

  private void observeRead(String path) {
    LocalFile file = index.getEntry(path).local();
    if (file != null && !file.isDirectory()) {
      cache.recordUse(path);
    }
  }

  private static long getSize(Entry entry) {
    return entry.local() == null ? 0 : entry.local().snapshot().stat().size();
  }
}
