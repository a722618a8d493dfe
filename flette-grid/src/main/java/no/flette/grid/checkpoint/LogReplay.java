package no.flette.grid.checkpoint;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.Causality;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.grid.format.PageCodec;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Computes the state for a vector from an earlier state and the servers' log, without an index.
 *
 * <p>The log is not sorted by path, so the state is computed for one <em>window</em> of consecutive
 * paths at a time. The first window reads every segment and records the range of its paths. Later
 * windows read only the segments that overlap them.
 */
final class LogReplay implements EntryStream {
  static final long WINDOW_BYTES = 24 << 20;

  private static final int SLICE_ENTRY_COUNT = 256;
  private static final int BATCH_RECORD_COUNT = 4096;
  private static final int ENTRY_OVERHEAD_BYTES = 300;
  private static final int INTERVAL_BYTES = 3 * Long.BYTES;

  /** Segments beyond this count are read in every window. */
  private static final int MAX_SPAN_COUNT = 1 << 18;

  /** The log lacks the segments of some dots. */
  static final class IncompleteLogException extends IOException {
    private static final long serialVersionUID = 1L;
    private final transient DotSet dots;

    IncompleteLogException(DotSet dots) {
      super("the servers did not supply " + dots.countDots() + " records of the log");
      this.dots = dots;
    }

    DotSet getDots() {
      return dots;
    }
  }

  /** The lowest and the highest path of a segment. */
  private record Span(DotSet.Interval dots, String firstPath, String lastPath) {}

  private record SizedState(PathState state, long byteCount) {}

  /** States by path, with their estimated heap size. */
  private static final class StateMap {
    private final NavigableMap<String, SizedState> states =
        new TreeMap<>(PathKeys::compareInIndexOrder);
    private long byteCount;

    /** {@code sharerCount} states refer to the same instance of the pending dots. */
    void putState(String path, PathState state, int sharerCount) {
      long size =
          ENTRY_OVERHEAD_BYTES
              + 2
                  * PageCodec.estimateBytes(
                      new CheckpointEntry(path, new PathState(state.live(), DotSet.EMPTY)))
              + (long) INTERVAL_BYTES * state.pending().countIntervals() / sharerCount;
      SizedState replaced = states.put(path, new SizedState(state, size));
      byteCount += size - (replaced == null ? 0 : replaced.byteCount());
    }

    PathState getState(String path, PathState defaultState) {
      SizedState sized = states.get(path);
      return sized == null ? defaultState : sized.state();
    }

    PathState removeState(String path, PathState defaultState) {
      SizedState sized = states.remove(path);
      byteCount -= sized == null ? 0 : sized.byteCount();
      return sized == null ? defaultState : sized.state();
    }

    /** One state is always allowed, so that every window makes progress. */
    boolean exceedsSize(long maxBytes) {
      return byteCount > maxBytes && states.size() > 1;
    }
  }

  private final Scheduler scheduler;
  private final EntryStream predecessor;
  private final SegmentSource log;
  private final DotSet vector;
  private final long windowBytes;
  private final StateMap initialStates = new StateMap();
  private final StateMap changedStates = new StateMap();
  private final List<Span> spans = new ArrayList<>();
  private DotSet dotsWithoutSpan;
  private DotSet knowledge = DotSet.EMPTY;
  private boolean isPredecessorExhausted;
  private String startPath = "";

  /** The exclusive end of the window; null in the last window. */
  private @Nullable String endPath = "";

  /**
   * Creates a replay that has read nothing yet.
   *
   * @param logDots the dots of {@code vector} whose segments are merged into {@code predecessor}
   * @param windowBytes limits the predecessor's states in memory, and likewise the changed states
   */
  LogReplay(
      Scheduler scheduler,
      EntryStream predecessor,
      SegmentSource log,
      DotSet logDots,
      DotSet vector,
      long windowBytes) {
    this.scheduler = scheduler;
    this.predecessor = predecessor;
    this.log = log;
    this.dotsWithoutSpan = logDots;
    this.vector = vector;
    this.windowBytes = windowBytes;
  }

  /** Entries may have an empty state. Fails with an {@link IncompleteLogException} on a gap. */
  @Override
  public CompletableFuture<List<CheckpointEntry>> readEntries() {
    List<CheckpointEntry> slice = takeSlice();
    return slice.isEmpty() && endPath != null
        ? computeWindow(endPath).thenCompose(_ -> readEntries())
        : CompletableFuture.completedFuture(slice);
  }

  private List<CheckpointEntry> takeSlice() {
    List<String> paths =
        Stream.of(initialStates, changedStates)
            .flatMap(map -> map.states.keySet().stream().limit(SLICE_ENTRY_COUNT))
            .filter(this::isBeforeEnd)
            .sorted(PathKeys::compareInIndexOrder)
            .distinct()
            .limit(SLICE_ENTRY_COUNT)
            .toList();
    List<CheckpointEntry> slice = new ArrayList<>();
    for (String path : paths) {
      PathState state =
          changedStates.removeState(path, initialStates.removeState(path, PathState.EMPTY));
      // The merge with the empty state removes the pending dots that have arrived.
      slice.add(
          new CheckpointEntry(
              path, Causality.mergeStates(state, vector, PathState.EMPTY, DotSet.EMPTY)));
    }
    return slice;
  }

  private CompletableFuture<Void> computeWindow(String firstPath) {
    startPath = firstPath;
    return AsyncLoop.repeatStep(scheduler, this::loadPredecessor)
        .thenCompose(_ -> {
          endPath = isPredecessorExhausted ? null : initialStates.states.lastKey();
          Queue<Span> overlapping = listOverlappingSpans();
          // A segment without a record in the window counts as merged.
          knowledge =
              vector.computeDifference(dotsWithoutSpan).computeDifference(collectDots(overlapping));
          return mergeSegments(dotsWithoutSpan)
              .thenCompose(_ -> AsyncLoop.repeatStep(scheduler, () -> mergeBatch(overlapping)));
        });
  }

  /** Reads in path order, so that the segments beyond a shrunken window stay unread. */
  private CompletableFuture<Boolean> mergeBatch(Queue<Span> overlapping) {
    List<Span> batch = new ArrayList<>();
    long recordCount = 0;
    while (recordCount < BATCH_RECORD_COUNT
        && !overlapping.isEmpty()
        && isBeforeEnd(overlapping.element().firstPath())) {
      batch.add(overlapping.remove());
      recordCount += batch.getLast().dots().last() - batch.getLast().dots().first() + 1;
    }
    return mergeSegments(collectDots(batch)).thenApply(_ -> !batch.isEmpty());
  }

  private CompletableFuture<Void> mergeSegments(DotSet dots) {
    if (dots.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return log.readSegments(dots, this::mergeSegment)
        .thenCompose(missing ->
            missing.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new IncompleteLogException(missing)));
  }

  private CompletableFuture<Boolean> loadPredecessor() {
    if (isPredecessorExhausted || initialStates.exceedsSize(windowBytes)) {
      return CompletableFuture.completedFuture(false);
    }
    return predecessor
        .readEntries()
        .thenApply(entries -> {
          entries.forEach(entry -> initialStates.putState(entry.path(), entry.state(), 1));
          isPredecessorExhausted = entries.isEmpty();
          return true;
        });
  }

  private Queue<Span> listOverlappingSpans() {
    spans.removeIf(span -> isBeforeStart(span.lastPath()));
    return spans.stream()
        .filter(span -> isBeforeEnd(span.firstPath()))
        .sorted(Comparator.comparing(Span::firstPath, PathKeys::compareInIndexOrder))
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  private static DotSet collectDots(Collection<Span> selected) {
    return DotSet.ofIntervals(selected.stream().map(Span::dots).toList());
  }

  private void mergeSegment(CommittedSegment committed) {
    SegmentMerge merge = new SegmentMerge(committed, knowledge);
    knowledge = merge.getKnowledge();
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      String path = records.get(index).getHomePath();
      if (!isBeforeStart(path) && isBeforeEnd(path)) {
        PathState state =
            changedStates.getState(path, initialStates.getState(path, PathState.EMPTY));
        changedStates.putState(
            path, merge.applyRecord(index, state), state.pending().isEmpty() ? records.size() : 1);
        shrinkWindow();
      }
    }
    recordSpan(committed.segment());
  }

  private void shrinkWindow() {
    while (changedStates.exceedsSize(windowBytes)) {
      endPath = changedStates.states.lastKey();
      changedStates.removeState(endPath, PathState.EMPTY);
    }
  }

  private void recordSpan(Segment segment) {
    if (spans.size() < MAX_SPAN_COUNT && dotsWithoutSpan.containsDot(segment.firstDot())) {
      dotsWithoutSpan = dotsWithoutSpan.computeDifference(segment.getDots());
      List<String> paths = segment.records().stream().map(LogRecord::getHomePath).toList();
      spans.add(
          new Span(
              segment.getDots().getInterval(0),
              Collections.min(paths, PathKeys::compareInIndexOrder),
              Collections.max(paths, PathKeys::compareInIndexOrder)));
    }
  }

  private boolean isBeforeStart(String path) {
    return PathKeys.compareInIndexOrder(path, startPath) < 0;
  }

  private boolean isBeforeEnd(String path) {
    return endPath == null || PathKeys.compareInIndexOrder(path, endPath) < 0;
  }
}
