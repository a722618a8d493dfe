package no.flette.bench.aged;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.cli.home.Json;
import no.flette.grid.placement.Placement;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TreeSnapshot;
import org.jspecify.annotations.Nullable;

/** A local cluster that is driven by commands only, so the launcher can be another commit's. */
final class Grid implements Closeable {
  static final int MAX_READER_COUNT = 26;

  // A copied home would count as restored from a backup, so the rows use devices of their own.
  static final int FIRST_AGING_DEVICE = 0;
  static final int FIRST_ROW_DEVICE = 2;
  static final int FIRST_READER = 4;

  private static final int DEVICE_COUNT = FIRST_READER + MAX_READER_COUNT;

  /** Each poll may start a command, whose CPU time the servers would lack. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A row of {@code grid status --json}. */
  record ServerRow(String state, long shareBytes, long usableBytes, long commitCount) {}

  /** Release ccf68664 reports no rebalancing. */
  private record Status(List<ServerRow> servers, @Nullable Rebalancing rebalancing) {}

  private record Rebalancing(String phase) {}

  private record Enrollment(String code) {}

  private final ClusterLayout layout;
  private final Duration timeout;
  private final List<String> folders;
  private final List<ProcessCluster> clusters = new ArrayList<>();
  private final List<ClusterNode> servers = new ArrayList<>();
  private final Disks disks = new Disks();

  Grid(Path directory, AgedOptions options) throws IOException {
    layout = new ClusterLayout(directory);
    timeout = Duration.ofSeconds(options.timeoutSeconds);
    clusters.add(
        ProcessCluster.openCluster(
            directory, layout.listNodes().size() - DEVICE_COUNT, DEVICE_COUNT));
    servers.addAll(clusters.getFirst().getServers());
    try (Stream<Path> roots = Files.list(getDevice(0).getRoot(""))) {
      folders = roots.map(root -> root.getFileName().toString()).sorted().toList();
    }
  }

  static Grid createGrid(Path directory, AgedOptions options) throws IOException {
    CommandResult.runFlette(
            "cluster",
            "init",
            directory.toString(),
            "--servers=" + options.serverCount,
            "--devices=" + DEVICE_COUNT,
            "--base-port=" + options.basePort,
            IntStream.range(0, options.folderCount)
                .mapToObj(index -> "f" + index)
                .collect(Collectors.joining(",", "--folders=", "")))
        .requireSuccess();
    return new Grid(directory, options);
  }

  List<String> getFolders() {
    return folders;
  }

  List<ClusterNode> getServers() {
    return List.copyOf(servers);
  }

  ClusterDevice getDevice(int index) {
    return clusters.getFirst().getDevice(index);
  }

  Disks getDisks() {
    return disks;
  }

  Duration getTimeout() {
    return timeout;
  }

  void startServers() throws IOException {
    ProcessCluster.startNodes(servers);
    for (ClusterNode server : servers) {
      disks.throttleProcess(server);
    }
    waitUntilReady();
  }

  /** Returns the devices once they are synced. */
  List<ClusterDevice> startDevices(int firstIndex, int count) throws IOException {
    List<ClusterDevice> devices =
        clusters.getFirst().getDevices().subList(firstIndex, firstIndex + count);
    ProcessCluster.startNodes(devices);
    for (ClusterDevice device : devices) {
      waitForDevice(device, "synced");
    }
    return devices;
  }

  /** Starts two devices as the only writers, so that no checkpoint waits for an offline device. */
  List<ClusterDevice> startWriters(int firstIndex) throws IOException {
    List<String> readerNames =
        new ArrayList<>(
            clusters.getFirst().getDevices().stream().map(ClusterNode::getName).toList());
    List<String> writerNames = List.copyOf(readerNames.subList(firstIndex, firstIndex + 2));
    readerNames.removeAll(writerNames);
    for (String folder : folders) {
      runAsAdministrator(List.of("admin", "share", folder, "--read-only"), readerNames);
      if (firstIndex != FIRST_AGING_DEVICE) {
        runAsAdministrator(List.of("admin", "share", folder), writerNames);
      }
    }
    return startDevices(firstIndex, 2);
  }

  /** Enrolls {@code count} servers, and returns them without starting them. */
  List<ClusterNode> addServers(int count, int basePort) throws IOException {
    String invitation = layout.directory().resolve("invitation").toString();
    runAsAdministrator(List.of("admin", "invite"), List.of(invitation));
    clusters.add(ProcessCluster.openCluster(layout.directory(), servers.size() + count, 0));
    List<ClusterNode> added =
        clusters.getLast().getServers().subList(servers.size(), servers.size() + count);
    List<String> arguments = new ArrayList<>();
    for (ClusterNode server : added) {
      String address = "--address=127.0.0.1:" + (basePort + servers.size());
      String output =
          server
              .runFlette("server", "init", "--invitation", invitation, address, "--json")
              .requireSuccess();
      arguments.add(server.getHome().directory().resolve("enrollment-request").toString());
      arguments.add("--code=" + Json.parseValue(output, Enrollment.class).code());
      servers.add(server);
    }
    runAsAdministrator(List.of("admin", "approve"), arguments);
    return added;
  }

  /** Kills the last server and removes it without a drain. */
  void removeLastServer() throws IOException {
    servers.removeLast().killDaemon();
    runAsAdministrator(
        List.of("admin", "remove-server", "--force"), List.of(String.valueOf(servers.size())));
  }

  String runAsAdministrator(List<String> command, List<String> arguments) throws IOException {
    return CommandResult.runFlette(
            Stream.of(command, arguments, List.of("--home=" + layout.getAdministratorDirectory()))
                .flatMap(List::stream)
                .toArray(String[]::new))
        .requireSuccess();
  }

  List<ServerRow> readStatus() throws IOException {
    return runStatus().servers();
  }

  boolean isRebalancing() throws IOException {
    Rebalancing rebalancing = runStatus().rebalancing();
    return rebalancing != null && List.of("MOVING", "PAUSED").contains(rebalancing.phase());
  }

  private Status runStatus() throws IOException {
    return Json.parseValue(
        runAsAdministrator(List.of("grid", "status"), List.of("--json")), Status.class);
  }

  long countCommits() throws IOException {
    return readStatus().stream().mapToLong(ServerRow::commitCount).sum() / Placement.HOLDER_COUNT;
  }

  void waitUntilReady() throws IOException {
    waitUntil(
        "every server is ready",
        () -> readStatus().stream().allMatch(server -> server.state().equals("READY")));
  }

  void waitForDevice(ClusterDevice device, String condition) throws IOException {
    device
        .runFlette("wait", "--until=" + condition, "--timeout=" + timeout.toSeconds())
        .requireSuccess();
  }

  void waitUntil(String description, Deadline.Condition condition) throws IOException {
    clusters
        .getFirst()
        .waitUntil(
            description,
            timeout,
            () -> {
              boolean isMet = condition.isMet();
              sleepFor(isMet ? Duration.ZERO : POLL_INTERVAL);
              return isMet;
            });
  }

  static void sleepFor(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException _) {
      throw new InterruptedIOException("interrupted during a delay of " + duration);
    }
  }

  /** Fails unless all running devices have equal trees, without a conflict copy. */
  void verifyTrees() throws IOException {
    List<ClusterDevice> devices =
        clusters.getFirst().getDevices().stream().filter(ClusterNode::isStarted).toList();
    for (String condition : List.of("acknowledged", "synced")) {
      for (ClusterDevice device : devices) {
        waitForDevice(device, condition);
      }
    }
    for (int index = 1; index < devices.size(); index++) {
      compareTrees(devices.getFirst(), devices.get(index));
    }
  }

  void compareTrees(ClusterDevice reference, ClusterDevice device) throws IOException {
    for (String folder : folders) {
      TreeSnapshot expected = TreeSnapshot.readTree(reference.getRoot(folder));
      expected.verifyTree(device.getRoot(folder));
      if (expected.descriptionsByPath().keySet().stream()
          .anyMatch(path -> path.contains("conflict"))) {
        throw new IOException(reference.getRoot(folder) + " has a conflict copy");
      }
    }
  }

  /** Also reads every share, at the disks' full speed. */
  void verifyGrid() throws IOException {
    disks.removeLimits();
    verifyTrees();
    runAsAdministrator(List.of("grid", "verify"), List.of());
  }

  @Override
  public void close() throws IOException {
    try (disks) {
      for (ProcessCluster cluster : clusters) {
        cluster.close();
      }
    }
  }
}
