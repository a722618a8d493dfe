package no.flette.core;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An inner node. It has several replicas, and more than {@link #MAX_LEAF_INTERVAL_COUNT}. */
final class DotBranch extends DotNode {
  private static final int MAX_LEAF_INTERVAL_COUNT = 64;
  private static final int DIGIT_BITS = 2;
  static final int CHILD_COUNT = 1 << DIGIT_BITS;

  private final DotNode[] children;
  private final int intervalCount;
  private final long dotCount;
  private final int hashCode;

  private DotBranch(DotNode[] children, int intervalCount) {
    long count = 0;
    for (int digit = 0; digit < CHILD_COUNT; digit++) {
      children[digit] = children[digit].internNode();
      count += Math.min(children[digit].countDots(), Long.MAX_VALUE - count);
    }
    this.children = children;
    this.intervalCount = intervalCount;
    this.dotCount = count;
    this.hashCode = Arrays.hashCode(children);
  }

  /** The digits order the replica IDs as signed numbers. */
  static int getDigit(long replicaId, int depth) {
    return (int)
        ((replicaId ^ Long.MIN_VALUE) << (depth * DIGIT_BITS) >>> (Long.SIZE - DIGIT_BITS));
  }

  /** Returns the canonical node at {@code depth} for a leaf of any size. */
  static DotNode splitLeaf(DotLeaf leaf, int depth) {
    return leaf.countIntervals() <= MAX_LEAF_INTERVAL_COUNT || leaf.hasOneReplica()
        ? leaf
        : joinChildren(digit -> splitLeaf(leaf.getChild(depth, digit), depth + 1));
  }

  /** Returns the canonical node for canonical children. */
  static DotNode joinChildren(IntFunction<DotNode> getChild) {
    DotNode[] children = new DotNode[CHILD_COUNT];
    DotNode largest = DotLeaf.EMPTY;
    int intervalCount = 0;
    for (int digit = 0; digit < CHILD_COUNT; digit++) {
      DotNode child = getChild.apply(digit);
      children[digit] = child;
      intervalCount += child.countIntervals();
      largest = child.countIntervals() > largest.countIntervals() ? child : largest;
    }
    if (largest instanceof DotLeaf && largest.countIntervals() == intervalCount) {
      return largest;
    }
    if (intervalCount > MAX_LEAF_INTERVAL_COUNT) {
      return new DotBranch(children, intervalCount);
    }
    DotLeaf.Builder builder = new DotLeaf.Builder(intervalCount);
    for (DotNode child : children) {
      for (int index = 0; index < child.countIntervals(); index++) {
        builder.copyInterval((DotLeaf) child, index);
      }
    }
    return builder.buildLeaf();
  }

  @Override
  int countIntervals() {
    return intervalCount;
  }

  @Override
  long countDots() {
    return dotCount;
  }

  @Override
  DotNode getChild(int depth, int digit) {
    return children[digit];
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DotBranch branch
        && hashCode == branch.hashCode
        && Arrays.equals(children, branch.children);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }
}
