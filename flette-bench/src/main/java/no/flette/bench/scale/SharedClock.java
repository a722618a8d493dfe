package no.flette.bench.scale;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * Microseconds since the start of a round, on the clock of one reference host. Wall clocks differ
 * by as much as a save takes, so every host measures its offset with UDP round trips, as NTP does.
 */
final class SharedClock implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final int PACKET_BYTES = 2 * Long.BYTES;

  /** The assumed bound on the difference between the rates of two clocks. */
  private static final double MAX_DRIFT = 50e-6;

  /** The reference time minus the local time, to within half of the round trip. */
  record Estimate(long localMicros, long offsetMicros, long roundTripMicros) {
    static Estimate fromProbe(long sentMicros, long referenceMicros, long receivedMicros) {
      return new Estimate(
          receivedMicros,
          referenceMicros - (sentMicros + receivedMicros) / 2,
          receivedMicros - sentMicros);
    }

    double getErrorBoundMicros(long nowMicros) {
      return roundTripMicros / 2.0 + (nowMicros - localMicros) * MAX_DRIFT;
    }
  }

  private final long originNanos = System.nanoTime();
  private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final long startMicros;
  private final DatagramSocket socket;
  private volatile @Nullable Estimate estimate;
  private volatile double maxErrorMicros;

  /** Serves the time on {@code reference} if {@code isReference}, and otherwise follows it. */
  SharedClock(Instant startTime, InetSocketAddress reference, boolean isReference)
      throws IOException {
    startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, startTime);
    socket = isReference ? new DatagramSocket(reference) : new DatagramSocket();
    if (isReference) {
      estimate = new Estimate(0, 0, 0);
    } else {
      socket.setSoTimeout((int) PROBE_INTERVAL.toMillis());
    }
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            while (true) {
              if (isReference) {
                answerProbe();
              } else {
                sendProbe(reference);
                Thread.sleep(PROBE_INTERVAL);
              }
            }
          } catch (IOException | InterruptedException _) {
            // The socket was closed. The last estimate stays in use.
          }
        });
  }

  long getMicros() {
    return getLocalMicros() + getOffsetMicros() - startMicros;
  }

  /** Returns how far this host's wall clock is behind the reference. */
  long getOffsetMicros() {
    Estimate current = estimate;
    return current == null ? 0 : current.offsetMicros();
  }

  /** Returns the largest error bound of any estimate that was in use after the start. */
  double getMaxErrorMicros() {
    return maxErrorMicros;
  }

  boolean isSynchronized() {
    return estimate != null;
  }

  void sleepUntil(long timeMicros) throws InterruptedException {
    for (long remaining = timeMicros - getMicros();
        remaining > 0;
        remaining = timeMicros - getMicros()) {
      Thread.sleep(Duration.of(Math.min(remaining, 1_000_000), ChronoUnit.MICROS));
    }
  }

  @Override
  public void close() {
    socket.close();
  }

  /** Counts from the epoch, because the reference may still be verifying the previous round. */
  private long getLocalMicros() {
    return originMicros + (System.nanoTime() - originNanos) / 1000;
  }

  private void answerProbe() throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[PACKET_BYTES], PACKET_BYTES);
    socket.receive(packet);
    ByteBuffer.wrap(packet.getData()).putLong(Long.BYTES, getLocalMicros());
    socket.send(packet);
  }

  private void sendProbe(InetSocketAddress reference) throws IOException {
    long sentMicros = getLocalMicros();
    ByteBuffer buffer = ByteBuffer.allocate(PACKET_BYTES).putLong(0, sentMicros);
    DatagramPacket packet = new DatagramPacket(buffer.array(), PACKET_BYTES, reference);
    socket.send(packet);
    try {
      do {
        socket.receive(packet);
      } while (buffer.getLong(0) != sentMicros);
    } catch (SocketTimeoutException _) {
      return;
    }
    long nowMicros = getLocalMicros();
    Estimate sample = Estimate.fromProbe(sentMicros, buffer.getLong(Long.BYTES), nowMicros);
    Estimate current = estimate;
    Estimate best =
        current == null
                || sample.getErrorBoundMicros(nowMicros) < current.getErrorBoundMicros(nowMicros)
            ? sample
            : current;
    estimate = best;
    if (getMicros() >= 0) {
      maxErrorMicros = Math.max(getMaxErrorMicros(), best.getErrorBoundMicros(nowMicros));
    }
  }
}
