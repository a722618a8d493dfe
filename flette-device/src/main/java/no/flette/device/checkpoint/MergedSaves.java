package no.flette.device.checkpoint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.FileId;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.PathState;
import no.flette.device.index.FolderIndex;
import no.flette.grid.log.FolderLog;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ordinary saves among the changes of a checkpoint merge, so that an import in the same
 * checkpoint does not delay them (P5). The versions of a segment have one replica and one time, and
 * a segment of few versions is taken for saves. A delete counts for the version that it removes.
 */
final class MergedSaves {
  private static final int MAX_SEGMENT_COUNT = 8192;
  private static final int MAX_NODE_COUNT = 4096;

  private record SegmentKey(long timeSeconds, long replicaId) {}

  /** Newest first. A segment with too many nodes keeps an empty list. */
  private final NavigableMap<SegmentKey, List<FileId>> nodesBySegment =
      new TreeMap<>(
          Comparator.comparingLong(SegmentKey::timeSeconds)
              .thenComparingLong(SegmentKey::replicaId)
              .reversed());

  void addChange(PathState before, PathState after) {
    LiveRecord record = findMissingRecord(after, before);
    record = record != null ? record : findMissingRecord(before, after);
    if (record == null) {
      return;
    }
    SegmentKey key = new SegmentKey(record.timeMillis() / 1000, record.dot().replicaId());
    List<FileId> nodes = nodesBySegment.get(key);
    if (nodes == null) {
      nodesBySegment.put(key, new ArrayList<>(List.of(record.getNode())));
    } else if (nodes.size() == FolderLog.MAX_SAVE_RECORD_COUNT) {
      nodesBySegment.put(key, List.of());
    } else if (!nodes.isEmpty()) {
      nodes.add(record.getNode());
    }
    if (nodesBySegment.size() > MAX_SEGMENT_COUNT) {
      nodesBySegment.pollLastEntry();
    }
  }

  /** Returns the paths of the newest saves, newest first. */
  List<String> listPaths(FolderIndex index) {
    return nodesBySegment.values().stream()
        .flatMap(List::stream)
        .limit(MAX_NODE_COUNT)
        .flatMap(id -> {
          Chain chain = index.findChain(id);
          return chain != null ? Stream.of(chain.getPath()) : index.listLocalPaths(id).stream();
        })
        .toList();
  }

  private static @Nullable LiveRecord findMissingRecord(PathState source, PathState other) {
    for (LiveRecord record : LegacyRecords.translateLive(source.live())) {
      if (!other.isLive(record.dot())) {
        return record;
      }
    }
    return null;
  }
}
