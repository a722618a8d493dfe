package no.flette.platform.store;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import no.flette.platform.store.KeyValueStore.Row;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.SQLiteOpenMode;

/**
 * The SQLite file of a store, with one connection for the event loop and one for the flush thread.
 *
 * <p>The reader stays in one transaction between flushes, which saves two lock system calls per
 * query. Its monitor is never held during a write or an fsync.
 */
final class SqliteDatabase implements AutoCloseable {
  static final int FORMAT_VERSION = 2;
  private static final int VERIFIED_SLICE_BYTES = 256 << 10;
  private static final String SELECT_VALUE = "SELECT value FROM entries WHERE key = ?";
  static final String SELECT_RANGE =
      "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key";
  static final String SELECT_TAIL = "SELECT key, value FROM entries WHERE key >= ? ORDER BY key";
  private static final int CACHE_KIB = 1024;
  private static final int MAX_BATCH_ROWS = 1024;

  private static final long MIN_COMPACTION_BYTES = 1 << 20;

  /** The file is rewritten if a larger share of it is unused. A rewrite leaves about 3%. */
  private static final double MAX_UNUSED_SHARE = 0.0625;

  private final Connection writer;
  private final Connection reader;
  private final PreparedStatement selectValue;
  private final PreparedStatement selectRange;
  private final PreparedStatement selectTail;

  /** Null if reads are not verified. Set before the store is shared between threads. */
  private @Nullable VerifiedRanges ranges;

  /** Writes that {@link #ranges} expects, and that the reader's snapshot may still lack. */
  private @Nullable WriteBuffer committingBuffer;

  /** The bytes to flush until the next check. It reads the file, so it costs 4 bytes per byte. */
  private final AtomicLong bytesUntilCompactionCheck = new AtomicLong();

  /**
   * Excludes the users of {@link #writer} and {@link #digest}. Fair, so no scan starves a flush.
   */
  private final ReentrantLock writerLock = new ReentrantLock(true);

  private final RowDigest digest;

  /** Stays set after a failed flush, whose rollback must not look like damage. */
  private boolean isDigestUncommitted;

  /** Opens the file, and creates or migrates its schema. */
  SqliteDatabase(Path path) throws IOException, SQLException {
    writer = openConnection(path);
    Connection connection = null;
    try {
      initializeSchema();
      digest = new RowDigest(queryLong(writer, "SELECT row_digest FROM progress"));
      connection = openConnection(path);
      connection.setAutoCommit(false);
      selectValue = connection.prepareStatement(SELECT_VALUE);
      selectRange = connection.prepareStatement(SELECT_RANGE);
      selectTail = connection.prepareStatement(SELECT_TAIL);
    } catch (IOException | SQLException e) {
      try (writer;
          var _ = connection) {
        throw e;
      }
    }
    reader = connection;
  }

  /** Returns 0 if the file is missing or has no schema. Fails for an unknown version. */
  static long readFormatVersion(Path path) throws IOException, SQLException {
    try (Connection connection = openConnection(path)) {
      return readVersion(connection);
    }
  }

  /** Returns whether {@code error} shows that the file or its schema is corrupt. */
  static boolean isCorruption(SQLException error) {
    // SQLite reports the EIO of a bad sector with this extended code.
    if (error instanceof SQLiteException extended
        && extended.getResultCode() == SQLiteErrorCode.SQLITE_IOERR_CORRUPTFS) {
      return true;
    }
    // The statements are constant, so SQLITE_ERROR means a missing table or column.
    return Stream.of(
            SQLiteErrorCode.SQLITE_CORRUPT,
            SQLiteErrorCode.SQLITE_NOTADB,
            SQLiteErrorCode.SQLITE_ERROR)
        .anyMatch(code -> code.code == error.getErrorCode());
  }

  /** Returns the rows of a range of a damaged file, up to the first that is unreadable. */
  static List<Row> salvageRange(Path path, byte[] fromKey, byte[] toKey) throws IOException {
    List<Row> rows = new ArrayList<>();
    try (Connection connection = openConnection(path);
        PreparedStatement select = connection.prepareStatement(SELECT_RANGE)) {
      try (ResultSet result = executeRange(select, fromKey, toKey)) {
        for (Row row; (row = readRow(result)) != null; ) {
          rows.add(row);
        }
      }
    } catch (SQLException e) {
      LoggerFactory.getLogger(SqliteDatabase.class)
          .warn("cannot salvage all rows of {}: {}", path, e.getMessage());
    }
    return rows;
  }

  /** Returns the number of the last commit that the database holds. */
  long readFlushedCommit() throws SQLException {
    return queryLong(writer, "SELECT flushed_commit FROM progress");
  }

  /** Compares all rows with their digest, and from then on each read with those rows. */
  void startVerifiedReads(Path path) throws IOException, SQLException {
    VerifiedRanges scanned =
        new VerifiedRanges((fromKey, toKey) -> {
          List<Row> rows = queryRange(selectRange, selectTail, fromKey, toKey);
          return committingBuffer == null
              ? rows
              : committingBuffer.applyWrites(fromKey, toKey, rows);
        });
    digest.verifySum(new ParallelScan(path, scanned::appendRows).scanRows());
    ranges = scanned;
  }

  synchronized byte @Nullable [] readValue(byte[] key) throws SQLException {
    return ranges != null ? ranges.readValue(key) : queryValue(selectValue, key);
  }

  /** Returns the first {@code limit} rows of a range as they are after {@code buffers} apply. */
  synchronized List<Row> readRange(
      byte[] fromKey, byte[] toKey, int limit, List<WriteBuffer> buffers) throws SQLException {
    if (ranges != null) {
      return overlayBuffers(ranges.openCursor(fromKey, toKey), fromKey, toKey, buffers)
          .readRows(limit);
    }
    try (ResultSet result = executeRange(selectRange, fromKey, toKey)) {
      return overlayBuffers(() -> readRow(result), fromKey, toKey, buffers).readRows(limit);
    }
  }

  synchronized void clearReadCache() throws SQLException {
    if (ranges != null) {
      ranges.clearCache();
    }
    try (Statement statement = reader.createStatement()) {
      statement.execute("PRAGMA shrink_memory");
    }
  }

  /** Applies {@code buffer} in one durable transaction, which later reads see. */
  void flushBuffer(WriteBuffer buffer, long lastCommit) throws SQLException {
    writerLock.lock();
    try {
      executeSql("BEGIN IMMEDIATE");
      isDigestUncommitted = true;
      updateChecksums(buffer);
      writeEntries(buffer);
      executeSql(
          "UPDATE progress SET flushed_commit = "
              + lastCommit
              + ", row_digest = "
              + digest.getExpectedSum());
      executeSql("COMMIT");
      isDigestUncommitted = false;
      bytesUntilCompactionCheck.addAndGet(-buffer.getWrittenBytes());
      truncateWal();
    } finally {
      writerLock.unlock();
    }
  }

  /** Continues the comparison of the rows with their digest. Returns whether rows remain. */
  boolean verifySlice() throws SQLException, StoreDamagedException {

    writerLock.lock();
    try (var select = writer.prepareStatement(SELECT_TAIL)) {
      if (isDigestUncommitted) {
        return false;
      }
      long byteCount = 0;
      try (ResultSet result = executeRange(select, digest.getCursorKey(), null)) {
        for (Row row; byteCount < VERIFIED_SLICE_BYTES && (row = readRow(result)) != null; ) {
          digest.scanRow(row);
          byteCount += 1L + row.key().length + row.value().length;
        }
      }
      if (byteCount == 0) {
        digest.finishScan();
        executeSql("PRAGMA shrink_memory");
      }
      return byteCount > 0;
    } finally {
      writerLock.unlock();
    }
  }

  boolean isCompactionCheckDue() {
    return bytesUntilCompactionCheck.get() <= 0;
  }

  /** Rewrites the file if much of it is unused, because SQLite never joins half-empty pages. */
  void compactIfSparse() throws SQLException {
    writerLock.lock();
    try {
      vacuumIfSparse();
    } finally {
      writerLock.unlock();
    }
  }

  private void vacuumIfSparse() throws SQLException {
    long pageBytes = queryLong(writer, "PRAGMA page_size");
    long fileBytes = pageBytes * queryLong(writer, "PRAGMA page_count");
    long usedBytes = queryLong(writer, "SELECT sum(pgsize - unused) FROM dbstat");
    bytesUntilCompactionCheck.set(Math.max(MIN_COMPACTION_BYTES, usedBytes / 4));
    if (fileBytes >= MIN_COMPACTION_BYTES && usedBytes < (1 - MAX_UNUSED_SHARE) * fileBytes) {
      try {
        executeSql("VACUUM");
      } catch (SQLException e) {
        // The copy needs free space. The statement is atomic, so the sparse file stays valid.
        LoggerFactory.getLogger(SqliteDatabase.class)
            .warn("cannot compact a store: {}", e.getMessage());
      }
    }
    truncateWal();
  }

  private void truncateWal() throws SQLException {
    // A checkpoint cannot pass the reader's snapshot, and a snapshot from before the checkpoint
    // ended keeps the next transaction from restarting the WAL.
    renewSnapshot();
    executeSql("PRAGMA wal_checkpoint(PASSIVE)");
    renewSnapshot();
    executeSql("PRAGMA wal_checkpoint(TRUNCATE)");
    executeSql("PRAGMA shrink_memory");
  }

  @Override
  public synchronized void close() throws SQLException {
    try (writer) {
      reader.close();
    }
  }

  private synchronized void renewSnapshot() throws SQLException {
    reader.commit();
    committingBuffer = null;
  }

  private void updateChecksums(WriteBuffer buffer) throws SQLException {
    if (ranges == null) {
      try (var select = writer.prepareStatement(SELECT_VALUE)) {
        for (Map.Entry<byte[], byte[]> entry : buffer.getEntries().entrySet()) {
          digest.replaceRow(entry.getKey(), queryValue(select, entry.getKey()), entry.getValue());
        }
      }
      return;
    }
    try (var range = writer.prepareStatement(SELECT_RANGE);
        var tail = writer.prepareStatement(SELECT_TAIL)) {
      Runnable update =
          ranges.prepareUpdate(
              buffer, (fromKey, toKey) -> queryRange(range, tail, fromKey, toKey), digest);
      synchronized (this) {
        update.run();
        committingBuffer = buffer;
      }
    }
  }

  /** Keys are distinct, so the order between puts and deletes does not matter. */
  private void writeEntries(WriteBuffer buffer) throws SQLException {
    try (var put = writer.prepareStatement("INSERT OR REPLACE INTO entries VALUES (?, ?)");
        var delete = writer.prepareStatement("DELETE FROM entries WHERE key = ?")) {
      int rowCount = 0;
      for (Map.Entry<byte[], byte[]> entry : buffer.getEntries().entrySet()) {
        if (WriteBuffer.isTombstone(entry.getValue())) {
          delete.setBytes(1, entry.getKey());
          delete.addBatch();
        } else {
          put.setBytes(1, entry.getKey());
          put.setBytes(2, entry.getValue());
          put.addBatch();
        }
        rowCount++;
        if (rowCount % MAX_BATCH_ROWS == 0 || rowCount == buffer.getEntries().size()) {
          put.executeLargeBatch();
          delete.executeLargeBatch();
        }
      }
    }
  }

  private void initializeSchema() throws IOException, SQLException {
    long version = readVersion(writer);
    executeSql("PRAGMA journal_mode = WAL");
    executeSql("PRAGMA synchronous = FULL");
    executeSql("PRAGMA fullfsync = ON");
    executeSql("PRAGMA wal_autocheckpoint = 0");
    if (version == FORMAT_VERSION) {
      return;
    }
    executeSql("BEGIN IMMEDIATE");
    if (version == 0) {
      executeSql("CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID");
      executeSql("CREATE TABLE progress AS SELECT 0 AS flushed_commit");
    }
    RowDigest initial = new RowDigest(0);
    try (Statement statement = writer.createStatement();
        ResultSet result = statement.executeQuery("SELECT key, value FROM entries")) {
      for (Row row; (row = readRow(result)) != null; ) {
        initial.replaceRow(row.key(), null, row.value());
      }
    }
    executeSql("ALTER TABLE progress ADD COLUMN row_digest INTEGER");
    executeSql("UPDATE progress SET row_digest = " + initial.getExpectedSum());
    executeSql("PRAGMA user_version = " + FORMAT_VERSION);
    executeSql("COMMIT");
  }

  private static long readVersion(Connection connection) throws IOException, SQLException {
    long version = queryLong(connection, "PRAGMA user_version");
    if (version < 0 || version > FORMAT_VERSION) {
      throw new IOException(
          "format version " + version + " is not supported; expected at most " + FORMAT_VERSION);
    }
    return version;
  }

  static byte @Nullable [] queryValue(PreparedStatement select, byte[] key) throws SQLException {
    select.setBytes(1, key);
    try (ResultSet result = select.executeQuery()) {
      return result.next() ? result.getBytes(1) : null;
    }
  }

  static List<Row> queryRange(
      PreparedStatement range, PreparedStatement tail, byte[] fromKey, byte @Nullable [] toKey)
      throws SQLException {
    try (ResultSet result = executeRange(toKey == null ? tail : range, fromKey, toKey)) {
      RowCursor cursor = () -> readRow(result);
      return cursor.readRows(Integer.MAX_VALUE);
    }
  }

  private static ResultSet executeRange(
      PreparedStatement select, byte[] fromKey, byte @Nullable [] toKey) throws SQLException {
    select.setBytes(1, fromKey);
    if (toKey != null) {
      select.setBytes(2, toKey);
    }
    return select.executeQuery();
  }

  private static RowCursor overlayBuffers(
      RowCursor rows, byte[] fromKey, byte[] toKey, List<WriteBuffer> buffers) throws SQLException {
    RowCursor cursor = rows;
    for (WriteBuffer buffer : buffers) {
      cursor = new RowCursor.Overlay(buffer, fromKey, toKey, cursor);
    }
    return cursor;
  }

  private static @Nullable Row readRow(ResultSet result) throws SQLException {
    if (!result.next()) {
      return null;
    }
    byte[] key = result.getBytes(1);
    byte[] value = result.getBytes(2);
    if (key == null || value == null) {
      throw new SQLiteException("a row has a NULL column", SQLiteErrorCode.SQLITE_CORRUPT);
    }
    return new Row(key, value);
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = writer.createStatement()) {
      statement.execute(sql);
    }
  }

  private static long queryLong(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      if (!result.next()) {
        throw new SQLiteException("no row returned by: " + sql, SQLiteErrorCode.SQLITE_CORRUPT);
      }
      return result.getLong(1);
    }
  }

  static Connection openConnection(Path path) throws IOException, SQLException {
    SqliteLibrary.loadLibrary();
    var config = new SQLiteConfig();
    config.setCacheSize(-CACHE_KIB);
    config.setGetGeneratedKeys(false);
    // The driver already serializes the calls on each connection.
    config.setOpenMode(SQLiteOpenMode.NOMUTEX);
    // A URI escapes characters such as '?', which the driver would parse as options.
    return config.createConnection("jdbc:sqlite:" + path.toUri());
  }
}
