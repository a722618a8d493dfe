package no.flette.device.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static no.flette.grid.format.FormatException.checkRange;

import java.nio.ByteBuffer;
import java.util.Arrays;
import no.flette.core.Hash;
import no.flette.grid.format.FormatException;
import org.jspecify.annotations.Nullable;

/** Reads the fields that a {@link RowWriter} wrote. */
final class RowReader {
  private final ByteBuffer buffer;
  private final String rowPath;
  private byte @Nullable [] rowPathBytes;

  RowReader(byte[] bytes) {
    this(bytes, "");
  }

  RowReader(byte[] bytes, String rowPath) {
    this.rowPath = rowPath;
    this.buffer = ByteBuffer.wrap(bytes);
  }

  boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  long readNumber() throws FormatException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && buffer.hasRemaining(); shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new FormatException("the varint before offset " + buffer.position() + " does not end");
  }

  long readSignedNumber() throws FormatException {
    long encoded = readNumber();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  int readInt() throws FormatException {
    return (int) checkRange("integer field", readNumber(), 0, Integer.MAX_VALUE);
  }

  /** Reads the number of the following elements, each of which has at least one byte. */
  int readCount() throws FormatException {
    long count = readNumber();
    return (int) checkRange("element count", count, 0, buffer.remaining());
  }

  long readLong() throws FormatException {
    checkRange("field size", Long.BYTES, 0, buffer.remaining());
    return buffer.getLong();
  }

  Hash readHash() throws FormatException {
    checkRange("hash size", Hash.BYTES, 0, buffer.remaining());
    return Hash.readHash(buffer);
  }

  byte[] readBytes() throws FormatException {
    byte[] bytes = new byte[readCount()];
    buffer.get(bytes);
    return bytes;
  }

  String readText() throws FormatException {
    return new String(readBytes(), UTF_8);
  }

  String readPath() throws FormatException {
    if (rowPathBytes == null) {
      rowPathBytes = rowPath.getBytes(UTF_8);
    }
    byte[] reference = rowPathBytes;
    int prefixLength = (int) checkRange("path prefix length", readNumber(), 0, reference.length);
    int suffixLength =
        (int) checkRange("path suffix length", readNumber(), 0, reference.length - prefixLength);
    int middleLength = readCount();
    byte[] path = Arrays.copyOf(reference, prefixLength + middleLength + suffixLength);
    buffer.get(path, prefixLength, middleLength);
    System.arraycopy(
        reference, reference.length - suffixLength, path, path.length - suffixLength, suffixLength);
    return new String(path, UTF_8);
  }
}
