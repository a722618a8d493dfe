package no.flette.device.index.rows;

import java.util.List;
import no.flette.core.DotSet;
import no.flette.core.LiveRecord;

/**
 * The net effect of one node's unsealed operations.
 *
 * @param records those of their records that {@code replacedDots} lacks
 * @param replacedDots the union of their bases
 */
public record QueuedState(List<LiveRecord> records, DotSet replacedDots) {
  public static final QueuedState NONE = new QueuedState(List.of(), DotSet.EMPTY);

  public boolean isEmpty() {
    return records.isEmpty() && replacedDots.isEmpty();
  }
}
