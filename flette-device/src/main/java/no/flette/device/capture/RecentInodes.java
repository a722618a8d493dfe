package no.flette.device.capture;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * The paths of the most recently indexed files. A directory gets its watch only after its first
 * files are installed or found, so no event may report that one of them has left it.
 */
final class RecentInodes {
  private static final int MAX_FILE_COUNT = 4096;

  private final FolderIndex index;
  private final SequencedMap<Long, String> pathsByInode = new LinkedHashMap<>();

  RecentInodes(FolderIndex index) {
    this.index = index;
    index.addLocalObserver((_, entry) -> addEntry(entry));
  }

  /** Returns the indexed path of the file with {@code stat}, and forgets it. */
  @Nullable String takePath(FileStat stat) {
    String path = pathsByInode.remove(stat.inode());
    LocalFile file = path == null ? null : index.getEntry(path).local();
    return file != null
            && file.snapshot().stat().inode() == stat.inode()
            && file.snapshot().stat().generation() == stat.generation()
        ? path
        : null;
  }

  private void addEntry(Entry entry) {
    LocalFile file = entry.local();
    if (file != null
        && !file.isRemoved()
        && file.snapshot().isFile()
        && file.snapshot().stat().inode() != 0) {
      pathsByInode.putLast(file.snapshot().stat().inode(), entry.path());
      if (pathsByInode.size() > MAX_FILE_COUNT) {
        pathsByInode.pollFirstEntry();
      }
    }
  }
}
