package no.flette.platform.store;

import java.nio.ByteBuffer;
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
    while (log.limit() - offset >= HEADER_BYTES) {
      int length = log.getInt(offset + LENGTH_OFFSET);
      if (length < HEADER_BYTES || length > log.limit() - offset) {
        break;
      }
      ByteBuffer record = log.slice(offset, length);
      if (record.getInt(0) != computeChecksum(record)) {
        break;
      }
      if (record.getLong(COMMIT_NUMBER_OFFSET) == appliedCommit + 1) {
        applyWrites(record.position(HEADER_BYTES), target);
        appliedCommit++;
      }
      offset += length;
    }
    return appliedCommit;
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
