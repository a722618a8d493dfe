package no.flette.server.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.grid.FolderId;
import no.flette.platform.store.KeyValueStore.Row;
import org.jspecify.annotations.Nullable;

/**
 * A table whose keys are removed from the front of each folder. A scan from the start would pass
 * over every removed key that the store still buffers, which makes emptying the table quadratic.
 */
final class PackQueue {
  private final Index index;
  private final Table table;

  /** No key of the folder precedes its bound. A reopened index may have removed keys again. */
  private final Map<FolderId, byte[]> lowerBounds = new HashMap<>();

  private int indexGeneration;

  PackQueue(Index index, Table table) {
    this.index = index;
    this.table = table;
  }

  void addKey(FolderId folderId, byte[] key) {
    index.putKey(key);
    lowerBounds.computeIfPresent(
        folderId, (_, bound) -> Arrays.compareUnsigned(key, bound) < 0 ? key : bound);
  }

  byte @Nullable [] findFirstKey(FolderId folderId) {
    if (indexGeneration != index.getGeneration()) {
      indexGeneration = index.getGeneration();
      lowerBounds.clear();
    }
    byte[] prefix = table.encodeKey(folderId.value());
    List<Row> rows = index.scanPrefix(prefix, lowerBounds.getOrDefault(folderId, prefix), 1);
    if (rows.isEmpty()) {
      return null;
    }
    lowerBounds.put(folderId, rows.getFirst().key());
    return rows.getFirst().key();
  }
}
