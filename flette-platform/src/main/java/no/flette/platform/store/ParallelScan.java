package no.flette.platform.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import no.flette.platform.store.KeyValueStore.Row;
import org.jspecify.annotations.Nullable;

/** Reads all rows of a database that nothing writes to, on several connections. */
final class ParallelScan {
  private static final int MAX_THREAD_COUNT =
      Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final int MIN_BYTES_PER_THREAD = 1 << 20;
  private static final String SELECT_SLICE_END =
      "SELECT key FROM entries WHERE key >= ? ORDER BY key LIMIT 1 OFFSET 512";

  @SuppressWarnings("ArrayRecordComponent") // Slices are never compared.
  private record Slice(byte[] fromKey, byte @Nullable [] toKey) {}

  private final Path path;
  private final Consumer<List<Row>> onRows;

  /** Null after the last slice. */
  private byte @Nullable [] nextKey = new byte[0];

  /** {@code onRows} receives sorted, disjoint slices in any order, on several threads at once. */
  ParallelScan(Path path, Consumer<List<Row>> onRows) {
    this.path = path;
    this.onRows = onRows;
  }

  /** Returns the {@linkplain RowDigest sum} of the rows' hashes. */
  long scanRows() throws IOException, SQLException {
    int threadCount = Math.clamp(Files.size(path) / MIN_BYTES_PER_THREAD, 1, MAX_THREAD_COUNT);
    List<Future<Long>> sums = new ArrayList<>();
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("store-scan").factory())) {
      while (sums.size() < threadCount) {
        sums.add(threads.submit(this::scanSlices));
      }
    }
    for (Future<Long> sum : sums) {
      if (sum.state() == Future.State.FAILED) {
        switch (sum.exceptionNow()) {
          case IOException error -> throw error;
          case SQLException error -> throw error;
          case Throwable defect ->
              throw new IllegalStateException("the scan of " + path + " failed", defect);
        }
      }
    }
    return sums.stream().mapToLong(Future::resultNow).sum();
  }

  private long scanSlices() throws IOException, SQLException {
    RowDigest digest = new RowDigest(0);
    try (Connection connection = SqliteDatabase.openConnection(path);
        var selectEnd = connection.prepareStatement(SELECT_SLICE_END);
        var range = connection.prepareStatement(SqliteDatabase.SELECT_RANGE);
        var tail = connection.prepareStatement(SqliteDatabase.SELECT_TAIL)) {
      connection.setAutoCommit(false);
      for (Slice slice; (slice = takeSlice(selectEnd)) != null; ) {
        List<Row> rows = SqliteDatabase.queryRange(range, tail, slice.fromKey(), slice.toKey());
        for (Row row : rows) {
          digest.scanRow(row);
        }
        onRows.accept(rows);
      }
    }
    return digest.getScannedSum();
  }

  /** SQLite skips rows many times faster than it returns them. */
  private synchronized @Nullable Slice takeSlice(PreparedStatement selectEnd)
      throws SQLException, StoreDamagedException {
    byte[] fromKey = nextKey;
    if (fromKey == null) {
      return null;
    }
    nextKey = SqliteDatabase.queryValue(selectEnd, fromKey);
    if (nextKey != null && Arrays.compareUnsigned(nextKey, fromKey) <= 0) {
      throw RowDigest.createOrderError(nextKey);
    }
    return new Slice(fromKey, nextKey);
  }
}
