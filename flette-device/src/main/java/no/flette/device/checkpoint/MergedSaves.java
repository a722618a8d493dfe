package no.flette.device.checkpoint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.PathState;
import no.flette.core.Version;
import no.flette.grid.log.FolderLog;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ordinary saves among the changes of a checkpoint merge, so that an import in the same
 * checkpoint does not delay them (P5). The versions of a segment have one replica and one time, and
 * a segment of few versions is taken for saves. A delete counts for the version that it removes.
 */
final class MergedSaves {
  private static final int MAX_SEGMENT_COUNT = 8192;
  private static final int MAX_PATH_COUNT = 4096;

  private record SegmentKey(long timeSeconds, long replicaId) {}

  /** Newest first. A segment with too many paths keeps an empty list. */
  private final NavigableMap<SegmentKey, List<String>> pathsBySegment =
      new TreeMap<>(
          Comparator.comparingLong(SegmentKey::timeSeconds)
              .thenComparingLong(SegmentKey::replicaId)
              .reversed());

  void addChange(String homePath, PathState before, PathState after) {
    Version version = findMissingVersion(after, before);
    version = version != null ? version : findMissingVersion(before, after);
    if (version == null) {
      return;
    }
    FileId id = version.getFileId(homePath);
    String path =
        FileState.listFiles(homePath, (after.live().contains(version) ? after : before).live())
            .stream()
            .filter(file -> file.id().equals(id))
            .findFirst()
            .orElseThrow()
            .getPath();
    SegmentKey key = new SegmentKey(version.timeMillis() / 1000, version.dot().replicaId());
    List<String> paths = pathsBySegment.get(key);
    if (paths == null) {
      pathsBySegment.put(key, new ArrayList<>(List.of(path)));
    } else if (paths.size() == FolderLog.MAX_SAVE_RECORD_COUNT) {
      pathsBySegment.put(key, List.of());
    } else if (!paths.isEmpty()) {
      paths.add(path);
    }
    if (pathsBySegment.size() > MAX_SEGMENT_COUNT) {
      pathsBySegment.pollLastEntry();
    }
  }

  /** Returns the paths of the newest saves, newest first. */
  List<String> listPaths() {
    return pathsBySegment.values().stream().flatMap(List::stream).limit(MAX_PATH_COUNT).toList();
  }

  private static @Nullable Version findMissingVersion(PathState source, PathState other) {
    for (Version version : source.live()) {
      if (!other.live().contains(version)) {
        return version;
      }
    }
    return null;
  }
}
