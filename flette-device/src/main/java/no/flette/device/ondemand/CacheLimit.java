package no.flette.device.ondemand;

import static no.flette.core.SmallLists.mapList;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import no.flette.core.PathKeys;
import no.flette.device.filter.PinnedPaths;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Evicts the least recently used files once the unpinned ones exceed the size of the cache. */
final class CacheLimit {
  /** An application needs time to open a fetched file, even one that exceeds the whole cache. */
  private static final Duration MIN_IDLE_TIME = Duration.ofMinutes(1);

  private static final Duration PASS_DELAY = Duration.ofSeconds(1);

  /** A pass frees a tenth of the cache beyond the excess, so that passes are rare. */
  private static final int SLACK_DIVISOR = 10;

  private static final int MAX_RECENT_PATH_COUNT = 16_384;

  private record CachedFile(String path, String diskPath, long size, long useMillis) {}

  private final FolderContext context;
  private final PinnedPaths pins;
  private final Evictions evictions;
  private final Fetches fetches;
  private final Subtrees subtrees;
  private final BooleanSupplier canDownloadAll;
  private final long limitBytes;

  /** A file system may update an access time only once a day. */
  private final SequencedMap<String, Long> useMillisByPath = new LinkedHashMap<>();

  /** The directories that are about to be moved, with the time of their last download. */
  private final Map<String, Long> useMillisByHeldRoot = new HashMap<>();

  /** An upper bound, which each pass makes exact. */
  private long cachedBytes;

  private boolean isPassPending;

  CacheLimit(
      FolderContext context,
      PinnedPaths pins,
      Evictions evictions,
      Fetches fetches,
      Subtrees subtrees,
      BooleanSupplier canDownloadAll,
      long limitBytes) {
    this.context = context;
    this.pins = pins;
    this.evictions = evictions;
    this.fetches = fetches;
    this.subtrees = subtrees;
    this.canDownloadAll = canDownloadAll;
    this.limitBytes = limitBytes;
  }

  void recordUse(String path) {
    useMillisByPath.putLast(path, context.environment().clock().getWallMillis());
    if (useMillisByPath.size() > MAX_RECENT_PATH_COUNT) {
      useMillisByPath.pollFirstEntry();
    }
  }

  /** Evicts nothing within {@code root} until its downloads have ended, and a minute has passed. */
  void holdTree(String root) {
    releaseIdleTrees();
    useMillisByHeldRoot.put(root, context.environment().clock().getWallMillis());
  }

  private void releaseIdleTrees() {
    useMillisByHeldRoot
        .entrySet()
        .removeIf(hold -> isIdle(hold.getValue()) && !fetches.hasRequestWithin(hold.getKey()));
  }

  private @Nullable String findHeldRoot(String path) {
    return PathKeys.findAncestor(path, useMillisByHeldRoot::containsKey);
  }

  void recordGrowth(String path, long addedBytes) {
    String heldRoot = findHeldRoot(path);
    if (heldRoot != null && fetches.hasRequestWithin(heldRoot)) {
      useMillisByHeldRoot.put(heldRoot, context.environment().clock().getWallMillis());
    }
    if (addedBytes > 0 && pins.findPinnedPath(path) == null) {
      cachedBytes += addedBytes;
      if (cachedBytes > limitBytes) {
        requestPass();
      }
    }
  }

  void requestPass() {
    schedulePass(PASS_DELAY);
  }

  private void schedulePass(Duration delay) {
    if (!isPassPending) {
      isPassPending = true;
      Scheduler scheduler = context.getScheduler();
      scheduler.scheduleTask(
          delay,
          () ->
              scheduler.observeFuture(
                  runPass(),
                  _ -> {
                    isPassPending = false;
                    if (cachedBytes > limitBytes) {
                      schedulePass(MIN_IDLE_TIME);
                    }
                  }));
    }
  }

  private CompletableFuture<Void> runPass() {
    List<CachedFile> files = new ArrayList<>();
    cachedBytes = 0;
    return subtrees
        .visitLocalEntries(
            "",
            entry -> {
              FileStat stat = Objects.requireNonNull(entry.local()).snapshot().stat();
              if (stat.size() > 0 && pins.findPinnedPath(entry.path()) == null) {
                cachedBytes += stat.size();
                long useMillis =
                    Math.max(
                        TimeUnit.NANOSECONDS.toMillis(stat.changeNanos()),
                        useMillisByPath.getOrDefault(entry.path(), 0L));
                files.add(
                    new CachedFile(
                        entry.path(),
                        context.index().getDiskPath(entry.path()),
                        stat.size(),
                        useMillis));
              }
            })
        .thenCompose(_ ->
            // The holders of an evicted file may be among the unreachable servers.
            cachedBytes <= limitBytes || !canDownloadAll.getAsBoolean()
                ? CompletableFuture.completedFuture(null)
                : context
                    .getScheduler()
                    .offloadWork(Lane.BULK, () -> sortByLastUse(files))
                    .thenCompose(this::evictOldest));
  }

  private List<CachedFile> sortByLastUse(List<CachedFile> files) {
    return files.stream()
        .map(this::addAccessTime)
        .sorted(Comparator.comparingLong(CachedFile::useMillis))
        .toList();
  }

  private CachedFile addAccessTime(CachedFile file) {
    try {
      long accessMillis = context.getFileSystem().readAccessMillis(file.diskPath());
      return new CachedFile(
          file.path(), file.diskPath(), file.size(), Math.max(file.useMillis(), accessMillis));
    } catch (IOException _) {
      return file; // A scan reports the missing or unreadable file.
    }
  }

  private CompletableFuture<Void> evictOldest(List<CachedFile> files) {
    long excessBytes = cachedBytes - limitBytes + limitBytes / SLACK_DIVISOR;
    List<CachedFile> selected = new ArrayList<>();
    releaseIdleTrees();
    for (CachedFile file : files) {
      if (excessBytes > 0
          && isIdle(file.useMillis())
          && findHeldRoot(file.path()) == null
          && evictions.isEvictable(file.path())) {
        selected.add(file);
        excessBytes -= file.size();
      }
    }
    return evictions
        .evictPaths(
            mapList(selected, CachedFile::path),
            path -> isIdle(useMillisByPath.getOrDefault(path, 0L)) && findHeldRoot(path) == null)
        .thenRun(() -> {
          for (CachedFile file : selected) {
            if (context.index().getEntry(file.path()).local() == null) {
              cachedBytes -= file.size();
            } else {
              recordUse(file.path()); // It is open, so the next pass must try other files.
            }
          }
        });
  }

  private boolean isIdle(long useMillis) {
    return Math.abs(context.environment().clock().getWallMillis() - useMillis)
        >= MIN_IDLE_TIME.toMillis();
  }
}
