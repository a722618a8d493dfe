package no.flette.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives each node a parent, such that no cycle remains. The node with the lowest link of a cycle is
 * displaced to the next ancestor in its chain.
 *
 * <p>A query reads only the node's ancestors. Cycles are disjoint, and breaking one leaves the
 * others intact, so the results do not depend on the order of the queries. An instance is valid
 * until a position changes.
 */
public final class ParentResolver {
  private final Function<FileId, @Nullable NodePosition> findPosition;
  private final Map<FileId, Optional<NodePosition>> positions = new HashMap<>();

  /** For each visited node, the prefix of its chain whose parent is the current candidate. */
  private final Map<FileId, Chain> cursors = new HashMap<>();

  /** {@code findPosition} returns null for a node that is neither enabled nor implied. */
  public ParentResolver(Function<FileId, @Nullable NodePosition> findPosition) {
    this.findPosition = findPosition;
  }

  /** Returns the current links of {@code node}, which must have a position, and its ancestors. */
  public Chain resolveChain(FileId node) {
    Chain chain = null;
    for (FileId member : listAncestry(node).reversed()) {
      chain = new Chain(chain, getPosition(member).getLink(chain == null ? null : chain.getNode()));
    }
    return Objects.requireNonNull(chain);
  }

  /** Returns {@code start} and its ancestors, nearest first. */
  private List<FileId> listAncestry(FileId start) {
    List<FileId> visited = new ArrayList<>();
    FileId node = start;
    while (node != null) {
      int index = visited.indexOf(node);
      if (index >= 0) {
        List<FileId> cycle = visited.subList(index, visited.size());
        FileId lowest =
            Collections.min(
                cycle, Comparator.comparing(id -> getPosition(id).chain().link(), Link.ORDER));
        cursors.computeIfPresent(lowest, (_, cursor) -> cursor.parent());
        cycle.clear();
      }
      visited.add(node);
      node = findCandidate(node);
    }
    return visited;
  }

  private @Nullable FileId findCandidate(FileId node) {
    Chain cursor = cursors.getOrDefault(node, getPosition(node).chain());
    while (cursor.parent() != null && lookUpPosition(cursor.parent().getNode()).isEmpty()) {
      cursor = cursor.parent();
    }
    cursors.put(node, cursor);
    return cursor.getParentNode();
  }

  private NodePosition getPosition(FileId node) {
    return lookUpPosition(node)
        .orElseThrow(() -> new IllegalArgumentException("node has no position: " + node));
  }

  private Optional<NodePosition> lookUpPosition(FileId node) {
    return positions.computeIfAbsent(node, id -> Optional.ofNullable(findPosition.apply(id)));
  }
}
