package no.flette.core;

import org.jspecify.annotations.Nullable;

/**
 * A node with its resolved link and parent: the input of {@link PathProjector}.
 *
 * @param parent null for a child of the root
 * @param isDerived whether no record of the node has this location: it is implied or displaced
 */
public record PlacedNode(NodeState state, Link link, @Nullable FileId parent, boolean isDerived) {
  /** {@code parent} is the result of {@link ParentResolver}. */
  public static PlacedNode of(NodeState state, NodePosition position, @Nullable FileId parent) {
    return new PlacedNode(
        state,
        position.getLink(parent),
        parent,
        position.isImplied() || position.isDisplacedTo(parent));
  }
}
