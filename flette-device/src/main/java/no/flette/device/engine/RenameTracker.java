package no.flette.device.engine;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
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
  record RenameSource(String path, Version version, Snapshot snapshot) {}

  /** The metadata that a rename preserves. */
  private record FileKey(long inode, long size, long modifiedNanos) {
    FileKey(FileStat stat) {
      this(stat.inode(), stat.size(), stat.modifiedNanos());
    }
  }

  private SequencedMap<FileKey, RenameSource> renameSources = new LinkedHashMap<>();

  /** The changed files for which no source was known. A scan can find the target first. */
  private SequencedMap<FileKey, String> targetPaths = new LinkedHashMap<>();

  /** Returns where the file of {@code source} was found, if that came first. */
  @Nullable String addSource(RenameSource source) {
    FileKey key = new FileKey(source.snapshot().stat());
    putBounded(renameSources, key, source);
    return targetPaths.remove(key);
  }

  @Nullable RenameSource claimSource(String targetPath, FileStat stat) {
    RenameSource source = renameSources.remove(new FileKey(stat));
    if (source == null) {
      putBounded(targetPaths, new FileKey(stat), targetPath);
    }
    return source;
  }

  void clearCandidates() {
    if (!renameSources.isEmpty() || !targetPaths.isEmpty()) {
      renameSources = new LinkedHashMap<>();
      targetPaths = new LinkedHashMap<>();
    }
  }

  private static <T> void putBounded(SequencedMap<FileKey, T> map, FileKey key, T value) {
    map.putLast(key, value);
    if (map.size() > MAX_RENAME_SOURCE_COUNT) {
      map.pollFirstEntry();
    }
  }
}
