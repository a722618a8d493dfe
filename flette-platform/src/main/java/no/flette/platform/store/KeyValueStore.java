package no.flette.platform.store;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A persistent map ordered by unsigned key bytes. Confined to the event loop, except {@link
 * #syncCommits}.
 *
 * <p>Reads see all earlier writes. The writes between two commits are atomic. A process crash keeps
 * every commit. A power loss keeps a prefix of the commits that includes each one made before the
 * last completed {@link #syncCommits} began. A storage failure throws {@link UncheckedIOException}.
 * Its cause is a {@link StoreDamagedException} if durable data is lost or altered.
 */
public interface KeyValueStore extends Closeable {
  /** Opens or creates the stores of one node by name. */
  interface Factory {
    KeyValueStore openStore(String name) throws IOException;

    /**
     * Returns what is readable of a key range of a damaged store that is not open. Rows can be
     * missing, stale or altered.
     */
    List<Row> salvageRows(String name, byte[] fromKey, byte[] toKey) throws IOException;

    /** Durably deletes a store that is not open. A crash leaves it whole, damaged or deleted. */
    void deleteStore(String name) throws IOException;
  }

  /** A key and its value. */
  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  record Row(byte[] key, byte[] value) {}

  byte @Nullable [] getValue(byte[] key);

  /** Returns the first {@code limit} rows with {@code fromKey <= key < toKey}, in key order. */
  List<Row> scanRows(byte[] fromKey, byte[] toKey, int limit);

  void putValue(byte[] key, byte[] value);

  void deleteKey(byte[] key);

  /** Ends the current transaction without waiting for the disk. */
  void commitWrites();

  /**
   * Returns how long bulk writers should pause after the last commit, because the disk is behind.
   * If they do not, a later commit blocks.
   */
  default Duration getBackpressure() {
    return Duration.ZERO;
  }

  /** Hints that the store is idle. Does not block, and changes neither content nor durability. */
  default void releaseMemory() {}

  /** Makes the next open fail with a {@link StoreDamagedException}, after a wrong row was read. */
  void markDamaged();

  /** Blocks until earlier commits are durable. Thread-safe; call it on a worker thread. */
  void syncCommits() throws IOException;

  /** Returns when the file of this store was created, or copied from a backup; 0 if unknown. */
  default long readBirthNanos() {
    return 0;
  }

  /** Returns the inode of that file; 0 if unknown. */
  default long readInode() {
    return 0;
  }
}
