package no.flette.core;

import static no.flette.core.SmallLists.hasMatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The causal state of the nodes that have one home path.
 *
 * @param live the records that nothing has replaced, in dot order
 * @param pending dots that are replaced at this path but have not arrived
 */
public record PathState(List<LiveRecord> live, DotSet pending) {
  public static final PathState EMPTY = new PathState(List.of(), DotSet.EMPTY);

  public boolean isLive(Dot dot) {
    return hasMatch(live, record -> record.dot().equals(dot));
  }

  /**
   * Returns whether {@code dot}, a record of this home path, is known to be replaced. That never
   * reverts.
   */
  public boolean isDead(Dot dot, DotSet knowledge) {
    return (pending.containsDot(dot) || knowledge.containsDot(dot)) && !isLive(dot);
  }

  /**
   * Returns this state after the queued {@code operation} of the device {@code author}. The result
   * is only for the projection, and not for a merge, a seal or a checkpoint.
   */
  public PathState applyOperation(NodeOperation operation, String author) {
    List<LiveRecord> records = new ArrayList<>(live);
    records.removeIf(record -> operation.base().containsDot(record.dot()));
    if (operation.change().canBeLive()) {
      records.add(operation.toLiveRecord(author));
      records.sort(Comparator.comparing(LiveRecord::dot));
    }
    return new PathState(List.copyOf(records), pending.computeUnion(operation.base()));
  }
}
