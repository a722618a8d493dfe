package no.flette.device.queue;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.core.Dot;
import org.jspecify.annotations.Nullable;

/** The dots of the latest sealed operations, for views that were read before their seal. */
final class SealedDots {
  private static final int MAX_RUN_COUNT = 8192;

  /** Consecutive operations with consecutive dots. */
  private record Run(Dot firstDot, int count) {
    Dot getDot(long offset) {
      return new Dot(firstDot.replicaId(), firstDot.counter() + offset);
    }
  }

  private final NavigableMap<Long, Run> runsByFirstSequence = new TreeMap<>();

  void addDot(long sequence, Dot dot) {
    Map.Entry<Long, Run> last = runsByFirstSequence.floorEntry(sequence);
    Run run = last == null ? null : last.getValue();
    if (last != null
        && run != null
        && last.getKey() + run.count() == sequence
        && run.getDot(run.count()).equals(dot)) {
      runsByFirstSequence.put(last.getKey(), new Run(run.firstDot(), run.count() + 1));
      return;
    }
    if (runsByFirstSequence.size() == MAX_RUN_COUNT) {
      runsByFirstSequence.pollFirstEntry();
    }
    runsByFirstSequence.put(sequence, new Run(dot, 1));
  }

  @Nullable Dot findDot(long sequence) {
    Map.Entry<Long, Run> run = runsByFirstSequence.floorEntry(sequence);
    return run == null || sequence - run.getKey() >= run.getValue().count()
        ? null
        : run.getValue().getDot(sequence - run.getKey());
  }
}
