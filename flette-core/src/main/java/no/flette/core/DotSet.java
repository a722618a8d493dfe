package no.flette.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An immutable, exact set of dots: a version vector with gaps. */
public final class DotSet {
  public static final DotSet EMPTY = new DotSet(new long[0]);

  /** The counters {@code first} to {@code last}, inclusive, of one replica. */
  public record Interval(long replicaId, long first, long last) {}

  private static final int STRIDE = 3;

  // Triples of replica ID, first and last counter; sorted, disjoint and not adjacent.
  private final long[] triples;

  private DotSet(long[] triples) {
    this.triples = triples;
  }

  public static DotSet of(Dot dot) {
    return ofRange(dot.replicaId(), dot.counter(), dot.counter());
  }

  public static DotSet ofDots(Collection<Dot> dots) {
    return ofIntervals(
        dots.stream()
            .map(dot -> new Interval(dot.replicaId(), dot.counter(), dot.counter()))
            .toList());
  }

  public static DotSet ofRange(long replicaId, long first, long last) {
    Builder builder = new Builder(STRIDE);
    builder.appendInterval(replicaId, first, last);
    return builder.build();
  }

  /** Returns the union of {@code intervals}, which may overlap and have any order. */
  public static DotSet ofIntervals(Collection<Interval> intervals) {
    Builder builder = new Builder(intervals.size() * STRIDE);
    intervals.stream()
        .sorted(Comparator.comparingLong(Interval::replicaId).thenComparingLong(Interval::first))
        .forEachOrdered(interval ->
            builder.appendInterval(interval.replicaId(), interval.first(), interval.last()));
    return builder.build();
  }

  public boolean isEmpty() {
    return triples.length == 0;
  }

  public int countIntervals() {
    return triples.length / STRIDE;
  }

  /** Returns the number of dots, or {@link Long#MAX_VALUE} if there are more. */
  public long countDots() {
    long count = 0;
    for (int i = 0; i < triples.length; i += STRIDE) {
      count += Math.min(triples[i + 2] - triples[i + 1] + 1, Long.MAX_VALUE - count);
    }
    return count;
  }

  public boolean containsDot(Dot dot) {
    return findIntervalIndex(dot) >= 0;
  }

  /** Returns the index in {@link #listIntervals} of the interval with {@code dot}, or -1. */
  public int findIntervalIndex(Dot dot) {
    int index = findFirstNotBefore(dot.replicaId(), dot.counter());
    return index < triples.length
            && triples[index] == dot.replicaId()
            && triples[index + 1] <= dot.counter()
        ? index / STRIDE
        : -1;
  }

  public Interval getInterval(int index) {
    int start = index * STRIDE;
    return new Interval(triples[start], triples[start + 1], triples[start + 2]);
  }

  public boolean containsAll(DotSet other) {
    return other.computeDifference(this).isEmpty();
  }

  public DotSet computeUnion(DotSet other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    long[] left = triples;
    long[] right = other.triples;
    Builder builder = new Builder(left.length + right.length);
    for (int i = 0, j = 0; i < left.length || j < right.length; ) {
      if (j == right.length
          || (i < left.length
              && (left[i] != right[j] ? left[i] < right[j] : left[i + 1] < right[j + 1]))) {
        builder.appendInterval(left[i], left[i + 1], left[i + 2]);
        i += STRIDE;
      } else {
        builder.appendInterval(right[j], right[j + 1], right[j + 2]);
        j += STRIDE;
      }
    }
    return builder.build();
  }

  /** Returns the dots not in {@code other}, in time logarithmic in the size of {@code other}. */
  public DotSet computeDifference(DotSet other) {
    if (isEmpty() || other.isEmpty()) {
      return this;
    }
    long[] removed = other.triples;
    Builder builder = new Builder(STRIDE);
    int start = 0;
    for (int i = 0; i < triples.length; i += STRIDE) {
      long replicaId = triples[i];
      long next = triples[i + 1];
      long last = triples[i + 2];
      start = other.advanceToFirstNotBefore(start, replicaId, next);
      for (int j = start;
          j < removed.length && removed[j] == replicaId && removed[j + 1] <= last;
          j += STRIDE) {
        builder.appendInterval(replicaId, next, removed[j + 1] - 1);
        next = removed[j + 2] + 1;
      }
      builder.appendInterval(replicaId, next, last);
    }
    return builder.build();
  }

  public DotSet intersect(DotSet other) {
    return computeDifference(computeDifference(other));
  }

  /** Returns the dots of one replica. */
  public DotSet restrictTo(long replicaId) {
    int start = findFirstNotBefore(replicaId, 0);
    int end = start;
    while (end < triples.length && triples[end] == replicaId) {
      end += STRIDE;
    }
    return new DotSet(Arrays.copyOfRange(triples, start, end));
  }

  /** Returns the maximal intervals, ordered by replica ID and counter. */
  public List<Interval> listIntervals() {
    List<Interval> intervals = new ArrayList<>(triples.length / STRIDE);
    for (int i = 0; i < triples.length; i += STRIDE) {
      intervals.add(new Interval(triples[i], triples[i + 1], triples[i + 2]));
    }
    return intervals;
  }

  /**
   * Equals {@link #findFirstNotBefore} if the result is at least {@code start}. Tries the next two
   * intervals first, so that a pass over a set with the same replicas takes linear time.
   */
  private int advanceToFirstNotBefore(int start, long replicaId, long counter) {
    for (int index = start; index <= start + STRIDE; index += STRIDE) {
      if (index == triples.length || !endsBefore(index, replicaId, counter)) {
        return index;
      }
    }
    return findFirstNotBefore(replicaId, counter);
  }

  private boolean endsBefore(int index, long replicaId, long counter) {
    return triples[index] != replicaId ? triples[index] < replicaId : triples[index + 2] < counter;
  }

  /** Returns the array index of the first interval that does not end before the given dot. */
  private int findFirstNotBefore(long replicaId, long counter) {
    int low = 0;
    int high = triples.length / STRIDE;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (endsBefore(middle * STRIDE, replicaId, counter)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * STRIDE;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DotSet set && Arrays.equals(triples, set.triples);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(triples);
  }

  @Override
  public String toString() {
    return listIntervals().stream()
        .map(interval -> new Dot(interval.replicaId(), interval.first()) + ".." + interval.last())
        .collect(Collectors.joining(", ", "{", "}"));
  }

  /** Coalesces intervals that arrive in order of replica ID and first counter. */
  private static final class Builder {
    private long[] triples;
    private int length;

    Builder(int capacity) {
      triples = new long[capacity];
    }

    void appendInterval(long replicaId, long first, long last) {
      if (first > last) {
        return;
      }
      if (length > 0 && triples[length - STRIDE] == replicaId && first - 1 <= triples[length - 1]) {
        triples[length - 1] = Math.max(triples[length - 1], last);
        return;
      }
      if (length == triples.length) {
        triples = Arrays.copyOf(triples, length * 2);
      }
      triples[length++] = replicaId;
      triples[length++] = first;
      triples[length++] = last;
    }

    DotSet build() {
      return length == 0 ? EMPTY : new DotSet(Arrays.copyOf(triples, length));
    }
  }
}
