package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import no.flette.core.CommittedSegment;
import no.flette.core.PathKeys;
import no.flette.device.history.ChangePage.Row;
import no.flette.grid.reader.ReverseLogReader;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Scheduler;

/** The rows of one {@link ChangeQuery}. It reads only as much log as the requested pages need. */
final class ChangeListing {
  /** A row takes about 400 bytes, and all are in memory. */
  private static final int MAX_ROW_COUNT = 200_000;

  private static final int SLICE_EVENT_COUNT = 256;

  private final Scheduler scheduler;
  private final IndexTree tree;
  private final ChangeQuery query;
  private final NameQuery nameQuery;
  private final ReverseLogReader reader;
  private final List<String> initialProblems;
  private final Queue<ChangeEvent> unsortedEvents = new PriorityQueue<>(ChangeEvent.NEWEST_FIRST);
  private final ChangeRows rows;
  private CompletableFuture<?> lastRead = completedFuture(null);

  ChangeListing(
      Scheduler scheduler,
      IndexTree tree,
      ChangeQuery query,
      ReverseLogReader reader,
      List<String> initialProblems) {
    this.scheduler = scheduler;
    this.tree = tree;
    this.query = query;
    this.nameQuery = NameQuery.parseQuery(query.searchText());
    this.reader = reader;
    this.initialProblems = initialProblems;
    this.rows = new ChangeRows(tree, query);
  }

  /**
   * Returns the first {@code rowCount} rows or more, unless the listing has fewer or {@code
   * isCancelled} becomes true. Calls run one after the other.
   */
  CompletableFuture<List<Row>> readRows(int rowCount, BooleanSupplier isCancelled) {
    if (rowCount > MAX_ROW_COUNT) {
      return CompletableFuture.failedFuture(
          new IOException(
              "a listing has at most %d rows; narrow the time range".formatted(MAX_ROW_COUNT)));
    }
    CompletableFuture<List<Row>> read =
        lastRead
            .thenCompose(_ ->
                AsyncLoop.repeatStep(
                    scheduler,
                    () -> isCancelled.getAsBoolean() ? completedFuture(false) : runStep(rowCount)))
            .thenApply(_ -> rows.getRows());
    lastRead = read;
    return read;
  }

  List<String> listProblems() {
    List<String> problems = new ArrayList<>(initialProblems);
    if (reader.getUnreadableCount() > 0) {
      problems.add("the servers did not supply %d changes".formatted(reader.getUnreadableCount()));
    }
    return problems;
  }

  /** Returns whether another step is needed. */
  private CompletableFuture<Boolean> runStep(int rowCount) {
    long watermarkMillis = reader.getWatermarkMillis();
    for (int count = 0; count < SLICE_EVENT_COUNT; count++) {
      if (rows.getRows().size() >= rowCount) {
        return completedFuture(false);
      }
      ChangeEvent next = unsortedEvents.peek();
      long nextMillis =
          Math.max(watermarkMillis, next == null ? watermarkMillis : next.timeMillis());
      // No event before the query's range can extend a burst.
      if (rows.tryFinishSlot(nextMillis < query.sinceMillis() ? Long.MIN_VALUE : nextMillis)) {
        continue;
      }
      if (next == null || next.timeMillis() < watermarkMillis) {
        return reader.isExhausted()
            ? completedFuture(false)
            : reader.readBatch(this::addSegment).thenApply(_ -> true);
      }
      unsortedEvents.remove();
      if (matchesPaths(next)) {
        rows.addEvent(next);
      }
    }
    return completedFuture(true);
  }

  private void addSegment(CommittedSegment committed) {
    for (ChangeEvent event : ChangeEvent.listEvents(committed, tree.index())) {
      if (event.timeMillis() >= query.sinceMillis() && event.timeMillis() <= query.untilMillis()) {
        unsortedEvents.add(event);
      }
    }
  }

  /** The present path is tested last, because it needs the index. */
  private boolean matchesPaths(ChangeEvent event) {
    String sourcePath = event.sourcePath();
    return (query.path().isEmpty() && query.searchText().isEmpty())
        || matchesPath(event, event.chain().getPath())
        || (sourcePath != null && matchesPath(event, sourcePath))
        || matchesPath(event, event.chain().getNode().homePath())
        || matchesPath(event, tree.resolveChain(event.chain()));
  }

  /** The rename of a directory also changes each path below it. */
  private boolean matchesPath(ChangeEvent event, String path) {
    return (PathKeys.isWithin(path, query.path())
            || (event.sourcePath() != null && PathKeys.isWithin(query.path(), path)))
        && nameQuery.matchesText(path);
  }
}
