package no.flette.grid.history;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Computes the versions that were live at or below a path at one time: the merge of the records
 * whose writers' clocks showed at most that time.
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

  private final String root;
  private final long timeMillis;
  private final String firstPath;
  private final int maxPathCount;
  private final NavigableMap<String, List<PathChange>> candidatesByPath = new TreeMap<>();
  private @Nullable String nextPath;

  /** The candidates of undecided paths. Empty during the first pass. */
  private final NavigableSet<Dot> undecidedDots = new TreeSet<>();

  private PointInTime(String root, long timeMillis, String firstPath, int maxPathCount) {
    this.root = root;
    this.timeMillis = timeMillis;
    this.firstPath = firstPath;
    this.maxPathCount = maxPathCount;
  }

  /** Reads the page that starts at {@code firstPath}. The first page starts at {@code root}. */
  public static CompletableFuture<Page> readPage(
      LogSearch search, String root, long timeMillis, String firstPath, int maxPathCount) {
    PointInTime state = new PointInTime(root, timeMillis, firstPath, maxPathCount);
    return search
        .searchSegments(root, state)
        .thenCompose(problems ->
            state.runSecondPass(search).thenApply(more -> state.createPage(problems, more)));
  }

  @Override
  public boolean needsSegment(DotSet dots) {
    if (undecidedDots.isEmpty()) {
      return true;
    }
    DotSet.Interval interval = dots.listIntervals().getFirst();
    Dot next = undecidedDots.ceiling(new Dot(interval.replicaId(), interval.first()));
    return next != null && dots.contains(next);
  }

  @Override
  public void onSegment(CommittedSegment committed) {
    SegmentMerge merge = new SegmentMerge(committed, DotSet.EMPTY);
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      if (record.timeMillis() > timeMillis || !isInPage(record.path())) {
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

  private CompletableFuture<List<String>> runSecondPass(LogSearch search) {
    for (List<PathChange> candidates : candidatesByPath.values()) {
      if (candidates.size() > 1) {
        candidates.forEach(candidate -> undecidedDots.add(candidate.dot()));
      }
    }
    return undecidedDots.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : search.searchSegments(root, this);
  }

  private Page createPage(List<String> firstProblems, List<String> secondProblems) {
    NavigableMap<String, List<Version>> versionsByPath = new TreeMap<>();
    candidatesByPath.forEach((path, candidates) -> {
      List<Version> versions =
          candidates.stream().map(PathChange::toVersion).filter(Objects::nonNull).toList();
      if (!versions.isEmpty()) {
        versionsByPath.put(path, versions);
      }
    });
    return new Page(
        versionsByPath,
        nextPath,
        Stream.concat(firstProblems.stream(), secondProblems.stream()).distinct().toList());
  }
}
