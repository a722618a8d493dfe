package no.flette.device.index.store;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** A store on the heap, through which the tables' own readers decode {@code MirroredRows}. */
public final class MemoryStore implements KeyValueStore {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return rows.get(key);
  }

  @Override
  public List<Row> scanRows(byte[] fromKey, byte[] toKey, int limit) {
    return rows.subMap(fromKey, toKey).entrySet().stream()
        .limit(limit)
        .map(row -> new Row(row.getKey(), row.getValue()))
        .toList();
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void deleteKey(byte[] key) {
    rows.remove(key);
  }

  @Override
  public void commitWrites() {}

  @Override
  public void markDamaged() {}

  @Override
  public void syncCommits() {}

  @Override
  public void close() {}
}
