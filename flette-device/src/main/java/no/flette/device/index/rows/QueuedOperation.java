package no.flette.device.index.rows;

import java.util.List;
import no.flette.core.NodeOperation;
import no.flette.core.ServerSet;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * One row of the queue. It stays until the commit of its operation is acknowledged.
 *
 * @param unitSequence the first of the operations that are sealed in one segment with this one
 * @param dependencies earlier operations that it waits for, and that it does not name
 * @param spooled the copy of a SAVE's content
 * @param holders the servers that stored a SAVE's content; empty if none has
 * @param previousRow the local row that a SAVE has replaced. It returns if the SAVE is withdrawn.
 */
public record QueuedOperation(
    NodeOperation operation,
    long unitSequence,
    Lane lane,
    List<Long> dependencies,
    @Nullable SpooledFile spooled,
    ServerSet holders,
    @Nullable LocalFile previousRow) {

  public QueuedOperation withOperation(NodeOperation value) {
    return new QueuedOperation(
        value, unitSequence, lane, dependencies, spooled, holders, previousRow);
  }

  public QueuedOperation withSpooled(@Nullable SpooledFile value) {
    return new QueuedOperation(
        operation, unitSequence, lane, dependencies, value, holders, previousRow);
  }

  public QueuedOperation withHolders(ServerSet value) {
    return new QueuedOperation(
        operation, unitSequence, lane, dependencies, spooled, value, previousRow);
  }

  public QueuedOperation withPreviousRow(@Nullable LocalFile value) {
    return new QueuedOperation(
        operation, unitSequence, lane, dependencies, spooled, holders, value);
  }
}
