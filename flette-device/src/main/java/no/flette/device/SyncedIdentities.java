package no.flette.device;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import no.flette.device.filter.FilterLoader;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.local.DirectoryInodes;
import no.flette.device.index.local.IgnoreTable.Identity;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.platform.fs.FileStat;

/**
 * The synced entries that were moved or linked into a withheld directory, and have not changed
 * since. The grid has them already, so they may leave it again. One that a restart or the limit
 * drops from here counts as withheld.
 */
final class SyncedIdentities {
  private static final int MAX_ENTRY_COUNT = 100_000;
  private static final int PAGE_ENTRY_COUNT = 256;

  private record Key(Identity identity, long size, long modifiedNanos) {
    static Key of(FileStat stat) {
      return stat.type() == FileStat.Type.DIRECTORY
          ? new Key(Identity.of(stat), 0, 0)
          : new Key(Identity.of(stat), stat.size(), stat.modifiedNanos());
    }
  }

  private final FolderContext context;
  private final FilterLoader loader;
  private final SequencedSet<Key> keys = new LinkedHashSet<>();

  /** The files with several links that the next search looks for. */
  private Map<Identity, FileStat> linkedStatsByIdentity = new HashMap<>();

  private boolean isSearching;

  SyncedIdentities(FolderContext context) {
    this.context = context;
    this.loader = context.filterLoader();
    context.index().addLocalObserver(this::observeRow);
  }

  /** A directory keeps its row for at least 1 s after it has left its path. */
  boolean containsEntry(FileStat stat) {
    DirectoryInodes.Directory known =
        stat.type() == FileStat.Type.DIRECTORY
            ? context.index().getMoves().inodes().findDirectory(stat.inode())
            : null;
    LocalFile row =
        known != null && known.generation() != 0 && known.generation() == stat.generation()
            ? context.index().getEntry(known.path()).local()
            : null;
    if (row != null && row.isPublished()) {
      addEntry(stat);
    }
    return keys.contains(Key.of(stat));
  }

  /**
   * Stops withholding the file with {@code stat} if another of its links turns out to be synced.
   */
  void searchLinks(FileStat stat) {
    linkedStatsByIdentity.put(Identity.of(stat), stat);
    if (!isSearching) {
      isSearching = true;
      context.getScheduler().execute(this::searchIndex);
    }
  }

  private void searchIndex() {
    Map<Identity, FileStat> statsByIdentity = linkedStatsByIdentity;
    linkedStatsByIdentity = new HashMap<>();
    isSearching = !statsByIdentity.isEmpty();
    if (isSearching) {
      context
          .getScheduler()
          .observeFuture(
              new IndexCursor(context.index(), PAGE_ENTRY_COUNT)
                  .visitEntries(
                      context.getScheduler()::executeDeferred,
                      () -> !statsByIdentity.isEmpty(),
                      entry -> {
                        LocalFile row = entry.local();
                        FileStat stat =
                            row != null && row.isPublished()
                                ? statsByIdentity.remove(Identity.of(row.snapshot().stat()))
                                : null;
                        if (stat != null) {
                          addEntry(stat);
                        }
                      }),
              _ -> searchIndex());
    }
  }

  private void observeRow(Entry before, Entry after) {
    LocalFile row = before.local();
    if (row != null
        && !loader.getWithheldPaths().isEmpty()
        && row.isPublished()
        && !row.isDirectory()
        && !row.isRemoved()
        && (after.local() == null || after.local().isRemoved())) {
      addEntry(row.snapshot().stat());
    }
  }

  private void addEntry(FileStat stat) {
    if (keys.add(Key.of(stat)) && keys.size() > MAX_ENTRY_COUNT) {
      keys.removeFirst();
    }
    loader.getWithheldIdentities().removeDescendant(stat);
  }
}
