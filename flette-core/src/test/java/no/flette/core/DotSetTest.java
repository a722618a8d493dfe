package no.flette.core;

import static no.flette.core.Fixtures.expandDots;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** Compares {@link DotSet} with a set that stores each dot. */
class DotSetTest {
  @Provide
  Arbitrary<Dot> provideDot() {
    return Combinators.combine(
            Arbitraries.of(Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE),
            Arbitraries.longs().between(1, 16))
        .as(Dot::new);
  }

  @Provide
  Arbitrary<Set<Dot>> provideDots() {
    return provideDot().list().ofMaxSize(80).map(TreeSet::new);
  }

  @Provide
  Arbitrary<List<DotSet.Interval>> provideIntervals() {
    return Combinators.combine(provideDot(), Arbitraries.integers().between(-1, 6))
        .as((dot, extra) ->
            new DotSet.Interval(dot.replicaId(), dot.counter(), dot.counter() + extra))
        .list()
        .ofMaxSize(12);
  }

  @Property
  void containsExactlyItsDots(
      @ForAll("provideDots") Set<Dot> dots, @ForAll("provideDot") Dot probe) {
    DotSet set = DotSet.ofDots(dots);
    assertRepresents(set, dots);
    assertThat(set.containsDot(probe)).isEqualTo(dots.contains(probe));
    assertThat(set.isEmpty()).isEqualTo(dots.isEmpty());
  }

  @Property
  void computesUnion(@ForAll("provideDots") Set<Dot> left, @ForAll("provideDots") Set<Dot> right) {
    Set<Dot> expected = new TreeSet<>(left);
    expected.addAll(right);
    assertRepresents(DotSet.ofDots(left).computeUnion(DotSet.ofDots(right)), expected);
  }

  @Property
  void computesDifference(
      @ForAll("provideDots") Set<Dot> left, @ForAll("provideDots") Set<Dot> right) {
    Set<Dot> expected = new TreeSet<>(left);
    expected.removeAll(right);
    assertRepresents(DotSet.ofDots(left).computeDifference(DotSet.ofDots(right)), expected);
    assertThat(DotSet.ofDots(right).containsAll(DotSet.ofDots(left))).isEqualTo(expected.isEmpty());
  }

  @Property
  void restrictsToReplica(@ForAll("provideDots") Set<Dot> dots, @ForAll("provideDot") Dot probe) {
    Set<Dot> expected = new TreeSet<>(dots);
    expected.removeIf(dot -> dot.replicaId() != probe.replicaId());
    assertRepresents(DotSet.ofDots(dots).restrictTo(probe.replicaId()), expected);
  }

  @Property
  void coalescesOverlappingAndEmptyIntervals(
      @ForAll("provideIntervals") List<DotSet.Interval> intervals) {
    List<Dot> expected = new ArrayList<>();
    for (DotSet.Interval interval : intervals) {
      for (long counter = interval.first(); counter <= interval.last(); counter++) {
        expected.add(new Dot(interval.replicaId(), counter));
      }
    }
    assertRepresents(DotSet.ofIntervals(intervals), new TreeSet<>(expected));
  }

  /** Also checks the canonical form, on which equals() and the encoded size depend. */
  private static void assertRepresents(DotSet actual, Set<Dot> expected) {
    assertThat(expandDots(actual)).isEqualTo(expected);
    long expectedIntervalCount =
        expected.stream()
            .filter(dot -> !expected.contains(new Dot(dot.replicaId(), dot.counter() - 1)))
            .count();
    assertThat(actual.listIntervals()).hasSize((int) expectedIntervalCount);
    assertThat(actual)
        .isEqualTo(DotSet.ofDots(expected))
        .hasSameHashCodeAs(DotSet.ofDots(expected));
  }
}
