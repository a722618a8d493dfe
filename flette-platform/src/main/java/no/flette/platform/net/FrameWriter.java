package no.flette.platform.net;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Serializes queued messages on the I/O thread, straight into the direct buffers that TLS encrypts.
 * A message stays on the heap until the socket can take more, which bounds direct memory.
 */
final class FrameWriter {
  /** Small enough for the allocator to pool, whatever the frame size. */
  private static final int SEGMENT_BYTES = 64 << 10;

  private static final int MAX_BYTES_PER_TASK = 256 << 10;
  private static final int ENCODER_BUFFER_BYTES = 512;

  private final Channel channel;
  private final Queue<MessageLite> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final SegmentStream segments = new SegmentStream();
  private boolean isDraining;

  FrameWriter(Channel channel) {
    this.channel = channel;
  }

  /** Queues {@code message}. Thread-safe. */
  void addMessage(MessageLite message) {
    int size = message.getSerializedSize();
    if (size > Network.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame of " + size + " bytes exceeds " + Network.MAX_FRAME_BYTES);
    }
    unsentBytes.addAndGet(Integer.BYTES + size);
    messages.add(message);
    if (!isDrainScheduled.getAndSet(true)) {
      NettyConnection.executeOnIoThread(channel, this::drainMessages);
    }
  }

  long getUnsentBytes() {
    return unsentBytes.get();
  }

  /** Writes messages while the channel is writable, with one flush for all small ones. */
  void drainMessages() {
    if (isDraining) {
      return; // A flush in the middle of a message reported a change of writability.
    }
    isDraining = true;
    isDrainScheduled.set(false);
    try {
      CodedOutputStream encoder = CodedOutputStream.newInstance(segments, ENCODER_BUFFER_BYTES);
      while (canWriteMessage() && encoder.getTotalBytesWritten() < MAX_BYTES_PER_TASK) {
        MessageLite message = messages.remove();
        encoder.writeFixed32NoTag(Integer.reverseBytes(message.getSerializedSize()));
        message.writeTo(encoder);
      }
      encoder.flush();
      segments.flush();
      if (canWriteMessage() && !isDrainScheduled.getAndSet(true)) {
        // Unlike a plain task, a scheduled one lets the thread read its other sockets first.
        var _ = channel.eventLoop().schedule(this::drainMessages, 0, TimeUnit.NANOSECONDS);
      }
    } catch (IOException e) {
      channel.pipeline().fireExceptionCaught(e);
    } finally {
      isDraining = false;
    }
  }

  void discardMessages() {
    messages.clear();
  }

  private boolean canWriteMessage() {
    return channel.isWritable() && !messages.isEmpty();
  }

  private final class SegmentStream extends OutputStream {
    private @Nullable ByteBuf segment;

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int position = 0; position < length; ) {
        if (segment == null) {
          segment =
              channel.alloc().directBuffer((int) Math.clamp(unsentBytes.get(), 1, SEGMENT_BYTES));
        }
        int count = Math.min(length - position, segment.writableBytes());
        segment.writeBytes(bytes, offset + position, count);
        position += count;
        if (!segment.isWritable()) {
          flush();
        }
      }
    }

    @Override
    public void flush() {
      ByteBuf filled = segment;
      if (filled != null) {
        segment = null;
        int size = filled.readableBytes();
        var _ =
            channel
                .writeAndFlush(filled)
                .addListener(result -> {
                  unsentBytes.addAndGet(-size);
                  if (!result.isSuccess() && channel.isActive()) {
                    channel.pipeline().fireExceptionCaught(result.cause());
                  }
                });
      }
    }
  }
}
