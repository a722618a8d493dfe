package no.flette.bench.system;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import no.flette.testkit.process.CommandResult;

/**
 * A namespace per node, joined by bridges in this process's own network namespace. Each link is a
 * veth pair with a token bucket at both ends. A site is a further bridge behind one slow link.
 */
public final class SwitchedNetwork implements Closeable {
  private static final String OFFICE_BRIDGE = "office";
  private static final String HARNESS_ADDRESS = "10.42.0.1";
  private static final Duration OFFICE_QUEUE = Duration.ofMillis(20);
  private static final Duration SITE_QUEUE = Duration.ofMillis(100);
  private static final double BURST_SECONDS = 0.004;
  private static final int MIN_BURST_BYTES = 4 << 10;
  private static final int MAX_BURST_BYTES = 128 << 10;
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(600);
  private static final int PROBE_TIMEOUT_MILLIS = 30_000;

  private final Link officeLink;
  private final List<Namespace> servers = new ArrayList<>();
  private final List<Namespace> devices = new ArrayList<>();
  private final List<DelayLine> delayLines = new ArrayList<>();

  /** Fails unless this process's network namespace is unused, so the host's is never changed. */
  public SwitchedNetwork(Link officeLink) throws IOException {
    if (Files.readAllLines(Path.of("/proc/self/net/route")).size() > 1) {
      throw new IOException("the network namespace has routes; bin/bench creates an empty one");
    }
    this.officeLink = officeLink;
    addBridge(OFFICE_BRIDGE);
    runScript(
        "ip link set lo up; ip address add %s/16 dev %s".formatted(HARNESS_ADDRESS, OFFICE_BRIDGE));
  }

  public void addOfficeNodes(int serverCount, int deviceCount) throws IOException {
    addNodes(servers, serverCount, OFFICE_BRIDGE);
    addNodes(devices, deviceCount, OFFICE_BRIDGE);
  }

  /** Adds {@code deviceCount} devices that share one {@code link} to the office. */
  public void addSite(int deviceCount, Link link) throws IOException {
    String bridge = "site" + devices.size();
    String uplink = bridge + "up";
    String downlink = bridge + "down";
    addBridge(bridge);
    // The bridge would otherwise answer for HARNESS_ADDRESS, in front of the slow link.
    runScript("ip link set %s arp off".formatted(bridge));
    if (link.roundTrip().isZero()) {
      runScript("ip link add %s type veth peer name %s".formatted(uplink, downlink));
    } else {
      delayLines.add(new DelayLine(uplink, downlink, link.roundTrip().dividedBy(2)));
    }
    runScript("ip link set %s group 1; ip link set %s group 1".formatted(uplink, downlink));
    attachPort(uplink, bridge, link, SITE_QUEUE);
    attachPort(downlink, OFFICE_BRIDGE, link, SITE_QUEUE);
    addNodes(devices, deviceCount, bridge);
  }

  public List<Namespace> getServers() {
    return servers;
  }

  public Namespace getDevice(int index) {
    return devices.get(index);
  }

  /** Drops or passes all packets of a server. Neither side gets a reset. */
  public void setServerConnected(int index, boolean isConnected) throws IOException {
    String membership = isConnected ? "master " + OFFICE_BRIDGE : "nomaster";
    runScript("ip link set %s %s".formatted(servers.get(index).getSwitchPort(), membership));
  }

  /** Returns the bytes per second of one TCP stream from a device to the office's switch. */
  public double measureRate(int device) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral(HARNESS_ADDRESS))) {
      listener.setSoTimeout(PROBE_TIMEOUT_MILLIS);
      String script =
          "exec cat /dev/zero >/dev/tcp/%s/%d".formatted(HARNESS_ADDRESS, listener.getLocalPort());
      Process sender =
          new ProcessBuilder(devices.get(device).wrapCommand("bash", "-c", script)).start();
      try (Socket socket = listener.accept()) {
        socket.setSoTimeout(PROBE_TIMEOUT_MILLIS);
        // The first interval includes slow start.
        var _ = measureReadRate(socket.getInputStream());
        return measureReadRate(socket.getInputStream());
      } finally {
        sender.destroyForcibly();
      }
    }
  }

  /** Deletes all interfaces at once; each one is in group 1. */
  @Override
  public void close() throws IOException {
    runScript("ip link delete group 1");
    delayLines.forEach(DelayLine::close);
    servers.forEach(Namespace::releaseNamespace);
    devices.forEach(Namespace::releaseNamespace);
  }

  private void addNodes(List<Namespace> nodes, int count, String bridge) throws IOException {
    for (int index = 0; index < count; index++) {
      int number = servers.size() + devices.size();
      Namespace node = new Namespace("10.42.%d.%d".formatted(1 + number / 250, 1 + number % 250));
      nodes.add(node);
      runScript(
          "ip link add %s group 1 type veth peer name %s netns %d"
              .formatted(node.getSwitchPort(), Namespace.INTERFACE, node.getProcessId()));
      attachPort(node.getSwitchPort(), bridge, officeLink, OFFICE_QUEUE);
      String script =
          "ip link set lo up; ip address add %s/16 dev %s; %s"
              .formatted(
                  node.getAddress(),
                  Namespace.INTERFACE,
                  formatShaping(Namespace.INTERFACE, officeLink, OFFICE_QUEUE));
      CommandResult.runCommand(new ProcessBuilder(node.wrapCommand("sh", "-ec", script)))
          .requireSuccess();
    }
  }

  private static void addBridge(String name) throws IOException {
    runScript("ip link add %s group 1 up type bridge".formatted(name));
  }

  private static void attachPort(String port, String bridge, Link link, Duration queue)
      throws IOException {
    runScript(
        "ip link set %s master %s; %s".formatted(port, bridge, formatShaping(port, link, queue)));
  }

  /** Returns the commands that limit what an interface sends, and bring it up. */
  private static String formatShaping(String name, Link link, Duration queue) {
    long rate = Math.round(link.bytesPerSecond());
    int burstBytes = Math.clamp(Math.round(rate * BURST_SECONDS), MIN_BURST_BYTES, MAX_BURST_BYTES);
    return "tc qdisc add dev %s root tbf rate %dbps burst %d latency %dms; ip link set %s up"
        .formatted(name, rate, burstBytes, queue.toMillis(), name);
  }

  private static void runScript(String script) throws IOException {
    CommandResult.runCommand(new ProcessBuilder("sh", "-ec", script)).requireSuccess();
  }

  private static double measureReadRate(InputStream input) throws IOException {
    byte[] buffer = new byte[1 << 20];
    long startNanos = System.nanoTime();
    long byteCount = 0;
    while (System.nanoTime() - startNanos < PROBE_INTERVAL.toNanos()) {
      int length = input.read(buffer);
      if (length < 0) {
        throw new EOFException("the rate probe ended after %d bytes".formatted(byteCount));
      }
      byteCount += length;
    }
    return byteCount * 1e9 / (System.nanoTime() - startNanos);
  }
}
