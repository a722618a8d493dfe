package no.flette.platform.store;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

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

  /** Includes overwritten entries, so it bounds both this buffer and its commit log. */
  long getWrittenBytes() {
    return writtenBytes;
  }
}
