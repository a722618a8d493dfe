package no.flette.device.index.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.RowChecksums;
import no.flette.platform.store.StoreDamagedException;
import org.jspecify.annotations.Nullable;

/**
 * Adds a checksum to each row, because a wrong base or hash could replace unseen bytes. A failed
 * read stops the device even if the caller is a future chain that would handle the exception. Also
 * collects the changes of each transaction for the {@code IndexMirror}.
 */
public final class ChecksummedStore implements KeyValueStore {
  private static final byte[] METADATA_KEY = Table.METADATA.getStartKey();

  private final KeyValueStore store;
  private final Executor loop;
  private boolean hasNewWrites;
  private boolean isDetached;
  private @Nullable Consumer<byte[]> commitListener;
  private RowChanges changes = new RowChanges();

  public ChecksummedStore(KeyValueStore store, Executor loop) {
    this.store = store;
    this.loop = loop;
  }

  /** Returns whether a row other than the metadata was written since the last call. */
  public boolean pollWrites() {
    boolean result = hasNewWrites;
    hasNewWrites = false;
    return result;
  }

  /** Call between two transactions. */
  public void setCommitListener(@Nullable Consumer<byte[]> listener) {
    commitListener = listener;
  }

  /** Returns the underlying store, which only {@link #close} affects afterwards. */
  public KeyValueStore detachStore() {
    isDetached = true;
    return store;
  }

  /**
   * Stops the device in a later task, so that its next start recovers the index. Returns the error.
   */
  public UncheckedIOException reportDamage(String reason) {
    return stopDevice(
        new UncheckedIOException(
            new StoreDamagedException("the folder index is damaged: " + reason)));
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    byte[] value = isDetached ? null : readStore(() -> store.getValue(key));
    return value == null ? null : readPayload(key, value);
  }

  @Override
  public List<Row> scanRows(byte[] fromKey, byte[] toKey, int limit) {
    if (isDetached) {
      return List.of();
    }
    return readStore(() -> store.scanRows(fromKey, toKey, limit)).stream()
        .map(row -> new Row(row.key(), readPayload(row.key(), row.value())))
        .toList();
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    if (!isDetached) {
      store.putValue(key, RowChecksums.appendChecksum(key, value));
      recordChange(key, value);
    }
    hasNewWrites |= !Arrays.equals(key, METADATA_KEY);
  }

  @Override
  public void deleteKey(byte[] key) {
    if (!isDetached) {
      store.deleteKey(key);
      recordChange(key, null);
    }
    hasNewWrites = true;
  }

  @Override
  public void commitWrites() {
    if (isDetached) {
      return;
    }
    store.commitWrites();
    if (commitListener != null) {
      commitListener.accept(changes.toBytes());
      changes = new RowChanges();
    }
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

  private void recordChange(byte[] key, byte @Nullable [] value) {
    if (commitListener != null && !Table.isCacheKey(key)) {
      changes.addChange(key, value);
    }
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
      markDamaged();
      throw reportDamage(
          "the checksum of row " + HexFormat.of().formatHex(key) + " does not match");
    }
    return Arrays.copyOf(value, length);
  }
}
