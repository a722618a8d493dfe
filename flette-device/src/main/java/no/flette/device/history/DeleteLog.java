package no.flette.device.history;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.merged.DeleteTable;
import no.flette.device.index.rows.DeletedPath;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Environment;
import no.flette.platform.Errors;
import no.flette.platform.Futures;

/** Keeps a folder's {@link DeleteTable} complete, and within the retention period. */
public final class DeleteLog {
  private static final int PRUNES_PER_RETENTION = 100;

  private final Environment environment;
  private final FolderIndex index;
  private final DeleteTable table;
  private final Supplier<LogSearch> openSearch;
  private final Supplier<Duration> getRetention;
  private ObjLongConsumer<List<DeletedPath>> observer = (_, _) -> {};
  private CompletableFuture<List<String>> backfill = CompletableFuture.completedFuture(List.of());
  private long prunedMillis;

  public DeleteLog(
      Environment environment,
      FolderIndex index,
      Supplier<LogSearch> openSearch,
      Supplier<Duration> getRetention) {
    this.environment = environment;
    this.index = index;
    this.table = index.getDeleteTable();
    this.openSearch = openSearch;
    this.getRetention = getRetention;
  }

  public Duration getRetention() {
    return getRetention.get();
  }

  /** Returns the time of the oldest delete that can be undone. */
  public long getOldestMillis() {
    return environment.clock().getWallMillis() - getRetention.get().toMillis();
  }

  /**
   * Reads the segments that a checkpoint let this device skip. Never fails.
   *
   * @return the reasons why deletes may still be missing
   */
  public CompletableFuture<List<String>> readSkippedSegments() {
    DotSet unread = table.getUnreadDots();
    if (unread.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (backfill.isDone()) {
      backfill =
          openSearch
              .get()
              .searchSegments(
                  "",
                  new LogSearch.Visitor() {
                    @Override
                    public boolean needsSegment(DotSet dots) {
                      return !dots.intersect(unread).isEmpty();
                    }

                    @Override
                    public void onSegment(CommittedSegment segment) {
                      addSegment(segment);
                    }
                  })
              .exceptionally(
                  error -> List.of(Errors.describeError(Futures.requireIoException(error))))
              .thenApply(problems -> {
                if (problems.isEmpty()) {
                  table.setUnreadDots(table.getUnreadDots().computeDifference(unread));
                }
                return problems;
              });
    }
    return backfill.copy();
  }

  /** Returns where the entry of {@code delete} would be, after the renames of its directory. */
  public String findPresentPath(DeletedPath delete) {
    if (index.getEntry(PathKeys.getParent(delete.path())).hasLiveDirectory()) {
      return delete.path();
    }
    String path = new IndexTree(index).followDirectory(delete.originalPath());
    return !path.equals(delete.originalPath())
            || index.getEntry(PathKeys.getParent(path)).hasLiveDirectory()
        ? path
        : delete.path();
  }

  /** Reports the deletes of each later segment that has any, with the time of their arrival. */
  void setObserver(ObjLongConsumer<List<DeletedPath>> newObserver) {
    observer = newObserver;
  }

  void addSegment(CommittedSegment committed) {
    List<DeletedPath> deletes = SegmentDeletes.listDeletes(committed, index);
    if (!deletes.isEmpty()) {
      // The retention of deletes that were queued offline starts at their publication.
      boolean isReplay =
          index.getKnowledge().containsDot(committed.segment().firstDot())
              || deletes.stream().allMatch(delete -> index.getEntry(delete.path()).local() == null);
      long arrivalMillis = isReplay ? 0 : environment.clock().getWallMillis();
      table.addDeletes(deletes, arrivalMillis);
      observer.accept(deletes, arrivalMillis);
      if (getOldestMillis() - prunedMillis > getRetention.get().toMillis() / PRUNES_PER_RETENTION) {
        prunedMillis = getOldestMillis();
        environment.scheduler().observeFuture(table.removeDeletesBefore(prunedMillis), _ -> {});
      }
    }
  }
}
