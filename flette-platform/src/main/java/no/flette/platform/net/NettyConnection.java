package no.flette.platform.net;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** A connection whose TLS handshake is complete. Frames cross to the event loop in batches. */
final class NettyConnection implements Connection {
  /** The socket is not read while this many bytes wait for the event loop. */
  private static final long MAX_QUEUED_BYTES = 2 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 64;
  private static final int MAX_FRAMES_PER_TASK = 64;

  private final Scheduler scheduler;
  private final Channel channel;
  private final Fingerprint peer;
  private final FrameWriter writer;
  private final BandwidthLimit downloadLimit;
  private final IoHandler ioHandler = new IoHandler();

  // Shared by the event loop and the I/O thread.
  private final Queue<byte[]> frames = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong receivedBytes = new AtomicLong();
  private final AtomicBoolean isDeliveryScheduled = new AtomicBoolean();
  private volatile int maxFrameBytes = Network.MAX_FRAME_BYTES;
  private volatile @Nullable IOException channelCloseCause;

  // Confined to the event loop.
  private @Nullable Listener listener;
  private @Nullable IOException closeCause;
  private boolean isReading = true;

  /** Takes over {@code channel}. Called on its I/O thread. */
  NettyConnection(
      Scheduler scheduler, Channel channel, Fingerprint peer, BandwidthLimit downloadLimit) {
    this.downloadLimit = downloadLimit;
    this.scheduler = scheduler;
    this.channel = channel;
    this.peer = peer;
    this.writer = new FrameWriter(channel);
    channel.config().setAutoRead(false);
    channel.pipeline().addFirst(new ByteCounter()).addLast(ioHandler);
  }

  static void executeOnIoThread(Channel channel, Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException _) {
      // The network is closed, and with it this channel.
    }
  }

  /** Returns the innermost cause of {@code error} as an I/O failure with a message. */
  static IOException toIoException(Throwable error) {
    Throwable cause = error;
    while (!(cause instanceof IOException) && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause instanceof IOException failure && failure.getMessage() != null
        ? failure
        : new IOException(cause.toString(), error);
  }

  @Override
  public Fingerprint getPeer() {
    return peer;
  }

  @Override
  public void startReceiving(Listener listener) {
    this.listener = listener;
    IOException cause = closeCause;
    if (cause != null) {
      scheduler.execute(() -> listener.onClose(cause));
      return;
    }
    executeOnIoThread(channel, ioHandler::startReading);
    scheduleDelivery();
  }

  @Override
  public void sendMessage(MessageLite message) {
    if (closeCause == null && channelCloseCause == null) {
      writer.addMessage(message);
    }
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  @Override
  public void setReading(boolean isReading) {
    this.isReading = isReading;
    scheduleDelivery();
  }

  @Override
  public long getUnsentBytes() {
    return writer.getUnsentBytes();
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes.get();
  }

  @Override
  public void close() {
    executeOnIoThread(
        channel,
        () -> {
          var _ = channel.close();
        });
    reportClose(new IOException("connection closed locally"));
  }

  private void reportClose(IOException cause) {
    if (closeCause != null) {
      return;
    }
    closeCause = cause;
    frames.clear();
    Listener started = listener;
    if (started != null) {
      scheduler.execute(() -> started.onClose(cause));
    }
  }

  private void scheduleDelivery() {
    if (!isDeliveryScheduled.getAndSet(true)) {
      scheduler.execute(this::deliverFrames);
    }
  }

  private void deliverFrames() {
    isDeliveryScheduled.set(false);
    // Read before the queue, so that no frame that preceded the close is missed.
    IOException cause = channelCloseCause;
    if (listener == null) {
      return;
    }
    for (int count = 0; closeCause == null && isReading && !frames.isEmpty(); count++) {
      if (count == MAX_FRAMES_PER_TASK) {
        scheduleDelivery();
        return;
      }
      byte[] frame = frames.remove();
      int cost = frame.length + FRAME_OVERHEAD_BYTES;
      long remainingBytes = queuedBytes.addAndGet(-cost);
      if (remainingBytes < MAX_QUEUED_BYTES && remainingBytes + cost >= MAX_QUEUED_BYTES) {
        executeOnIoThread(channel, ioHandler::updateAutoRead);
      }
      listener.onFrame(frame);
    }
    if (cause != null) {
      reportClose(cause);
    }
  }

  /** Precedes TLS, because on a slow link one record can take longer than a stall's timeout. */
  private final class ByteCounter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      receivedBytes.addAndGet(((ByteBuf) message).readableBytes());
      context.fireChannelRead(message);
    }
  }

  /** Confined to the I/O thread. */
  private final class IoHandler extends ChannelInboundHandlerAdapter {
    private final FrameReader reader = new FrameReader(this::queueFrame);
    // Holds what arrived with the handshake until the owner has chosen the frame limit.
    private final Queue<ByteBuf> unreadBuffers = new ArrayDeque<>(1);
    private boolean isStarted;
    private int pauseCount;

    void startReading() {
      isStarted = true;
      readBuffers();
      updateAutoRead();
    }

    void updateAutoRead() {
      channel
          .config()
          .setAutoRead(isStarted && pauseCount == 0 && queuedBytes.get() < MAX_QUEUED_BYTES);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf buffer = (ByteBuf) message;
      long pauseNanos = downloadLimit.consumeBytes(buffer.readableBytes());
      if (pauseNanos > 0) {
        changePauseCount(1);
        var _ =
            context
                .executor()
                .schedule(() -> changePauseCount(-1), pauseNanos, TimeUnit.NANOSECONDS);
      }
      unreadBuffers.add(buffer);
      readBuffers();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      writer.drainMessages();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closeChannel(new EOFException("connection closed by the peer"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      closeChannel(toIoException(error));
    }

    private void changePauseCount(int delta) {
      pauseCount += delta;
      updateAutoRead();
    }

    private void readBuffers() {
      while (!unreadBuffers.isEmpty() && (isStarted || channelCloseCause != null)) {
        ByteBuf buffer = unreadBuffers.remove();
        try {
          if (channelCloseCause == null) {
            reader.readFrames(buffer, maxFrameBytes);
          }
        } catch (IOException e) {
          closeChannel(e);
        } finally {
          buffer.release();
        }
      }
      if (!frames.isEmpty()) {
        scheduleDelivery();
      }
    }

    private void queueFrame(byte[] frame) {
      if (queuedBytes.addAndGet(frame.length + FRAME_OVERHEAD_BYTES) >= MAX_QUEUED_BYTES) {
        channel.config().setAutoRead(false);
      }
      frames.add(frame);
    }

    private void closeChannel(IOException cause) {
      if (channelCloseCause == null) {
        channelCloseCause = cause;
        var _ = channel.close();
        writer.discardMessages();
        readBuffers();
        scheduleDelivery();
      }
    }
  }
}
