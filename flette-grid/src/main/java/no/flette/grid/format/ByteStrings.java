package no.flette.grid.format;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Exposes the array behind a {@link ByteString}. Its public views are read-only buffers, which hide
 * the array, so that checksums and decoders would have to copy it.
 */
public final class ByteStrings {
  private ByteStrings() {}

  /**
   * Returns a buffer with an accessible array, which the caller must not modify. Copies only
   * discontiguous {@code data}.
   */
  public static ByteBuffer getArrayView(ByteString data) {
    PartCollector collector = new PartCollector();
    try {
      UnsafeByteOperations.unsafeWriteTo(data, collector);
    } catch (IOException e) {
      throw new AssertionError("the collector does no I/O", e);
    }
    return collector.parts.size() == 1 && collector.parts.getFirst().remaining() == data.size()
        ? collector.parts.getFirst()
        : ByteBuffer.wrap(data.toByteArray());
  }

  /** Collects the parts that are immutable arrays, and ignores the others. */
  private static final class PartCollector extends ByteOutput {
    private final List<ByteBuffer> parts = new ArrayList<>(1);

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      parts.add(ByteBuffer.wrap(value, offset, length));
    }

    @Override
    public void writeLazy(ByteBuffer value) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] value, int offset, int length) {}

    @Override
    public void write(ByteBuffer value) {}
  }
}
