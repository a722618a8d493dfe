package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import no.flette.core.DotSet.Interval;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dot sets that need several levels of the trie. */
class LargeDotSetTest {
  private final RandomGenerator random = new SplittableRandom(1);

  /** A large {@code idShift} gives replica IDs with long common prefixes, of both signs. */
  @ParameterizedTest
  @CsvSource({"300, 0, 4, 0", "300, 56, 4, 254", "3, 0, 400, 0", "4, 62, 400, 4294967200"})
  void matchesASetOfDots(int replicaCount, int idShift, int counterCount, long counterOffset) {
    long[] replicaIds = random.longs(replicaCount).map(id -> id >> idShift).toArray();
    Set<Dot> expected = new TreeSet<>();
    DotSet actual = DotSet.EMPTY;
    for (int step = 0; step < 200; step++) {
      List<Dot> dots =
          Stream.generate(() ->
                  new Dot(
                      replicaIds[random.nextInt(replicaCount)],
                      counterOffset + 1 + random.nextInt(counterCount)))
              .limit(1 << random.nextInt(13))
              .toList();
      if (random.nextBoolean()) {
        expected.addAll(dots);
        actual = actual.computeUnion(DotSet.ofDots(dots));
      } else {
        dots.forEach(expected::remove);
        actual = actual.computeDifference(DotSet.ofDots(dots));
      }

      assertThat(Fixtures.expandDots(actual)).isEqualTo(expected);
      assertThat(actual.countDots()).isEqualTo(expected.size());
      assertThat(actual)
          .isEqualTo(DotSet.ofDots(expected))
          .hasSameHashCodeAs(DotSet.ofDots(expected));
      Dot probe = dots.getFirst();
      assertThat(actual.containsDot(probe)).isEqualTo(expected.contains(probe));
      assertThat(actual.findIntervalIndex(probe) >= 0).isEqualTo(expected.contains(probe));
      assertThat(actual.restrictTo(probe.replicaId()))
          .isEqualTo(
              DotSet.ofDots(
                  expected.stream().filter(dot -> dot.replicaId() == probe.replicaId()).toList()));
      assertIndexesIntervalsInOrder(actual);
    }
  }

  /** The operands are built separately, as a base vector and the knowledge are. */
  @Test
  void mergeDoesNotCopyTheVector() {
    int replicaCount = 200_000;
    int mergeCount = 100;
    List<Interval> intervals =
        random.longs(replicaCount).mapToObj(id -> new Interval(id, 1, 300)).toList();
    DotSet base = DotSet.ofIntervals(intervals);
    DotSet knowledge = DotSet.ofIntervals(intervals);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] missingCounts = new long[mergeCount];
    long maxAllocatedBytes = 0;
    // The first use of an operation loads classes, which must not count.
    assertThat(base.computeUnion(DotSet.ofRange(1, 1, 1)).computeDifference(knowledge).countDots())
        .isEqualTo(1);
    for (int index = 0; index < mergeCount; index++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      Interval interval = intervals.get(index);
      DotSet context = base.computeUnion(DotSet.ofRange(interval.replicaId(), 301, 302));
      knowledge = knowledge.computeUnion(DotSet.ofRange(interval.replicaId(), 301, 301));
      missingCounts[index] = context.computeDifference(knowledge).countDots();
      maxAllocatedBytes =
          Math.max(maxAllocatedBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
    }

    assertThat(missingCounts).containsOnly(1);
    // One copy would take 10 bytes per replica. Without escape analysis, the last merge takes 0.9.
    assertThat(maxAllocatedBytes).isLessThan(2L * replicaCount);
  }

  /** A segment's context refers to the intervals of its base vector by these indexes. */
  private static void assertIndexesIntervalsInOrder(DotSet set) {
    List<Interval> intervals = set.listIntervals();
    assertThat(intervals).extracting(Interval::replicaId).isSorted();
    for (int index = 0; index < intervals.size(); index++) {
      Interval interval = intervals.get(index);
      assertThat(set.getInterval(index)).isEqualTo(interval);
      assertThat(set.findIntervalIndex(new Dot(interval.replicaId(), interval.last())))
          .isEqualTo(index);
    }
  }
}
