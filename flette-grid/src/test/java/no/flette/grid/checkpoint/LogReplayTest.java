package no.flette.grid.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;
import no.flette.grid.format.Samples;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Scheduler;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogReplayTest {
  private static final int PATH_COUNT = 600;
  private static final int SEGMENT_COUNT = 1500;

  /** A device that merges whole segments in memory. */
  private static final class Writer {
    final Map<String, PathState> states = new TreeMap<>(PathKeys::compareInIndexOrder);
    DotSet knowledge = DotSet.EMPTY;

    void mergeSegment(CommittedSegment committed) {
      SegmentMerge merge = new SegmentMerge(committed, knowledge);
      List<LogRecord> records = committed.segment().records();
      for (int index = 0; index < records.size(); index++) {
        String path = records.get(index).getHomePath();
        states.put(path, merge.applyRecord(index, states.getOrDefault(path, PathState.EMPTY)));
      }
      knowledge = merge.getKnowledge();
    }

    List<CheckpointEntry> listEntries() {
      List<CheckpointEntry> entries = new ArrayList<>();
      states.forEach((path, state) ->
          entries.add(
              new CheckpointEntry(
                  path,
                  new PathState(state.live(), state.pending().computeDifference(knowledge)))));
      entries.removeIf(entry -> entry.state().equals(PathState.EMPTY));
      return entries;
    }
  }

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final Scheduler scheduler = world.addNode("device").getEnvironment().scheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<CommittedSegment> log = new ArrayList<>();
  private int requestCount;
  private int readCount;

  @ParameterizedTest
  @CsvSource({"1,5", "5000,5", "100000,40", "100000000,5"})
  void anyWindowSizeGivesTheMergeOfALogWithGaps(long windowBytes, int maxRecordCount)
      throws IOException {
    writeLog(maxRecordCount);
    log.remove(log.size() * 2 / 3);
    log.remove(log.size() / 4);
    Writer predecessor = mergeAll(log.subList(0, log.size() / 2));
    Writer expected = mergeAll(log);

    assertThat(expected.listEntries())
        .anyMatch(entry -> entry.state().live().size() > 1)
        .anyMatch(entry -> !entry.state().pending().isEmpty());
    assertThat(replayLog(predecessor, expected.knowledge, windowBytes))
        .isEqualTo(expected.listEntries());
  }

  @Test
  void laterWindowsSkipTheSegmentsOfOtherPaths() throws IOException {
    writeLog(1);
    int replayedCount = 200;
    Writer predecessor = mergeAll(log.subList(0, log.size() - replayedCount));

    replayLog(predecessor, mergeAll(log).knowledge, 10_000);

    assertThat(requestCount).isGreaterThan(10);
    assertThat(readCount).isLessThanOrEqualTo(2 * replayedCount);
  }

  @Test
  void dotsWithoutASegmentFailTheReplay() {
    writeLog(1);
    DotSet futureDots = DotSet.ofRange(1, 1_000_000, 1_000_009);

    assertThatThrownBy(
            () -> replayLog(new Writer(), mergeAll(log).knowledge.computeUnion(futureDots), 10_000))
        .isInstanceOfSatisfying(
            LogReplay.IncompleteLogException.class,
            gap -> assertThat(gap.getDots()).isEqualTo(futureDots));
  }

  /** Three writers edit and delete, and occasionally catch up with the log. */
  private void writeLog(int maxRecordCount) {
    List<Writer> writers = List.of(new Writer(), new Writer(), new Writer());
    for (int count = 0; count < SEGMENT_COUNT / maxRecordCount; count++) {
      int replicaId = random.nextInt(writers.size());
      Writer writer = writers.get(replicaId);
      if (random.nextInt(10) == 0) {
        log.forEach(writer::mergeSegment);
      }
      List<LogRecord> records =
          random
              .ints(1 + random.nextInt(maxRecordCount), 0, PATH_COUNT)
              .distinct()
              .mapToObj(number -> sealRecord(writer, "d" + number % 7 + "/f" + number))
              .toList();
      Dot firstDot = new Dot(replicaId, writer.knowledge.restrictTo(replicaId).countDots() + 1);
      log.add(
          new CommittedSegment(
              new Segment(firstDot, writer.knowledge, records), "writer", ServerSet.EMPTY));
      writer.mergeSegment(log.getLast());
    }
  }

  private LogRecord sealRecord(Writer writer, String path) {
    PathState state = writer.states.getOrDefault(path, PathState.EMPTY);
    DotSet base = DotSet.ofDots(state.live().stream().map(LiveRecord::dot).toList());
    Item item = random.nextInt(4) == 0 ? null : new Item.Symlink("target");
    return Samples.sealRecord(path, item, base, state, writer.knowledge, 0);
  }

  private static Writer mergeAll(List<CommittedSegment> segments) {
    Writer reader = new Writer();
    segments.forEach(reader::mergeSegment);
    return reader;
  }

  private List<CheckpointEntry> replayLog(Writer predecessor, DotSet vector, long windowBytes)
      throws IOException {
    Iterator<CheckpointEntry> initial = predecessor.listEntries().iterator();
    LogReplay replay =
        new LogReplay(
            scheduler,
            () ->
                CompletableFuture.completedFuture(
                    initial.hasNext() ? List.of(initial.next()) : List.of()),
            this::readSegments,
            vector.computeDifference(predecessor.knowledge),
            vector,
            windowBytes);
    List<CheckpointEntry> entries = new ArrayList<>();
    world.awaitResult(
        AsyncLoop.repeatStep(scheduler, () -> replay.readEntries().thenApply(entries::addAll)));
    entries.removeIf(entry -> entry.state().equals(PathState.EMPTY));
    return entries;
  }

  private CompletableFuture<DotSet> readSegments(DotSet dots, Consumer<CommittedSegment> consumer) {
    requestCount++;
    Collections.shuffle(log, random);
    DotSet missing = dots;
    for (CommittedSegment committed : log) {
      if (dots.containsAll(committed.segment().getDots())) {
        readCount++;
        consumer.accept(committed);
        missing = missing.computeDifference(committed.segment().getDots());
      }
    }
    return CompletableFuture.completedFuture(missing);
  }
}
