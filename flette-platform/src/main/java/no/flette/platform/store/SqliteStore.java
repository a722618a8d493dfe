package no.flette.platform.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import no.flette.platform.fs.FileSystems;
import org.jspecify.annotations.Nullable;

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

  private final Path path;
  private final boolean isCompacting;
  private final SqliteDatabase database;
  private final WriteAheadLog firstLog;
  private final WriteAheadLog secondLog;

  /** Held from the start of a flush to its end. */
  private final Semaphore flushPermit = new Semaphore(1);

  private WriteAheadLog activeLog;
  private WriteBuffer activeBuffer = new WriteBuffer();
  private @Nullable CommitRecord transaction;
  private long lastCommit;
  private Duration backpressure = Duration.ZERO;
  private long halfFullNanos;
  private volatile WriteBuffer flushingBuffer = NO_WRITES;
  private volatile @Nullable IOException failure;

  private SqliteStore(
      Path path,
      boolean isCompacting,
      SqliteDatabase database,
      WriteAheadLog firstLog,
      WriteAheadLog secondLog) {
    this.path = path;
    this.isCompacting = isCompacting;
    this.database = database;
    this.firstLog = firstLog;
    this.secondLog = secondLog;
    this.activeLog = firstLog;
  }

  /** Returns a factory of stores in {@code directory}, which it creates if necessary. */
  public static Factory createFactory(Path directory) {
    return new SqliteFactory(directory.toAbsolutePath(), false);
  }

  /**
   * The same for stores that rewrite their file after a burst has left it sparse. A burst that
   * starts during a rewrite can stall, so a server's large index is not compacted.
   */
  public static Factory createCompactingFactory(Path directory) {
    return new SqliteFactory(directory.toAbsolutePath(), true);
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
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
      throw toUnchecked(describeFailure(path, e));
    }
  }

  @Override
  public List<Row> scanRows(byte[] fromKey, byte[] toKey, int limit) {
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return List.of();
    }
    try {
      // The result is the same whether or not the database already holds the flushing buffer.
      return database.readRange(fromKey, toKey, limit, List.of(flushingBuffer, activeBuffer));
    } catch (SQLException e) {
      throw toUnchecked(describeFailure(path, e));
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
    ByteBuffer record = transaction.encodeRecord(++lastCommit);
    transaction = null;
    try {
      activeLog.appendRecord(record);
    } catch (IOException e) {
      failure = describeFailure(path, e);
      throwIfFailed();
    }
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
      backpressure = Duration.ofNanos(record.limit() * THROTTLE_NANOS_PER_BYTE);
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
      throw toUnchecked(describeFailure(path, e));
    }
  }

  @Override
  public void syncCommits() throws IOException {
    try {
      firstLog.syncLog();
      secondLog.syncLog();
    } catch (IOException e) {
      throw describeFailure(path, e);
    }
  }

  /** Discards uncommitted writes. The next open replays the commits that are only in the log. */
  @Override
  public void close() throws IOException {
    flushPermit.acquireUninterruptibly();
    try (firstLog;
        secondLog) {
      database.close();
    } catch (SQLException e) {
      throw describeFailure(path, e);
    } finally {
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
    WriteAheadLog log = activeLog;
    long flushedCommit = lastCommit;
    flushingBuffer = activeBuffer;
    activeBuffer = new WriteBuffer();
    halfFullNanos = 0;
    activeLog = log == firstLog ? secondLog : firstLog;
    Thread.ofPlatform()
        .name("store-flush")
        .daemon()
        .start(() -> runFlush(log, flushedCommit, isQuiet));
  }

  private void runFlush(WriteAheadLog log, long flushedCommit, boolean isQuiet) {
    try {
      database.flushBuffer(flushingBuffer, flushedCommit);
      flushingBuffer = NO_WRITES;
      log.clearLog();
      if (isCompacting && isQuiet && database.isCompactionCheckDue()) {
        database.compactIfSparse();
      }
    } catch (Throwable e) {
      failure = describeFailure(path, e);
    } finally {
      flushPermit.release();
    }
  }

  /** Moves the longest gapless run of logged commits into the database, and drops the rest. */
  private void recoverCommits() throws IOException, SQLException {
    var recovered = new WriteBuffer();
    ByteBuffer firstRecords = firstLog.readAll();
    lastCommit = database.readFlushedCommit();
    // Either log can be the older one.
    for (ByteBuffer records : List.of(firstRecords, secondLog.readAll(), firstRecords)) {
      lastCommit = CommitRecord.replayLog(records, lastCommit, recovered);
    }
    // Also without recovered writes: a killed flush may have left its transaction unsynced.
    database.flushBuffer(recovered, lastCommit);
    firstLog.clearLog();
    secondLog.clearLog();
  }

  private void throwIfFailed() {
    IOException cause = failure;
    if (cause != null) {
      throw toUnchecked(cause);
    }
  }

  private static SqliteStore openStore(Path path, boolean isCompacting) throws IOException {
    Path directory = path.resolveSibling("");
    WriteAheadLog firstLog = null;
    WriteAheadLog secondLog = null;
    SqliteDatabase database = null;
    try {
      createDurableDirectory(directory);
      firstLog = new WriteAheadLog(path.resolveSibling(path.getFileName() + "-log0"));
      secondLog = new WriteAheadLog(path.resolveSibling(path.getFileName() + "-log1"));
      database = new SqliteDatabase(path);
      var store = new SqliteStore(path, isCompacting, database, firstLog, secondLog);
      store.recoverCommits();
      FileSystems.openRoot(directory).syncPaths(List.of(""));
      return store;
    } catch (IOException | SQLException e) {
      try (var _ = firstLog;
          var _ = secondLog;
          var _ = database) {
        throw describeFailure(path, e);
      } catch (SQLException closeFailure) {
        throw describeFailure(path, closeFailure);
      }
    }
  }

  private record SqliteFactory(Path directory, boolean isCompacting) implements Factory {
    @Override
    public KeyValueStore openStore(String name) throws IOException {
      return SqliteStore.openStore(directory.resolve(name + ".db"), isCompacting);
    }

    @Override
    public void deleteStore(String name) throws IOException {
      for (String suffix : List.of("-log0", "-log1", "-wal", "-shm", "")) {
        Files.deleteIfExists(directory.resolve(name + ".db" + suffix));
      }
      FileSystems.openRoot(directory).syncPaths(List.of(""));
    }
  }

  private static void createDurableDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurableDirectory(parent);
      Files.createDirectories(directory);
      FileSystems.openRoot(parent).syncPaths(List.of(""));
    }
  }

  private static IOException describeFailure(Path path, Throwable cause) {
    return new IOException("store " + path + " failed: " + cause, cause);
  }

  private static UncheckedIOException toUnchecked(IOException cause) {
    return new UncheckedIOException(cause.getMessage(), cause);
  }
}
