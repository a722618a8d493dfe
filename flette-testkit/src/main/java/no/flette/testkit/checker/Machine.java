package no.flette.testkit.checker;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.ProcessCluster;

/** Runs the daemons, proxies, faults and recorders of the nodes that are on this machine. */
final class Machine implements Closeable {
  private final Plan plan;
  private final RunClock clock;
  private final Path recordDirectory;
  private final Path administratorHome;
  private final ProcessCluster cluster;
  private final List<ClusterNode> nodes;
  private final Map<String, NodeSupervisor> supervisorsByNode = new HashMap<>();
  private final TaskGroup tasks = new TaskGroup();
  private final List<Closeable> resources = new ArrayList<>();

  Machine(RunDirectory directory, Path recordDirectory, RunClock clock) throws IOException {
    this.plan = directory.readPlan();
    this.clock = clock;
    this.recordDirectory = Files.createDirectories(recordDirectory);
    this.administratorHome =
        new ClusterLayout(directory.getClusterDirectory()).getAdministratorDirectory();
    this.cluster =
        ProcessCluster.openCluster(
            directory.getClusterDirectory(), plan.serverCount(), plan.deviceCount() + 1);
    this.nodes =
        Stream.concat(cluster.getServers().stream(), cluster.getDevices().stream()).toList();
  }

  /** Starts the nodes and returns when their recorders are complete. The daemons keep running. */
  void runNodes(List<String> names) throws IOException {
    requireOwnFileSystem(names);
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    for (String name : names) {
      completions.add(startNode(getNode(name)));
    }
    completions.forEach(tasks::waitFor);
  }

  /** Returns only by throwing the failure of a task. */
  void waitForFailure() {
    tasks.waitFor(new CompletableFuture<>());
  }

  ClusterNode getNode(String name) throws IOException {
    return nodes.stream()
        .filter(node -> node.getName().equals(name))
        .findAny()
        .orElseThrow(() -> new IOException("the plan has no node named " + name));
  }

  @Override
  public void close() throws IOException {
    // Killing first ends the recorders' requests, which an interrupt does not.
    nodes.forEach(ClusterNode::killDaemon);
    tasks.close();
    cluster.close();
    for (Closeable resource : resources) {
      resource.close();
    }
  }

  NodeSupervisor getSupervisor(String startedNode) {
    return Objects.requireNonNull(supervisorsByNode.get(startedNode), startedNode);
  }

  /** A full disk must affect neither another node nor the records. */
  private void requireOwnFileSystem(List<String> names) throws IOException {
    FileStore homeStore = Files.getFileStore(getNode(names.getFirst()).getHome().directory());
    if (plan.faults().stream().anyMatch(fault -> fault.kind().fillsFileSystem())
        && (names.size() > 1 || homeStore.equals(Files.getFileStore(recordDirectory)))) {
      throw new IOException(
          "FULL_DISK and FULL_GRID need 'record' with one node, and --records on another file system"
              + " than "
              + homeStore);
    }
  }

  private CompletableFuture<Void> startNode(ClusterNode node) throws IOException {
    PartitionProxy proxy = new PartitionProxy(plan, node.getName(), nodes.indexOf(node), clock);
    resources.add(proxy);
    node.setJavaOptions(proxy.writeHostsFile(node.getHome().directory().resolve("hosts")));
    RecordFile record = new RecordFile(recordDirectory, node.getName());
    resources.add(record);
    record.appendEvent(new Event.RecorderStarted(clock.getMillis()));
    DiskFiller filler = new DiskFiller(node.getHome().directory());
    NodeSupervisor supervisor = new NodeSupervisor(plan, node, record, clock, filler);
    supervisorsByNode.put(node.getName(), supervisor);
    DeviceRecorder recorder =
        node instanceof ClusterDevice device
            ? new DeviceRecorder(plan, device, record, clock, filler)
            : null;
    CompletableFuture<Void> started = new CompletableFuture<>();
    tasks.startTask(
        node + " start",
        () -> {
          if (node.getName().equals(plan.getReader())) {
            // The faults have wiped servers too, so their repair must finish before 7 more are
            // lost.
            supervisor.verifyGrid();
            proxy.refuseServers(plan.shuffleServers().subList(0, Plan.TOLERATED_SERVER_COUNT));
          }
          if (recorder != null) {
            recorder.recoverWorkingCopy();
          }
          supervisor.startNode();
          if (recorder == null) {
            supervisor.startTasks(tasks, null);
          } else {
            UserFaults userFaults =
                new UserFaults((ClusterDevice) node, administratorHome, supervisor, recorder);
            recorder.startTasks(tasks, supervisor.startTasks(tasks, userFaults));
          }
          started.complete(null);
        });
    return recorder == null ? started : recorder.getCompletion();
  }
}
