package no.flette.platform.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.os.Uptime;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production {@link Network}: length-prefixed frames over mutual TLS 1.3 on TCP. */
public final class NettyNetwork implements Network, Closeable {
  /**
   * One thread encrypts more than a 1 Gbit/s link carries, and serves all but a device's bulk
   * connections: more threads would each wake with cold caches. Threads start on first use.
   */
  private static final int BULK_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  private static final Logger LOGGER = LoggerFactory.getLogger(NettyNetwork.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final int CLOSE_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_INBOUND_HANDSHAKE_COUNT = 1024;
  private static final WriteBufferWaterMark WRITE_BUFFER_BYTES =
      new WriteBufferWaterMark(64 << 10, 256 << 10);

  static {
    // The detector records a stack trace for one buffer in 128. A system property still enables it.
    if (System.getProperty("io.netty.leakDetection.level") == null) {
      ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }
  }

  private final Scheduler scheduler;
  private final TlsContexts tlsContexts;
  private final SslContext clientContext;
  private final EventLoopGroup interactiveThread;
  private final EventLoopGroup bulkThreads;
  private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final AtomicInteger inboundHandshakeCount = new AtomicInteger();

  private volatile BandwidthLimit uploadLimit = BandwidthLimit.NONE;
  private volatile BandwidthLimit downloadLimit = BandwidthLimit.NONE;

  /** Loads BoringSSL, which blocks. May be called on any thread. */
  public NettyNetwork(Scheduler scheduler, TlsCredentials credentials) throws IOException {
    this.scheduler = scheduler;
    tlsContexts = new TlsContexts(credentials);
    clientContext = tlsContexts.createClientContext();
    interactiveThread = createThreads(1);
    bulkThreads = createThreads(BULK_THREAD_COUNT);
    // Heartbeats would take half a minute to find the connections dead.
    var detector =
        new ResumeDetector(
            Uptime::readMillis,
            () -> {
              var _ = channels.close();
            });
    var _ =
        interactiveThread.scheduleWithFixedDelay(
            detector,
            ResumeDetector.INTERVAL_MILLIS,
            ResumeDetector.INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Loads BoringSSL before the constructor needs it. Blocks. */
  public static void preloadLibrary() {
    var _ = OpenSsl.isAvailable();
  }

  /** Limits the total rates of the connections that are opened from now on. */
  public void limitBandwidth(BandwidthLimit upload, BandwidthLimit download) {
    uploadLimit = upload;
    downloadLimit = download;
  }

  @Override
  public CompletableFuture<Connection> connectToPeer(Address address, Fingerprint expectedPeer) {
    return connectInLane(Lane.INTERACTIVE, address, expectedPeer);
  }

  @Override
  public Network selectLane(Lane lane) {
    return new Network() {
      @Override
      public CompletableFuture<Connection> connectToPeer(
          Address address, Fingerprint expectedPeer) {
        return connectInLane(lane, address, expectedPeer);
      }

      @Override
      public Closeable listenOnAddress(Address address, Consumer<Connection> onAccept)
          throws IOException {
        return NettyNetwork.this.listenOnAddress(address, onAccept);
      }
    };
  }

  private CompletableFuture<Connection> connectInLane(
      Lane lane, Address address, Fingerprint expectedPeer) {
    CompletableFuture<Connection> result = new CompletableFuture<>();
    Consumer<IOException> onFailure =
        error ->
            result.completeExceptionally(
                new ConnectException("cannot connect to " + address + ": " + error.getMessage())
                    .initCause(error));
    BiConsumer<InetAddress, Consumer<IOException>> startAttempt =
        (host, onAttemptFailure) ->
            openChannel(
                lane,
                new InetSocketAddress(host, address.port()),
                connection -> {
                  if (!connection.getPeer().equals(expectedPeer)) {
                    onAttemptFailure.accept(
                        new IOException(
                            "the peer has key %s; expected %s"
                                .formatted(connection.getPeer().hex(), expectedPeer.hex())));
                    connection.close();
                  } else if (!result.complete(connection)) {
                    connection.close();
                  }
                },
                onAttemptFailure);
    // A slow name server must not block an I/O thread.
    scheduler.observeFuture(
        scheduler.offloadWork(
            Lane.INTERACTIVE, () -> List.of(InetAddress.getAllByName(address.host()))),
        hosts -> AddressRace.startRace(scheduler, hosts, startAttempt, result::isDone, onFailure),
        onFailure);
    return result;
  }

  @Override
  public Closeable listenOnAddress(Address address, Consumer<Connection> onAccept)
      throws IOException {
    SslContext serverContext = tlsContexts.createServerContext();
    AtomicBoolean isClosed = new AtomicBoolean();
    Consumer<Connection> onSuccess =
        connection -> {
          if (isClosed.get()) {
            connection.close();
          } else {
            onAccept.accept(connection);
          }
        };
    ChannelFuture binding =
        new ServerBootstrap()
            .group(interactiveThread)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptChannel(channel, serverContext, onSuccess);
                  }
                })
            .bind(resolveAddress(address))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      BindException failure =
          new BindException("cannot listen on " + address + ": " + binding.cause().getMessage());
      failure.initCause(binding.cause());
      throw failure;
    }
    return () -> {
      isClosed.set(true);
      if (binding.channel().isOpen()) {
        var _ = binding.channel().close().awaitUninterruptibly();
      }
    };
  }

  /** Closes all connections and listeners, and waits for the I/O threads to end. */
  @Override
  public void close() {
    for (EventLoopGroup threads : List.of(interactiveThread, bulkThreads)) {
      var _ =
          threads
              .shutdownGracefully(0, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .awaitUninterruptibly();
    }
  }

  private static EventLoopGroup createThreads(int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory("network", /* daemon= */ true),
        NioIoHandler.newFactory());
  }

  private static InetSocketAddress resolveAddress(Address address) throws IOException {
    return new InetSocketAddress(InetAddress.getByName(address.host()), address.port());
  }

  private void openChannel(
      Lane lane,
      InetSocketAddress address,
      Consumer<Connection> onSuccess,
      Consumer<IOException> onFailure) {
    EventLoopGroup ioThreads = lane == Lane.INTERACTIVE ? interactiveThread : bulkThreads;
    if (ioThreads.isShuttingDown()) {
      onFailure.accept(new IOException("the network is closed"));
      return;
    }
    var _ =
        new Bootstrap()
            .group(ioThreads)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            // Lets a restarted server bind a port that this socket happens to have as its local
            // port.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new ChannelInboundHandlerAdapter() {
                  // A refused connection, which is retried often, then costs no TLS state.
                  @Override
                  public void channelActive(ChannelHandlerContext context) {
                    var _ = startHandshake(context.channel(), clientContext, onSuccess, onFailure);
                  }
                })
            .connect(address)
            .addListener(result -> {
              if (!result.isSuccess()) {
                scheduler.execute(
                    () -> onFailure.accept(NettyConnection.toIoException(result.cause())));
              }
            });
  }

  private void acceptChannel(Channel channel, SslContext context, Consumer<Connection> onSuccess) {
    if (inboundHandshakeCount.get() >= MAX_INBOUND_HANDSHAKE_COUNT) {
      var _ = channel.close();
      return;
    }
    inboundHandshakeCount.incrementAndGet();
    Consumer<IOException> onFailure =
        error -> LOGGER.debug("TLS handshake with {} failed", channel.remoteAddress(), error);
    var _ =
        startHandshake(channel, context, onSuccess, onFailure)
            .handshakeFuture()
            .addListener(_ -> inboundHandshakeCount.decrementAndGet());
  }

  /** Runs the handshake on the I/O thread and reports its result on the event loop. */
  private SslHandler startHandshake(
      Channel channel,
      SslContext context,
      Consumer<Connection> onSuccess,
      Consumer<IOException> onFailure) {
    channels.add(channel);
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setWriteBufferWaterMark(WRITE_BUFFER_BYTES);
    SslHandler tls = context.newHandler(channel.alloc());
    tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    tls.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
    channel
        .pipeline()
        .addLast(
            tls,
            new ChannelInboundHandlerAdapter() {
              @Override
              public void userEventTriggered(ChannelHandlerContext context, Object event)
                  throws IOException {
                if (!(event instanceof SslHandshakeCompletionEvent completion)) {
                  return;
                }
                if (!completion.isSuccess()) {
                  exceptionCaught(context, completion.cause());
                  return;
                }
                Fingerprint peer = TlsContexts.computePeerFingerprint(tls.engine().getSession());
                Connection connection =
                    new NettyConnection(scheduler, channel, peer, downloadLimit);
                if (!uploadLimit.isUnlimited()) {
                  context.pipeline().addFirst(new UploadPacer(channel, uploadLimit));
                }
                context.pipeline().remove(this);
                scheduler.execute(() -> onSuccess.accept(connection));
              }

              // If the handshake's first write fails, its event precedes this handler's addition.
              @Override
              public void channelInactive(ChannelHandlerContext context) {
                exceptionCaught(context, new EOFException("connection closed by the peer"));
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
                scheduler.execute(() -> onFailure.accept(NettyConnection.toIoException(error)));
                var _ = context.close();
              }
            });
    return tls;
  }
}
