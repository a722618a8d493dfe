package no.flette.device.publish;

import java.time.Duration;
import no.flette.core.DotSet;

/**
 * Chooses the size of a folder's bulk segments. Large ones amortize the Prepare round, which bounds
 * the speed of an import. Each is merged in one loop task that saves wait for, so segments are
 * small while anyone else changes the folder. See journal/bulk-throughput.md.
 */
final class SegmentSizer {
  static final int SMALL_CHANGE_COUNT = 512;

  /** A change has up to two records, so this stays below the format's limit. */
  static final int LARGE_CHANGE_COUNT = 2000;

  static final Duration QUIET_PERIOD = Duration.ofSeconds(1);

  private DotSet expectedKnowledge = DotSet.EMPTY;
  private long lastActivityNanos;

  SegmentSizer(long nowNanos) {
    lastActivityNanos = nowNanos;
  }

  /** Returns the limit for the next bulk segment, given the folder's current {@code knowledge}. */
  int chooseChangeCount(DotSet knowledge, long nowNanos) {
    if (!knowledge.equals(expectedKnowledge)) {
      expectedKnowledge = knowledge;
      lastActivityNanos = nowNanos;
    }
    return nowNanos - lastActivityNanos < QUIET_PERIOD.toNanos()
        ? SMALL_CHANGE_COUNT
        : LARGE_CHANGE_COUNT;
  }

  /** Records the dots of a bulk segment of this device, which are not other activity. */
  void addOwnDots(DotSet dots) {
    expectedKnowledge = expectedKnowledge.union(dots);
  }
}
