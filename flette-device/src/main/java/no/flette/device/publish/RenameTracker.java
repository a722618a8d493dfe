package no.flette.device.publish;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import no.flette.core.Version;
import no.flette.device.index.LocalFile;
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

  /** Records that {@code path} now has the metadata {@code stat}, or is absent. */
  void recordRenameSource(String path, @Nullable LocalFile local, @Nullable FileStat stat) {
    if (local == null || local.version() == null || !local.snapshot().isFile()) {
      return;
    }
    FileStat oldStat = local.snapshot().stat();
    if (stat == null || stat.inode() != oldStat.inode()) {
      renameSources.putLast(
          new FileKey(oldStat), new RenameSource(path, local.version(), local.snapshot()));
      if (renameSources.size() > MAX_RENAME_SOURCE_COUNT) {
        renameSources.pollFirstEntry();
      }
    }
  }

  @Nullable RenameSource claimRenameSource(FileStat stat) {
    return renameSources.isEmpty() ? null : renameSources.remove(new FileKey(stat));
  }

  void clearRenames() {
    if (!renameSources.isEmpty()) {
      renameSources = new LinkedHashMap<>();
    }
  }
}
