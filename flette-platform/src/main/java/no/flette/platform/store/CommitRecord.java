package no.flette.platform.store;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one transaction, in the format of the commit log.
 *
 * <pre>
 * record = checksum:i32 length:i32 commitNumber:i64 write*
 * write  = keyLength:i32 key valueLength:i32 value
 * </pre>
 *
 * The CRC-32C covers the rest of the record, and {@code length} counts the whole record. A {@code
 * valueLength} of -1 is a delete. The database's format version also applies to this format.
 */
final class CommitRecord {
  private static final int LENGTH_OFFSET = 4;
  private static final int COMMIT_NUMBER_OFFSET = 8;
  private static final int HEADER_BYTES = 16;
  private static final int INITIAL_CAPACITY_BYTES = 1024;
  private static final int DELETE = -1;

  /** Lets a search for records reject most offsets without computing a checksum. */
  private static final long MAX_COMMIT_NUMBER = 1L << 44;

  private ByteBuffer bytes = ByteBuffer.allocate(INITIAL_CAPACITY_BYTES).position(HEADER_BYTES);

  /** Adds a put, or a delete if {@code value} is null. */
  void addWrite(byte[] key, byte @Nullable [] value) {
    int writeBytes = 2 * Integer.BYTES + key.length + (value == null ? 0 : value.length);
    if (bytes.remaining() < writeBytes) {
      int capacity = Math.addExact(bytes.capacity(), Math.max(bytes.capacity(), writeBytes));
      bytes = ByteBuffer.allocate(capacity).put(bytes.flip());
    }
    bytes.putInt(key.length).put(key);
    if (value == null) {
      bytes.putInt(DELETE);
    } else {
      bytes.putInt(value.length).put(value);
    }
  }

  /** Completes the record and returns its bytes. */
  ByteBuffer encodeRecord(long commitNumber) {
    bytes.flip().putInt(LENGTH_OFFSET, bytes.limit()).putLong(COMMIT_NUMBER_OFFSET, commitNumber);
    return bytes.putInt(0, computeChecksum(bytes));
  }

  /**
   * Applies to {@code target} the intact records of {@code log} that follow {@code lastCommit}
   * without a gap, and returns the number of the last commit applied.
   */
  static long replayLog(ByteBuffer log, long lastCommit, WriteBuffer target) {
    long appliedCommit = lastCommit;
    int offset = 0;
    for (ByteBuffer record; (record = findRecord(log, offset)) != null; offset += record.limit()) {
      if (record.getLong(COMMIT_NUMBER_OFFSET) == appliedCommit + 1) {
        applyWrites(record.position(HEADER_BYTES), target);
        appliedCommit++;
      }
    }
    return appliedCommit;
  }

  /** Returns the writes of all intact records of damaged {@code logs}, skipping any gaps. */
  static WriteBuffer salvageLogs(List<ByteBuffer> logs) {
    Map<Long, ByteBuffer> recordsByNumber = new TreeMap<>();
    for (ByteBuffer log : logs) {
      int offset = 0;
      while (offset < log.limit()) {
        ByteBuffer record = findRecord(log, offset);
        if (record != null) {
          recordsByNumber.put(record.getLong(COMMIT_NUMBER_OFFSET), record);
        }
        offset += record == null ? 1 : record.limit();
      }
    }
    var writes = new WriteBuffer();
    recordsByNumber.values().forEach(record -> applyWrites(record.position(HEADER_BYTES), writes));
    return writes;
  }

  /** Returns the record at {@code offset}, or null unless an intact one starts there. */
  private static @Nullable ByteBuffer findRecord(ByteBuffer log, int offset) {
    int remainingBytes = log.limit() - offset;
    int length = remainingBytes < HEADER_BYTES ? 0 : log.getInt(offset + LENGTH_OFFSET);
    if (length < HEADER_BYTES
        || length > remainingBytes
        || Long.compareUnsigned(log.getLong(offset + COMMIT_NUMBER_OFFSET), MAX_COMMIT_NUMBER)
            > 0) {
      return null;
    }
    ByteBuffer record = log.slice(offset, length);
    return record.getInt(0) == computeChecksum(record) ? record : null;
  }

  private static void applyWrites(ByteBuffer writes, WriteBuffer target) {
    while (writes.hasRemaining()) {
      byte[] key = readBytes(writes, writes.getInt());
      int valueLength = writes.getInt();
      if (valueLength == DELETE) {
        target.deleteKey(key);
      } else {
        target.putValue(key, readBytes(writes, valueLength));
      }
    }
  }

  private static byte[] readBytes(ByteBuffer source, int length) {
    byte[] result = new byte[length];
    source.get(result);
    return result;
  }

  private static int computeChecksum(ByteBuffer record) {
    var checksum = new CRC32C();
    checksum.update(record.slice(LENGTH_OFFSET, record.limit() - LENGTH_OFFSET));
    return (int) checksum.getValue();
  }
}
