package no.flette.device.rebuild;

import java.util.HashSet;
import java.util.Set;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;

/** The directories that the working copy lacked, and that the running rebuild has installed. */
public final class CreatedDirectories {
  private final FolderIndex index;
  private Set<String> paths = new HashSet<>();

  CreatedDirectories(FolderIndex index) {
    this.index = index;
    if (index.getMetadata().isRebuilding() && !index.getMetadata().isJoin()) {
      index.addLocalObserver(this::observeRow);
    }
  }

  public boolean containsPath(String path) {
    return paths.contains(path);
  }

  /** Call at the end of the rebuild. */
  public void clearPaths() {
    paths = new HashSet<>();
  }

  /** The first row of a directory that was found on disk has an unknown base. */
  private void observeRow(Entry before, Entry after) {
    LocalFile row = after.local();
    if (!index.getMetadata().isRebuilding()) {
      return;
    }
    if (row == null || !row.isDirectory() || row.hasUnknownBase()) {
      paths.remove(after.path());
    } else if (before.local() == null) {
      paths.add(after.path());
    }
  }
}
