package no.flette.grid.history;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;

/** Collects the newest changes at or below a path. */
public final class RecentChanges implements LogSearch.Visitor {
  /** The rank is the writer's time, raised above the versions that the writer knew. */
  private static final Comparator<PathChange> NEWEST_FIRST =
      Comparator.comparingLong(PathChange::rank).thenComparing(PathChange::dot).reversed();

  private final String path;
  private final int limit;
  private final Predicate<DotSet> isSelected;
  private final NavigableSet<PathChange> changes = new TreeSet<>(NEWEST_FIRST);
  private long omittedCount;

  private RecentChanges(String path, int limit, Predicate<DotSet> isSelected) {
    this.path = path;
    this.limit = limit;
    this.isSelected = isSelected;
  }

  /** Returns a collector of at most {@code limit} changes. */
  public static RecentChanges ofPath(String path, int limit) {
    return new RecentChanges(path, limit, _ -> true);
  }

  /** Returns a collector of the one change {@code dot}. */
  public static RecentChanges ofDot(String path, Dot dot) {
    return new RecentChanges(path, 1, dots -> dots.contains(dot));
  }

  /** Runs the search. The future is that of {@link LogSearch#searchSegments}. */
  public CompletableFuture<List<String>> readChanges(LogSearch search) {
    return search.searchSegments(path, this);
  }

  /** Returns the changes, newest first. */
  public List<PathChange> listChanges() {
    return List.copyOf(changes);
  }

  /** Returns the number of older changes that exceeded the limit. */
  public long getOmittedCount() {
    return omittedCount;
  }

  @Override
  public boolean needsSegment(DotSet dots) {
    return isSelected.test(dots);
  }

  @Override
  public void onSegment(CommittedSegment committed) {
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      if (PathKeys.isWithin(records.get(index).path(), path)) {
        addChange(PathChange.ofRecord(committed, index));
      }
    }
  }

  private void addChange(PathChange change) {
    if (isSelected.test(DotSet.of(change.dot())) && changes.add(change) && changes.size() > limit) {
      changes.pollLast();
      omittedCount++;
    }
  }
}
