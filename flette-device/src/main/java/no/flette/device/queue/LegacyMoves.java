package no.flette.device.queue;

import java.util.HashMap;
import java.util.Map;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.LiveRecord;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;

/**
 * Lets a rename in log format 2 win against a concurrent delete on this device (P4). Such a rename
 * has no KEEP, so the entry survives only if the delete has no effect.
 */
final class LegacyMoves {
  private final FolderIndex index;
  private final EntryStore store;

  /** For the source of each rename that a delete has met, whether the user has deleted it. */
  private final Map<String, Boolean> isDeletedByPath = new HashMap<>();

  LegacyMoves(FolderIndex index, EntryStore store) {
    this.index = index;
    this.store = store;
  }

  /**
   * Returns whether a rename that is not merged yet could change the record of {@code operation}.
   */
  static boolean deletesOldNode(NodeOperation operation) {
    return operation.change() instanceof Change.Remove && operation.getNode().isLegacy();
  }

  /** Returns {@code operation} or, if it is a delete that loses, a COLLECT of nothing. */
  NodeOperation resolveOperation(NodeOperation operation) {
    if (!deletesOldNode(operation)
        || index.getHomeState(operation.getNode().homePath()).live().stream()
            .noneMatch(record -> losesToMove(operation, record))) {
      return operation;
    }
    isDeletedByPath.put(operation.chain().getPath(), true);
    return new NodeOperation(
        operation.sequence(),
        operation.timeMillis(),
        operation.chain(),
        new Change.Collect(),
        DotSet.EMPTY,
        DotSet.EMPTY,
        null);
  }

  /** The delete must include the renamed entry, and not only a file inside it. */
  private boolean losesToMove(NodeOperation delete, LiveRecord record) {
    String path = delete.chain().getPath();
    return record.change() instanceof Change.Location move
        && !delete.base().containsDot(record.dot())
        && !record.chain().getPath().equals(path)
        && !move.shownDots().intersect(delete.base()).isEmpty()
        && (move.depth() == 0
            || isDeletedByPath.computeIfAbsent(
                PathKeys.getAncestor(path, move.depth()), this::hasQueuedDelete));
  }

  private boolean hasQueuedDelete(String path) {
    return store.streamEntries(Change.Remove.class).anyMatch(entry -> entry.getPath().equals(path));
  }
}
