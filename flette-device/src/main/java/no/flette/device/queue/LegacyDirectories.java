package no.flette.device.queue;

import java.util.List;
import java.util.Objects;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.NodeOperation;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.StoredNode;

/**
 * Applies a rename or a restriction to a directory that a concurrent move in log format 2 has given
 * another ID than the operation names.
 */
record LegacyDirectories(FolderIndex index, LegacyChmods chmods) {
  static boolean renamesOldDirectory(NodeOperation operation) {
    return operation.getNode().isLegacy()
        && operation.sourcePath() != null
        && operation.change() instanceof Change.Keep keep
        && keep.guard().isEmpty()
        && keep.version().item() instanceof Item.Directory;
  }

  void addFollowUps(NodeOperation operation, FollowUps followUps) {
    boolean isRename = renamesOldDirectory(operation);
    if (!isRename
        && !(operation.getNode().isLegacyDirectory() && LegacyChmods.isRestriction(operation))) {
      return;
    }
    for (StoredNode node : index.listHomeNodes(operation.getNode().homePath())) {
      for (LiveRecord move : node.state().records()) {
        // Only the winning location has a move count.
        if (node.isHidden()
            || !node.state().isDirectory()
            || !(move.change() instanceof Change.Location location)
            || move.chain().link().moveCount() == 0) {
          continue;
        }
        if (isRename) {
          Dot versionDot = ((Change.Keep) operation.change()).version().dot();
          if (location.shownDots().containsDot(versionDot)
              || node.state().getDots().containsDot(versionDot)) {
            mergeTargets(operation, move, location, followUps);
          }
        } else if (!index.getState(operation.getNode()).hasEnabledRecord()) {
          chmods.restrictNode(node.id(), followUps);
        }
      }
    }
  }

  /** Any new rename wins against an old one, so the nodes at the target of {@code move} follow. */
  private void mergeTargets(
      NodeOperation rename, LiveRecord move, Change.Location location, FollowUps followUps) {
    Chain renamed = Objects.requireNonNullElse(index.findChain(rename.getNode()), rename.chain());
    // The old move was that of an ancestor, and the rename has changed only the name.
    boolean followsAncestor =
        location.depth() > 0
            && PathKeys.getParent(renamed.getPath())
                .equals(PathKeys.getParent(Objects.requireNonNull(rename.sourcePath())));
    Chain target = followsAncestor ? move.chain().withLink(renamed.link()) : renamed;
    Chain alias = index.findChain(FileId.ofLegacyDirectory(move.chain().getPath()));
    for (Chain current : new Chain[] {renamed, index.findChain(move.getNode()), alias}) {
      if (current != null
          && followUps.listOperations().stream()
              .noneMatch(added -> added.getNode().equals(current.getNode()))) {
        moveNode(current, target, move, followUps);
      }
    }
  }

  private void moveNode(Chain current, Chain target, LiveRecord move, FollowUps followUps) {
    NodeView node = index.getEntry(current.getPath()).view().findNode(current.getNode());
    Chain parent = target.parent();
    if (node == null
        || (current.link().name().equals(target.link().name())
            && Objects.equals(current.getParentNode(), target.getParentNode()))
        || (parent != null && parent.findPrefix(node.getId()) != null)) {
      return;
    }
    Link link = node.link();
    followUps.addOperation(
        target.withLink(
            new Link(
                link.node(),
                target.link().name(),
                link.moveCount() + 1,
                target.link().moveId(),
                link.modes())),
        node.versions().isEmpty()
            ? new Change.Save(new Item.Directory(link.modes().getPermissions()), 0)
            : new Change.Keep(node.versions().getFirst(), List.of(), List.of(), DotSet.EMPTY),
        node.getId().equals(move.getNode()) ? DotSet.of(move.dot()) : DotSet.EMPTY,
        current.getPath());
  }
}
