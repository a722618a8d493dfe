package no.flette.device.engine;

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
  private final SetMultimap<FileKey, RenameSource> sources = new SetMultimap<>();

  /** The changed files for which no source was known. A scan can find the target first. */
  private final SetMultimap<FileKey, String> targetPaths = new SetMultimap<>();

  /** Returns where the file of {@code source} was found, if that came first. */
  @Nullable String addSource(RenameSource source) {
    FileKey key = new FileKey(source.snapshot().stat());
    sources.addValue(key, source);
    sources.limitKeys(MAX_RENAME_SOURCE_COUNT);
    return targetPaths.takeValue(key);
  }

  @Nullable RenameSource claimSource(String targetPath, FileStat stat) {
    RenameSource source = sources.takeValue(new FileKey(stat));
    if (source == null) {
      targetPaths.addValue(new FileKey(stat), targetPath);
      targetPaths.limitKeys(MAX_RENAME_SOURCE_COUNT);
    }
    return source;
  }

  void clearCandidates() {
    sources.clearValues();
    targetPaths.clearValues();
  }
}
