package no.flette.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import no.flette.cli.api.Deadline;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.HomeLock;
import no.flette.cli.home.NodeKind;
import no.flette.device.DeviceApi.Status;

/** Starts and stops all nodes of a cluster directory on this machine. */
public final class LocalCluster {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

  private final ClusterLayout layout;

  public LocalCluster(ClusterLayout layout) {
    this.layout = layout;
  }

  /**
   * Starts the nodes that are down and returns their number once all nodes are ready.
   *
   * @param onReady runs once for each node, when it is found ready
   */
  public int startNodes(Runnable onReady) throws IOException {
    List<NodeProcess> nodes = layout.listNodes();
    List<NodeProcess> devices = selectNodes(nodes, NodeKind.DEVICE);
    // Servers start first, so that devices connect without a retry delay.
    int startedCount =
        startAll(selectNodes(nodes, NodeKind.SERVER), onReady) + startAll(devices, onReady);
    int localServerCount = nodes.size() - devices.size();
    Deadline deadline = new Deadline(CONNECT_TIMEOUT);
    for (NodeProcess device : devices) {
      // A device serves without connections, so it is no failure if this times out.
      deadline.pollUntil(() -> {
        Status status = new DeviceClient(device.home()).getStatus();
        return status.isPaused() || status.reachableServerCount() >= localServerCount;
      });
    }
    return startedCount;
  }

  /** Sends SIGTERM, and SIGKILL after a timeout, to each running node. Returns their number. */
  public int stopNodes() throws IOException {
    List<NodeProcess> nodes = layout.listNodes();
    return stopAll(selectNodes(nodes, NodeKind.DEVICE))
        + stopAll(selectNodes(nodes, NodeKind.SERVER));
  }

  private static int startAll(List<NodeProcess> nodes, Runnable onReady) throws IOException {
    Map<NodeProcess, ProcessHandle> processes = new LinkedHashMap<>();
    int startedCount = 0;
    for (NodeProcess node : nodes) {
      Optional<ProcessHandle> running = node.findProcess();
      processes.put(node, running.isPresent() ? running.get() : node.startDaemon("").toHandle());
      startedCount += running.isPresent() ? 0 : 1;
    }
    // All nodes settle before a failure is reported, so that 'cluster down' then finds each one.
    List<IOException> failures = new ArrayList<>();
    for (Map.Entry<NodeProcess, ProcessHandle> entry : processes.entrySet()) {
      try {
        entry.getKey().waitUntilReady(entry.getValue());
        onReady.run();
      } catch (IOException error) {
        failures.add(error);
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return startedCount;
  }

  private static int stopAll(List<NodeProcess> nodes) throws IOException {
    int runningCount = 0;
    for (NodeProcess node : nodes) {
      runningCount += node.findProcess().map(ProcessHandle::destroy).orElse(false) ? 1 : 0;
    }
    if (!waitUntilStopped(nodes)) {
      for (NodeProcess node : nodes) {
        node.findProcess().ifPresent(ProcessHandle::destroyForcibly);
      }
      if (!waitUntilStopped(nodes)) {
        throw new IOException("a daemon still runs %s after SIGKILL".formatted(STOP_TIMEOUT));
      }
    }
    return runningCount;
  }

  /** Watches the locks, because a process that no parent reaps appears alive for ever. */
  private static boolean waitUntilStopped(List<NodeProcess> nodes) throws IOException {
    Deadline deadline = new Deadline(STOP_TIMEOUT);
    for (NodeProcess node : nodes) {
      if (!deadline.pollUntil(() -> HomeLock.findDaemon(node.home()).isEmpty())) {
        return false;
      }
    }
    return true;
  }

  private static List<NodeProcess> selectNodes(List<NodeProcess> nodes, NodeKind kind) {
    return nodes.stream().filter(node -> node.kind() == kind).toList();
  }
}
