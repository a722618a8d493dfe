package no.flette.device.engine;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import no.flette.core.Version;
import no.flette.device.index.Snapshot;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Remembers files that left their path, so that one that appears elsewhere can reuse its stored
 * content. A match is only a hint; the content hash decides.
 */
final class RenameTracker {
  private static final int MAX_RENAME_SOURCE_COUNT = 200_000;

  /** A file that is no longer at {@code path}, where it was last seen as {@code snapshot}. */
  record RenameSource(String path, Version version, Snapshot snapshot) {
    boolean matchesStat(FileStat stat) {
      return new FileKey(stat).equals(new FileKey(snapshot.stat()));
    }
  }

  /** The metadata that a rename preserves. */
  private record FileKey(long inode, long size, long modifiedNanos) {
    FileKey(FileStat stat) {
      this(stat.inode(), stat.size(), stat.modifiedNanos());
    }
  }

  // Without inodes, files of equal size and time share a key.
  private SequencedMap<FileKey, SequencedSet<RenameSource>> sources = new LinkedHashMap<>();

  /** The changed files for which no source was known. A scan can find the target first. */
  private SequencedMap<FileKey, SequencedSet<String>> targetPaths = new LinkedHashMap<>();

  /** Returns where the file of {@code source} was found, if that came first. */
  @Nullable String addSource(RenameSource source) {
    FileKey key = new FileKey(source.snapshot().stat());
    addCandidate(sources, key, source);
    return takeCandidate(targetPaths, key);
  }

  @Nullable RenameSource claimSource(String targetPath, FileStat stat) {
    RenameSource source = takeCandidate(sources, new FileKey(stat));
    if (source == null) {
      addCandidate(targetPaths, new FileKey(stat), targetPath);
    }
    return source;
  }

  void clearCandidates() {
    if (!sources.isEmpty() || !targetPaths.isEmpty()) {
      sources = new LinkedHashMap<>();
      targetPaths = new LinkedHashMap<>();
    }
  }

  private static <T> void addCandidate(
      SequencedMap<FileKey, SequencedSet<T>> map, FileKey key, T value) {
    map.computeIfAbsent(key, _ -> LinkedHashSet.newLinkedHashSet(1)).add(value);
    if (map.size() > MAX_RENAME_SOURCE_COUNT) {
      map.pollFirstEntry();
    }
  }

  private static <T> @Nullable T takeCandidate(Map<FileKey, SequencedSet<T>> map, FileKey key) {
    SequencedSet<T> values = map.get(key);
    if (values == null) {
      return null;
    }
    if (values.size() == 1) {
      map.remove(key);
    }
    return values.removeFirst();
  }
}
