package no.flette.platform.store;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the hashes of a database's rows, and a scan that recomputes it between flushes. A row
 * checksum cannot show that a row is missing or that a page has its previous content; this sum can.
 */
final class RowDigest {
  private long expectedSum;

  /** The scan has read exactly the rows before this key. */
  private byte[] cursorKey = new byte[0];

  private long scannedSum;

  RowDigest(long expectedSum) {
    this.expectedSum = expectedSum;
  }

  long getExpectedSum() {
    return expectedSum;
  }

  long getScannedSum() {
    return scannedSum;
  }

  byte[] getCursorKey() {
    return cursorKey;
  }

  /** Accounts for a write. A null value or a tombstone is a missing row. */
  void replaceRow(byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
    long delta = hashRow(key, newValue) - hashRow(key, oldValue);
    expectedSum += delta;
    if (Arrays.compareUnsigned(key, cursorKey) < 0) {
      scannedSum += delta;
    }
  }

  /** Adds the next row of the scan. */
  void scanRow(KeyValueStore.Row row) throws StoreDamagedException {
    if (Arrays.compareUnsigned(row.key(), cursorKey) < 0) {
      throw createOrderError(row.key());
    }
    scannedSum += hashRow(row.key(), row.value());
    cursorKey = Arrays.copyOf(row.key(), row.key().length + 1);
  }

  /** Compares the sums after the last row, and prepares the next scan. */
  void finishScan() throws StoreDamagedException {
    verifySum(scannedSum);
    cursorKey = new byte[0];
    scannedSum = 0;
  }

  void verifySum(long actualSum) throws StoreDamagedException {
    if (actualSum != expectedSum) {
      throw new StoreDamagedException(
          "a row is lost, stale or altered: the digest is %016x; expected %016x"
              .formatted(actualSum, expectedSum));
    }
  }

  static StoreDamagedException createOrderError(byte[] key) {
    return new StoreDamagedException("row " + HexFormat.of().formatHex(key) + " is out of order");
  }

  static long hashRow(byte[] key, byte @Nullable [] value) {
    if (value == null || WriteBuffer.isTombstone(value)) {
      return 0;
    }
    // A CRC is linear, so equal changes to two rows could cancel without the mixing.
    long hash =
        (((key.length + 1L) << 32) + RowChecksums.computeChecksum(key, value, value.length))
            * 0x9e3779b97f4a7c15L;
    return hash ^ (hash >>> 29);
  }
}
