package no.flette.grid.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.NodeState;
import no.flette.core.ServerSet;
import no.flette.core.TreeProjection;

/**
 * Projects the states of some home paths.
 *
 * <p>The search for an ancestor's records would return its whole subtree. So an ancestor with
 * another home path gets the highest link that the added chains have for it. That includes its
 * renames, since each of those wrote a KEEP for every descendant.
 */
final class PartialTree {
  private final Map<FileId, Chain> chainsByAncestor = new HashMap<>();

  /** Adds the ancestors in {@code chain}, whose record may be live or replaced. */
  void addAncestors(Chain chain) {
    for (Chain ancestor = chain.parent(); ancestor != null; ancestor = ancestor.parent()) {
      chainsByAncestor.merge(
          ancestor.getNode(),
          ancestor,
          BinaryOperator.maxBy(Comparator.comparing(Chain::link, Link.MOVE_ORDER)));
    }
  }

  /**
   * Returns the tree of {@code nodes}.
   *
   * @param isRead whether {@code nodes} has all live records of a node
   */
  TreeProjection projectNodes(List<NodeState> nodes, Predicate<FileId> isRead) {
    List<NodeState> allNodes = new ArrayList<>(nodes);
    Change save = new Change.Save(new Item.Directory(), 0);
    Set<FileId> ancestors = new HashSet<>();
    nodes.forEach(
        node -> node.records().forEach(record -> collectAncestors(record.chain(), ancestors)));
    chainsByAncestor.forEach((id, chain) -> {
      if (!isRead.test(id) && ancestors.contains(id)) {
        LiveRecord record = new LiveRecord(Dot.ofSequence(0), "", 0, ServerSet.EMPTY, chain, save);
        allNodes.add(new NodeState(id, List.of(record), DotSet.EMPTY));
      }
    });
    return new TreeProjection(allNodes);
  }

  /** A directory that only replaced records name may be deleted, and must not restrict its path. */
  private void collectAncestors(Chain chain, Set<FileId> ancestors) {
    for (Chain ancestor = chain.parent(); ancestor != null; ancestor = ancestor.parent()) {
      if (ancestors.add(ancestor.getNode())) {
        collectAncestors(chainsByAncestor.getOrDefault(ancestor.getNode(), ancestor), ancestors);
      }
    }
  }
}
