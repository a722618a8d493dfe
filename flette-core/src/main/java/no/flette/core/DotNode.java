package no.flette.core;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * A node of the trie behind a {@link DotSet}, keyed by the leading bits of the replica ID. The
 * shape depends only on the dots, and subtrees are interned. Similar sets therefore share most of
 * their memory however they were built, and an operation visits only the subtrees that differ.
 */
abstract sealed class DotNode permits DotLeaf, DotBranch {
  private static final Map<DotNode, WeakReference<DotNode>> INTERNED_NODES = new WeakHashMap<>();

  // A stale read of false only repeats the lookup.
  private boolean isInterned;

  abstract int countIntervals();

  /** Saturates at {@link Long#MAX_VALUE}. */
  abstract long countDots();

  /** Returns the dots whose replica ID has {@code digit} at {@code depth}, this node's depth. */
  abstract DotNode getChild(int depth, int digit);

  final boolean isEmpty() {
    return countIntervals() == 0;
  }

  /** Returns the one shared instance that equals this node. */
  final DotNode internNode() {
    if (isInterned) {
      return this;
    }
    synchronized (INTERNED_NODES) {
      WeakReference<DotNode> reference = INTERNED_NODES.get(this);
      DotNode existing = reference == null ? null : reference.get();
      if (existing != null) {
        return existing;
      }
      INTERNED_NODES.put(this, new WeakReference<>(this));
      isInterned = true;
      return this;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal subtrees are identical.
  final DotNode computeUnion(DotNode other, int depth) {
    if (this == other || isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    if (this instanceof DotLeaf left && other instanceof DotLeaf right) {
      return DotBranch.splitLeaf(left.addIntervals(right), depth);
    }
    return DotBranch.joinChildren(
        digit -> getChild(depth, digit).computeUnion(other.getChild(depth, digit), depth + 1));
  }

  @SuppressWarnings("ReferenceEquality") // Equal subtrees are identical.
  final DotNode computeDifference(DotNode other, int depth) {
    if (this == other || isEmpty() || other.isEmpty()) {
      return other.isEmpty() ? this : DotLeaf.EMPTY;
    }
    if (this instanceof DotLeaf left && other instanceof DotLeaf right) {
      return DotBranch.splitLeaf(left.removeIntervals(right), depth);
    }
    return DotBranch.joinChildren(
        digit -> getChild(depth, digit).computeDifference(other.getChild(depth, digit), depth + 1));
  }
}
