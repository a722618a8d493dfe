package no.flette.grid.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Causality;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import org.junit.jupiter.api.Test;

/** Compares the two-pass computation with an ordinary merge, on random concurrent histories. */
class PointInTimeTest {
  private static final int SEGMENT_COUNT = 60;
  private static final int REPLICA_COUNT = 4;

  /** The state that a device gets by merging. */
  private static final class MergedState {
    final Map<String, PathState> statesByPath = new TreeMap<>();
    DotSet knowledge = DotSet.EMPTY;

    PathState getState(String path) {
      return statesByPath.getOrDefault(path, PathState.EMPTY);
    }

    void mergeSegment(CommittedSegment committed) {
      SegmentMerge merge = new SegmentMerge(committed, knowledge);
      String path = committed.segment().records().getFirst().path();
      statesByPath.put(path, merge.apply(0, getState(path)));
      knowledge = merge.getKnowledge();
    }
  }

  @Test
  void equalsTheMergeOfEarlierRecordsInAnyOrderAndPageSize() {
    for (int seed = 0; seed < 500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<CommittedSegment> log = generateLog(random);
      int time = random.nextInt(SEGMENT_COUNT);
      MergedState merged = new MergedState();
      log.subList(0, time + 1).forEach(merged::mergeSegment);
      Map<String, Set<Version>> expected = new TreeMap<>();
      merged.statesByPath.forEach((path, state) -> expected.put(path, Set.copyOf(state.live())));
      expected.values().removeIf(Set::isEmpty);

      LogSearch search = createSearch(log, random);
      Map<String, Set<Version>> actual = new TreeMap<>();
      for (String firstPath = ""; firstPath != null; ) {
        PointInTime.Page page =
            PointInTime.readPage(search, "", time, firstPath, random.nextInt(1, 6)).resultNow();
        page.versionsByPath().forEach((path, versions) -> actual.put(path, Set.copyOf(versions)));
        firstPath = page.nextPath();
      }

      assertThat(actual).as("seed %d", seed).isEqualTo(expected);
    }
  }

  private static LogSearch createSearch(List<CommittedSegment> log, SplittableRandom random) {
    return (_, visitor) -> {
      List<CommittedSegment> shuffled = new ArrayList<>(log);
      Collections.shuffle(shuffled, random);
      shuffled.stream()
          .filter(committed -> visitor.needsSegment(committed.segment().getDots()))
          .forEach(visitor::onSegment);
      return CompletableFuture.completedFuture(List.of());
    };
  }

  /** Each writer merges a random subset of the log, and replaces a random subset of what is live. */
  private static List<CommittedSegment> generateLog(SplittableRandom random) {
    List<MergedState> writers = new ArrayList<>();
    while (writers.size() < REPLICA_COUNT) {
      writers.add(new MergedState());
    }
    long[] counters = new long[REPLICA_COUNT];
    List<CommittedSegment> log = new ArrayList<>();
    for (int time = 0; time < SEGMENT_COUNT; time++) {
      int replica = random.nextInt(REPLICA_COUNT);
      MergedState writer = writers.get(replica);
      log.stream().filter(_ -> random.nextInt(3) == 0).forEach(writer::mergeSegment);
      String path = "file" + random.nextInt(4);
      PathState state = writer.getState(path);
      DotSet base =
          DotSet.ofDots(
              state.live().stream().map(Version::dot).filter(_ -> random.nextInt(4) > 0).toList());
      Item item = random.nextInt(4) == 0 ? null : new Item.Symlink("target" + time);
      LogRecord record = Causality.seal(path, item, base, state, writer.knowledge, time);
      Segment segment =
          new Segment(new Dot(replica, ++counters[replica]), writer.knowledge, List.of(record));
      log.add(new CommittedSegment(segment, "d" + replica, ServerSet.EMPTY));
      writer.mergeSegment(log.getLast());
    }
    return log;
  }
}
