package no.flette.device.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The framing of the append-only files in {@code .flette}: a length, a CRC32C and the payload. */
public final class ChecksummedRecords {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private ChecksummedRecords() {}

  public static byte[] encodeRecord(byte[] payload) {
    return ByteBuffer.allocate(HEADER_BYTES + payload.length)
        .putInt(payload.length)
        .putInt(computeChecksum(payload))
        .put(payload)
        .array();
  }

  /** Returns the size that the next record declares, with its header; 0 if the header is cut. */
  public static long peekRecordSize(ByteBuffer input) {
    return input.remaining() < HEADER_BYTES
        ? 0
        : (long) HEADER_BYTES + input.getInt(input.position());
  }

  /** Returns null at the end of {@code input}, and at a torn or damaged record. */
  public static byte @Nullable [] readPayload(ByteBuffer input) {
    if (input.remaining() < HEADER_BYTES) {
      return null;
    }
    int length = input.getInt();
    int checksum = input.getInt();
    if (length <= 0 || length > input.remaining()) {
      return null;
    }
    byte[] payload = new byte[length];
    input.get(payload);
    return computeChecksum(payload) == checksum ? payload : null;
  }

  private static int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
