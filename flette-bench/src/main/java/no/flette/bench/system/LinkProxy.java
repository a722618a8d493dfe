package no.flette.bench.system;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Forwards TCP connections from {@link #HOST} to the same port of 127.0.0.1 over one emulated link.
 * The connections share its rate fairly. It loses no packets.
 */
public final class LinkProxy implements Closeable {
  static final String HOST = "127.0.0.2";

  private static final int PACKET_BYTES = 16 << 10;
  private static final int MAX_QUEUED_PACKETS = 1024;

  /** Keeps the kernel from buffering seconds of traffic in front of the link. */
  private static final int RECEIVE_BUFFER_BYTES = 128 << 10;

  /** A connection reserves the link this far ahead, so that a late wake-up wastes no capacity. */
  private static final long READ_AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** No bytes means the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent") // Packets are never compared.
  private record Packet(byte[] bytes, long arrivalNanos) {}

  private final class Direction {
    final AtomicLong byteCount = new AtomicLong();
    private long idleNanos = System.nanoTime();

    /** Returns when the last of {@code length} bytes has left the sender. */
    synchronized long reserveLink(int length) {
      byteCount.addAndGet(length);
      idleNanos =
          Math.max(idleNanos, System.nanoTime()) + (long) (length * 1e9 / link.bytesPerSecond());
      return idleNanos;
    }
  }

  private final Link link;
  private final Direction uplink = new Direction();
  private final Direction downlink = new Direction();

  /** Interrupting a virtual thread closes the socket that it is blocked on. */
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  public LinkProxy(Link link) {
    this.link = link;
  }

  /** Returns the bytes that the connecting side has sent. */
  public long getSentByteCount() {
    return uplink.byteCount.get();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  void forwardPort(int port) throws IOException {
    ServerSocket listener = new ServerSocket();
    listener.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
    listener.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
    var _ = executor.submit(() -> acceptConnections(listener));
  }

  private Void acceptConnections(ServerSocket listener) throws IOException {
    try (listener) {
      while (true) {
        Socket client = listener.accept();
        var _ = executor.submit(() -> relayConnection(client, listener.getLocalPort()));
      }
    }
  }

  /** An error or an end of stream on either socket closes both, which is how peers learn of it. */
  private Void relayConnection(Socket client, int port)
      throws IOException, InterruptedException, ExecutionException {
    try (client;
        Socket server = new Socket()) {
      server.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
      server.connect(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
      return executor.invokeAny(
          List.<Callable<Void>>of(
              () -> relayStream(client, server, uplink),
              () -> relayStream(server, client, downlink)));
    }
  }

  private Void relayStream(Socket source, Socket target, Direction direction)
      throws IOException, InterruptedException {
    BlockingQueue<Packet> packets = new ArrayBlockingQueue<>(MAX_QUEUED_PACKETS);
    var reader = executor.submit(() -> readPackets(source, direction, packets));
    try {
      target.setTcpNoDelay(true);
      for (Packet packet = packets.take(); packet.bytes().length > 0; packet = packets.take()) {
        TimeUnit.NANOSECONDS.sleep(packet.arrivalNanos() - System.nanoTime());
        target.getOutputStream().write(packet.bytes());
      }
      return null;
    } finally {
      reader.cancel(true);
    }
  }

  private Void readPackets(Socket source, Direction direction, BlockingQueue<Packet> packets)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[PACKET_BYTES];
    try {
      InputStream input = source.getInputStream();
      for (int length; (length = input.read(buffer)) > 0; ) {
        long sentNanos = direction.reserveLink(length);
        packets.put(
            new Packet(Arrays.copyOf(buffer, length), sentNanos + link.roundTrip().toNanos() / 2));
        TimeUnit.NANOSECONDS.sleep(sentNanos - READ_AHEAD_NANOS - System.nanoTime());
      }
      return null;
    } finally {
      if (!Thread.currentThread().isInterrupted()) {
        packets.put(new Packet(new byte[0], 0));
      }
    }
  }
}
