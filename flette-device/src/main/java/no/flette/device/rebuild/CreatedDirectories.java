package no.flette.device.rebuild;

import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;

/** The directories that the working copy lacked, and that the running rebuild has installed. */
public final class CreatedDirectories {
  private final FolderIndex index;

  CreatedDirectories(FolderIndex index) {
    this.index = index;
    if (index.getMetadata().isRebuilding() && !index.getMetadata().isJoin()) {
      index.addLocalObserver(this::observeRow);
    }
  }

  public boolean containsPath(String path) {
    return index.getMoves().rebuildLookups().isCreated(path);
  }

  /** The first row of a directory that was found on disk has an unknown base. */
  private void observeRow(Entry before, Entry after) {
    LocalFile row = after.local();
    if (!index.getMetadata().isRebuilding()
        || !(before.isLocalDirectory() || after.isLocalDirectory())) {
      return;
    }
    if (row == null || !row.isDirectory() || row.hasUnknownBase()) {
      index.getMoves().rebuildLookups().setCreated(after.path(), false);
    } else if (before.local() == null) {
      index.getMoves().rebuildLookups().setCreated(after.path(), true);
    }
  }
}
