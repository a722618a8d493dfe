package no.flette.device.queue;

import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.ModeCounts;
import no.flette.core.NodeOperation;
import no.flette.device.index.FolderIndex;
import no.flette.grid.history.LegacyHistory;
import org.jspecify.annotations.Nullable;

/**
 * Gives a race with a chmod its ordinary outcome if one side is in log format 2. There, a chmod is
 * a SAVE, and a file with a new extension names no source.
 */
record LegacyChmods(FolderIndex index) {
  private static final ModeCounts OWNER_ONLY = new ModeCounts(0, 1, 0);

  /** Returns whether the merged state shows that {@code operation} may be in such a race. */
  boolean needsHistory(NodeOperation operation) {
    return streamUnseenChmods(operation).findAny().isPresent()
        || (isRestriction(operation)
            && operation.getNode().hasCreationDot()
            && streamRecords(operation)
                .filter(record -> record.getNode().equals(operation.getNode()))
                .noneMatch(record -> record.change() instanceof Change.Save));
  }

  void addFollowUps(NodeOperation operation, LegacyHistory history, FollowUps followUps) {
    streamUnseenChmods(operation)
        .filter(chmod -> repeatsVersion(chmod, operation.base(), history))
        .forEach(chmod -> replaceChmod(operation, chmod, followUps));
    if (isRestriction(operation)) {
      history.listSuccessors(operation.getNode()).forEach(node -> restrictNode(node, followUps));
    }
  }

  static boolean isRestriction(NodeOperation operation) {
    return operation.change().equals(Change.Attribute.CHMOD)
        && operation.chain().link().modes().getPermissions().isOwnerOnly();
  }

  /** Makes {@code node} owner-only, unless its own flag has changed since its creation. */
  void restrictNode(FileId node, FollowUps followUps) {
    Chain chain = index.findChain(node);
    if (chain != null) {
      followUps.addOperation(mergeModes(chain, OWNER_ONLY), Change.Attribute.CHMOD, DotSet.EMPTY);
    }
  }

  /** Replaces the SAVE {@code chmod} by an ATTRIBUTE with its permissions. */
  private static void replaceChmod(NodeOperation operation, LiveRecord chmod, FollowUps followUps) {
    Chain chain = mergeModes(operation.chain(), chmod.chain().link().modes());
    followUps.addOperation(chain, Change.Attribute.CHMOD, DotSet.EMPTY);
    followUps.addOperation(
        chain,
        operation.change() instanceof Change.Remove ? operation.change() : new Change.Collect(),
        DotSet.of(chmod.dot()));
  }

  private static Chain mergeModes(Chain chain, ModeCounts modes) {
    Link link = chain.link();
    return chain.withLink(link.withModes(link.modes().mergeCounts(modes)));
  }

  private Stream<LiveRecord> streamUnseenChmods(NodeOperation operation) {
    FileId node = operation.getNode();
    return node.isLegacy()
            && (operation.change() instanceof Change.Remove || Operations.isFileSave(operation))
        ? streamRecords(operation)
            .filter(record -> node.isLegacyDirectory() || record.getNode().equals(node))
            .filter(record -> findRepeatedDot(record) != null)
            .filter(record -> !operation.base().containsDot(record.dot()))
        : Stream.empty();
  }

  private Stream<LiveRecord> streamRecords(NodeOperation operation) {
    return index.getHomeState(operation.getNode().homePath()).live().stream();
  }

  /** Returns whether only chmods lead from a version in {@code base} to {@code chmod}. */
  private static boolean repeatsVersion(LiveRecord chmod, DotSet base, LegacyHistory history) {
    DotSet visited = DotSet.EMPTY;
    Dot dot = findRepeatedDot(chmod);
    while (dot != null && !visited.containsDot(dot)) {
      visited = visited.computeUnion(DotSet.of(dot));
      LiveRecord save = history.findSave(dot);
      dot = save == null ? null : findRepeatedDot(save);
    }
    // Each chmod of a directory names its creation, and not the preceding chmod.
    return !visited.intersect(base).isEmpty()
        || (((Change.Save) chmod.change()).item() instanceof Item.Directory
            && base.listDots().stream()
                .map(history::findSave)
                .filter(Objects::nonNull)
                .anyMatch(save -> save.getNode().equals(chmod.getNode())));
  }

  /** Returns the version whose permissions {@code record} has changed, if it is an old chmod. */
  private static @Nullable Dot findRepeatedDot(LiveRecord record) {
    if (!(record.change() instanceof Change.Save save) || save.lineage() == null) {
      return null;
    }
    if (save.item() instanceof Item.Directory) {
      return save.lineage().originalDot() == null ? save.lineage().creationDot() : null;
    }
    KeptSave kept = save.lineage().keptSave();
    return kept == null || kept.isChoice() ? null : kept.replacedDot();
  }
}
