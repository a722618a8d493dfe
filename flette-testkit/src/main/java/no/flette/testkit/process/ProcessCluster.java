package no.flette.testkit.process;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.cluster.ClusterInitializer;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.cli.cluster.ClusterSpec;

/**
 * A cluster of real server and device processes on this machine, started by the launcher that the
 * system property {@code flette.launcher} names. The processes end with this object or this JVM.
 */
public final class ProcessCluster implements Closeable {
  private final List<ClusterNode> servers;
  private final List<ClusterDevice> devices;
  private final Thread shutdownHook = new Thread(this::killNodes);

  private ProcessCluster(ClusterLayout layout, int serverCount, int deviceCount) {
    servers =
        IntStream.range(0, serverCount)
            .mapToObj(index -> new ClusterNode(layout.getServer(index)))
            .toList();
    devices =
        IntStream.range(0, deviceCount)
            .mapToObj(index -> new ClusterDevice(layout.getDevice(index)))
            .toList();
  }

  /** Creates the homes of a cluster on free ports, with every folder on every device. */
  public static ProcessCluster createCluster(
      Path directory, int serverCount, int deviceCount, String... folderNames) throws IOException {
    return createCluster(
        directory, ClusterSpec.createLocal(serverCount, deviceCount, List.of(folderNames)));
  }

  /** Creates the homes in a new or empty {@code directory}. Starts nothing. */
  public static ProcessCluster createCluster(Path directory, ClusterSpec spec) throws IOException {
    ClusterInitializer.createCluster(new ClusterLayout(directory), spec);
    return openCluster(directory, spec.serverCount(), spec.deviceCount());
  }

  /** Uses the homes that exist in {@code directory}. Starts nothing. */
  public static ProcessCluster openCluster(Path directory, int serverCount, int deviceCount) {
    ProcessCluster cluster =
        new ProcessCluster(new ClusterLayout(directory), serverCount, deviceCount);
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    return cluster;
  }

  /** Returns the servers by number. */
  public List<ClusterNode> getServers() {
    return servers;
  }

  public List<ClusterDevice> getDevices() {
    return devices;
  }

  public ClusterDevice getDevice(int index) {
    return devices.get(index);
  }

  /** Starts every node that is not started, servers first, and waits until all are ready. */
  public void startAll() throws IOException {
    startNodes(servers);
    startNodes(devices);
  }

  /** Starts those of {@code nodes} that are not started, in parallel, and waits for them. */
  public static void startNodes(List<? extends ClusterNode> nodes) throws IOException {
    for (ClusterNode node : nodes) {
      node.spawnProcess();
    }
    for (ClusterNode node : nodes) {
      node.startDaemon();
    }
  }

  /** Waits until each of {@code syncedDevices} has the changes that any of them has made. */
  public void syncDevices(List<ClusterDevice> syncedDevices, Duration timeout) throws IOException {
    Deadline deadline = new Deadline(timeout);
    for (WaitCondition condition : List.of(WaitCondition.ACKNOWLEDGED, WaitCondition.SYNCED)) {
      for (ClusterDevice device : syncedDevices) {
        checkNoCrash();
        device.waitUntil(condition, deadline.getRemaining());
      }
    }
  }

  /** Polls {@code condition}. Fails after {@code timeout}, or as soon as a node has crashed. */
  public void waitUntil(String description, Duration timeout, Deadline.Condition condition)
      throws IOException {
    boolean isMet =
        new Deadline(timeout)
            .pollUntil(() -> {
              checkNoCrash();
              return condition.isMet();
            });
    if (!isMet) {
      throw new IOException("timeout after %s waiting until %s".formatted(timeout, description));
    }
  }

  /** Waits until {@code device} reports exactly {@code count} reachable servers. */
  public void waitForReachableServers(ClusterDevice device, int count, Duration timeout)
      throws IOException {
    waitUntil(
        "%s reaches %d servers".formatted(device, count),
        timeout,
        () -> device.getClient().getStatus().reachableServerCount() == count);
  }

  /** Fails with the log of the first node that has exited without being asked to. */
  public void checkNoCrash() throws IOException {
    for (ClusterNode node : listNodes()) {
      node.checkNotCrashed();
    }
  }

  /** Kills all nodes and leaves their files. Fails if a node had crashed. */
  @Override
  public void close() throws IOException {
    try {
      checkNoCrash();
    } finally {
      killNodes();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private void killNodes() {
    listNodes().forEach(ClusterNode::killDaemon);
  }

  private List<ClusterNode> listNodes() {
    return Stream.concat(devices.stream(), servers.stream()).toList();
  }
}
