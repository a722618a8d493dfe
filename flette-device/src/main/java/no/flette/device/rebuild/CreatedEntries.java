package no.flette.device.rebuild;

import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;

/** The entries that the working copy lacked, and that the running rebuild has installed. */
public final class CreatedEntries {
  private final FolderIndex index;

  CreatedEntries(FolderIndex index) {
    this.index = index;
    if (index.getMetadata().isRebuilding() && !index.getMetadata().isJoin()) {
      index.addLocalObserver(this::observeRow);
    }
  }

  public boolean containsPath(String path) {
    return index.getMoves().rebuildLookups().isCreated(path);
  }

  /** The first row of an entry that was found on disk has an unknown base. */
  private void observeRow(Entry before, Entry after) {
    LocalFile row = after.local();
    if (!index.getMetadata().isRebuilding()) {
      return;
    }
    if (row == null || row.hasUnknownBase()) {
      index.getMoves().rebuildLookups().setCreated(after.path(), false);
    } else if (before.local() == null) {
      index.getMoves().rebuildLookups().setCreated(after.path(), true);
    }
  }
}
