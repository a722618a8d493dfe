package no.flette.device.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import no.flette.core.Hash;

/** Appends the fields that a {@link RowReader} reads. */
final class RowWriter {
  private static final int MAX_NUMBER_BYTES = 10;

  private final String rowPath;
  private ByteBuffer buffer = ByteBuffer.allocate(256);

  RowWriter() {
    this("");
  }

  RowWriter(String rowPath) {
    this.rowPath = rowPath;
  }

  /** Writes a varint, which is short for a small non-negative {@code value}. */
  void writeNumber(long value) {
    reserveBytes(MAX_NUMBER_BYTES);
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      buffer.put((byte) (remaining | 0x80));
    }
    buffer.put((byte) remaining);
  }

  void writeSignedNumber(long value) {
    writeNumber((value << 1) ^ (value >> 63));
  }

  void writeLong(long value) {
    reserveBytes(Long.BYTES);
    buffer.putLong(value);
  }

  void writeHash(Hash hash) {
    reserveBytes(Hash.BYTES);
    buffer.putLong(hash.word0()).putLong(hash.word1()).putLong(hash.word2()).putLong(hash.word3());
  }

  void writeBytes(byte[] bytes) {
    writeNumber(bytes.length);
    reserveBytes(bytes.length);
    buffer.put(bytes);
  }

  void writeText(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  private void reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer = ByteBuffer.allocate(2 * buffer.capacity() + byteCount).put(buffer.flip());
    }
  }

  /** Omits the prefix and the suffix that {@code path} shares with the row's path. */
  void writePath(String path) {
    byte[] reference = rowPath.getBytes(UTF_8);
    byte[] text = path.getBytes(UTF_8);
    int mismatchIndex = Arrays.mismatch(reference, text);
    int prefixLength = mismatchIndex < 0 ? text.length : mismatchIndex;
    int suffixLength = 0;
    while (prefixLength + suffixLength < Math.min(reference.length, text.length)
        && reference[reference.length - 1 - suffixLength] == text[text.length - 1 - suffixLength]) {
      suffixLength++;
    }
    writeNumber(prefixLength);
    writeNumber(suffixLength);
    writeBytes(Arrays.copyOfRange(text, prefixLength, text.length - suffixLength));
  }
}
