package no.flette.device.index.local;

import java.util.HashMap;
import java.util.Map;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;

/**
 * The unmatched local files that are named like conflict or incoming copies. They are rare, so an
 * index rebuild computes the copy names of a version only in their directories.
 */
public final class UnmatchedCopies {
  private final KeyValueStore store;
  private final Map<String, Integer> countsByDirectory = new HashMap<>();

  public UnmatchedCopies(KeyValueStore store) {
    this.store = store;
    Table.UNMATCHED_COPIES.scanAll(store).forEach(row -> addCount(Table.readText(row.key(), 1), 1));
  }

  public boolean containsDirectory(String directory) {
    return countsByDirectory.containsKey(directory);
  }

  public void updatePath(Entry before, Entry after) {
    String path = after.path();
    int delta = Boolean.compare(hasUnknownBase(after), hasUnknownBase(before));
    if (delta != 0 && CopyNames.hasMarker(PathKeys.getName(path))) {
      addCount(path, delta);
      if (delta > 0) {
        store.putValue(Table.UNMATCHED_COPIES.getKey(path), new byte[0]);
      } else {
        store.deleteKey(Table.UNMATCHED_COPIES.getKey(path));
      }
    }
  }

  public void clearCopies() {
    countsByDirectory.clear();
  }

  private static boolean hasUnknownBase(Entry entry) {
    return entry.local() != null && entry.local().hasUnknownBase();
  }

  private void addCount(String path, int delta) {
    countsByDirectory.merge(
        PathKeys.getParent(path), delta, (count, _) -> count + delta == 0 ? null : count + delta);
  }
}
