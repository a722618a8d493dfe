package no.flette.grid.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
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
 * because replacement is transitive.
 */
public final class PointInTime implements LogSearch.Visitor {
  /**
   * A range of paths, in string order, in which parents precede their children.
   *
   * @param nextPath the first path of the next page; null in the last page
   * @param problems the reasons why the page may be incomplete
   */
  public record Page(
      NavigableMap<String, List<Version>> versionsByPath,
      @Nullable String nextPath,
      List<String> problems) {}

  /** Deletes by {@code device} that follow the selected time, up to {@code lastMillis}. */
  public record DeleteBurst(String device, long lastMillis) {}

  private final RetainedHistory history;
  private final long baseTimeMillis;
  private final String root;
  private final long timeMillis;
  private final @Nullable DeleteBurst undoneBurst;
  private final String firstPath;
  private final int maxPathCount;
  private final NavigableMap<String, List<PathChange>> candidatesByPath = new TreeMap<>();
  private final Map<String, DotSet> pendingByPath = new HashMap<>();
  private final Map<Dot, Integer> listingCountByDot = new HashMap<>();
  private @Nullable String nextPath;

  /** The candidates of undecided paths. Empty during the first pass. */
  private final NavigableSet<Dot> undecidedDots = new TreeSet<>();

  private PointInTime(
      RetainedHistory history,
      String root,
      long timeMillis,
      @Nullable DeleteBurst undoneBurst,
      String firstPath,
      int maxPathCount) {
    this.undoneBurst = undoneBurst;
    this.history = history;
    this.baseTimeMillis =
        history.getBases().stream()
            .mapToLong(base -> base.checkpoint().timeMillis())
            .max()
            .orElse(Long.MIN_VALUE);
    this.root = root;
    this.timeMillis = timeMillis;
    this.firstPath = firstPath;
    this.maxPathCount = maxPathCount;
  }

  /**
   * Reads the page that starts at {@code firstPath}. The first page starts at {@code root}.
   *
   * <p>With {@code undoneBurst}, also merges every later record except that burst's deletes. A file
   * that was saved during the burst, and then deleted by it, so has its last version.
   */
  public static CompletableFuture<Page> readPage(
      LogSearch search,
      String root,
      long timeMillis,
      @Nullable DeleteBurst undoneBurst,
      String firstPath,
      int maxPathCount) {
    return RetainedHistory.runQuery(
        search,
        history ->
            new PointInTime(history, root, timeMillis, undoneBurst, firstPath, maxPathCount)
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
    SegmentMerge merge = new SegmentMerge(committed, DotSet.EMPTY);
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      if (!isMerged(committed.author(), record) || !isInPage(record.path())) {
        continue;
      }
      List<PathChange> candidates = candidatesByPath.get(record.path());
      if (candidates != null) {
        candidates.removeIf(candidate -> merge.isReplacedBy(candidate.dot(), record));
      }
      if (undecidedDots.isEmpty()) {
        addCandidate(PathChange.ofRecord(committed, index));
      }
    }
  }

  private boolean isMerged(String author, LogRecord record) {
    return record.timeMillis() <= timeMillis
        || (undoneBurst != null
            && !(record.item() == null
                && author.equals(undoneBurst.device())
                && record.timeMillis() <= undoneBurst.lastMillis()));
  }

  private boolean isInPage(String path) {
    return PathKeys.isWithin(path, root)
        && path.compareTo(firstPath) >= 0
        && (nextPath == null || path.compareTo(nextPath) < 0);
  }

  private void addCandidate(PathChange change) {
    candidatesByPath.computeIfAbsent(change.path(), _ -> new ArrayList<>(1)).add(change);
    if (candidatesByPath.size() > maxPathCount) {
      nextPath = candidatesByPath.pollLastEntry().getKey();
    }
  }

  private CompletableFuture<Page> computePage() {

    return history
        .readBaseEntries(root, this::addBaseEntry)
        .thenCompose(_ -> history.searchSegments(root, this))
        .thenCompose(_ -> runSecondPass())
        .thenApply(_ -> createPage());
  }

  /** A version is live if every base that knows it lists it. */
  private void addBaseEntry(CheckpointEntry entry) {
    if (!isInPage(entry.path())) {
      return;
    }
    if (!entry.state().pending().isEmpty()) {
      pendingByPath.merge(entry.path(), entry.state().pending(), DotSet::computeUnion);
    }
    for (Version version : entry.state().live()) {
      long expectedCount =
          history.getBases().stream()
              .filter(base -> base.vector().containsDot(version.dot()))
              .count();
      if (listingCountByDot.merge(version.dot(), 1, Integer::sum) == expectedCount) {
        listingCountByDot.remove(version.dot());
        if (timeMillis >= Math.min(version.timeMillis(), baseTimeMillis)) {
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
        : history.searchSegments(root, this);
  }

  private Page createPage() {
    NavigableMap<String, List<Version>> versionsByPath = new TreeMap<>();
    candidatesByPath.forEach((path, candidates) -> {
      DotSet replaced = pendingByPath.getOrDefault(path, DotSet.EMPTY);
      List<Version> versions =
          candidates.stream()
              .filter(candidate -> !replaced.containsDot(candidate.dot()))
              .map(PathChange::toVersion)
              .filter(Objects::nonNull)
              .toList();
      if (!versions.isEmpty()) {
        versionsByPath.put(path, versions);
      }
    });
    List<String> problems = new ArrayList<>(history.listProblems());
    if (timeMillis < baseTimeMillis) {
      problems.addFirst("changes before " + Instant.ofEpochMilli(baseTimeMillis) + " have expired");
    }
    return new Page(versionsByPath, nextPath, problems);
  }
}
