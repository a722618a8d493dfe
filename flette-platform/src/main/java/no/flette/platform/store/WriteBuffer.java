package no.flette.platform.store;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import no.flette.platform.store.KeyValueStore.Row;
import org.jspecify.annotations.Nullable;

/** Sorted writes that the database does not hold yet. Not modified once its flush has started. */
final class WriteBuffer {
  /** The value of a deleted key. Compared by identity. */
  private static final byte[] TOMBSTONE = new byte[0];

  /** The heap cost of a tree node and two array headers. */
  private static final int ENTRY_OVERHEAD_BYTES = 80;

  private final TreeMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private long writtenBytes;

  @SuppressWarnings("ReferenceEquality")
  static boolean isTombstone(byte[] value) {
    return value == TOMBSTONE;
  }

  /** Takes ownership of both arrays. */
  void putValue(byte[] key, byte[] value) {
    entries.put(key, value);
    writtenBytes += ENTRY_OVERHEAD_BYTES + key.length + value.length;
  }

  void deleteKey(byte[] key) {
    putValue(key, TOMBSTONE);
  }

  /** Returns the entries, including tombstones. */
  NavigableMap<byte[], byte[]> getEntries() {
    return entries;
  }

  /** The same for a range. A null {@code toKey} is no bound. */
  SortedMap<byte[], byte[]> getEntries(byte[] fromKey, byte @Nullable [] toKey) {
    return toKey == null ? entries.tailMap(fromKey) : entries.subMap(fromKey, toKey);
  }

  /** Returns the rows of a range as they are after this buffer's writes. */
  List<Row> applyWrites(byte[] fromKey, byte @Nullable [] toKey, List<Row> olderRows)
      throws SQLException {
    Iterator<Row> rows = olderRows.iterator();
    return new RowCursor.Overlay(this, fromKey, toKey, () -> rows.hasNext() ? rows.next() : null)
        .readRows(Integer.MAX_VALUE);
  }

  /** Includes overwritten entries, so it bounds both this buffer and its commit log. */
  long getWrittenBytes() {
    return writtenBytes;
  }
}
