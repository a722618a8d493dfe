package no.flette.device.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.RowChecksums;
import no.flette.platform.store.StoreDamagedException;
import org.jspecify.annotations.Nullable;

/**
 * Adds a checksum to each row, because a wrong base or hash could replace unseen bytes. A failed
 * read stops the device even if the caller is a future chain that would handle the exception.
 */
final class ChecksummedStore implements KeyValueStore {
  private static final byte[] METADATA_KEY = Table.METADATA.getStartKey();

  private final KeyValueStore store;
  private final Executor loop;
  private boolean hasNewWrites;

  ChecksummedStore(KeyValueStore store, Executor loop) {
    this.store = store;
    this.loop = loop;
  }

  /** Returns whether a row other than the metadata was written since the last call. */
  boolean pollWrites() {
    boolean result = hasNewWrites;
    hasNewWrites = false;
    return result;
  }

  /** Stops the device, whose next start rebuilds the index. Returns the error. */
  UncheckedIOException reportDamage(String reason) {
    markDamaged();
    return stopDevice(
        new UncheckedIOException(
            new StoreDamagedException("the folder index is damaged: " + reason)));
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    byte[] value = readStore(() -> store.getValue(key));
    return value == null ? null : readPayload(key, value);
  }

  @Override
  public List<Row> scanRows(byte[] fromKey, byte[] toKey, int limit) {
    return readStore(() -> store.scanRows(fromKey, toKey, limit)).stream()
        .map(row -> new Row(row.key(), readPayload(row.key(), row.value())))
        .toList();
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    store.putValue(key, RowChecksums.appendChecksum(key, value));
    hasNewWrites |= !Arrays.equals(key, METADATA_KEY);
  }

  @Override
  public void deleteKey(byte[] key) {
    store.deleteKey(key);
    hasNewWrites = true;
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

  private <T extends @Nullable Object> T readStore(Supplier<T> read) {
    try {
      return read.get();
    } catch (UncheckedIOException e) {
      throw stopDevice(e);
    }
  }

  private UncheckedIOException stopDevice(UncheckedIOException error) {
    loop.execute(() -> {
      throw error;
    });
    return error;
  }

  private byte[] readPayload(byte[] key, byte[] value) {
    int length = RowChecksums.findPayloadLength(key, value);
    if (length < 0) {
      throw reportDamage(
          "the checksum of row " + HexFormat.of().formatHex(key) + " does not match");
    }
    return Arrays.copyOf(value, length);
  }
}
