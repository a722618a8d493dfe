package no.flette.platform.store;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import no.flette.platform.store.KeyValueStore.Row;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * Partitions a database's keys into small ranges, with a checksum of each in memory. A read fetches
 * whole ranges and compares them, so it fails instead of missing a lost row or returning a stale
 * one. Only {@link #prepareUpdate} may run beside a read.
 */
final class VerifiedRanges {
  /** Trades the time of a random read against memory. See journal/store-damage.md. */
  private static final int RANGE_WEIGHT = 12 << 10;

  /** Reading a row takes about as long as reading this many more bytes. */
  private static final int ROW_WEIGHT = 256;

  private static final int MAX_CACHE_WEIGHT = 1 << 20;
  private static final byte[] FIRST_KEY = new byte[0];
  private static final Comparator<Row> KEY_ORDER =
      Comparator.comparing(Row::key, Arrays::compareUnsigned);

  /** Reads the rows of a range from the database. A null {@code toKey} is no bound. */
  interface RangeQuery {
    List<Row> readRows(byte[] fromKey, byte @Nullable [] toKey) throws SQLException;
  }

  @SuppressWarnings("ArrayRecordComponent") // Ranges are never compared.
  private record Range(byte[] fromKey, byte @Nullable [] toKey, List<Row> rows) {
    int findIndex(byte[] key) {
      return Collections.binarySearch(rows, new Row(key, key), KEY_ORDER);
    }

    byte @Nullable [] findValue(byte[] key) {
      int index = findIndex(key);
      return index < 0 ? null : rows.get(index).value().clone();
    }
  }

  private final NavigableMap<byte[], Integer> checksumsByFromKey =
      new TreeMap<>(Arrays::compareUnsigned);

  /** Its keys are the instances in {@link #checksumsByFromKey}. */
  private final IdentityHashMap<byte[], Range> cache = new IdentityHashMap<>();

  private final RangeQuery reader;
  private long cacheWeight;

  VerifiedRanges(RangeQuery reader) {
    this.reader = reader;
    checksumsByFromKey.put(FIRST_KEY, computeChecksum(List.of()));
  }

  /** Adds a sorted slice of rows, before the first read. Thread-safe. */
  void appendRows(List<Row> rows) {
    if (!rows.isEmpty()) {
      Map<byte[], Integer> checksums = new TreeMap<>(Arrays::compareUnsigned);
      splitRange(rows.getFirst().key(), rows, checksums);
      synchronized (checksumsByFromKey) {
        checksumsByFromKey.putAll(checksums);
      }
    }
  }

  byte @Nullable [] readValue(byte[] key) throws SQLException {
    return getRange(key).findValue(key);
  }

  RowCursor openCursor(byte[] fromKey, byte[] toKey) throws SQLException {
    Range first = getRange(fromKey);
    int firstIndex = first.findIndex(fromKey);
    return new RowCursor() {
      private Range range = first;
      private int index = firstIndex < 0 ? -firstIndex - 1 : firstIndex;

      @Override
      public @Nullable Row readRow() throws SQLException {
        while (index == range.rows.size()) {
          if (range.toKey == null || Arrays.compareUnsigned(range.toKey, toKey) >= 0) {
            return null;
          }
          range = getRange(range.toKey);
          index = 0;
        }
        Row row = range.rows.get(index++);
        return Arrays.compareUnsigned(row.key(), toKey) < 0
            ? new Row(row.key().clone(), row.value().clone())
            : null;
      }
    };
  }

  /**
   * Verifies the ranges that {@code buffer} changes, and adds its writes to {@code digest}. Returns
   * the action that makes later reads expect them.
   */
  Runnable prepareUpdate(WriteBuffer buffer, RangeQuery query, RowDigest digest)
      throws SQLException {
    Map<byte[], Integer> checksums = new TreeMap<>(Arrays::compareUnsigned);
    List<byte[]> emptiedKeys = new ArrayList<>();
    byte[] key = buffer.getEntries().ceilingKey(FIRST_KEY);
    while (key != null) {
      Range range = readRange(key, query);
      buffer
          .getEntries(range.fromKey, range.toKey)
          .forEach((writtenKey, value) ->
              digest.replaceRow(writtenKey, range.findValue(writtenKey), value));
      List<Row> rows = buffer.applyWrites(range.fromKey, range.toKey, range.rows);
      if (rows.isEmpty() && range.fromKey.length > 0) {
        emptiedKeys.add(range.fromKey);
      } else {
        splitRange(range.fromKey, rows, checksums);
      }
      key = range.toKey == null ? null : buffer.getEntries().ceilingKey(range.toKey);
    }
    return () -> {
      emptiedKeys.forEach(checksumsByFromKey::remove);
      checksumsByFromKey.putAll(checksums);
      clearCache();
    };
  }

  void clearCache() {
    cache.clear();
    cacheWeight = 0;
  }

  private Range getRange(byte[] key) throws SQLException {
    Range range = cache.get(checksumsByFromKey.floorKey(key));
    if (range == null) {
      range = readRange(key, reader);
      if (cacheWeight > MAX_CACHE_WEIGHT) {
        clearCache();
      }
      cache.put(range.fromKey, range);
      cacheWeight += sumWeights(range.rows);
    }
    return range;
  }

  private Range readRange(byte[] key, RangeQuery query) throws SQLException {
    Map.Entry<byte[], Integer> expected =
        Objects.requireNonNull(checksumsByFromKey.floorEntry(key));
    byte[] toKey = checksumsByFromKey.higherKey(key);
    List<Row> rows = query.readRows(expected.getKey(), toKey);
    if (computeChecksum(rows) != expected.getValue()) {
      throw new SQLiteException(
          "a row near " + HexFormat.of().formatHex(key) + " is lost, stale or altered",
          SQLiteErrorCode.SQLITE_CORRUPT);
    }
    return new Range(expected.getKey(), toKey, rows);
  }

  /** Splits evenly, because a full range would shed a range of one row with each insert. */
  private static void splitRange(byte[] fromKey, List<Row> rows, Map<byte[], Integer> checksums) {
    long totalWeight = sumWeights(rows);
    long targetWeight = totalWeight / (totalWeight / RANGE_WEIGHT + 1);
    byte[] startKey = fromKey;
    int startIndex = 0;
    long weight = 0;
    for (int index = 0; index < rows.size(); index++) {
      long rowWeight = getWeight(rows.get(index));
      // A large row gets a range of its own, so that its neighbors' reads do not fetch it.
      if (weight >= targetWeight || (weight > 0 && rowWeight >= RANGE_WEIGHT)) {
        checksums.put(startKey, computeChecksum(rows.subList(startIndex, index)));
        startKey = rows.get(index).key();
        startIndex = index;
        weight = 0;
      }
      weight += rowWeight;
    }
    checksums.put(startKey, computeChecksum(rows.subList(startIndex, rows.size())));
  }

  private static int computeChecksum(List<Row> rows) {
    long hash = 0;
    for (Row row : rows) {
      hash = 31 * hash + RowDigest.hashRow(row.key(), row.value());
    }
    return Long.hashCode(hash);
  }

  private static long sumWeights(List<Row> rows) {
    long weight = 0;
    for (Row row : rows) {
      weight += getWeight(row);
    }
    return weight;
  }

  private static long getWeight(Row row) {
    return (long) ROW_WEIGHT + row.key().length + row.value().length;
  }
}
