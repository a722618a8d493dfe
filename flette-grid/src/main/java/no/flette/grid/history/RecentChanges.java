package no.flette.grid.history;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LogRecord;

/** Collects the newest changes at or below a path, and those of the files that moved there. */
public final class RecentChanges implements LogSearch.Visitor {
  /** The rank is the writer's time, raised above the versions that the writer knew. */
  private static final Comparator<PathChange> NEWEST_FIRST =
      Comparator.comparingLong(PathChange::rank).thenComparing(PathChange::dot).reversed();

  /**
   * The changes, newest first.
   *
   * @param omittedCount the number of older changes that exceeded the limit
   * @param problems the reasons why changes may be missing
   */
  public record Result(List<PathChange> changes, long omittedCount, List<String> problems) {}

  private record Query(
      FileScope scope, int limit, Predicate<DotSet> isSelected, BooleanSupplier isCancelled) {}

  private final RetainedHistory history;
  private final Query query;
  private final NavigableSet<PathChange> changes = new TreeSet<>(NEWEST_FIRST);
  private long omittedCount;

  private RecentChanges(RetainedHistory history, Query query) {
    this.history = history;
    this.query = query;
  }

  /** Reads the newest {@code limit} changes. Fails soon after {@code isCancelled} becomes true. */
  public static CompletableFuture<Result> readChanges(
      LogSearch search, FileScope scope, int limit, BooleanSupplier isCancelled) {
    return runQuery(search, new Query(scope, limit, _ -> true, isCancelled));
  }

  /** Reads the one change {@code dot}, if it is in {@code scope}. */
  public static CompletableFuture<Result> findChange(LogSearch search, FileScope scope, Dot dot) {
    Query query = new Query(scope, 1, dots -> dots.containsDot(dot), () -> false);
    // Only the other segments tell that a deleted file had moved to the root.
    return runQuery(search, query)
        .thenCompose(result ->
            result.changes().stream().anyMatch(scope::isAtRoot)
                ? CompletableFuture.completedFuture(result)
                : readChanges(search, scope, 1, () -> false)
                    .thenCompose(_ -> runQuery(search, query)));
  }

  /** Reads the one change {@code dot}, whatever its path. */
  public static CompletableFuture<Result> findChangeInFolder(LogSearch search, Dot dot) {
    return runQuery(
        search, new Query(new FileScope(""), 1, dots -> dots.containsDot(dot), () -> false));
  }

  @Override
  public boolean isCancelled() {
    return query.isCancelled().getAsBoolean();
  }

  @Override
  public boolean needsSegment(DotSet dots) {
    return query.isSelected().test(dots) && !history.isInBase(dots);
  }

  @Override
  public void onSegment(CommittedSegment committed) {
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      if (!records.get(index).isCollection()) {
        addChange(PathChange.ofRecord(committed, index));
      }
    }
  }

  private static CompletableFuture<Result> runQuery(LogSearch search, Query query) {
    return RetainedHistory.runQuery(
        search, query.scope(), history -> new RecentChanges(history, query).computeResult());
  }

  private CompletableFuture<Result> computeResult() {
    return history
        .readBaseEntries(this::addBaseEntry)
        .thenCompose(_ -> history.searchSegments(this))
        .thenApply(_ -> new Result(List.copyOf(changes), omittedCount, history.listProblems()));
  }

  private void addBaseEntry(CheckpointEntry entry) {
    entry.state().live().forEach(version -> addChange(PathChange.ofVersion(entry.path(), version)));
  }

  private void addChange(PathChange change) {
    if (isListed(change)
        && query.isSelected().test(DotSet.of(change.dot()))
        && changes.add(change)
        && changes.size() > query.limit()) {
      changes.pollLast();
      omittedCount++;
    }
  }

  private boolean isListed(PathChange change) {
    FileScope scope = query.scope();
    return !(change.item() instanceof Item.ModifiedTime)
        && (scope.containsPath(change.getPath())
            || scope.containsMovedFile(change.getFileId())
            || (change.item() instanceof Item.Location move
                && scope.containsPath(move.sourcePath())));
  }
}
