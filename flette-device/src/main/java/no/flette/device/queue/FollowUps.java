package no.flette.device.queue;

import java.util.ArrayList;
import java.util.List;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.NodeOperation;
import org.jspecify.annotations.Nullable;

/** The operations that complete one sealed operation. See {@link LegacyRaces}. */
final class FollowUps {
  private final long firstSequence;
  private final long timeMillis;
  private final List<NodeOperation> operations = new ArrayList<>();

  FollowUps(long firstSequence, long timeMillis) {
    this.firstSequence = firstSequence;
    this.timeMillis = timeMillis;
  }

  List<NodeOperation> listOperations() {
    return operations;
  }

  void addOperation(Chain chain, Change change, DotSet base) {
    addOperation(chain, change, base, null);
  }

  void addOperation(Chain chain, Change change, DotSet base, @Nullable String sourcePath) {
    long sequence = firstSequence + operations.size();
    DotSet predecessors = change instanceof Change.Remove ? base : DotSet.EMPTY;
    operations.add(
        new NodeOperation(sequence, timeMillis, chain, change, base, predecessors, sourcePath)
            .toEncodable());
  }
}
