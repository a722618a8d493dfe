package no.flette.grid.pool;

import no.flette.grid.Priority;
import no.flette.platform.Lane;

/**
 * A transfer's position in the queues of a device.
 *
 * @param rank orders the transfers of one priority, lowest first
 */
public record TransferOrder(Priority priority, long rank) {
  /** Smaller saves go first. Imports keep their order, in which packs were written. */
  public static TransferOrder of(Priority priority, long fileSize) {
    return new TransferOrder(priority, priority == Priority.IMPORT ? 0 : fileSize);
  }

  /** Returns the order of metadata, which precedes the content of its lane. */
  public static TransferOrder ofMetadata(Lane lane) {
    return new TransferOrder(Priority.of(lane, 0), -1);
  }

  public Lane getLane() {
    return priority.getLane();
  }
}
