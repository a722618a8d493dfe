package no.flette.device.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import no.flette.core.Dot;
import no.flette.core.Hash;
import no.flette.core.Version;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** The tables with which a rebuild tells the old name of a renamed file from a deleted file. */
public final class RebuildLookups {
  private static final int MAX_PATH_COUNT = 64;

  private final KeyValueStore store;

  RebuildLookups(KeyValueStore store) {
    this.store = store;
  }

  /** Returns the last path at which {@code dot} was live, if its file has ever moved. */
  public @Nullable String findPath(Dot dot) {
    byte[] path = store.getValue(Table.MOVED_DOTS.getKey(dot, ""));
    return path == null ? null : new String(path, UTF_8);
  }

  public void addUnmatchedFile(String path, Hash hash) {
    store.putValue(Table.UNMATCHED_HASHES.getKey(hash, "/" + path), path.getBytes(UTF_8));
  }

  /** Returns paths at which a file with {@code hash} matched no version at first. */
  public List<String> listUnmatchedPaths(Hash hash) {
    Table table = Table.UNMATCHED_HASHES;
    return store.scanRows(table.getKey(hash, "/"), table.getKey(hash, "0"), MAX_PATH_COUNT).stream()
        .map(row -> new String(row.value(), UTF_8))
        .toList();
  }

  public void clearTables() {
    Table.UNMATCHED_HASHES.clearRows(store);
    Table.MOVED_DOTS.clearRows(store);
  }

  void addEntry(Entry entry) {
    if (!entry.placement().files().isEmpty()) {
      for (Version version : entry.getLive()) {
        store.putValue(Table.MOVED_DOTS.getKey(version.dot(), ""), entry.path().getBytes(UTF_8));
      }
    }
  }
}
