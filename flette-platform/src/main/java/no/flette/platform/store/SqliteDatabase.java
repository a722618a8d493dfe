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
import no.flette.platform.store.KeyValueStore.Row;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/**
 * The SQLite file of a store, with one connection for the event loop and one for the flush thread.
 *
 * <p>The reader stays in one transaction between flushes, which saves two lock system calls per
 * query. Its monitor is never held during a write or an fsync.
 */
final class SqliteDatabase implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final int CACHE_KIB = 1024;
  private static final int MAX_BATCH_ROWS = 1024;

  private static final long MIN_COMPACTION_BYTES = 1 << 20;

  /** The file is rewritten if a larger share of it is unused. A rewrite leaves about 3%. */
  private static final double MAX_UNUSED_SHARE = 0.125;

  private final Connection writer;
  private final Connection reader;
  private final PreparedStatement selectValue;
  private final PreparedStatement selectRange;

  /** The bytes to flush until the next check. It reads the file, so it costs 4 bytes per byte. */
  private final AtomicLong bytesUntilCompactionCheck = new AtomicLong();

  SqliteDatabase(Path path) throws IOException, SQLException {
    SqliteLibrary.loadLibrary();
    writer = openConnection(path);
    try {
      initializeSchema();
      reader = openConnection(path);
    } catch (IOException | SQLException e) {
      writer.close();
      throw e;
    }
    reader.setAutoCommit(false);
    selectValue = reader.prepareStatement("SELECT value FROM entries WHERE key = ?");
    selectRange =
        reader.prepareStatement(
            "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key");
  }

  /** Returns the number of the last commit that the database holds. */
  long readFlushedCommit() throws SQLException {
    return queryLong("SELECT flushed_commit FROM progress");
  }

  synchronized byte @Nullable [] readValue(byte[] key) throws SQLException {
    selectValue.setBytes(1, key);
    try (ResultSet result = selectValue.executeQuery()) {
      return result.next() ? result.getBytes(1) : null;
    }
  }

  /** Returns the first {@code limit} rows of a range as they are after {@code buffers} apply. */
  synchronized List<Row> readRange(
      byte[] fromKey, byte[] toKey, int limit, List<WriteBuffer> buffers) throws SQLException {
    selectRange.setBytes(1, fromKey);
    selectRange.setBytes(2, toKey);
    try (ResultSet result = selectRange.executeQuery()) {
      RowCursor cursor =
          () -> result.next() ? new Row(result.getBytes(1), result.getBytes(2)) : null;
      for (WriteBuffer buffer : buffers) {
        cursor = new RowCursor.Overlay(buffer, fromKey, toKey, cursor);
      }
      List<Row> rows = new ArrayList<>();
      while (rows.size() < limit) {
        Row row = cursor.readRow();
        if (row == null) {
          break;
        }
        rows.add(row);
      }
      return rows;
    }
  }

  synchronized void clearReadCache() throws SQLException {
    try (Statement statement = reader.createStatement()) {
      statement.execute("PRAGMA shrink_memory");
    }
  }

  /** Applies {@code buffer} in one durable transaction, which later reads see. */
  void flushBuffer(WriteBuffer buffer, long lastCommit) throws SQLException {
    executeSql("BEGIN IMMEDIATE");
    writeEntries(buffer);
    executeSql("UPDATE progress SET flushed_commit = " + lastCommit);
    executeSql("COMMIT");
    bytesUntilCompactionCheck.addAndGet(-buffer.getWrittenBytes());
    truncateWal();
  }

  boolean isCompactionCheckDue() {
    return bytesUntilCompactionCheck.get() <= 0;
  }

  /** Rewrites the file if much of it is unused, because SQLite never joins half-empty pages. */
  void compactIfSparse() throws SQLException {
    long pageBytes = queryLong("PRAGMA page_size");
    long fileBytes = pageBytes * queryLong("PRAGMA page_count");
    long usedBytes = queryLong("SELECT sum(pgsize - unused) FROM dbstat");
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
    long version = queryLong("PRAGMA user_version");
    if (version != 0 && version != FORMAT_VERSION) {
      throw new IOException(
          "format version " + version + " is not supported; expected " + FORMAT_VERSION);
    }
    executeSql("PRAGMA journal_mode = WAL");
    executeSql("PRAGMA synchronous = FULL");
    executeSql("PRAGMA fullfsync = ON");
    executeSql("PRAGMA wal_autocheckpoint = 0");
    if (version == 0) {
      executeSql("BEGIN IMMEDIATE");
      executeSql("CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID");
      executeSql("CREATE TABLE progress AS SELECT 0 AS flushed_commit");
      executeSql("PRAGMA user_version = " + FORMAT_VERSION);
      executeSql("COMMIT");
    }
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = writer.createStatement()) {
      statement.execute(sql);
    }
  }

  private long queryLong(String sql) throws SQLException {
    try (Statement statement = writer.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      if (!result.next()) {
        throw new SQLException("no row returned by: " + sql);
      }
      return result.getLong(1);
    }
  }

  private static Connection openConnection(Path path) throws SQLException {
    var config = new SQLiteConfig();
    config.setCacheSize(-CACHE_KIB);
    config.setGetGeneratedKeys(false);
    // The driver already serializes the calls on each connection.
    config.setOpenMode(SQLiteOpenMode.NOMUTEX);
    // A URI escapes characters such as '?', which the driver would parse as options.
    return config.createConnection("jdbc:sqlite:" + path.toUri());
  }
}
