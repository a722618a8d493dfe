package no.flette.device.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import no.flette.core.Hash;
import org.jspecify.annotations.Nullable;

/** Appends the fields that a {@link RowReader} reads. */
public final class RowWriter {
  private static final int MAX_NUMBER_BYTES = 10;

  /** A shared value can refer to one of this many preceding ones. */
  private static final int MAX_SHARED_DISTANCE = 64;

  private final String rowPath;
  private final List<Object> sharedValues = new ArrayList<>();
  private byte[] buffer = new byte[384];
  private int length;

  public RowWriter() {
    this("");
  }

  public RowWriter(String rowPath) {
    this.rowPath = rowPath;
  }

  /** Writes a varint, which is short for a small non-negative {@code value}. */
  public void writeNumber(long value) {
    reserveBytes(MAX_NUMBER_BYTES);
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      buffer[length++] = (byte) (remaining | 0x80);
    }
    buffer[length++] = (byte) remaining;
  }

  public void writeSignedNumber(long value) {
    writeNumber((value << 1) ^ (value >> 63));
  }

  public void writeLong(long value) {
    reserveBytes(Long.BYTES);
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      buffer[length++] = (byte) (value >> shift);
    }
  }

  public void writeHash(Hash hash) {
    writeLong(hash.word0());
    writeLong(hash.word1());
    writeLong(hash.word2());
    writeLong(hash.word3());
  }

  public void writeBytes(byte[] bytes) {
    writeNumber(bytes.length);
    reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
  }

  public void writeText(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer, length);
  }

  private void reserveBytes(int byteCount) {
    if (buffer.length - length < byteCount) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length + byteCount);
    }
  }

  /** Omits the prefix and the suffix that {@code path} shares with the row's path. */
  public void writePath(String path) {
    writeRelativePath(path, rowPath);
  }

  public String getRowPath() {
    return rowPath;
  }

  /**
   * Writes a reference to an equal, earlier value of this row, or else 0 and runs {@code writer}.
   */
  public void writeShared(Object value, Runnable writer) {
    int count = sharedValues.size();
    for (int distance = 1; distance <= Math.min(count, MAX_SHARED_DISTANCE); distance++) {
      if (value.equals(sharedValues.get(count - distance))) {
        writeNumber(distance);
        return;
      }
    }
    writeNumber(0);
    writer.run();
    sharedValues.add(value);
  }

  public <T> void writeList(Collection<T> values, BiConsumer<RowWriter, T> writer) {
    writeNumber(values.size());
    for (T value : values) {
      writer.accept(this, value);
    }
  }

  public <T> void writeOptional(@Nullable T value, BiConsumer<RowWriter, T> writer) {
    writeNumber(value == null ? 0 : 1);
    if (value != null) {
      writer.accept(this, value);
    }
  }

  public void writeRelativePath(String path, String referencePath) {
    byte[] reference = referencePath.getBytes(UTF_8);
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
