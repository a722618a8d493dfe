package no.flette.device.queue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Link;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.ServerSet;
import no.flette.device.index.rows.QueuedOperation;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Creates operations with consecutive sequence numbers, each in a unit of its own. */
final class QueueFixture {
  final Map<Long, Unit> unitsBySequence = new HashMap<>();

  /** Adds an operation at {@code path}. Equal {@code nodeName}s give the same node. */
  Unit addOperation(String nodeName, String path, Change change, @Nullable String sourcePath) {
    long sequence = unitsBySequence.size() + 1L;
    Chain chain =
        new Chain(
            Chain.ofLegacyDirectory(PathKeys.getParent(path)),
            Link.ofNewNode(getNode(nodeName), PathKeys.getName(path)));
    NodeOperation operation =
        new NodeOperation(sequence, 0, chain, change, DotSet.EMPTY, DotSet.EMPTY, sourcePath);
    Unit unit = new Unit(sequence, Lane.BULK, 0);
    QueuedOperation row =
        new QueuedOperation(operation, sequence, Lane.BULK, List.of(), null, ServerSet.EMPTY, null);
    unit.entries.add(new QueueEntry(unit, row, operation.getNode(), _ -> row));
    unitsBySequence.put(sequence, unit);
    return unit;
  }

  static FileId getNode(String nodeName) {
    return FileId.ofLegacyDirectory(nodeName);
  }
}
