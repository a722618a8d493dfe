package no.flette.device.index.local;

import java.util.List;
import no.flette.core.FileId;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.rows.VersionRows;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The local directories whose node has moved away, with that node. Ignored files stay in such a
 * directory, and must not be published when their rule follows the rename.
 */
public final class LeftoverDirectories {
  private final KeyValueStore store;
  private final Transactions transactions;

  LeftoverDirectories(KeyValueStore store, Transactions transactions) {
    this.store = store;
    this.transactions = transactions;
  }

  public void putDirectory(String path, FileId node) {
    RowWriter row = new RowWriter(path);
    VersionRows.writeNode(row, node);
    store.putValue(Table.LEFTOVER_DIRECTORIES.getKey(path), row.toBytes());
    transactions.markDirty();
  }

  /** Returns the last node that has left the local directory {@code path}, if any. */
  public @Nullable FileId findNode(String path) {
    byte[] value = store.getValue(Table.LEFTOVER_DIRECTORIES.getKey(path));
    return value == null
        ? null
        : RowCodec.parseRow(() -> VersionRows.readNode(new RowReader(value, path)));
  }

  /** Pages through the paths. The first page follows the empty path. */
  public List<String> listPaths(String afterPath, int limit) {
    return Table.LEFTOVER_DIRECTORIES.listPaths(store, afterPath, limit);
  }

  public void removePath(String path) {
    if (findNode(path) != null) {
      store.deleteKey(Table.LEFTOVER_DIRECTORIES.getKey(path));
    }
  }
}
