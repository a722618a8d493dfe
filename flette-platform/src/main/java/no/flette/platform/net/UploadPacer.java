package no.flette.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;

/**
 * Sends a connection's bytes in small slices within a shared limit. Connections thereby are served
 * round-robin. Netty's traffic shaper serves them in arrival order, so a save would wait behind
 * whole packs.
 */
final class UploadPacer extends ChannelOutboundHandlerAdapter {
  private static final int SLICE_BYTES = 8 << 10;

  private final BandwidthLimit limit;
  private final CoalescingBufferQueue queue;
  private boolean isBusy;

  UploadPacer(Channel channel, BandwidthLimit limit) {
    this.limit = limit;
    this.queue = new CoalescingBufferQueue(channel, 4, /* updateWritability= */ true);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    queue.add((ByteBuf) message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!isBusy) {
      sendSlices(context);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    queue.releaseAndFailAll(context, new ClosedChannelException());
  }

  private void sendSlices(ChannelHandlerContext context) {
    isBusy = true;
    while (!queue.isEmpty()) {
      ChannelPromise promise = context.newPromise();
      ByteBuf slice = queue.remove(SLICE_BYTES, promise);
      long pauseNanos = limit.consumeBytes(slice.readableBytes());
      var _ = context.writeAndFlush(slice, promise);
      if (pauseNanos > 0) {
        var _ =
            context
                .executor()
                .schedule(() -> sendSlices(context), pauseNanos, TimeUnit.NANOSECONDS);
        return;
      }
    }
    isBusy = false;
  }
}
