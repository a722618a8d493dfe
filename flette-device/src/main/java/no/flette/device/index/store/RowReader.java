package no.flette.device.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static no.flette.grid.format.FormatException.checkRange;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import no.flette.core.Hash;
import no.flette.grid.format.FormatException;
import org.jspecify.annotations.Nullable;

/** Reads the fields that a {@link RowWriter} wrote. */
public final class RowReader {
  /** Reads one value from a row. */
  public interface FieldReader<T> {
    T readField(RowReader row) throws IOException;
  }

  private final ByteBuffer buffer;
  private final String rowPath;
  private final List<Object> sharedValues = new ArrayList<>();

  public RowReader(byte[] bytes) {
    this(bytes, "");
  }

  public RowReader(byte[] bytes, String rowPath) {
    this.rowPath = rowPath;
    this.buffer = ByteBuffer.wrap(bytes);
  }

  public boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  public long readNumber() throws FormatException {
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

  public long readSignedNumber() throws FormatException {
    long encoded = readNumber();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  public int readInt() throws FormatException {
    return (int) checkRange("integer field", readNumber(), 0, Integer.MAX_VALUE);
  }

  /** Reads the number of the following elements, each of which has at least one byte. */
  public int readCount() throws FormatException {
    long count = readNumber();
    return (int) checkRange("element count", count, 0, buffer.remaining());
  }

  public long readLong() throws FormatException {
    checkRange("field size", Long.BYTES, 0, buffer.remaining());
    return buffer.getLong();
  }

  public Hash readHash() throws FormatException {
    checkRange("hash size", Hash.BYTES, 0, buffer.remaining());
    return Hash.readHash(buffer);
  }

  public byte[] readBytes() throws FormatException {
    byte[] bytes = new byte[readCount()];
    buffer.get(bytes);
    return bytes;
  }

  public String readText() throws FormatException {
    return new String(readBytes(), UTF_8);
  }

  public String readPath() throws FormatException {
    return readRelativePath(rowPath);
  }

  public String getRowPath() {
    return rowPath;
  }

  public <T> T readShared(Class<T> type, FieldReader<T> reader) throws IOException {
    int distance = (int) checkRange("shared value distance", readNumber(), 0, sharedValues.size());
    if (distance == 0) {
      T value = reader.readField(this);
      sharedValues.add(value);
      return value;
    }
    Object value = sharedValues.get(sharedValues.size() - distance);
    if (!type.isInstance(value)) {
      throw new FormatException(
          "the shared value at distance " + distance + " is no " + type.getSimpleName());
    }
    return type.cast(value);
  }

  public <T> List<T> readList(FieldReader<T> reader) throws IOException {
    int count = readCount();
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(reader.readField(this));
    }
    List<T> values = new ArrayList<>(count);
    while (values.size() < count) {
      values.add(reader.readField(this));
    }
    return List.copyOf(values);
  }

  public <T> @Nullable T readOptional(FieldReader<T> reader) throws IOException {
    return readNumber() == 0 ? null : reader.readField(this);
  }

  public String readRelativePath(String referencePath) throws FormatException {
    byte[] reference = referencePath.getBytes(UTF_8);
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
