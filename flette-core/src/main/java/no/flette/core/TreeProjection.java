package no.flette.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The whole tree of a merged state, computed in memory. The folder index applies the same per-node
 * and per-path functions incrementally.
 */
public final class TreeProjection {
  private final Map<FileId, NodeState> states = new HashMap<>();
  private final Map<FileId, NodePosition> positions = new HashMap<>();
  private final Map<FileId, Chain> chains = new HashMap<>();
  private final Map<String, List<PlacedNode>> nodesByPath = new TreeMap<>();

  public TreeProjection(Collection<NodeState> nodes) {
    List<NodePosition> enabled = new ArrayList<>();
    nodes.forEach(node -> states.put(node.id(), node));
    for (NodeState unresolved : nodes) {
      NodeState node = unresolved.resolveSources(source -> getState(source).isOwnerOnly());
      states.put(node.id(), node);
      NodePosition position = NodePosition.ofRecords(node);
      if (position != null) {
        positions.put(node.id(), position);
        enabled.add(position);
      }
    }
    List<NodePosition> level = enabled;
    while (!level.isEmpty()) {
      level = addImpliedParents(level);
    }
    ParentResolver resolver = new ParentResolver(positions::get);
    enabled.forEach(position -> placeNodes(resolver.resolveChain(position.chain().getNode())));
  }

  /** Projects {@code homeStates}, whose keys are home paths. */
  public static TreeProjection projectStates(Map<String, PathState> homeStates, DotSet knowledge) {
    Predicate<RecordId> isDead =
        id ->
            homeStates
                .getOrDefault(id.node().homePath(), PathState.EMPTY)
                .isDead(id.dot(), knowledge);
    return new TreeProjection(
        homeStates.values().stream()
            .flatMap(state -> NodeState.listNodes(state.live(), isDead).stream())
            .toList());
  }

  /** Returns the paths that have a node, parents first. */
  public List<String> listPaths() {
    return List.copyOf(nodesByPath.keySet());
  }

  public List<PlacedNode> listNodes(String path) {
    return nodesByPath.getOrDefault(path, List.of());
  }

  /** See {@link PathProjector#projectPath}. */
  public PathView getView(String path, DotSet departed) {
    return PathProjector.projectPath(
        listNodes(path),
        departed,
        record -> record.isRenameShown(id -> NodePosition.findOwnLink(positions.get(id))));
  }

  /** Returns the current chain of {@code node}, or null if it has no path. */
  public @Nullable Chain findChain(FileId node) {
    return chains.get(node);
  }

  /** Positions the parents of {@code children} that have no position, and returns the results. */
  private List<NodePosition> addImpliedParents(List<NodePosition> children) {
    Map<FileId, List<NodePosition>> childrenByParent = new LinkedHashMap<>();
    for (NodePosition child : children) {
      for (Chain parent : child.parentChains()) {
        if (!positions.containsKey(parent.getNode())) {
          childrenByParent.computeIfAbsent(parent.getNode(), _ -> new ArrayList<>()).add(child);
        }
      }
    }
    List<NodePosition> parents = new ArrayList<>();
    childrenByParent.forEach((id, ownChildren) -> {
      parents.add(Objects.requireNonNull(NodePosition.ofChildren(getState(id), ownChildren)));
      positions.put(id, parents.getLast());
    });
    return parents;
  }

  private void placeNodes(Chain resolved) {
    Chain chain = resolved;
    while (chain != null && chains.putIfAbsent(chain.getNode(), chain) == null) {
      NodePosition position = Objects.requireNonNull(positions.get(chain.getNode()));
      nodesByPath
          .computeIfAbsent(chain.getPath(), _ -> new ArrayList<>(1))
          .add(PlacedNode.of(getState(chain.getNode()), position, chain.getParentNode()));
      chain = chain.parent();
    }
  }

  private NodeState getState(FileId id) {
    return states.computeIfAbsent(id, NodeState::ofEmpty);
  }
}
