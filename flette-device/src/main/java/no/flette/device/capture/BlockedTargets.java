package no.flette.device.capture;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.BlockedEntry;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.DirectoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/**
 * Tracks when each path that the scanner cannot read or sync appeared or changed. A file that
 * vanished then may have been moved there, so its delete waits until the path is readable or gone.
 * Other deletes do not wait (I12), unless the path hides its changes. See
 * journal/unintended-deletes.md.
 *
 * <p>A change opens a period, which closes once the scans have found every earlier removal.
 */
public final class BlockedTargets {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration CLOSE_DELAY = Duration.ofSeconds(1);

  /** How much sooner than a new target the source of a move can be found. */
  private static final Duration MAX_EVENT_DISTANCE = Duration.ofSeconds(10);

  private static final Duration MAX_FULL_SCAN_DISTANCE = Duration.ofSeconds(60);

  private final FolderContext context;
  private final Map<String, Map<String, BlockedEntry>> entriesByDirectory = new TreeMap<>();

  /** The paths that have changed since the running attempt to close periods began. */
  private final Set<String> changedPaths = new HashSet<>();

  /** The results since the last change of an entry. The files of a tree have few distinct times. */
  private final Map<Long, Optional<String>> targetsByTime = new HashMap<>();

  private Supplier<CompletableFuture<Void>> flushEvents = CompletableFuture::new;

  /** When the last completed probe began; 0 before the first one. */
  private long probeMillis;

  private boolean isProbeScheduled;
  private boolean isClosing;

  public BlockedTargets(FolderContext context) {
    this.context = context;
    context.index().getJournal().listBlockedEntries().forEach(this::addToMemory);
  }

  /**
   * Resumes the tracking of the stored paths.
   *
   * @param newFlushEvents completes when every change made before its call has a generation
   */
  public void startTracking(ScanQueue scans, Supplier<CompletableFuture<Void>> newFlushEvents) {
    flushEvents = newFlushEvents;
    // A full scan does not reach a directory whose row was removed just before the stop.
    entriesByDirectory
        .keySet()
        .forEach(directory -> scans.scanDirectory(directory, Lane.BULK, Generations.OLDEST));
    scheduleProbe(Duration.ZERO);
    scheduleClosing();
  }

  /** Replaces what the last listing of {@code directory} found. Returns whether that changed. */
  public boolean setPaths(String directory, Set<String> paths, boolean isFullScan) {
    Map<String, BlockedEntry> previous = entriesByDirectory.getOrDefault(directory, Map.of());
    if (previous.keySet().equals(paths)) {
      return false;
    }
    entriesByDirectory.remove(directory);
    targetsByTime.clear();
    previous.values().forEach(context.index().getJournal()::removeBlockedEntry);
    long startMillis =
        getWallMillis() - (isFullScan ? MAX_FULL_SCAN_DISTANCE : MAX_EVENT_DISTANCE).toMillis();
    for (String path : paths) {
      putEntry(previous.getOrDefault(path, BlockedEntry.createOpen(directory, path, startMillis)));
    }
    if (!paths.isEmpty()) {
      scheduleProbe(PROBE_INTERVAL);
      scheduleClosing();
    }
    return true;
  }

  /** Reports a watch event. The watches below a directory outlast its permissions. */
  public void reportActivity(String directory) {
    String blocked =
        entriesByDirectory.isEmpty()
            ? null
            : PathKeys.findAncestor(directory, path -> getEntries(path).containsKey(path));
    BlockedEntry entry = blocked == null ? null : getEntries(blocked).get(blocked);
    if (entry != null) {
      recordChange(entry, entry.changeNanos());
    }
  }

  /** Completes when every earlier move into a blocked directory is recorded. */
  CompletableFuture<Void> probePaths() {
    if (entriesByDirectory.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long startMillis = getWallMillis();
    Map<String, String> pathsByDiskPath = new TreeMap<>();
    streamEntries()
        .map(BlockedEntry::path)
        .forEach(path -> pathsByDiskPath.put(context.index().getDiskPath(path), path));
    return context
        .getScheduler()
        .offloadWork(Lane.INTERACTIVE, () -> readChangeTimes(pathsByDiskPath))
        .thenAccept(timesByPath -> {
          for (BlockedEntry entry : streamEntries().toList()) {
            long changeNanos = timesByPath.getOrDefault(entry.path(), entry.changeNanos());
            if (changeNanos != entry.changeNanos()) {
              recordChange(entry, changeNanos);
            }
          }
          probeMillis = startMillis;
          targetsByTime.clear();
        });
  }

  boolean isEmpty() {
    return entriesByDirectory.isEmpty();
  }

  Optional<String> findTarget(long removedMillis) {
    return entriesByDirectory.isEmpty()
        ? Optional.empty()
        : targetsByTime.computeIfAbsent(
            removedMillis,
            _ ->
                streamEntries()
                    .filter(entry -> entry.coversTime(removedMillis))
                    .map(BlockedEntry::path)
                    .findFirst());
  }

  /** Blocking. Lists the parents, because no path names an entry whose name is invalid. */
  private Map<String, Long> readChangeTimes(Map<String, String> pathsByDiskPath) {
    Map<String, Long> timesByPath = new HashMap<>();
    for (String parent :
        pathsByDiskPath.keySet().stream().map(PathKeys::getParent).distinct().toList()) {
      try {
        for (DirectoryEntry child : context.getFileSystem().listDirectory(parent)) {
          String path = pathsByDiskPath.get(PathKeys.joinPath(parent, child.name()));
          if (path != null) {
            long treeNanos =
                child.stat() == null || child.stat().type() == FileStat.Type.DIRECTORY
                    ? context.getFileSystem().readTreeChangeNanos(parent, child.name())
                    : 0;
            timesByPath.merge(path, Math.max(child.changeNanos(), treeNanos), Math::max);
          }
        }
      } catch (IOException _) {
        // The scanner reports the parent as blocked or absent.
      }
    }
    return timesByPath;
  }

  private void recordChange(BlockedEntry entry, long changeNanos) {
    long observedMillis = entry.changeNanos() == FileSystem.UNKNOWN_CHANGE_NANOS ? 0 : probeMillis;
    long unchangedMillis = Math.max(observedMillis, entry.periods().getLast().endMillis());
    putEntry(entry.openPeriod(changeNanos, Math.min(unchangedMillis, getWallMillis())));
    scheduleClosing();
  }

  /** Without regular probes, an old change would be attributed to the next delete. */
  private void scheduleProbe(Duration delay) {
    if (!isProbeScheduled && !entriesByDirectory.isEmpty()) {
      isProbeScheduled = true;
      runAfterDelay(
          delay,
          this::probePaths,
          () -> {
            isProbeScheduled = false;
            scheduleProbe(PROBE_INTERVAL);
          });
    }
  }

  private void scheduleClosing() {
    if (!isClosing && streamEntries().anyMatch(BlockedEntry::isOpen)) {
      isClosing = true;
      runAfterDelay(
          CLOSE_DELAY,
          () -> probePaths().thenCompose(_ -> closePeriods()),
          () -> {
            isClosing = false;
            scheduleClosing();
          });
    }
  }

  private CompletableFuture<Void> closePeriods() {
    changedPaths.clear();
    return flushEvents
        .get()
        .thenCompose(_ -> context.generations().awaitWork(Generations.Kind.DETECTION))
        .thenRun(() -> {
          List<BlockedEntry> unchanged =
              streamEntries()
                  .filter(entry -> entry.isOpen() && !changedPaths.contains(entry.path()))
                  .toList();
          unchanged.forEach(entry -> putEntry(entry.closePeriod(getWallMillis())));
        });
  }

  private void runAfterDelay(
      Duration delay, Supplier<CompletableFuture<Void>> action, Runnable onDone) {
    Scheduler scheduler = context.getScheduler();
    scheduler.scheduleTask(delay, () -> scheduler.observeFuture(action.get(), _ -> onDone.run()));
  }

  private void putEntry(BlockedEntry entry) {
    addToMemory(entry);
    if (entry.isOpen()) {
      changedPaths.add(entry.path());
    }
    targetsByTime.clear();
    context.index().getJournal().putBlockedEntry(entry);
  }

  private void addToMemory(BlockedEntry entry) {
    entriesByDirectory
        .computeIfAbsent(entry.directory(), _ -> new TreeMap<>())
        .put(entry.path(), entry);
  }

  private Map<String, BlockedEntry> getEntries(String directory) {
    return entriesByDirectory.getOrDefault(directory, Map.of());
  }

  private Stream<BlockedEntry> streamEntries() {
    return entriesByDirectory.values().stream().flatMap(entries -> entries.values().stream());
  }

  private long getWallMillis() {
    return context.environment().clock().getWallMillis();
  }
}
