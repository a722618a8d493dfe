package no.flette.device.index.local;

import java.util.List;
import no.flette.core.PathKeys;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.LocalFileRows;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The unmatched rows that hashing is expected to give the entries of a restored working copy. One
 * becomes a local row only if its entry vanishes first.
 */
public final class RestoredRows {
  private final KeyValueStore store;

  RestoredRows(KeyValueStore store) {
    this.store = store;
  }

  public boolean isEmpty() {
    return Table.RESTORED_ROWS.listPaths(store, "", 1).isEmpty();
  }

  public void putRow(String path, LocalFile file) {
    RowWriter row = new RowWriter();
    LocalFileRows.writeSnapshot(row, file.snapshot(), null);
    row.writeOptional(file.diskName(), RowWriter::writeText);
    store.putValue(getKey(path), row.toBytes());
  }

  public @Nullable LocalFile findRow(String path) {
    byte[] value = store.getValue(getKey(path));
    if (value == null) {
      return null;
    }
    RowReader row = new RowReader(value);
    return RowCodec.parseRow(() ->
        LocalFile.ofUnpublished(
            LocalFileRows.readSnapshot(row, null), row.readOptional(RowReader::readText)));
  }

  public void removeRow(String path) {
    store.deleteKey(getKey(path));
  }

  public List<String> listChildPaths(String directory) {
    Table table = Table.RESTORED_ROWS;
    byte[] prefix = table.getKey(directory + '\0');
    return store.scanRows(prefix, table.getKey(directory + '\1'), Integer.MAX_VALUE).stream()
        .map(row -> PathKeys.joinPath(directory, Table.readText(row.key(), prefix.length)))
        .toList();
  }

  private static byte[] getKey(String path) {
    return Table.RESTORED_ROWS.getKey(PathKeys.getParent(path) + '\0' + PathKeys.getName(path));
  }
}
