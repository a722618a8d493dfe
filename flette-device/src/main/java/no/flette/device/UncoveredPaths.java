package no.flette.device;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.device.filter.FilterLoader;
import no.flette.device.filter.PathFilter;
import no.flette.device.rebuild.PreviousRecords;
import no.flette.device.rebuild.RecordedIgnoredFiles;
import no.flette.device.work.Backoff;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;

/** Finds the paths that ended ignore rules have uncovered, and forgets those that are deleted. */
final class UncoveredPaths implements Closeable {
  private static final String REASON =
      "the path was ignored until a rename, a restore, the absence of .fletteignore or a change that is older than the history ended its rule; ignore it again, or publish it with 'flette folder withheld'";

  /** A path is forgotten if two polls find it absent, which outlasts a save and a rename. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  private static final Duration SEARCH_RETRY_DELAY = Duration.ofSeconds(2);

  /** After this many partial searches, sync waits no longer wait for the end of the old rules. */
  private static final int MAX_AWAITED_RETRY_COUNT = 9;

  private static final int MAX_POLLED_PATH_COUNT = 1024;
  private static final List<Generations.Kind> DELAYED_KINDS =
      List.of(Generations.Kind.PUBLICATION, Generations.Kind.INSTALLATION);

  /**
   * The {@code temporaryFiles} beside the absent {@code paths} may be their files during a save.
   */
  private record Absence(Set<String> paths, List<FileStat> temporaryFiles) {}

  private final FolderContext context;
  private final FilterLoader loader;
  private final ScanQueue scans;
  private final LogSearch search;
  private final PreviousRecords records;
  private final WithheldTrees trees;
  private boolean isSearching;
  private boolean isScanning;
  private boolean isPolling;

  UncoveredPaths(
      FolderContext context, ScanQueue scans, LogSearch search, PreviousRecords records) {
    this.records = records;
    this.search = search;
    this.context = context;
    this.loader = context.filterLoader();
    this.scans = scans;
    this.trees = new WithheldTrees(context);
  }

  static Stream<BlockedPath> streamBlocked(FilterLoader loader) {
    return loader.getWithheldPaths().stream()
        .map(path -> new BlockedPath(path, REASON, BlockedPath.Kind.WITHHELD));
  }

  /** Only after {@code firstScan} does an absent path show that it was not renamed. */
  void startTracking(CompletableFuture<Void> firstScan) {
    loader.setUnreadHistoryListener(this::startSearch);
    startSearch();
    loader.setEndedRulesListener(this::startScan);
    loader.setWithheldEntryListener(this::trackWithheldEntries);
    startScan();
    context.getScheduler().observeFuture(trees.walkTrees(), _ -> {});
    isPolling = true;
    context.getScheduler().observeFuture(firstScan, _ -> schedulePoll("", List.of()));
  }

  @Override
  public void close() throws IOException {
    trees.close();
  }

  /** Publishes the withheld paths. They were kept private on purpose, so none is discarded. */
  void releasePaths(boolean isPublished) throws IOException {
    List<String> paths = List.copyOf(loader.getWithheldPaths());
    if (isPublished) {
      loader.releasePaths(paths);
    } else if (!paths.isEmpty()) {
      throw new IOException(
          "nothing was discarded, because %d withheld path(s), such as '%s', were ignored before; ignore them again, move them or delete them first"
              .formatted(paths.size(), paths.getFirst()));
    }
  }

  /** Reads the versions of the ignore file that a checkpoint has skipped, which may be restores. */
  private void startSearch() {
    if (!isSearching && loader.beginSearch()) {
      isSearching = true;
      context.generations().addWork(Generations.Kind.INSTALLATION, Generations.OLDEST);
      searchHistory(0);
    }
  }

  /** {@code partialCount} earlier attempts have reached some servers, but not enough. */
  private void searchHistory(int partialCount) {
    LogSearch.Visitor visitor =
        new LogSearch.Visitor() {
          @Override
          public boolean needsSegment(DotSet dots) {
            return true;
          }

          @Override
          public void onSegment(CommittedSegment committed) {
            loader.observeHistory(committed.segment());
          }
        };
    Scheduler scheduler = context.getScheduler();
    scheduler.observeFuture(
        search
            .searchSegments(PathFilter.IGNORE_FILE_PATH, visitor)
            // The bases are listed last, because a server can truncate its log during the search.
            .thenCompose(problems ->
                search
                    .listBases()
                    .thenApply(bases -> {
                      bases.forEach(base -> loader.observeTruncation(base.vector()));
                      return problems;
                    })),
        problems -> {
          if (problems.isEmpty()) {
            isSearching = false;
            loader.endSearch();
          } else {
            scheduler.scheduleTask(
                Backoff.getDelay(partialCount), () -> searchHistory(partialCount + 1));
          }
          if (problems.isEmpty()
              ? partialCount <= MAX_AWAITED_RETRY_COUNT
              : partialCount == MAX_AWAITED_RETRY_COUNT) {
            context.generations().removeWork(Generations.Kind.INSTALLATION, Generations.OLDEST);
          }
        },
        _ -> scheduler.scheduleTask(SEARCH_RETRY_DELAY, () -> searchHistory(partialCount)));
  }

  private void startScan() {
    if (isScanning || !loader.beginScan()) {
      return;
    }
    isScanning = true;
    Generations generations = context.generations();
    DELAYED_KINDS.forEach(kind -> generations.addWork(kind, Generations.OLDEST));
    scans.scanTree("", Lane.BULK, Generations.OLDEST);
    context
        .getScheduler()
        .observeFuture(
            generations
                .awaitWork(Generations.Kind.DETECTION)
                .thenCompose(
                    _ -> new RecordedIgnoredFiles(context, records.getTable()).releaseFiles())
                .thenCompose(_ -> trees.walkTrees()),
            _ -> {
              loader.endScan();
              isScanning = false;
              startScan();
              DELAYED_KINDS.forEach(kind -> generations.removeWork(kind, Generations.OLDEST));
              startPolling();
            });
  }

  /** A renamed directory has lost its watches. */
  private void trackWithheldEntries() {
    context.getScheduler().observeFuture(trees.walkTrees(), _ -> {});
    startPolling();
  }

  private void startPolling() {
    if (!isPolling) {
      schedulePoll("", List.of());
    }
  }

  private void schedulePoll(String afterPath, List<String> absentPaths) {
    isPolling = !loader.getWithheldPaths().isEmpty();
    if (isPolling) {
      context.getScheduler().scheduleTask(POLL_INTERVAL, () -> pollPaths(afterPath, absentPaths));
    }
  }

  private void pollPaths(String afterPath, List<String> absentPaths) {
    List<String> page =
        loader.getWithheldPaths().tailSet(afterPath, false).stream()
            .limit(MAX_POLLED_PATH_COUNT)
            .toList();
    Map<String, List<String>> pathsByDirectory =
        Stream.concat(absentPaths.stream(), page.stream())
            .distinct()
            .collect(
                Collectors.groupingBy(
                    path -> context.index().getDiskPath(PathKeys.getParent(path)),
                    LinkedHashMap::new,
                    Collectors.toList()));
    String cursor = page.size() < MAX_POLLED_PATH_COUNT ? "" : page.getLast();
    context
        .getScheduler()
        .observeFuture(
            trees
                .walkTrees()
                .thenCompose(_ ->
                    context
                        .getScheduler()
                        .offloadWork(Lane.BULK, () -> findAbsentPaths(pathsByDirectory))),
            absence -> {
              Set<String> absent = new HashSet<>(absence.paths());
              absence
                  .temporaryFiles()
                  .forEach(stat -> absent.remove(loader.getWithheldIdentities().findPath(stat)));
              loader.forgetAbsentPaths(absentPaths.stream().filter(absent::contains).toList());
              schedulePoll(cursor, page.stream().filter(absent::contains).toList());
            },
            _ -> schedulePoll(cursor, List.of()));
  }

  /** Blocking. Uses listings, because the names on disk need not be in NFC. */
  private Absence findAbsentPaths(Map<String, List<String>> pathsByDirectory) throws IOException {
    Absence absence = new Absence(new HashSet<>(), new ArrayList<>());
    context.workingCopy().verifyRoot();
    for (Map.Entry<String, List<String>> directory : pathsByDirectory.entrySet()) {
      Set<String> names = listNames(directory.getKey());
      List<String> absentPaths =
          directory.getValue().stream()
              .filter(path -> !names.contains(PathKeys.getName(path)))
              .toList();
      absence.paths().addAll(absentPaths);
      for (String name : absentPaths.isEmpty() ? Set.<String>of() : names) {
        FileStat stat =
            PathFilter.DEFAULT.isIgnoredByDefault(name, false)
                ? context.getFileSystem().statPath(PathKeys.joinPath(directory.getKey(), name))
                : null;
        if (stat != null) {
          absence.temporaryFiles().add(stat);
        }
      }
    }
    context.workingCopy().verifyRoot();
    return absence;
  }

  private Set<String> listNames(String diskDirectory) throws IOException {
    try {
      return context.getFileSystem().listNames(diskDirectory).stream()
          .map(PathKeys::normalizePath)
          .collect(Collectors.toSet());
    } catch (NoSuchFileException | NotDirectoryException _) {
      return Set.of();
    }
  }
}
