package no.flette.device.engine;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.MoveRules;
import no.flette.core.PathKeys;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.PathSet;
import no.flette.device.index.VacatedPaths;
import no.flette.device.work.FolderContext;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import org.jspecify.annotations.Nullable;

/**
 * Cleans up after concurrent moves: moves the entries that a renamed directory has left behind, and
 * deletes the attributes of deleted files. Every writable device does so; duplicates are harmless.
 */
final class FollowUps {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** The author of a rename is still publishing it, or may reuse the name, within this time. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(10);

  /** Spreads the devices, so that most merge another's follow-up before they start their own. */
  private static final Duration MAX_JITTER = Duration.ofSeconds(5);

  /**
   * Until this age an orphan is left to its author, which may have to publish its content again.
   */
  private static final Duration FOREIGN_ORPHAN_AGE = Duration.ofDays(30);

  private static final int PAGE_SIZE = 256;

  private final FolderContext context;
  private final FolderIndex index;
  private final MovePublisher publisher;
  private final Republisher republisher;
  private final LaterDirectories laterDirectories;

  /** By vacated directory, when its follow-up is due. */
  private Map<String, Long> deadlinesNanos = Map.of();

  private boolean isRunning;
  private boolean hasPendingDeadline;
  private boolean isRequested;

  FollowUps(FolderContext context, MovePublisher publisher, Republisher republisher) {
    this.context = context;
    this.index = context.index();
    this.publisher = publisher;
    this.republisher = republisher;
    this.laterDirectories = new LaterDirectories(index);
  }

  /** Postpones the follow-ups in the directories that {@code segment} moves files out of. */
  void observeSegment(Segment segment) {
    laterDirectories.observeSegment(segment);
    for (LogRecord record : deadlinesNanos.isEmpty() ? List.<LogRecord>of() : segment.records()) {
      String directory =
          record.item() instanceof Item.Location move
              ? PathKeys.findAncestor(move.sourcePath(), deadlinesNanos::containsKey)
              : null;
      if (directory != null) {
        deadlinesNanos.put(directory, chooseDeadline(context));
      }
    }
  }

  /** Reports a change of the merged state or of the connectivity. */
  void requestCheck() {
    isRequested = true;
    if (!isRunning) {
      isRunning = true;
      context.getScheduler().scheduleTask(CHECK_INTERVAL, this::runCheck);
    }
  }

  private void runCheck() {
    isRequested = index.getMetadata().isRebuilding() || index.isMergingCheckpoint();
    Map<String, Long> previous = deadlinesNanos;
    deadlinesNanos = new LinkedHashMap<>();
    hasPendingDeadline = false;
    if (isRequested || context.log().findWriteProblem().isPresent()) {
      finishCheck();
      return;
    }
    context
        .getScheduler()
        .observeFuture(
            visitPaths(
                    context,
                    PathSet.ORPHANS,
                    path -> {
                      collectOrphans(path);
                      return true;
                    })
                .thenCompose(_ ->
                    visitPaths(
                        context,
                        PathSet.IMPLIED_DIRECTORIES,
                        path -> {
                          addDirectory(path, previous);
                          return true;
                        }))
                .thenCompose(_ -> moveDueEntries()),
            _ -> finishCheck());
  }

  private void finishCheck() {
    isRunning = false;
    if (isRequested || hasPendingDeadline) {
      requestCheck();
    }
  }

  private void addDirectory(String path, Map<String, Long> previousDeadlines) {
    if (PathKeys.findAncestor(path, deadlinesNanos::containsKey) == null
        && planFollowUp(PathKeys.joinPath(path, "_")) != null) {
      deadlinesNanos.put(
          path,
          Objects.requireNonNullElseGet(
              previousDeadlines.get(path), () -> chooseDeadline(context)));
    }
  }

  /** The rest of a rename, or a new directory with the old name, may be in the unmerged backlog. */
  private CompletableFuture<Void> moveDueEntries() {
    Predicate<Long> isDue =
        nanos ->
            nanos <= context.getMonotonicNanos() && context.log().getUnmergedRecordCount() == 0;
    hasPendingDeadline = !deadlinesNanos.values().stream().allMatch(isDue);
    return Futures.awaitAll(
        deadlinesNanos.entrySet().stream()
            .filter(deadline -> isDue.test(deadline.getValue()))
            .map(deadline ->
                visitPages(
                    context,
                    after ->
                        index.listDescendants(deadline.getKey(), after, PAGE_SIZE).stream()
                            .map(Entry::path)
                            .toList(),
                    path -> {
                      moveEntry(path);
                      return true;
                    }))
            .toList());
  }

  private void moveEntry(String path) {
    FileMove move = index.getEntry(path).hasGap() ? null : planFollowUp(path);
    for (FileState file : index.listFiles(path)) {
      if (move == null || file.isOrphan()) {
        continue;
      }
      VacatedPaths vacatedPaths = index.getMoves().vacatedPaths();
      String vacatedPath = PathKeys.getAncestor(path, move.depth());
      if (laterDirectories.predatesDirectory(
          file, Objects.requireNonNull(vacatedPaths.findDirectory(vacatedPath)))) {
        // The decision must outlast a restart.
        vacatedPaths.removePath(vacatedPath);
        return;
      } else if (isLeftBehind(file, vacatedPath)) {
        publisher.addMove(file.id(), move, context.getGeneration());
      }
    }
  }

  /** Returns whether {@code file} was in the directory that moved away from {@code vacatedPath}. */
  private boolean isLeftBehind(FileState file, String vacatedPath) {
    VacatedPaths.Vacancy vacancy =
        Objects.requireNonNull(index.getMoves().vacatedPaths().findVacancy(vacatedPath));
    Version location = file.findLocation();
    if (location != null
        && FileState.getMove(location).depth() == 0
        && Objects.requireNonNull(index.findFile(vacancy.directoryId())).listLocations().stream()
            .filter(rename -> FileState.getMove(rename).sourcePath().equals(vacatedPath))
            .anyMatch(rename -> mayEnterUnpublishedDirectory(location, rename))) {
      return false;
    }
    return switch (vacancy.scope()) {
      case ALL_ENTRIES -> true;
      case OWN_ENTRIES ->
          file.versions().stream()
              .anyMatch(version -> version.author().equals(context.deviceName()));
      case NO_ENTRIES -> false;
    };
  }

  /**
   * Returns whether the author of {@code rename} may have made {@code move} afterwards, into a new
   * directory with the old name. If that author is this device, {@link #planFollowUp} sees the
   * directory's row, so a move by another replica is one of a clone and is concurrent.
   */
  private boolean mayEnterUnpublishedDirectory(Version move, Version rename) {
    return rename.author().equals(move.author())
        && rename.timeMillis() <= move.timeMillis()
        && (rename.dot().replicaId() == move.dot().replicaId()
            || !move.author().equals(context.deviceName()));
  }

  private @Nullable FileMove planFollowUp(String path) {
    LocalFile parent = index.getEntry(PathKeys.getParent(path)).local();
    return parent != null && parent.isUnpublished()
        ? null
        : MoveRules.planFollowUp(index, path, index.getMoves().vacatedPaths()::findDirectory);
  }

  private void collectOrphans(String path) {
    Entry entry = index.getEntry(path);
    long maxForeignMillis =
        context.environment().clock().getWallMillis() - FOREIGN_ORPHAN_AGE.toMillis();
    for (FileState file : index.listFiles(path)) {
      if (!republisher.getMissingDots(file).isEmpty()) {
        republisher.startRun();
      } else if (file.isOrphan()
          && entry.local() == null
          && file.findUnpublishedLocation() == null
          && index.getCount(Counter.PENDING) == 0
          && file.versions().stream()
              .allMatch(version ->
                  version.author().equals(context.deviceName())
                      || version.timeMillis() < maxForeignMillis)) {
        publisher.addOrphan(file.id());
      }
    }
  }

  /** Visits one page of {@code set} per loop task, until {@code visitor} returns false. */
  static CompletableFuture<Void> visitPaths(
      FolderContext context, PathSet set, Predicate<String> visitor) {
    return visitPages(context, after -> context.index().listPaths(set, after, PAGE_SIZE), visitor);
  }

  /** {@code listPage} returns the paths that follow its argument. */
  private static CompletableFuture<Void> visitPages(
      FolderContext context, Function<String, List<String>> listPage, Predicate<String> visitor) {
    AtomicReference<String> cursor = new AtomicReference<>("");
    return AsyncLoop.repeatStep(
        context.getScheduler(),
        () -> {
          List<String> paths = listPage.apply(cursor.get());
          paths.forEach(cursor::set);
          return CompletableFuture.completedFuture(
              paths.stream().allMatch(visitor) && paths.size() == PAGE_SIZE);
        });
  }

  static long chooseDeadline(FolderContext context) {
    return context.getMonotonicNanos()
        + QUIET_PERIOD.toNanos()
        + context.environment().random().nextLong(MAX_JITTER.toNanos());
  }
}
