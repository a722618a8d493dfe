package no.flette.platform.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Appends to a row's value the CRC32C of its key and payload. */
public final class RowChecksums {
  private RowChecksums() {}

  public static byte[] appendChecksum(byte[] key, byte[] payload) {
    return ByteBuffer.allocate(payload.length + Integer.BYTES)
        .put(payload)
        .putInt(computeChecksum(key, payload, payload.length))
        .array();
  }

  /** Returns the length of the payload in {@code value}, or -1 if the row is corrupt. */
  public static int findPayloadLength(byte[] key, byte[] value) {
    int length = value.length - Integer.BYTES;
    return length >= 0
            && ByteBuffer.wrap(value).getInt(length) == computeChecksum(key, value, length)
        ? length
        : -1;
  }

  static int computeChecksum(byte[] key, byte[] payload, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    checksum.update(payload, 0, length);
    return (int) checksum.getValue();
  }
}
