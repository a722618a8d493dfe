package no.flette.core;

import java.util.ArrayList;
import java.util.List;

/** Supplies the logs of {@link TreeHistory} to the tests of other modules. */
public final class RandomLogs {
  private RandomLogs() {}

  /** Returns segments in the order of their publication. The time of each is its index. */
  public static List<CommittedSegment> generateLog(long seed) {
    TreeHistory history = new TreeHistory(seed);
    history.runRandomSteps();
    List<CommittedSegment> log = new ArrayList<>();
    for (CommittedSegment committed : history.listSegments()) {
      Segment segment = committed.segment();
      List<LogRecord> records =
          segment.records().stream()
              .map(record -> record.shiftTime(log.size() - record.timeMillis()))
              .toList();
      log.add(
          new CommittedSegment(
              new Segment(segment.firstDot(), segment.context(), records),
              committed.author(),
              committed.holders()));
    }
    return log;
  }
}
