package no.flette.device.rebuild;

import java.util.List;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.RestoredRows;
import no.flette.device.index.rows.LocalFile;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** The entries that a restored working copy had at the start, and that have never had a row. */
public final class UnhashedEntries {
  private final FolderIndex index;
  private final RestoredRows rows;
  private final boolean hadRows;

  UnhashedEntries(FolderIndex index) {
    this.index = index;
    this.rows = index.getMoves().rebuildLookups().getRestoredRows();
    this.hadRows = index.getMetadata().isRebuilding() && !rows.isEmpty();
    index.addLocalObserver((before, after) -> {
      if (mayHaveRows() && before.local() == null && after.local() != null) {
        rows.removeRow(after.path());
      }
    });
  }

  public List<String> listChildPaths(String directory) {
    return mayHaveRows() ? rows.listChildPaths(directory) : List.of();
  }

  /** Returns the row of the entry at {@code path}, unless {@code current} is still that entry. */
  public @Nullable LocalFile findVanishedRow(String path, @Nullable FileStat current) {
    LocalFile row = mayHaveRows() ? rows.findRow(path) : null;
    return row == null
            || current == null
            || current.type() != row.snapshot().stat().type()
            || (!row.isDirectory() && current.inode() != row.snapshot().stat().inode())
        ? row
        : null;
  }

  private boolean mayHaveRows() {
    return hadRows && index.getMetadata().isRebuilding();
  }
}
