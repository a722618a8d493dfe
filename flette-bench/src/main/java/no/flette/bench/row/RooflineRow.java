package no.flette.bench.row;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import no.flette.core.Hash;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.coding.ShareSlice;
import no.flette.testkit.process.TestFiles;

/** The limits of this machine. CPU costs are for one core and per byte of content. */
public final class RooflineRow {
  private static final int SEQUENTIAL_WRITE_MIB = 2048;
  private static final int TREE_COUNT = 3;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int SOCKET_BUFFER_BYTES = 256 << 10;
  private static final int ROUND_COUNT = 8;
  private static final double ROUND_SECONDS = 0.25;

  /** Processes some bytes and returns their count. */
  private interface Operation {
    int run() throws IOException;
  }

  private RooflineRow() {}

  public static Figures measureMachine(Path directory, Options options)
      throws IOException, InterruptedException {
    long byteCount = (long) options.scaleCount(SEQUENTIAL_WRITE_MIB) << 20;
    List<Double> appendMillis = DiskRoofline.timeSyncedAppends(directory);
    Figures figures =
        new Figures()
            .addKeyFigure(
                "disk_write_mb_per_s",
                byteCount / 1e6 / DiskRoofline.timeSequentialWrite(directory, byteCount))
            .addKeyFigure("fsync_p50_ms", Figures.computePercentile(appendMillis, 50))
            .addKeyFigure("fsync_p99_ms", Figures.computePercentile(appendMillis, 99))
            .addKeyFigure(
                "three_trees_s",
                DiskRoofline.timeImportTrees(
                    directory, TREE_COUNT, options.scaleCount(TestFiles.IMPORT_FILE_COUNT)))
            .addKeyFigure("loopback_mb_per_s", 1e3 / timeLoopbackStream());
    byte[] data = TestFiles.generateBytes(BUFFER_BYTES, 1);
    figures
        .addKeyFigure("hash_ns_per_byte", timeHash(data))
        .addKeyFigure("cipher_ns_per_byte", timeCipher(data));
    return addCodingCosts(figures, data);
  }

  private static double timeHash(byte[] data) throws IOException {
    return timeNanosPerByte(() -> {
      // Feeding the result back keeps the compiler from removing the call.
      data[0] = (byte) Hash.computeHash(data, 0, data.length).hashCode();
      return data.length;
    });
  }

  private static double timeCipher(byte[] data) throws IOException {
    SecretKeySpec key = new SecretKeySpec(data, 0, 32, "AES");
    byte[] output = new byte[data.length + 16];
    AtomicLong counter = new AtomicLong();
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      return timeNanosPerByte(() -> {
        byte[] nonce = ByteBuffer.allocate(12).putLong(counter.incrementAndGet()).array();
        try {
          cipher.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(128, nonce));
          cipher.doFinal(data, 0, data.length, output, 0);
        } catch (GeneralSecurityException error) {
          throw new IOException("AES-GCM failed", error);
        }
        return data.length;
      });
    } catch (GeneralSecurityException error) {
      throw new IOException("AES-GCM is unavailable", error);
    }
  }

  /** Uses server numbers whose shares are not plain fragments, which is the usual case. */
  private static Figures addCodingCosts(Figures figures, byte[] data) throws IOException {
    byte[][] fragments = {data, data.clone(), data.clone()};
    List<Integer> servers = IntStream.range(10, 20).boxed().toList();
    List<byte[]> shares = ReedSolomon.encodeShares(fragments, data.length, servers);
    List<ShareSlice> slices =
        IntStream.range(0, fragments.length)
            .mapToObj(index -> new ShareSlice(servers.get(index), shares.get(index)))
            .toList();
    return figures
        .addKeyFigure(
            "encode_ns_per_byte",
            timeNanosPerByte(() ->
                fragments.length
                    * ReedSolomon.encodeShares(fragments, data.length, servers).getFirst().length))
        .addKeyFigure(
            "decode_ns_per_byte",
            timeNanosPerByte(() -> ReedSolomon.decodeShares(slices, data.length).length));
  }

  /** Returns the nanoseconds per byte of one TCP connection without TLS. */
  private static double timeLoopbackStream() throws IOException {
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel sender = SocketChannel.open(listener.getLocalAddress());
        SocketChannel receiver = listener.accept()) {
      // Closing the channels ends the sender.
      var _ = executor.submit(() -> sendUntilClosed(sender));
      ByteBuffer buffer = ByteBuffer.allocateDirect(SOCKET_BUFFER_BYTES);
      return timeNanosPerByte(() -> receiver.read(buffer.clear()));
    }
  }

  private static Void sendUntilClosed(SocketChannel channel) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(SOCKET_BUFFER_BYTES);
    while (channel.isOpen()) {
      channel.write(buffer.clear());
    }
    return null;
  }

  /** Returns the best round, since the first ones include compilation. */
  private static double timeNanosPerByte(Operation operation) throws IOException {
    double bestNanos = Double.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      Stopwatch stopwatch = new Stopwatch();
      long byteCount = 0;
      while (stopwatch.getSeconds() < ROUND_SECONDS) {
        byteCount += operation.run();
      }
      bestNanos = Math.min(bestNanos, stopwatch.getSeconds() * 1e9 / byteCount);
    }
    return bestNanos;
  }
}
