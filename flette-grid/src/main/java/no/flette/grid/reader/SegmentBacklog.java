package no.flette.grid.reader;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import no.flette.core.Dot;

/**
 * The segments that wait to be read. Replicas are served round-robin in the order of arrival, and
 * each replica's segments leave in log order. Servers announce different subsets of a log, so plain
 * arrival order would fill the loader's budget with segments whose predecessors are still queued.
 */
final class SegmentBacklog {
  private final Queue<Long> replicaIds = new ArrayDeque<>();
  private final Map<Long, Queue<AnnouncedSegment>> segmentsByReplicaId = new HashMap<>();

  boolean isEmpty() {
    return replicaIds.isEmpty();
  }

  void addSegment(AnnouncedSegment segment) {
    long replicaId = getFirstDot(segment).replicaId();
    replicaIds.add(replicaId);
    segmentsByReplicaId
        .computeIfAbsent(
            replicaId, _ -> new PriorityQueue<>(Comparator.comparing(SegmentBacklog::getFirstDot)))
        .add(segment);
  }

  AnnouncedSegment removeSegment() {
    long replicaId = replicaIds.remove();
    Queue<AnnouncedSegment> segments = Objects.requireNonNull(segmentsByReplicaId.get(replicaId));
    if (segments.size() == 1) {
      segmentsByReplicaId.remove(replicaId);
    }
    return segments.remove();
  }

  private static Dot getFirstDot(AnnouncedSegment segment) {
    return segment.getCommit().firstDot();
  }
}
