package no.flette.core;

import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.mapList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, exact set of dots: a version vector with gaps. A union or difference takes time and
 * memory in proportion to the smaller operand or to the replicas in which the operands differ,
 * whichever is less, times the logarithm of the size.
 */
public final class DotSet {
  public static final DotSet EMPTY = new DotSet(DotLeaf.EMPTY);

  /** The counters {@code first} to {@code last}, inclusive, of one replica. */
  public record Interval(long replicaId, long first, long last) {}

  private static final Comparator<Interval> INTERVAL_ORDER =
      Comparator.comparingLong(Interval::replicaId).thenComparingLong(Interval::first);

  private final DotNode root;

  private DotSet(DotNode root) {
    this.root = root;
  }

  public static DotSet of(Dot dot) {
    return ofRange(dot.replicaId(), dot.counter(), dot.counter());
  }

  public static DotSet ofDots(Collection<Dot> dots) {
    if (dots.size() <= 1) {
      return dots.isEmpty() ? EMPTY : of(dots.iterator().next());
    }
    return ofIntervals(
        dots.stream()
            .map(dot -> new Interval(dot.replicaId(), dot.counter(), dot.counter()))
            .toList());
  }

  public static DotSet ofRange(long replicaId, long first, long last) {
    DotLeaf.Builder builder = new DotLeaf.Builder(1);
    builder.appendInterval(replicaId, first, last);
    return wrapNode(builder.buildLeaf());
  }

  /** Returns the union of {@code intervals}, which may overlap and have any order. */
  public static DotSet ofIntervals(Collection<Interval> intervals) {
    DotLeaf.Builder builder = new DotLeaf.Builder(intervals.size());
    List<Interval> sorted = new ArrayList<>(intervals);
    sorted.sort(INTERVAL_ORDER);
    for (Interval interval : sorted) {
      builder.appendInterval(interval.replicaId(), interval.first(), interval.last());
    }
    return wrapNode(DotBranch.splitLeaf(builder.buildLeaf(), 0));
  }

  public boolean isEmpty() {
    return root.isEmpty();
  }

  public int countIntervals() {
    return root.countIntervals();
  }

  /** Returns the number of dots, or {@link Long#MAX_VALUE} if there are more. */
  public long countDots() {
    return root.countDots();
  }

  public boolean containsDot(Dot dot) {
    return !isEmpty() && findLeaf(dot.replicaId()).findIntervalIndex(dot) >= 0;
  }

  /** Returns the index in {@link #listIntervals} of the interval with {@code dot}, or -1. */
  public int findIntervalIndex(Dot dot) {
    DotNode node = root;
    int precedingCount = 0;
    for (int depth = 0; node instanceof DotBranch; depth++) {
      int digit = DotBranch.getDigit(dot.replicaId(), depth);
      for (int lower = 0; lower < digit; lower++) {
        precedingCount += node.getChild(depth, lower).countIntervals();
      }
      node = node.getChild(depth, digit);
    }
    int index = ((DotLeaf) node).findIntervalIndex(dot);
    return index < 0 ? -1 : precedingCount + index;
  }

  public Interval getInterval(int index) {
    DotNode node = root;
    for (int depth = 0; node instanceof DotBranch; depth++) {
      int digit = 0;
      while (index >= node.getChild(depth, digit).countIntervals()) {
        index -= node.getChild(depth, digit++).countIntervals();
      }
      node = node.getChild(depth, digit);
    }
    return ((DotLeaf) node).getInterval(index);
  }

  public boolean containsAll(DotSet other) {
    return other.computeDifference(this).isEmpty();
  }

  public DotSet computeUnion(DotSet other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return wrapNode(root.computeUnion(other.root, 0));
  }

  /** Returns the dots that are not in {@code other}. */
  public DotSet computeDifference(DotSet other) {
    return isEmpty() || other.isEmpty() ? this : wrapNode(root.computeDifference(other.root, 0));
  }

  public DotSet intersect(DotSet other) {
    return computeDifference(computeDifference(other));
  }

  /** Returns the dots of one replica. */
  public DotSet restrictTo(long replicaId) {
    return wrapNode(findLeaf(replicaId).restrictTo(replicaId));
  }

  /** Returns each dot, so the set must be small. */
  public List<Dot> listDots() {
    List<Dot> dots = new ArrayList<>();
    for (Interval interval : listIntervals()) {
      LongStream.rangeClosed(interval.first(), interval.last())
          .forEach(counter -> dots.add(new Dot(interval.replicaId(), counter)));
    }
    return dots;
  }

  /** Returns this set with {@code mapping} applied to each provisional dot. */
  public DotSet mapProvisionalDots(UnaryOperator<Dot> mapping) {
    List<Dot> provisional =
        isEmpty() ? List.of() : filterList(restrictTo(0).listDots(), Dot::isProvisional);
    return provisional.isEmpty()
        ? this
        : computeDifference(ofDots(provisional))
            .computeUnion(ofDots(mapList(provisional, mapping)));
  }

  /** Returns the maximal intervals, ordered by replica ID and counter. */
  public List<Interval> listIntervals() {
    List<Interval> intervals = new ArrayList<>(countIntervals());
    collectIntervals(root, 0, intervals);
    return intervals;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DotSet set && root.equals(set.root);
  }

  @Override
  public int hashCode() {
    return root.hashCode();
  }

  @Override
  public String toString() {
    return listIntervals().stream()
        .map(interval -> new Dot(interval.replicaId(), interval.first()) + ".." + interval.last())
        .collect(Collectors.joining(", ", "{", "}"));
  }

  private static DotSet wrapNode(DotNode root) {
    return root.isEmpty() ? EMPTY : new DotSet(root);
  }

  private static void collectIntervals(DotNode node, int depth, List<Interval> intervals) {
    if (node instanceof DotLeaf leaf) {
      for (int index = 0; index < leaf.countIntervals(); index++) {
        intervals.add(leaf.getInterval(index));
      }
    } else {
      for (int digit = 0; digit < DotBranch.CHILD_COUNT; digit++) {
        collectIntervals(node.getChild(depth, digit), depth + 1, intervals);
      }
    }
  }

  private DotLeaf findLeaf(long replicaId) {
    DotNode node = root;
    for (int depth = 0; node instanceof DotBranch; depth++) {
      node = node.getChild(depth, DotBranch.getDigit(replicaId, depth));
    }
    return (DotLeaf) node;
  }
}
