package no.flette.device.queue;

import java.util.ArrayList;
import java.util.List;
import no.flette.core.BaseRecord;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.NodeOperation;
import no.flette.core.NodeView;
import no.flette.core.PathView;
import no.flette.core.Version;
import no.flette.device.index.rows.LocalFile;

/** Removes a withdrawn operation from the base of a local row. Pure. */
final class RevertedRows {
  private RevertedRows() {}

  /**
   * Returns {@code row} with the records that {@code withdrawn} has replaced. A row that showed its
   * version describes the file before that save, so that a read captures the file again.
   */
  static LocalFile revertRow(LocalFile row, QueueEntry withdrawn) {
    Dot dot = withdrawn.getOperation().getProvisionalDot();
    NodeView node = row.view().findNode(withdrawn.getNode());
    if (node == null || !node.getBase().containsDot(dot)) {
      return row;
    }
    NodeView reverted = revertNode(node, withdrawn);
    PathView view =
        reverted.records().isEmpty()
            ? row.view().withoutNode(node.getId())
            : row.view().withNode(reverted);
    LocalFile previous = withdrawn.getRow().previousRow();
    if (row.version() == null || !row.version().dot().equals(dot)) {
      return row.withView(view, row.version());
    } else if (previous == null
        || previous.isUnpublished()
        || withdrawn.findPreviousVersion() == null) {
      return row.withView(view, null).markUnpublished(view);
    }
    return row.withView(view, previous.version()).withSnapshot(previous.snapshot().markRacy());
  }

  private static NodeView revertNode(NodeView node, QueueEntry withdrawn) {
    NodeOperation operation = withdrawn.getOperation();
    DotSet ownDot = DotSet.of(operation.getProvisionalDot());
    List<Version> versions = new ArrayList<>(node.versions());
    List<BaseRecord> records = new ArrayList<>(node.records());
    versions.removeIf(version -> ownDot.containsDot(version.dot()));
    records.removeIf(record -> ownDot.containsDot(record.dot()));
    LocalFile previousRow = withdrawn.getRow().previousRow();
    NodeView previous = previousRow == null ? null : previousRow.view().findNode(node.getId());
    if (previous != null) {
      versions.addAll(previous.versions());
      records.addAll(previous.records());
    }
    // The next save or install replaces these records, so their kind does not matter.
    for (DotSet.Interval interval : operation.base().listIntervals()) {
      for (long counter = interval.first(); counter <= interval.last(); counter++) {
        records.add(BaseRecord.ofSave(new Dot(interval.replicaId(), counter)));
      }
    }
    return node.withContents(versions, records);
  }
}
