package no.flette.grid.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Computes the versions that were live at or below a path at one time: the merge of the base and
 * the records whose writers' clocks showed at most that time.
 *
 * <p>Segments arrive in any order, and keeping a context per path would take too much memory. So
 * the first pass keeps each record that no later arrival replaces. A path that keeps one record is
 * decided. For the other paths a second pass reads only the kept records again, which suffices
 * because replacement is transitive. A path at which a merged record follows an omitted one is
 * computed again from all its {@link PathRecords}.
 *
 * <p>If nothing was at the path, and the entry that moved there later already existed, the result
 * is that entry's tree under the later name.
 */
public final class PointInTime implements LogSearch.Visitor {
  /**
   * The files of a range of home paths, by their paths at the selected time.
   *
   * @param outsidePathsByFile the files that were elsewhere, and moved to the root later
   * @param nextPath the first home path of the next page; null in the last page
   * @param problems the reasons why the page may be incomplete
   */
  public record Page(
      NavigableMap<String, List<Version>> versionsByPath,
      Map<FileId, String> outsidePathsByFile,
      @Nullable String nextPath,
      List<String> problems) {}

  /**
   * Deletes that follow the selected time.
   *
   * @param dots a superset of their dots; empty if unknown
   */
  public record DeleteBurst(DotSet dots, Predicate<PathChange> isUndone) {}

  private final RetainedHistory history;
  private final long baseTimeMillis;
  private final FileScope scope;

  /** The home paths of the files that may have been at the root. Every page needs them. */
  private final Set<String> rootHomes = new HashSet<>();

  private final long timeMillis;
  private final @Nullable DeleteBurst undoneBurst;
  private final @Nullable FileLifetimes lifetimes;
  private final String firstPath;
  private final int maxPathCount;
  private final NavigableSet<String> pagePaths = new TreeSet<>();
  private final Map<String, List<PathChange>> candidatesByPath = new HashMap<>();
  private final Map<String, DotSet> pendingByPath = new HashMap<>();
  private final Map<Dot, Integer> listingCountByDot = new HashMap<>();
  private final Set<FileId> undeletedFiles = new HashSet<>();
  private final Map<String, List<Dot>> omittedDotsByPath = new HashMap<>();
  private final Map<String, PathRecords> recordsByPath = new HashMap<>();
  private final Map<FileId, PathChange> firstOmittedMoves = new HashMap<>();
  private DotSet burstContext = DotSet.EMPTY;
  private @Nullable String nextPath;

  /** The candidates of undecided paths. Empty during the first pass. */
  private final NavigableSet<Dot> undecidedDots = new TreeSet<>();

  private PointInTime(
      RetainedHistory history,
      FileScope scope,
      long timeMillis,
      @Nullable DeleteBurst undoneBurst,
      @Nullable FileLifetimes lifetimes,
      String firstPath,
      int maxPathCount) {
    this.lifetimes = lifetimes;
    this.undoneBurst = undoneBurst;
    this.history = history;
    this.baseTimeMillis =
        history.getBases().stream()
            .mapToLong(base -> base.checkpoint().timeMillis())
            .max()
            .orElse(Long.MIN_VALUE);
    this.scope = scope;
    rootHomes.add(scope.getRoot());
    scope.getRootFiles().forEach(id -> rootHomes.add(id.homePath()));
    this.timeMillis = timeMillis;
    this.firstPath = firstPath;
    this.maxPathCount = maxPathCount;
  }

  /**
   * Reads the page that starts at {@code firstPath}. The first page starts at the empty path.
   *
   * <p>With {@code undoneBurst}, also merges every later record except that burst's deletes. A file
   * that was saved during the burst, and then deleted by it, so has its last version.
   */
  public static CompletableFuture<Page> readPage(
      LogSearch search,
      FileScope scope,
      long timeMillis,
      @Nullable DeleteBurst undoneBurst,
      String firstPath,
      int maxPathCount) {
    return readPage(search, scope, timeMillis, undoneBurst, null, firstPath, maxPathCount);
  }

  /** Also adds the changes of all pages to {@code lifetimes}. */
  public static CompletableFuture<Page> readPage(
      LogSearch search,
      FileScope scope,
      long timeMillis,
      @Nullable DeleteBurst undoneBurst,
      @Nullable FileLifetimes lifetimes,
      String firstPath,
      int maxPathCount) {
    return RetainedHistory.runQuery(
        search,
        scope,
        history ->
            new PointInTime(
                    history, scope, timeMillis, undoneBurst, lifetimes, firstPath, maxPathCount)
                .computePage());
  }

  @Override
  public boolean needsSegment(DotSet dots) {
    if (history.isInBase(dots)) {
      return false;
    }
    if (undecidedDots.isEmpty()) {
      return true;
    }
    DotSet.Interval interval = dots.listIntervals().getFirst();
    Dot next = undecidedDots.ceiling(new Dot(interval.replicaId(), interval.first()));
    return next != null && dots.containsDot(next);
  }

  @Override
  public void onSegment(CommittedSegment committed) {
    if (lifetimes != null) {
      lifetimes.addSegment(committed);
    }
    SegmentMerge merge = new SegmentMerge(committed, DotSet.EMPTY);
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      if (!isRead(record.path())) {
        continue;
      }
      if (!isMerged(committed, index)) {
        PathChange change = PathChange.ofRecord(committed, index);
        if (undecidedDots.isEmpty() && isInScope(change)) {
          addOmittedChange(change);
        }
        continue;
      }
      List<PathChange> candidates = candidatesByPath.get(record.path());
      if (candidates != null) {
        candidates.removeIf(candidate -> merge.isReplacedBy(candidate.dot(), record));
      }
      if (undecidedDots.isEmpty()) {
        addCandidate(PathChange.ofRecord(committed, index));
      }
      if (!record.usesContext() && candidatesByPath.containsKey(record.path())) {
        // Such a replacement is not transitive.
        addPendingDots(record.path(), record.extraContext());
      }
    }
  }

  private boolean isMerged(CommittedSegment committed, int index) {
    LogRecord record = committed.segment().records().get(index);
    if (undoneBurst != null && record.isDelete()) {
      PathChange delete = PathChange.ofRecord(committed, index);
      boolean isEarlierChoice =
          !record.survivors().isEmpty()
              && record.timeMillis() <= timeMillis
              && burstContext.containsDot(delete.dot());
      return isEarlierChoice || !undeletedFiles.contains(delete.getFileId());
    }
    return record.timeMillis() <= timeMillis || (undoneBurst != null && !record.isCollection());
  }

  /** An undo also skips other devices' deletes of the burst's files, which arrive in any order. */
  private CompletableFuture<Void> readUndeletedFiles(DeleteBurst burst) {
    return history.readSegments(committed -> {
      int previousCount = undeletedFiles.size();
      for (int index = 0; index < committed.segment().records().size(); index++) {
        PathChange change = PathChange.ofRecord(committed, index);
        if (committed.segment().records().get(index).isDelete() && burst.isUndone().test(change)) {
          undeletedFiles.add(change.getFileId());
        }
      }
      if (undeletedFiles.size() > previousCount) {
        burstContext = burstContext.computeUnion(committed.segment().context());
      }
    });
  }

  /** Deletes that were queued offline can be later in the log than their times say. */
  private boolean isBurstRetained() {
    return undoneBurst != null
        && !undoneBurst.dots().isEmpty()
        && history.getBases().stream()
            .allMatch(base -> base.vector().intersect(undoneBurst.dots()).isEmpty());
  }

  private boolean isRead(String homePath) {
    return isInPage(homePath) || rootHomes.contains(homePath);
  }

  private boolean isInPage(String homePath) {
    return homePath.compareTo(firstPath) >= 0
        && (nextPath == null || homePath.compareTo(nextPath) < 0);
  }

  private void addPendingDots(String homePath, DotSet dots) {
    if (!dots.isEmpty()) {
      pendingByPath.merge(homePath, dots, DotSet::computeUnion);
    }
  }

  private void addOmittedChange(PathChange change) {
    omittedDotsByPath.computeIfAbsent(change.homePath(), _ -> new ArrayList<>(1)).add(change.dot());
    if (change.item() instanceof Item.Location) {
      firstOmittedMoves.merge(
          change.getFileId(),
          change,
          (first, second) -> first.rank() < second.rank() ? first : second);
    }
  }

  private boolean isInScope(PathChange change) {
    return scope.containsPath(change.homePath()) || scope.containsMovedFile(change.getFileId());
  }

  private void addCandidate(PathChange change) {
    if (!isInScope(change)) {
      return;
    }
    candidatesByPath.computeIfAbsent(change.homePath(), _ -> new ArrayList<>(1)).add(change);
    if (isInPage(change.homePath())
        && pagePaths.add(change.homePath())
        && pagePaths.size() > maxPathCount) {
      nextPath = pagePaths.removeLast();
      if (!rootHomes.contains(nextPath)) {
        candidatesByPath.remove(nextPath);
      }
    }
  }

  private CompletableFuture<Page> computePage() {

    return history
        .readBaseEntries(this::addBaseEntry)
        .thenCompose(_ ->
            undoneBurst == null
                ? CompletableFuture.completedFuture(null)
                : readUndeletedFiles(undoneBurst))
        .thenCompose(_ -> history.searchSegments(this))
        .thenCompose(_ -> runSecondPass())
        .thenCompose(_ ->
            omittedDotsByPath.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : history.readSegments(this::findDependentPaths))
        .thenCompose(_ -> recomputeDependentPaths())
        .thenApply(_ -> createPage());
  }

  /** A version is live if every base that knows it lists it. */
  private void addBaseEntry(CheckpointEntry entry) {
    if (lifetimes != null) {
      lifetimes.addBaseEntry(entry);
    }
    if (!isRead(entry.path())) {
      return;
    }
    addPendingDots(entry.path(), entry.state().pending());
    for (Version version : entry.state().live()) {
      long expectedCount =
          history.getBases().stream()
              .filter(base -> base.vector().containsDot(version.dot()))
              .count();
      if (listingCountByDot.merge(version.dot(), 1, Integer::sum) == expectedCount) {
        listingCountByDot.remove(version.dot());
        if (isBurstRetained() || timeMillis >= Math.min(version.timeMillis(), baseTimeMillis)) {
          addCandidate(PathChange.ofVersion(entry.path(), version));
        }
      }
    }
  }

  private CompletableFuture<Void> runSecondPass() {
    for (List<PathChange> candidates : candidatesByPath.values()) {
      if (candidates.size() > 1) {
        candidates.forEach(candidate -> undecidedDots.add(candidate.dot()));
      }
    }
    return undecidedDots.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : history.searchSegments(this);
  }

  /** Selects the paths at which a merged record of {@code committed} follows an omitted one. */
  private void findDependentPaths(CommittedSegment committed) {
    DotSet context = committed.segment().context();
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      if (isRead(record.path())
          && isMerged(committed, index)
          && omittedDotsByPath.getOrDefault(record.path(), List.of()).stream()
              .anyMatch(
                  dot -> context.containsDot(dot) || record.extraContext().containsDot(dot))) {
        recordsByPath.computeIfAbsent(record.path(), _ -> new PathRecords());
      }
    }
  }

  private CompletableFuture<Void> recomputeDependentPaths() {
    if (recordsByPath.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    candidatesByPath.keySet().removeAll(recordsByPath.keySet());
    pendingByPath.keySet().removeAll(recordsByPath.keySet());
    listingCountByDot.clear();
    return history
        .readBaseEntries(entry -> {
          if (recordsByPath.containsKey(entry.path())) {
            addBaseEntry(entry);
          }
        })
        .thenCompose(_ -> history.readSegments(this::addDependentRecords))
        .thenRun(() -> recordsByPath.forEach(this::mergeRecords));
  }

  private void addDependentRecords(CommittedSegment committed) {
    for (int index = 0; index < committed.segment().records().size(); index++) {
      PathRecords records = recordsByPath.get(committed.segment().records().get(index).path());
      if (records != null) {
        records.addRecord(committed, index, isMerged(committed, index));
      }
    }
  }

  private void mergeRecords(String homePath, PathRecords records) {
    records.listMergedChanges().forEach(this::addCandidate);
    DotSet dots =
        DotSet.ofDots(
            candidatesByPath.getOrDefault(homePath, List.of()).stream()
                .map(PathChange::dot)
                .toList());
    addPendingDots(homePath, records.selectReplacedDots(dots, this::isReverted));
  }

  /** An undo leaves a delete in effect if the file has returned, or another one took its name. */
  private boolean isReverted(PathChange omitted, PathChange merged) {
    return undoneBurst == null
        || !(omitted.getFileId().equals(merged.getFileId())
            || omitted.getPath().equals(merged.getPath()));
  }

  private Page createPage() {
    NavigableMap<String, List<Version>> versionsByPath = new TreeMap<>();
    Map<FileId, String> outsidePathsByFile = new HashMap<>();
    String formerRoot = findFormerRoot();
    scope.addFormerRoot(formerRoot);
    for (String homePath : pagePaths) {
      for (FileState file : listFiles(homePath)) {
        String formerPath = findFormerPath(file, formerRoot);
        if (PathKeys.isWithin(formerPath, formerRoot)) {
          String path = PathKeys.replacePrefix(formerPath, formerRoot, scope.getRoot());
          List<Version> versions = versionsByPath.computeIfAbsent(path, _ -> new ArrayList<>(1));
          file.listContentVersions()
              .forEach(version -> versions.add(version.changePath(file.getPath(), path)));
        } else {
          outsidePathsByFile.put(file.id(), file.getPath());
        }
      }
    }
    List<String> problems = new ArrayList<>(history.listProblems());
    if (timeMillis < baseTimeMillis && !isBurstRetained()) {
      problems.addFirst("changes before " + Instant.ofEpochMilli(baseTimeMillis) + " have expired");
    }
    return new Page(versionsByPath, outsidePathsByFile, nextPath, problems);
  }

  /**
   * A file that had yet to follow the rename of the root, or of an ancestor, belongs in the root.
   */
  private String findFormerPath(FileState file, String formerRoot) {
    PathChange move = firstOmittedMoves.get(file.id());
    return move != null
            && move.item() instanceof Item.Location location
            && location.shownDots().isEmpty()
            && location.sourcePath().equals(file.getPath())
            && PathKeys.isWithin(move.getPath(), formerRoot)
            && !PathKeys.isWithin(file.getPath(), formerRoot)
            && wasRootBelow(PathKeys.getAncestor(file.getPath(), location.depth()), formerRoot)
        ? move.getPath()
        : file.getPath();
  }

  /** Returns whether the entry at {@code formerRoot} had moved there from within {@code path}. */
  private boolean wasRootBelow(String path, String formerRoot) {
    return rootHomes.stream()
        .flatMap(home -> listFiles(home).stream())
        .filter(root -> root.getPath().equals(formerRoot))
        .flatMap(root -> root.listLocations().stream())
        .anyMatch(location -> PathKeys.isWithin(FileState.getMove(location).sourcePath(), path));
  }

  private String findFormerRoot() {
    Map<FileId, String> pathsById = new HashMap<>();
    rootHomes.forEach(
        home -> listFiles(home).forEach(file -> pathsById.put(file.id(), file.getPath())));
    return pathsById.containsValue(scope.getRoot())
        ? scope.getRoot()
        : scope.getRootFiles().stream()
            .map(pathsById::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(scope.getRoot());
  }

  private List<FileState> listFiles(String homePath) {
    DotSet replaced = pendingByPath.getOrDefault(homePath, DotSet.EMPTY);
    List<Version> live =
        candidatesByPath.getOrDefault(homePath, List.of()).stream()
            .filter(candidate -> !replaced.containsDot(candidate.dot()))
            .map(PathChange::toVersion)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(Version::dot))
            .toList();
    return FileState.listFiles(homePath, live).stream().filter(file -> !file.isOrphan()).toList();
  }
}
