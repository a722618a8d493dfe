package no.flette.core;

import java.util.List;

/**
 * Consecutive records of one replica. They are concurrent with each other.
 *
 * @param context the writer's knowledge when it sealed the segment
 * @param isLegacy whether it was read in the format of release 0.1.0, whose records name no file
 */
public record Segment(Dot firstDot, DotSet context, List<LogRecord> records, boolean isLegacy) {
  public static final int MAX_RECORD_COUNT = 4096;

  public Segment(Dot firstDot, DotSet context, List<LogRecord> records) {
    this(firstDot, context, records, false);
  }

  public Dot getDot(int index) {
    return new Dot(firstDot.replicaId(), firstDot.counter() + index);
  }

  public DotSet getDots() {
    return DotSet.ofRange(
        firstDot.replicaId(), firstDot.counter(), firstDot.counter() + records.size() - 1);
  }
}
