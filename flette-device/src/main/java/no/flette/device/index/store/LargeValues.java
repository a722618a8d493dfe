package no.flette.device.index.store;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import no.flette.platform.store.KeyValueStore;

/**
 * Stores a large value as small rows. SQLite reads a whole row to compare its key if the row does
 * not fit in a page, so one large row slows every lookup that passes it (journal/checkpoints.md).
 * No key may be a prefix of another.
 */
public final class LargeValues {
  private static final int FRAGMENT_BYTES = 896;

  private LargeValues() {}

  /** Returns no bytes if there is no value. */
  public static byte[] getValue(KeyValueStore store, byte[] key) {
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    listFragments(store, key).forEach(row -> value.writeBytes(row.value()));
    return value.toByteArray();
  }

  /** Writes only the fragments that differ from the stored ones. */
  public static void putValue(KeyValueStore store, byte[] key, byte[] value) {
    Iterator<KeyValueStore.Row> stored = listFragments(store, key).iterator();
    for (int offset = 0; offset < value.length; offset += FRAGMENT_BYTES) {
      byte[] fragment =
          Arrays.copyOfRange(value, offset, Math.min(value.length, offset + FRAGMENT_BYTES));
      if (!stored.hasNext() || !Arrays.equals(stored.next().value(), fragment)) {
        store.putValue(getFragmentKey(key, offset), fragment);
      }
    }
    stored.forEachRemaining(row -> store.deleteKey(row.key()));
  }

  /** Returns whether there was a value. */
  public static boolean deleteValue(KeyValueStore store, byte[] key) {
    List<KeyValueStore.Row> fragments = listFragments(store, key);
    fragments.forEach(row -> store.deleteKey(row.key()));
    return !fragments.isEmpty();
  }

  private static List<KeyValueStore.Row> listFragments(KeyValueStore store, byte[] key) {
    return store.scanRows(key, getFragmentKey(key, Integer.MAX_VALUE), Integer.MAX_VALUE);
  }

  private static byte[] getFragmentKey(byte[] key, int offset) {
    return ByteBuffer.allocate(key.length + Integer.BYTES).put(key).putInt(offset).array();
  }
}
