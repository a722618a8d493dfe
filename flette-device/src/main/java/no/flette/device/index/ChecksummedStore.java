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
  public byte @Nullable [] getValue(byte[] key) {
    byte[] value = store.getValue(key);
    return value == null ? null : readPayload(key, value);
  }

  @Override
  public List<Row> scanRows(byte[] fromKey, byte[] toKey, int limit) {
    return store.scanRows(fromKey, toKey, limit).stream()
        .map(row -> new Row(row.key(), readPayload(row.key(), row.value())))
        .toList();
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    store.putValue(key, RowChecksums.appendChecksum(key, value));
  }

  @Override
  public void deleteKey(byte[] key) {
    store.deleteKey(key);
  }

  @Override
  public void commitWrites() {
    store.commitWrites();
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
  public void syncCommits() throws IOException {
    store.syncCommits();
  }

  @Override
  public void markDamaged() {
    store.markDamaged();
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
