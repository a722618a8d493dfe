package no.flette.grid.reader;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.grid.checkpoint.SegmentSource;
import no.flette.platform.Futures;

/**
 * Reads the segments of a set of dots in batches, approximately newest first, so that the cost of
 * the newest changes does not depend on the length of the log.
 *
 * <p>Each replica is read backwards from its last dot. Its times normally increase with its
 * counters, but a slow upload or a clock change can break that order. So the order is an estimate,
 * and only {@link #isExhausted} proves that no newer record remains.
 */
public final class ReverseLogReader {
  /** At most this many remaining dots are read in one batch, which makes their order exact. */
  private static final int FINAL_BATCH_DOT_COUNT = 1024;

  private static final int MAX_BATCH_DOT_COUNT = 32_768;
  private static final int MIN_WINDOW_DOT_COUNT = 8;
  private static final int MAX_WINDOW_DOT_COUNT = 8192;
  private static final int PARALLEL_SCAN_COUNT = 8;

  private static final class Replica {
    DotSet unreadDots;

    /** The newest time in the lowest segment that was read. */
    long frontierMillis = Long.MAX_VALUE;

    long frontierCounter = Long.MAX_VALUE;
    int windowDotCount = 1;

    Replica(DotSet unreadDots) {
      this.unreadDots = unreadDots;
    }
  }

  private final SegmentSource source;
  private final String author;
  private final Map<Long, Replica> replicasById = new LinkedHashMap<>();

  /** A batch includes the replicas whose frontiers are within this time of the watermark. */
  private long spanMillis;

  private long unreadableCount;

  /**
   * @param source delivers every segment that overlaps the requested dots
   * @param author the device whose segments are read; the empty string for all devices
   */
  public ReverseLogReader(SegmentSource source, DotSet dots, String author) {
    this.source = source;
    this.author = author;
    for (DotSet.Interval interval : dots.listIntervals()) {
      replicasById.computeIfAbsent(interval.replicaId(), id -> new Replica(dots.restrictTo(id)));
    }
  }

  public boolean isExhausted() {
    return replicasById.isEmpty();
  }

  /** Returns the estimated time of the newest unread record. */
  public long getWatermarkMillis() {
    return replicasById.values().stream()
        .mapToLong(replica -> replica.frontierMillis)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Returns the number of requested records that no server has delivered. */
  public long getUnreadableCount() {
    return unreadableCount;
  }

  /** Passes the segments of the next batch to {@code consumer}, in any order. */
  public CompletableFuture<Void> readBatch(Consumer<CommittedSegment> consumer) {
    long watermarkMillis = getWatermarkMillis();
    List<DotSet> windows = takeWindows(watermarkMillis);
    List<CompletableFuture<Void>> scans = new ArrayList<>();
    int scanCount = Math.min(PARALLEL_SCAN_COUNT, windows.size());
    for (int scan = 0; scan < scanCount; scan++) {
      List<DotSet.Interval> intervals = new ArrayList<>();
      for (int index = scan; index < windows.size(); index += scanCount) {
        intervals.addAll(windows.get(index).listIntervals());
      }
      scans.add(
          source
              .readSegments(DotSet.ofIntervals(intervals), segment -> addSegment(segment, consumer))
              .thenAccept(missingDots -> unreadableCount += missingDots.countDots()));
    }
    return Futures.awaitAll(scans)
        .thenRun(() -> {
          replicasById.values().removeIf(replica -> replica.unreadDots.isEmpty());
          spanMillis =
              watermarkMillis == Long.MAX_VALUE || isExhausted()
                  ? 0
                  : 4 * Math.clamp(watermarkMillis - getWatermarkMillis(), 0, Integer.MAX_VALUE);
        });
  }

  /** Removes and returns the highest unread dots of the replicas with the newest frontiers. */
  private List<DotSet> takeWindows(long watermarkMillis) {
    List<Replica> replicas = new ArrayList<>(replicasById.values());
    boolean isFinal =
        replicas.stream().mapToLong(replica -> replica.unreadDots.countDots()).sum()
            <= FINAL_BATCH_DOT_COUNT;
    replicas.sort(Comparator.comparingLong((Replica replica) -> replica.frontierMillis).reversed());
    List<DotSet> windows = new ArrayList<>();
    long dotCount = 0;
    for (Replica replica : replicas) {
      if (!isFinal
          && !windows.isEmpty()
          && (dotCount >= MAX_BATCH_DOT_COUNT
              || replica.frontierMillis < watermarkMillis - spanMillis)) {
        break;
      }
      DotSet unread = replica.unreadDots;
      DotSet.Interval last = unread.getInterval(unread.countIntervals() - 1);
      long firstCounter = Math.max(1, last.last() - replica.windowDotCount + 1);
      DotSet window =
          isFinal
              ? unread
              : unread.intersect(DotSet.ofRange(last.replicaId(), firstCounter, last.last()));
      replica.unreadDots = unread.computeDifference(window);
      replica.windowDotCount =
          Math.clamp(2L * replica.windowDotCount, MIN_WINDOW_DOT_COUNT, MAX_WINDOW_DOT_COUNT);
      dotCount += window.countDots();
      windows.add(window);
    }
    return windows;
  }

  private void addSegment(CommittedSegment committed, Consumer<CommittedSegment> consumer) {
    Replica replica = replicasById.get(committed.segment().firstDot().replicaId());
    if (replica == null) {
      return;
    }
    if (!author.isEmpty() && !author.equals(committed.author())) {
      replica.unreadDots = DotSet.EMPTY;
      return;
    }
    replica.unreadDots = replica.unreadDots.computeDifference(committed.segment().getDots());
    long counter = committed.segment().firstDot().counter();
    if (counter < replica.frontierCounter) {
      replica.frontierCounter = counter;
      replica.frontierMillis =
          committed.segment().records().stream().mapToLong(LogRecord::timeMillis).max().orElse(0);
    }
    consumer.accept(committed);
  }
}
