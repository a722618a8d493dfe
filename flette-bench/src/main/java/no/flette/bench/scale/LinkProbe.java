package no.flette.bench.scale;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import no.flette.bench.row.Stopwatch;

/** Measures the links before a round: each host receives one TCP stream from the next in a ring. */
final class LinkProbe {
  /** How long before the start of a round the streams begin. */
  static final Duration LEAD_TIME = Duration.ofSeconds(3);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final double STREAM_SECONDS = 2;
  private static final int BUFFER_BYTES = 1 << 16;

  private final Host host;
  private final SharedClock clock;
  private final String sender;
  private volatile double megabitsPerSecond;

  LinkProbe(Host host, Round round, SharedClock clock) {
    this.host = host;
    this.clock = clock;
    List<String> hosts = host.plan().listHosts(round.onlineCount());
    sender = hosts.get((hosts.indexOf(host.name()) + 1) % hosts.size());
  }

  List<Task> listTasks() {
    return List.of(this::sendStream, this::receiveStream);
  }

  double getMegabitsPerSecond() {
    return megabitsPerSecond;
  }

  private void sendStream() throws IOException {
    InetAddress address = InetAddress.getAllByName(host.name())[0];
    try (ServerSocket listener = new ServerSocket(host.plan().getProbePort(), 1, address)) {
      listener.setSoTimeout(Math.toIntExact(host.timeout().toMillis()));
      try (Socket socket = listener.accept()) {
        byte[] buffer = new byte[BUFFER_BYTES];
        Stopwatch stopwatch = new Stopwatch();
        while (stopwatch.getSeconds() < STREAM_SECONDS) {
          socket.getOutputStream().write(buffer);
        }
      }
    }
  }

  /** The sender's harness may start as late as the warm-up. */
  private Socket connectToSender() throws IOException, InterruptedException {
    while (true) {
      try {
        return new Socket(sender, host.plan().getProbePort());
      } catch (ConnectException error) {
        if (clock.getMicros() > Phase.WARM_UP.getEndMicros(host.plan())) {
          throw error;
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  private void receiveStream() throws IOException, InterruptedException {
    clock.sleepUntil(-LEAD_TIME.toMillis() * 1000);
    try (Socket socket = connectToSender();
        InputStream input = socket.getInputStream()) {
      socket.setSoTimeout(Math.toIntExact(host.timeout().toMillis()));
      Stopwatch stopwatch = new Stopwatch();
      long byteCount = input.transferTo(OutputStream.nullOutputStream());
      megabitsPerSecond = byteCount * Byte.SIZE / 1e6 / stopwatch.getSeconds();
    }
  }
}
