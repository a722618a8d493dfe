package no.flette.platform.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import no.flette.platform.Errors;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.fs.NoSpaceException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;

/**
 * The production {@link KeyValueStore}: a SQLite database behind a write buffer and a commit log.
 *
 * <p>A SQLite writer fsyncs whenever its WAL restarts, and the WAL restarts only if the writer
 * pauses for a checkpoint. The event loop therefore never writes to SQLite. A commit appends to a
 * log and stays in a sorted buffer. A background thread flushes a full buffer to the database and
 * clears its log, while commits continue in a second buffer and log. See journal/index-store.md.
 */
public final class SqliteStore implements KeyValueStore {
  private static final long FLUSH_THRESHOLD_BYTES = 1 << 20;

  /** A smaller buffer is not worth the fsyncs of a flush. */
  private static final long IDLE_FLUSH_THRESHOLD_BYTES = 64 << 10;

  /**
   * Above this size the backpressure is proportional to the size of a commit. A bulk writer then
   * yields in short steps, where reaching the maximum would stall every save until the flush ends.
   */
  private static final long THROTTLE_THRESHOLD_BYTES = 8 << 20;

  private static final long THROTTLE_NANOS_PER_BYTE = 400;

  /** Above this size a commit waits for the running flush, which bounds memory and log size. */
  private static final long MAX_BUFFER_BYTES = 16 << 20;

  private static final WriteBuffer NO_WRITES = new WriteBuffer();

  /** Writes that need this long to fill half of a buffer are no burst. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A server verifies a larger database while it runs, so that its start takes constant time. */
  private static final long MAX_SERVER_VERIFIED_OPEN_BYTES = 64 << 20;

  private final Path path;
  private final boolean isCompacting;
  private final SqliteDatabase database;
  private final Closeable lock;
  private final StoreLog log;
  private final StoreScrubber scrubber;

  /** Held from the start of a flush to its end. */
  private final Semaphore flushPermit = new Semaphore(1);

  private WriteBuffer activeBuffer = new WriteBuffer();
  private @Nullable CommitRecord transaction;

  private Duration backpressure = Duration.ZERO;
  private long halfFullNanos;
  private volatile WriteBuffer flushingBuffer = NO_WRITES;
  private volatile @Nullable IOException failure;

  SqliteStore(
      Path path,
      boolean isCompacting,
      boolean isVerified,
      Closeable lock,
      StoreLog log,
      SqliteDatabase database) {
    this.path = path;
    this.isCompacting = isCompacting;
    this.lock = lock;
    this.log = log;
    this.database = database;
    this.scrubber = new StoreScrubber(database, isVerified, this::recordFailure);
  }

  /** Returns a factory of stores in {@code directory}, which it creates if necessary. */
  public static Factory createFactory(Path directory) {
    return new SqliteFactory(directory.toAbsolutePath(), false, MAX_SERVER_VERIFIED_OPEN_BYTES);
  }

  /**
   * The same for stores that rewrite their file after a burst has left it sparse. A burst that
   * starts during a rewrite can stall, so a server's large index is not compacted. These stores are
   * verified at their open and with each read, because a device would publish the effect of a lost
   * row.
   */
  public static Factory createCompactingFactory(Path directory) {
    return new SqliteFactory(directory.toAbsolutePath(), true, Long.MAX_VALUE);
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    throwIfDamaged();
    byte[] value = activeBuffer.getEntries().get(key);
    if (value == null) {
      value = flushingBuffer.getEntries().get(key);
    }
    if (value != null) {
      return WriteBuffer.isTombstone(value) ? null : value.clone();
    }
    try {
      return database.readValue(key);
    } catch (SQLException e) {
      throw toUnchecked(recordFailure(e));
    }
  }

  @Override
  public List<Row> scanRows(byte[] fromKey, byte[] toKey, int limit) {
    throwIfDamaged();
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return List.of();
    }
    try {
      // The result is the same whether or not the database already holds the flushing buffer.
      return database.readRange(fromKey, toKey, limit, List.of(flushingBuffer, activeBuffer));
    } catch (SQLException e) {
      throw toUnchecked(recordFailure(e));
    }
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    ensureTransaction().addWrite(key, value);
    activeBuffer.putValue(key.clone(), value.clone());
  }

  @Override
  public void deleteKey(byte[] key) {
    ensureTransaction().addWrite(key, null);
    activeBuffer.deleteKey(key.clone());
  }

  @Override
  public void commitWrites() {
    throwIfFailed();
    backpressure = Duration.ZERO;
    if (transaction == null) {
      return;
    }
    int recordBytes;
    try {
      recordBytes = log.appendCommit(transaction);
    } catch (IOException e) {
      throw toUnchecked(recordFailure(e));
    }
    transaction = null;
    long bufferBytes = activeBuffer.getWrittenBytes();
    if (halfFullNanos == 0 && bufferBytes >= FLUSH_THRESHOLD_BYTES / 2) {
      halfFullNanos = System.nanoTime();
    }
    if (bufferBytes >= MAX_BUFFER_BYTES) {
      flushPermit.acquireUninterruptibly();
      startFlush(false);
    } else if (bufferBytes >= FLUSH_THRESHOLD_BYTES && flushPermit.tryAcquire()) {
      startFlush(System.nanoTime() - halfFullNanos >= QUIET_NANOS);
    } else if (bufferBytes >= THROTTLE_THRESHOLD_BYTES) {
      backpressure = Duration.ofNanos(recordBytes * THROTTLE_NANOS_PER_BYTE);
    }
  }

  @Override
  public Duration getBackpressure() {
    return backpressure;
  }

  @Override
  public void releaseMemory() {
    // A flush must not contain uncommitted writes.
    if (transaction == null
        && (activeBuffer.getWrittenBytes() >= IDLE_FLUSH_THRESHOLD_BYTES
            || (isCompacting && database.isCompactionCheckDue()))
        && flushPermit.tryAcquire()) {
      startFlush(true);
    }
    try {
      database.clearReadCache();
    } catch (SQLException e) {
      throw toUnchecked(recordFailure(e));
    }
  }

  @Override
  public void syncCommits() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw cause;
    }
    try {
      log.syncCommits();
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  @Override
  public void markDamaged() {
    try {
      log.markDamaged();
    } catch (IOException e) {
      LoggerFactory.getLogger(SqliteStore.class)
          .warn("cannot mark {} as damaged: {}", path, Errors.describeError(e));
    }
  }

  /** Discards uncommitted writes, and syncs the rest so that the next open detects any loss. */
  @Override
  public void close() throws IOException {
    scrubber.close();
    flushPermit.acquireUninterruptibly();
    try (lock;
        log;
        database) {
      if (failure == null) {
        log.syncCommits();
      }
    } catch (StoreDamagedException _) {
      // Another program has replaced or deleted the files. The next open examines what it left.
    } catch (IOException | SQLException e) {
      throw describeFailure(path, e);
    } finally {
      failure = new IOException("store " + path + " is closed");
      flushPermit.release();
    }
  }

  private CommitRecord ensureTransaction() {
    if (transaction == null) {
      transaction = new CommitRecord();
    }
    return transaction;
  }

  /** The caller holds {@code flushPermit}, so the other log is empty unless a flush failed. */
  private void startFlush(boolean isQuiet) {
    if (failure != null) {
      flushPermit.release();
      throwIfFailed();
    }
    WriteAheadLog flushedLog = log.switchLog();
    long flushedCommit = log.getLastCommit();
    flushingBuffer = activeBuffer;
    activeBuffer = new WriteBuffer();
    halfFullNanos = 0;

    Thread.ofPlatform()
        .name("store-flush")
        .daemon()
        .start(() -> runFlush(flushedLog, flushedCommit, isQuiet));
  }

  private void runFlush(WriteAheadLog flushedLog, long flushedCommit, boolean isQuiet) {
    try {
      database.flushBuffer(flushingBuffer, flushedCommit);
      flushingBuffer = NO_WRITES;
      log.releaseLog(flushedLog, flushedCommit);
      if (isCompacting && isQuiet && database.isCompactionCheckDue()) {
        database.compactIfSparse();
      }
    } catch (Throwable e) {
      recordFailure(e);
    } finally {
      flushPermit.release();
    }
  }

  /** Fails all later commits and syncs, and after damage also the next open. Thread-safe. */
  private IOException recordFailure(Throwable cause) {
    IOException error = describeFailure(path, cause);
    if (error instanceof StoreDamagedException) {
      markDamaged();
    }
    failure = error;
    return error;
  }

  private void throwIfDamaged() {
    if (failure instanceof StoreDamagedException damage) {
      throw toUnchecked(damage);
    }
  }

  private void throwIfFailed() {
    IOException cause = failure;
    if (cause != null) {
      throw toUnchecked(cause);
    }
  }

  static IOException describeFailure(Path path, Throwable cause) {
    if (cause instanceof StoreDamagedException
        || (cause instanceof SQLException error && SqliteDatabase.isCorruption(error))) {
      return new StoreDamagedException(
          "store " + path + " is damaged: " + cause.getMessage(), cause);
    }
    if (cause instanceof SQLException error
        && error.getErrorCode() == SQLiteErrorCode.SQLITE_FULL.code) {
      return new NoSpaceException(path.toString(), null, "No space left on device");
    }
    return new IOException("store " + path + " failed: " + cause, cause);
  }

  private static UncheckedIOException toUnchecked(IOException cause) {
    return new UncheckedIOException(cause.getMessage(), cause);
  }

  @Override
  public long readBirthNanos() {
    try {
      return openDirectory().readBirthNanos(path.getFileName().toString());
    } catch (IOException _) {
      return 0;
    }
  }

  @Override
  public long readInode() {
    try {
      FileStat stat = openDirectory().statPath(path.getFileName().toString());
      return stat == null ? 0 : stat.inode();
    } catch (IOException _) {
      return 0;
    }
  }

  private FileSystem openDirectory() throws IOException {
    return FileSystems.openRoot(Objects.requireNonNull(path.toAbsolutePath().getParent()));
  }
}
