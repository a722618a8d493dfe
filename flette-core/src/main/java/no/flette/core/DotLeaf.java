package no.flette.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Packed intervals of dots: sorted, disjoint and not adjacent. */
final class DotLeaf extends DotNode {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final DotLeaf EMPTY = new DotLeaf(new byte[0], 0, 0);

  // Per interval: the first counter minus 1 and the last counter, each in the fewest bytes that
  // suit all intervals, then the replica ID. The ID is last, so every field can be read as a word.
  private final byte[] rows;
  private final byte firstBytes;
  private final byte lastBytes;
  private final int intervalCount;

  private DotLeaf(byte[] rows, int firstBytes, int lastBytes) {
    this.rows = rows;
    this.firstBytes = (byte) firstBytes;
    this.lastBytes = (byte) lastBytes;
    this.intervalCount = rows.length / (firstBytes + lastBytes + Long.BYTES);
  }

  @Override
  int countIntervals() {
    return intervalCount;
  }

  @Override
  long countDots() {
    long count = 0;
    for (int index = 0; index < intervalCount; index++) {
      count += Math.min(getLast(index) - getFirst(index) + 1, Long.MAX_VALUE - count);
    }
    return count;
  }

  @Override
  DotLeaf getChild(int depth, int digit) {
    return sliceIntervals(
        findFirstIndex(index -> DotBranch.getDigit(getReplicaId(index), depth) >= digit),
        findFirstIndex(index -> DotBranch.getDigit(getReplicaId(index), depth) > digit));
  }

  boolean hasOneReplica() {
    return getReplicaId(0) == getReplicaId(intervalCount - 1);
  }

  DotSet.Interval getInterval(int index) {
    return new DotSet.Interval(getReplicaId(index), getFirst(index), getLast(index));
  }

  /** Returns -1 if no interval has {@code dot}. */
  int findIntervalIndex(Dot dot) {
    int index = findFirstNotBefore(dot.replicaId(), dot.counter());
    return index < intervalCount
            && getReplicaId(index) == dot.replicaId()
            && getFirst(index) <= dot.counter()
        ? index
        : -1;
  }

  DotLeaf restrictTo(long replicaId) {
    return sliceIntervals(
        findFirstIndex(index -> getReplicaId(index) >= replicaId),
        findFirstIndex(index -> getReplicaId(index) > replicaId));
  }

  DotLeaf addIntervals(DotLeaf other) {
    Builder builder = new Builder(intervalCount + other.intervalCount);
    for (int i = 0, j = 0; i < intervalCount || j < other.intervalCount; ) {
      if (j == other.intervalCount
          || (i < intervalCount
              && (getReplicaId(i) != other.getReplicaId(j)
                  ? getReplicaId(i) < other.getReplicaId(j)
                  : getFirst(i) < other.getFirst(j)))) {
        builder.copyInterval(this, i++);
      } else {
        builder.copyInterval(other, j++);
      }
    }
    return builder.buildLeaf();
  }

  DotLeaf removeIntervals(DotLeaf other) {
    Builder builder = new Builder(1);
    for (int i = 0; i < intervalCount; i++) {
      long replicaId = getReplicaId(i);
      long next = getFirst(i);
      long last = getLast(i);
      for (int j = other.findFirstNotBefore(replicaId, next);
          j < other.intervalCount
              && other.getReplicaId(j) == replicaId
              && other.getFirst(j) <= last;
          j++) {
        builder.appendInterval(replicaId, next, other.getFirst(j) - 1);
        next = other.getLast(j) + 1;
      }
      builder.appendInterval(replicaId, next, last);
    }
    return builder.buildLeaf();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DotLeaf leaf
        && firstBytes == leaf.firstBytes
        && lastBytes == leaf.lastBytes
        && Arrays.equals(rows, leaf.rows);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(rows);
  }

  private DotLeaf sliceIntervals(int start, int end) {
    if (end == start || end - start == intervalCount) {
      return end == start ? EMPTY : this;
    }
    Builder builder = new Builder(end - start);
    for (int index = start; index < end; index++) {
      builder.copyInterval(this, index);
    }
    return builder.buildLeaf();
  }

  /** Returns the index of the first interval that does not end before the given dot. */
  private int findFirstNotBefore(long replicaId, long counter) {
    return findFirstIndex(index -> {
      long id = getReplicaId(index);
      return id != replicaId ? id > replicaId : getLast(index) >= counter;
    });
  }

  /** Returns the interval count if no index passes the monotonic {@code condition}. */
  private int findFirstIndex(IntPredicate condition) {
    int low = 0;
    int high = intervalCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private long getFirst(int index) {
    return readField(index, 0, firstBytes) + 1;
  }

  private long getLast(int index) {
    return readField(index, firstBytes, lastBytes);
  }

  private long getReplicaId(int index) {
    return readField(index, firstBytes + lastBytes, Long.BYTES);
  }

  private long readField(int index, int offset, int byteCount) {
    long word = (long) WORDS.get(rows, index * (firstBytes + lastBytes + Long.BYTES) + offset);
    return byteCount == Long.BYTES ? word : word & ((1L << (byteCount * Byte.SIZE)) - 1);
  }

  /** Coalesces intervals that arrive in order of replica ID and first counter. */
  static final class Builder {
    private static final int STRIDE = 3;

    // Triples of replica ID, first and last counter.
    private long[] triples;
    private int length;

    Builder(int intervalCapacity) {
      triples = new long[intervalCapacity * STRIDE];
    }

    void copyInterval(DotLeaf leaf, int index) {
      appendInterval(leaf.getReplicaId(index), leaf.getFirst(index), leaf.getLast(index));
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

    DotLeaf buildLeaf() {
      if (length == 0) {
        return EMPTY;
      }
      long firstBits = 0;
      long lastBits = 0;
      for (int i = 0; i < length; i += STRIDE) {
        firstBits |= triples[i + 1] - 1;
        lastBits |= triples[i + 2];
      }
      int firstBytes = countSignificantBytes(firstBits);
      int lastBytes = countSignificantBytes(lastBits);
      int rowBytes = firstBytes + lastBytes + Long.BYTES;
      byte[] rows = new byte[length / STRIDE * rowBytes];
      for (int i = 0, offset = 0; i < length; i += STRIDE, offset += rowBytes) {
        WORDS.set(rows, offset, triples[i + 1] - 1);
        WORDS.set(rows, offset + firstBytes, triples[i + 2]);
        WORDS.set(rows, offset + firstBytes + lastBytes, triples[i]);
      }
      return new DotLeaf(rows, firstBytes, lastBytes);
    }

    private static int countSignificantBytes(long bits) {
      return Long.BYTES - Long.numberOfLeadingZeros(bits) / Byte.SIZE;
    }
  }
}
