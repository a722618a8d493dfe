package no.flette.server.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import no.flette.core.ServerSet;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.platform.Errors;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.KeyValueStore.Row;
import no.flette.platform.store.RowChecksums;
import no.flette.platform.store.StoreDamagedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checksummed rows in a {@link KeyValueStore}. A corrupt row raises a {@link
 * StoreDamagedException}, because a wrong row could confirm a share that is not stored. The daemon
 * then restarts the server, which rebuilds the index.
 */
public final class Index {
  private static final Logger LOGGER = LoggerFactory.getLogger(Index.class);
  static final String STORE_NAME = "index";
  private static final int MAX_KEY_BYTES = 1 + 6 * Long.BYTES;

  private final KeyValueStore.Factory stores;
  private KeyValueStore store;
  private @Nullable IOException failure;
  private @Nullable IOException reopenFailure;
  private final List<Runnable> failureListeners = new ArrayList<>();
  private Consumer<UncheckedIOException> damageListener = _ -> {};
  private int generation;

  Index(KeyValueStore.Factory stores) throws IOException {
    this.stores = stores;
    this.store = stores.openStore(STORE_NAME);
  }

  /** Returns whether a commit has failed. Writes are then ignored until {@link #reopenStore}. */
  public boolean isReadOnly() {
    return failure != null;
  }

  Optional<String> findWriteProblem() {
    return Optional.ofNullable(failure)
        .map(cause -> "the index cannot be written: " + cause.getMessage());
  }

  public void requireWritable() throws IOException {
    if (failure != null) {
      throw new IOException(findWriteProblem().orElseThrow(), failure);
    }
  }

  /** Returns to the last successful commit. The caller replays the volumes. */
  void reopenStore() throws IOException {
    store.close();
    try {
      store = stores.openStore(STORE_NAME);
    } catch (IOException e) {
      reopenFailure = e;
      throw e;
    }
    failure = null;
    generation++;
  }

  /** Returns the number of times that the index has returned to an earlier commit. */
  public int getGeneration() {
    return generation;
  }

  KeyValueStore getStore() {
    return store;
  }

  boolean containsKey(byte[] key) {
    return readStore(() -> store.getValue(key)) != null;
  }

  <T> @Nullable T getMessage(byte[] key, Parser<T> parser) {
    byte[] value = readStore(() -> store.getValue(key));
    return value == null ? null : parseRow(new Row(key, value), parser);
  }

  /** Returns a row that another row of the index names. */
  <T> T requireMessage(byte[] key, Parser<T> parser) {
    T message = getMessage(key, parser);
    if (message == null) {
      throw invalidateIndex(key);
    }
    return message;
  }

  /** Returns 0 if {@code key} is absent. */
  long getLong(byte[] key) {
    byte[] value = readStore(() -> store.getValue(key));
    return value == null ? 0 : parseLong(new Row(key, value));
  }

  void putMessage(byte[] key, MessageLite message) {
    putBytes(key, message.toByteArray());
  }

  void putLong(byte[] key, long value) {
    putBytes(key, ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  /** Stores a row whose presence is its only content. */
  void putKey(byte[] key) {
    putBytes(key, new byte[0]);
  }

  void deleteKey(byte[] key) {
    if (failure == null) {
      store.deleteKey(key);
    }
  }

  /** Returns at most {@code limit} rows that start with {@code prefix}, from {@code fromKey}. */
  List<Row> scanPrefix(byte[] prefix, byte[] fromKey, int limit) {
    byte[] toKey = Arrays.copyOf(prefix, MAX_KEY_BYTES + 1);
    Arrays.fill(toKey, prefix.length, toKey.length, (byte) 0xff);
    return readStore(() -> store.scanRows(fromKey, toKey, limit));
  }

  /** Returns the smallest key that is greater than {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  <T> T parseRow(Row row, Parser<T> parser) {
    try {
      return parser.parseFrom(row.value(), 0, verifyRow(row));
    } catch (InvalidProtocolBufferException e) {
      throw invalidateIndex(row.key());
    }
  }

  /** Parses a field of the row {@code key}. */
  ServerSet parseServers(byte[] key, ByteString field) {
    try {
      return WireTypes.toServerSet(field);
    } catch (FormatException _) {
      throw invalidateIndex(key);
    }
  }

  long parseLong(Row row) {
    return ByteBuffer.wrap(row.value(), 0, verifyRow(row)).getLong();
  }

  /** Ends the current transaction without waiting for the disk. A failure keeps reads working. */
  public void commitWrites() {
    if (failure != null) {
      return;
    }
    try {
      store.commitWrites();
    } catch (UncheckedIOException e) {
      if (reportIfDamage(e)) {
        throw e;
      }
      failure = e.getCause();
      LOGGER.error("The index is read-only until the disk has space: {}", e.getMessage());
      failureListeners.forEach(Runnable::run);
    }
  }

  /** Adds a callback that runs after a failed commit, whose rows reads may no longer see. */
  void addFailureListener(Runnable listener) {
    failureListeners.add(listener);
  }

  /** Sets the callback that runs before an exception about damage is thrown. */
  void setDamageListener(Consumer<UncheckedIOException> listener) {
    damageListener = listener;
  }

  void clearRows() throws IOException {
    if (!scanPrefix(new byte[0], new byte[0], 1).isEmpty()) {
      store.close();
      stores.deleteStore(STORE_NAME);
      store = stores.openStore(STORE_NAME);
    }
  }

  /** Marks the index for a rebuild and returns the exception that stops the server. */
  UncheckedIOException invalidateIndex(byte[] key) {
    store.markDamaged();
    UncheckedIOException error =
        new UncheckedIOException(
            new StoreDamagedException(
                "index row %s is corrupt or missing".formatted(HexFormat.of().formatHex(key))));
    damageListener.accept(error);
    return error;
  }

  byte[] parseBytes(Row row) {
    return Arrays.copyOf(row.value(), verifyRow(row));
  }

  void addToLong(byte[] key, long delta) {
    putLong(key, getLong(key) + delta);
  }

  void putBytes(byte[] key, byte[] payload) {
    if (failure != null) {
      return;
    }
    store.putValue(key, RowChecksums.appendChecksum(key, payload));
  }

  private <T extends @Nullable Object> T readStore(Supplier<T> read) {
    if (reopenFailure != null) {
      // The server is about to stop, and the cause decides whether its daemon restarts it.
      throw new UncheckedIOException(reopenFailure);
    }
    try {
      return read.get();
    } catch (UncheckedIOException e) {
      reportIfDamage(e);
      throw e;
    }
  }

  private boolean reportIfDamage(UncheckedIOException error) {
    boolean isDamage = Errors.findCause(error, StoreDamagedException.class).isPresent();
    if (isDamage) {
      damageListener.accept(error);
    }
    return isDamage;
  }

  /** Returns the length of the payload. */
  private int verifyRow(Row row) {
    int length = RowChecksums.findPayloadLength(row.key(), row.value());
    if (length < 0) {
      throw invalidateIndex(row.key());
    }
    return length;
  }
}
