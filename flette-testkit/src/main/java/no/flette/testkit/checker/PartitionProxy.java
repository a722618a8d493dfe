package no.flette.testkit.checker;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries the connections that one node opens, and stalls them during its planned partitions.
 *
 * <p>The membership names every server by {@link #HOST_NAME}. Each node's JVM resolves that name to
 * its own loopback address, so the proxy knows the client without privileges or reading TLS.
 */
final class PartitionProxy implements Closeable {
  static final String HOST_NAME = "grid.test";

  private static final int BACKLOG = 64;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Plan plan;
  private final String client;
  private final RunClock clock;
  private final InetAddress address;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private volatile List<String> refusedServers = List.of();

  /** Listens on a loopback address that is unique for {@code nodeIndex}. */
  PartitionProxy(Plan plan, String client, int nodeIndex, RunClock clock) throws IOException {
    this.plan = plan;
    this.client = client;
    this.clock = clock;
    this.address =
        InetAddress.ofLiteral("127.1.%d.%d".formatted(nodeIndex / 250, nodeIndex % 250 + 1));
    for (int index = 0; index < plan.serverCount(); index++) {
      ServerSocket listener = new ServerSocket(plan.basePort() + index, BACKLOG, address);
      listeners.add(listener);
      int serverIndex = index;
      startThread(() -> acceptConnections(listener, serverIndex));
    }
  }

  /** Writes a hosts file and returns the JVM option that routes a process through this proxy. */
  String writeHostsFile(Path file) throws IOException {
    String text = address.getHostAddress() + " " + HOST_NAME + "\n";
    return "-Djdk.net.hosts.file=" + Files.writeString(file, text);
  }

  /** Closes every later connection to {@code servers} at once, as if they were gone. */
  void refuseServers(List<String> servers) {
    refusedServers = List.copyOf(servers);
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private void acceptConnections(ServerSocket listener, int serverIndex) throws IOException {
    String server = plan.listServers().get(serverIndex);
    String host = plan.serverHosts().get(serverIndex % plan.serverHosts().size());
    List<Fault> partitions =
        plan.faults().stream().filter(fault -> fault.isSeparating(client, server)).toList();
    while (true) {
      Socket inbound = listener.accept();
      startThread(() -> {
        try (inbound) {
          if (refusedServers.contains(server)) {
            return;
          }
          waitUntilHealed(partitions);
          Socket outbound = new Socket(host, plan.getServerPort(serverIndex));
          startThread(() -> forwardBytes(outbound, inbound, partitions));
          forwardBytes(inbound, outbound, partitions);
        }
      });
    }
  }

  /** Like a real partition, this also holds back the end of a connection. */
  private void forwardBytes(Socket source, Socket target, List<Fault> partitions)
      throws IOException, InterruptedException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[BUFFER_BYTES];
      while (true) {
        int length = source.getInputStream().read(buffer);
        waitUntilHealed(partitions);
        if (length < 0) {
          return;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    }
  }

  private void waitUntilHealed(List<Fault> partitions) throws InterruptedException {
    for (Fault partition : partitions) {
      long nowMillis = clock.getMillis();
      if (partition.startMillis() <= nowMillis && nowMillis < partition.endMillis()) {
        clock.sleepUntil(partition.endMillis());
      }
    }
  }

  private static void startThread(TaskGroup.Task task) {
    Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (Exception _) {
        // A closed socket ends its thread. The peers see the connection end, and reconnect.
      }
    });
  }
}
