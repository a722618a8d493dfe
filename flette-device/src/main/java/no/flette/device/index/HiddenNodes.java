package no.flette.device.index;

import java.time.Duration;
import java.util.List;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.NodeState;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;

/**
 * Measures how long the nodes of {@code PathSet#HIDDEN_NODES} have been hidden. The row of a path
 * gets the dots of its hidden records, and the time at which those were first found.
 */
public final class HiddenNodes {
  private final FolderIndex index;
  private final KeyValueStore store;

  HiddenNodes(FolderIndex index, KeyValueStore store) {
    this.index = index;
    this.store = store;
  }

  /**
   * Returns the nodes of {@code homePath} that a call at least {@code minAge} ago found hidden with
   * the same records. Omits a node from which another may still inherit a restriction, and one
   * whose rename in log format 2 a returning device may still complete with a KEEP.
   */
  public List<NodeState> pollExpiredNodes(String homePath, long wallMillis, Duration minAge) {
    byte[] key = Table.HIDDEN_NODES.getKey(homePath);
    byte[] value = store.getValue(key);
    if (value == null) {
      return List.of();
    }
    List<NodeState> nodes =
        index.getEntry(homePath).nodes().stream()
            .filter(StoredNode::isCollectable)
            .map(StoredNode::state)
            .toList();
    DotSet dots = nodes.stream().map(NodeState::getDots).reduce(DotSet.EMPTY, DotSet::computeUnion);
    RowReader stored = new RowReader(value);
    if (value.length == 0
        || !RowCodec.parseRow(() -> VersionRows.readDots(stored)).containsAll(dots)) {
      RowWriter row = new RowWriter();
      VersionRows.writeDots(row, dots);
      row.writeSignedNumber(wallMillis);
      store.putValue(key, row.toBytes());
      index.getTransactions().markDirty();
      return List.of();
    }
    return wallMillis - RowCodec.parseRow(stored::readSignedNumber) < minAge.toMillis()
        ? List.of()
        : nodes.stream()
            .filter(node -> !hasShownDependent(node.id()) && !hasLegacyRename(node))
            .filter(node -> !hasUnexpiredClaim(node, wallMillis))
            .toList();
  }

  private boolean hasShownDependent(FileId source) {
    return index.listDependents(source).stream()
        .anyMatch(id -> index.getState(id).hasEnabledRecord());
  }

  private static boolean hasUnexpiredClaim(NodeState node, long wallMillis) {
    return node.records().stream()
        .anyMatch(record ->
            record.change() instanceof Change.Claim claim && claim.expiryMillis() > wallMillis);
  }

  private static boolean hasLegacyRename(NodeState node) {
    return node.records().stream()
        .anyMatch(record ->
            record.change() instanceof Change.Location move && !move.shownDots().isEmpty());
  }
}
