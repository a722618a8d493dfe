package no.flette.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The winning link of a node, before {@link ParentResolver} breaks cycles.
 *
 * @param chain has the highest link. Only its last link and the IDs of its ancestors are current.
 * @param modes the highest mode counts
 * @param distance 0 if the node has an enabled record. Otherwise the node is an implied directory,
 *     and this is the number of levels to its nearest descendant that has one.
 * @param parentChains what this node states about its parent, in case that is implied
 */
public record NodePosition(Chain chain, ModeCounts modes, int distance, List<Chain> parentChains) {
  /** Returns the position that the records of {@code node} give it; null if none is enabled. */
  public static @Nullable NodePosition ofRecords(NodeState node) {
    List<Chain> enabled = new ArrayList<>(1);
    List<Chain> all = new ArrayList<>(1);
    for (LiveRecord record : node.records()) {
      all.add(record.chain());
      if (node.isEnabled(record) || record.change() instanceof Change.Location) {
        enabled.add(record.chain());
      }
    }
    return node.hasEnabledRecord() ? selectPosition(node, enabled, all, 0) : null;
  }

  /**
   * Returns the position of {@code node}, which has no enabled record; null if nothing implies it.
   *
   * @param children includes the positions whose {@link #parentChains} name {@code node}
   */
  public static @Nullable NodePosition ofChildren(NodeState node, Iterable<NodePosition> children) {
    int minDistance = Integer.MAX_VALUE;
    Set<Chain> nearest = new LinkedHashSet<>();
    for (NodePosition child : children) {
      for (Chain chain : child.parentChains) {
        if (chain.getNode().equals(node.id()) && child.distance <= minDistance) {
          if (child.distance < minDistance) {
            nearest.clear();
            minDistance = child.distance;
          }
          nearest.add(chain);
        }
      }
    }
    return nearest.isEmpty() ? null : ofImplied(node, nearest, minDistance + 1);
  }

  /** Like {@link #ofChildren}, given the {@code chains} of {@code node} in its nearest children. */
  public static NodePosition ofImplied(NodeState node, Collection<Chain> chains, int distance) {
    return selectPosition(node, chains, chains, distance);
  }

  /** Returns the link that a node's own records give it; null if it is hidden or implied. */
  public static @Nullable Link findOwnLink(@Nullable NodePosition position) {
    return position == null || position.isImplied() ? null : position.chain.link();
  }

  public boolean isImplied() {
    return distance > 0;
  }

  boolean isDisplacedTo(@Nullable FileId parent) {
    return !Objects.equals(parent, chain.getParentNode());
  }

  /** Returns the node's link below its resolved {@code parent}. */
  Link getLink(@Nullable FileId parent) {
    Link link = chain.link().withModes(modes);
    return isDisplacedTo(parent) ? link.applyDisplacement() : link;
  }

  private static NodePosition selectPosition(
      NodeState node, Collection<Chain> candidates, Collection<Chain> allChains, int distance) {
    Chain winner = Collections.max(candidates, Chain.ORDER);
    ModeCounts modes =
        node.getOwnModes().mergeCounts(new ModeCounts(0, node.hasOwnerOnlySource() ? 1 : 0, 0));
    for (Chain chain : candidates) {
      modes = modes.mergeCounts(chain.link().modes());
    }
    List<Chain> parentChains = new ArrayList<>(1);
    for (Chain chain : allChains) {
      if (chain.parent() != null
          && Link.MOVE_ORDER.compare(chain.link(), winner.link()) == 0
          && !parentChains.contains(chain.parent())) {
        parentChains.add(chain.parent());
      }
    }
    parentChains.sort(Chain.ORDER);
    return new NodePosition(
        winner.withLink(winner.link().withSources(node.listSources())),
        modes,
        distance,
        List.copyOf(parentChains));
  }
}
