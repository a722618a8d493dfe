package no.flette.device.index.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import no.flette.core.Hash;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;

/** The tables with which a rebuild tells the old name of a renamed file from a deleted file. */
public final class RebuildLookups {
  private static final int MAX_PATH_COUNT = 64;

  private final KeyValueStore store;

  RebuildLookups(KeyValueStore store) {
    this.store = store;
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
  }
}
