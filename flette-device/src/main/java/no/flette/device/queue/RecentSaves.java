package no.flette.device.queue;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.LogRecord;
import no.flette.device.queue.Activity.SavedPath;

/** A sample of the paths in this run's commits, before and after their acknowledgement. */
final class RecentSaves {
  static final int MAX_PATH_COUNT = 50;

  private final Map<Long, List<LogRecord>> recordsBySequence = new LinkedHashMap<>();
  private final Deque<SavedPath> saved = new ArrayDeque<>();

  void addCommit(long sequence, List<LogRecord> records) {
    recordsBySequence.put(
        sequence,
        records.stream()
            .filter(record -> record.change().isWorkingCopyChange())
            .limit(MAX_PATH_COUNT)
            .toList());
  }

  void markAcknowledged(long sequence, long timeMillis) {
    for (LogRecord record : recordsBySequence.getOrDefault(sequence, List.of())) {
      saved.addFirst(new SavedPath(record.getWrittenPath(), record.isDelete(), timeMillis));
      if (saved.size() > MAX_PATH_COUNT) {
        saved.removeLast();
      }
    }
    recordsBySequence.remove(sequence);
  }

  void removeCommit(long sequence) {
    recordsBySequence.remove(sequence);
  }

  /** Returns the acknowledged paths, newest first. */
  List<SavedPath> listSaved() {
    return List.copyOf(saved);
  }
}
