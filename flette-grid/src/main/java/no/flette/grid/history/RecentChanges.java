package no.flette.grid.history;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.platform.Futures;
import org.jspecify.annotations.Nullable;

/** Collects the newest changes at or below a path, and those of the files that moved there. */
public final class RecentChanges implements LogSearch.Visitor {
  /** The rank is the writer's time, raised above the versions that the writer knew. */
  private static final Comparator<PathChange> NEWEST_FIRST =
      Comparator.comparingLong(PathChange::getRank).thenComparing(PathChange::getDot).reversed();

  /**
   * The changes, newest first.
   *
   * @param omittedCount the number of older changes that exceeded the limit
   * @param problems the reasons why changes may be missing
   */
  public record Result(List<PathChange> changes, long omittedCount, List<String> problems) {}

  /** With a {@code selectedDot}, the query is for that change only. */
  private record Query(
      FileScope scope, int limit, @Nullable Dot selectedDot, BooleanSupplier isCancelled) {}

  private final RetainedHistory history;
  private final Query query;
  private final NavigableSet<PathChange> changes = new TreeSet<>(NEWEST_FIRST);
  private final Set<Dot> listedBaseDots = new HashSet<>();
  private long omittedCount;

  private RecentChanges(RetainedHistory history, Query query) {
    this.history = history;
    this.query = query;
  }

  /** Reads the newest {@code limit} changes. Fails soon after {@code isCancelled} becomes true. */
  public static CompletableFuture<Result> readChanges(
      LogSearch search, FileScope scope, int limit, BooleanSupplier isCancelled) {
    return runQuery(search, new Query(scope, limit, null, isCancelled));
  }

  /** Reads the one change {@code dot}, if it is in {@code scope}. */
  public static CompletableFuture<Result> findChange(LogSearch search, FileScope scope, Dot dot) {
    Query query = new Query(scope, 1, dot, () -> false);
    // Only the other segments tell that a deleted file had moved to the root.
    return runQuery(search, query)
        .thenCompose(result ->
            result.changes().stream().anyMatch(scope::isAtRoot)
                ? CompletableFuture.completedFuture(result)
                : readChanges(search, scope, 1, () -> false)
                    .thenCompose(_ -> runQuery(search, query)));
  }

  /** Reads the one change {@code dot}, if it was made at or below {@code path}. */
  public static CompletableFuture<Result> findChangeBelow(LogSearch search, String path, Dot dot) {
    return runQuery(search, new Query(new FileScope(path), 1, dot, () -> false));
  }

  @Override
  public boolean isCancelled() {
    return query.isCancelled().getAsBoolean();
  }

  @Override
  public boolean needsSegment(DotSet dots) {
    Dot dot = query.selectedDot();
    // Any segment can have a KEEP of a version that the base no longer lists.
    return !history.isInBase(dots)
        && (dot == null || dots.containsDot(dot) || (changes.isEmpty() && isInBase(dot)));
  }

  @Override
  public void onSegment(CommittedSegment committed) {
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      addChange(PathChange.ofRecord(committed, index));
    }
  }

  private static CompletableFuture<Result> runQuery(LogSearch search, Query query) {
    return RetainedHistory.runQuery(
        search, query.scope(), history -> new RecentChanges(history, query).computeResult(search));
  }

  private CompletableFuture<Result> computeResult(LogSearch search) {
    return history
        .readBaseEntries(this::addBaseEntry)
        .thenCompose(_ -> history.searchSegments(this))
        .thenCompose(_ ->
            Futures.collectResults(
                changes.stream().map(change -> updateHolders(search, change)).toList()))
        .thenApply(updated -> new Result(updated, omittedCount, history.listProblems()));
  }

  /** A base lists the original holders, and a search of the log the present ones. */
  private CompletableFuture<PathChange> updateHolders(LogSearch search, PathChange change) {
    LiveRecord record = change.record();
    if (!isInBase(record.dot())) {
      return CompletableFuture.completedFuture(change);
    }
    return search
        .resolveHolders(record.holders())
        .thenApply(holders ->
            new PathChange(
                new LiveRecord(
                    record.dot(),
                    record.author(),
                    record.timeMillis(),
                    holders,
                    record.chain(),
                    record.change()),
                change.sourcePath()));
  }

  private void addBaseEntry(CheckpointEntry entry) {
    List<PathChange> baseChanges = PathChange.listBaseChanges(entry);
    baseChanges.stream()
        .filter(change -> !change.isMoveWithoutSource(entry))
        .forEach(this::listChange);
    baseChanges.forEach(change -> listKeptVersion(change.omitUnknownSource(entry)));
  }

  private void addChange(PathChange change) {
    listChange(change);
    listKeptVersion(change);
  }

  /** A KEEP retains a version whose SAVE has expired. */
  private void listKeptVersion(PathChange change) {
    if (change.record().change() instanceof Change.Keep keep && isInBase(keep.version().dot())) {
      listChange(change.toSave(keep.version()));
    }
  }

  private void listChange(PathChange change) {
    Dot dot = change.getDot();
    if ((query.selectedDot() == null || dot.equals(query.selectedDot()))
        && isListed(change)
        && (!isInBase(dot) || listedBaseDots.add(dot))
        && changes.add(change)
        && changes.size() > query.limit()) {
      changes.pollLast();
      omittedCount++;
    }
  }

  private boolean isInBase(Dot dot) {
    return history.isInBase(DotSet.of(dot));
  }

  private boolean isListed(PathChange change) {
    FileScope scope = query.scope();
    Change kind = change.record().change();
    return kind.isWorkingCopyChange()
        && !(kind instanceof Change.Attribute)
        && (scope.containsPath(change.getPath())
            || scope.containsMovedFile(change.getNode())
            || scope.containsPresentFile(change.getNode())
            || (change.sourcePath() != null && scope.containsPath(change.sourcePath())));
  }
}
