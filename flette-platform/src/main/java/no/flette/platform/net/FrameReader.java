package no.flette.platform.net;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Splits a byte stream into frames, each with a four-byte big-endian length prefix. Every byte is
 * copied once, into the array of its frame.
 */
final class FrameReader {
  private final Consumer<byte[]> onFrame;
  private final byte[] header = new byte[Integer.BYTES];
  private byte[] target = header;
  private int position;
  private boolean isInHeader = true;

  FrameReader(Consumer<byte[]> onFrame) {
    this.onFrame = onFrame;
  }

  /** Consumes all of {@code input}. Fails before it allocates more than {@code maxFrameBytes}. */
  void readFrames(ByteBuf input, int maxFrameBytes) throws IOException {
    while (input.isReadable() || position == target.length) {
      int count = Math.min(input.readableBytes(), target.length - position);
      input.readBytes(target, position, count);
      position += count;
      if (position < target.length) {
        return;
      }
      if (isInHeader) {
        long length = Integer.toUnsignedLong(ByteBuffer.wrap(header).getInt());
        if (length > maxFrameBytes) {
          throw new IOException("frame has " + length + " bytes; the limit is " + maxFrameBytes);
        }
        target = new byte[(int) length];
      } else {
        onFrame.accept(target);
        target = header;
      }
      position = 0;
      isInHeader = !isInHeader;
    }
  }
}
