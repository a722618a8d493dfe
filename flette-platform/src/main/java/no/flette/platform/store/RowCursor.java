package no.flette.platform.store;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import no.flette.platform.store.KeyValueStore.Row;
import org.jspecify.annotations.Nullable;

/** Rows in key order. */
interface RowCursor {
  /** Returns the next row, or null at the end. */
  @Nullable Row readRow() throws SQLException;

  default List<Row> readRows(int limit) throws SQLException {
    List<Row> rows = new ArrayList<>();
    for (Row row; rows.size() < limit && (row = readRow()) != null; ) {
      rows.add(row);
    }
    return rows;
  }

  /** Shows the writes of a {@link WriteBuffer} on top of older rows. */
  final class Overlay implements RowCursor {
    private final Iterator<Map.Entry<byte[], byte[]>> writes;
    private final RowCursor olderRows;
    private Map.@Nullable Entry<byte[], byte[]> write;
    private @Nullable Row olderRow;

    Overlay(WriteBuffer buffer, byte[] fromKey, byte @Nullable [] toKey, RowCursor olderRows)
        throws SQLException {
      this.writes = buffer.getEntries(fromKey, toKey).entrySet().iterator();
      this.olderRows = olderRows;
      write = writes.hasNext() ? writes.next() : null;
      olderRow = olderRows.readRow();
    }

    @Override
    public @Nullable Row readRow() throws SQLException {
      while (write != null) {
        byte[] key = write.getKey();
        byte[] value = write.getValue();
        int order = olderRow == null ? -1 : Arrays.compareUnsigned(key, olderRow.key());
        if (order > 0) {
          break;
        }
        if (order == 0) {
          olderRow = olderRows.readRow();
        }
        write = writes.hasNext() ? writes.next() : null;
        if (!WriteBuffer.isTombstone(value)) {
          return new Row(key.clone(), value.clone());
        }
      }
      Row row = olderRow;
      if (row != null) {
        olderRow = olderRows.readRow();
      }
      return row;
    }
  }
}
