package no.flette.grid.checkpoint;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;

/** The servers' log of one folder, addressed by dots. Confined to the event loop. */
public interface SegmentSource {
  /**
   * Passes each verified segment that lies within {@code dots} to {@code consumer}, once and in any
   * order.
   *
   * @return those of {@code dots} whose segments were not found or not readable
   */
  CompletableFuture<DotSet> readSegments(DotSet dots, Consumer<CommittedSegment> consumer);
}
