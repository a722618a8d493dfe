package no.flette.device.index;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.RowChecksums;
import org.jspecify.annotations.Nullable;

/** Stops the device at a corrupt row, because a wrong base or hash could replace unseen bytes. */
final class ChecksummedStore implements KeyValueStore {
  private final KeyValueStore store;

  ChecksummedStore(KeyValueStore store) {
    this.store = store;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = store.get(key);
    return value == null ? null : readPayload(key, value);
  }

  @Override
  public List<Row> scan(byte[] fromKey, byte[] toKey, int limit) {
    return store.scan(fromKey, toKey, limit).stream()
        .map(row -> new Row(row.key(), readPayload(row.key(), row.value())))
        .toList();
  }

  @Override
  public void put(byte[] key, byte[] value) {
    store.put(key, RowChecksums.appendChecksum(key, value));
  }

  @Override
  public void delete(byte[] key) {
    store.delete(key);
  }

  @Override
  public void commit() {
    store.commit();
  }

  @Override
  public Duration getBackpressure() {
    return store.getBackpressure();
  }

  @Override
  public void releaseMemory() {
    store.releaseMemory();
  }

  @Override
  public void sync() throws IOException {
    store.sync();
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  private static byte[] readPayload(byte[] key, byte[] value) {
    return RowCodec.parseRow(() -> {
      int length = RowChecksums.findPayloadLength(key, value);
      if (length < 0) {
        throw new IOException(
            "the checksum of row " + HexFormat.of().formatHex(key) + " does not match");
      }
      return Arrays.copyOf(value, length);
    });
  }
}
