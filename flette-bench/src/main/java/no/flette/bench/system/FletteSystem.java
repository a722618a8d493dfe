package no.flette.bench.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.cli.cluster.ClusterSpec;
import no.flette.cli.home.Json;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.ProcessCluster;
import org.jspecify.annotations.Nullable;

/** Flette with default settings. It uses only commands, so the launcher can be another commit's. */
public final class FletteSystem implements SyncSystem {
  /** The bytes of shares for each byte of content. */
  public static final double EXPANSION_FACTOR = 10.0 / 3;

  private record Status(int reachableServerCount, Map<String, FolderStatus> folders) {}

  private record FolderStatus(long fileCount, long conflictCount) {}

  private final ProcessCluster cluster;

  public FletteSystem(Path launcher, Path directory, Topology topology) throws IOException {
    ClusterSpec spec =
        ClusterSpec.createLocal(topology.serverCount(), topology.deviceCount(), topology.folders());
    CommandResult.runCommand(
            new ProcessBuilder(
                launcher.toString(),
                "cluster",
                "init",
                directory.toString(),
                "--servers=" + spec.serverCount(),
                "--devices=" + spec.deviceCount(),
                "--folders=" + String.join(",", spec.folderNames()),
                "--retention=" + topology.retention().toSeconds() + "s",
                "--base-port=" + spec.basePort(),
                "--server-hosts=" + String.join(",", topology.listServerHosts())))
        .requireSuccess();
    cluster = ProcessCluster.openCluster(directory, spec.serverCount(), spec.deviceCount());
    SwitchedNetwork network = topology.network();
    for (int index = 0; index < spec.serverCount(); index++) {
      setLauncher(
          getServers().get(index),
          launcher,
          network == null ? null : network.getServers().get(index));
    }
    for (int index = 0; index < spec.deviceCount(); index++) {
      setLauncher(getDevice(index), launcher, network == null ? null : network.getDevice(index));
    }
    LinkProxy proxy = topology.proxy();
    if (proxy != null) {
      // All nodes share one signed list of server addresses, so only name resolution can differ.
      Path hostsFile = Files.writeString(directory.resolve("hosts"), LinkProxy.HOST + " localhost");
      cluster
          .getDevice(topology.proxiedDevice())
          .setJavaOptions("-Djdk.net.hosts.file=" + hostsFile);
      for (int server = 0; server < spec.serverCount(); server++) {
        proxy.forwardPort(spec.basePort() + server);
      }
    }
  }

  public List<ClusterNode> getServers() {
    return cluster.getServers();
  }

  public ClusterDevice getDevice(int index) {
    return cluster.getDevice(index);
  }

  @Override
  public Path getRoot(int device, String folder) {
    return cluster.getDevice(device).getRoot(folder);
  }

  @Override
  public String getPrivateDirectoryName() {
    return ".flette";
  }

  @Override
  public Path getIndexDirectory(int device) {
    return cluster.getDevice(device).getStorageDirectory();
  }

  @Override
  public void startNodes(int deviceCount, Duration timeout) throws IOException {
    List<ClusterDevice> devices = cluster.getDevices().subList(0, deviceCount);
    ProcessCluster.startNodes(cluster.getServers());
    ProcessCluster.startNodes(devices);
    for (ClusterDevice device : devices) {
      cluster.waitUntil(
          device + " reaches all servers",
          timeout,
          () -> parseStatus(runStatus(device)).reachableServerCount() == getServers().size());
    }
  }

  @Override
  public void spawnDevice(int device) throws IOException {
    cluster.getDevice(device).spawnProcess();
  }

  @Override
  public void stopDevice(int device) throws IOException {
    checkNoCrash();
    cluster.getDevice(device).stopDaemon();
  }

  @Override
  public void setPaused(int device, boolean isPaused) throws IOException {
    cluster.getDevice(device).runFlette(isPaused ? "pause" : "resume").requireSuccess();
  }

  @Override
  public void waitUntilSynced(int device, Duration timeout) throws IOException {
    CommandResult result =
        cluster
            .getDevice(device)
            .runFlette("wait", "--until=synced", "--timeout=" + timeout.toSeconds());
    checkNoCrash();
    result.requireSuccess();
  }

  @Override
  public long countListedFiles(int device, String folder) throws IOException {
    CommandResult result = runStatus(cluster.getDevice(device));
    return result.exitCode() == 0 ? parseFolderStatus(result, folder).fileCount() : 0;
  }

  @Override
  public long countConflicts(int device, String folder) throws IOException {
    return parseFolderStatus(runStatus(cluster.getDevice(device)), folder).conflictCount();
  }

  @Override
  public long getDeviceProcessId(int device) {
    return cluster.getDevice(device).getProcessId();
  }

  @Override
  public List<Long> listServerProcessIds() {
    return getServers().stream()
        .filter(ClusterNode::isStarted)
        .map(ClusterNode::getProcessId)
        .toList();
  }

  @Override
  public double getExpansionFactor() {
    return EXPANSION_FACTOR;
  }

  @Override
  public void checkNoCrash() throws IOException {
    cluster.checkNoCrash();
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  private static void setLauncher(ClusterNode node, Path launcher, @Nullable Namespace namespace)
      throws IOException {
    node.setLauncher(
        namespace == null
            ? launcher
            : namespace.writeLauncher(node.getHome().directory(), launcher.toString()));
  }

  private static CommandResult runStatus(ClusterDevice device) throws IOException {
    return device.runFlette("status", "--json");
  }

  private static Status parseStatus(CommandResult result) throws IOException {
    return Json.parseValue(result.requireSuccess(), Status.class);
  }

  private static FolderStatus parseFolderStatus(CommandResult result, String folder)
      throws IOException {
    FolderStatus status = parseStatus(result).folders().get(folder);
    if (status == null) {
      throw new IOException("the status has no folder '%s': %s".formatted(folder, result.output()));
    }
    return status;
  }
}
