package no.flette.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.cli.api.Deadline;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.cluster.ClusterInitializer;
import no.flette.cli.cluster.ClusterLayout;
import no.flette.cli.cluster.ClusterSpec;
import no.flette.cli.cluster.NodeProcess;
import no.flette.cli.home.HomeLock;
import no.flette.device.DeviceApi.FolderStatus;

/** The daemons that the plan puts on the host {@code name}. They outlive the harness's commands. */
record Host(Path directory, Plan plan, String name, Duration timeout) {
  private static final Duration STATUS_POLL_INTERVAL = Duration.ofSeconds(1);

  static void createCluster(Path directory, Plan plan) throws IOException {
    ClusterSpec spec =
        new ClusterSpec(
            plan.serverCount(),
            plan.deviceCount(),
            listFolderNames(plan, 0),
            Plan.FOLDERS_PER_DEVICE,
            plan.basePort(),
            plan.serverHosts(),
            List.of(),
            ClusterSpec.DEFAULT_RETENTION,
            ClusterSpec.DEFAULT_REPAIR_AFTER);
    ClusterInitializer.createCluster(
        new ClusterLayout(directory), spec, device -> listFolderNames(plan, device));
    plan.writeTo(directory);
  }

  List<Integer> listServers() {
    return IntStream.range(0, plan.serverCount())
        .filter(server -> plan.getServerHost(server).equals(name))
        .boxed()
        .toList();
  }

  List<Integer> listDevices(int onlineCount) {
    return IntStream.range(0, onlineCount)
        .filter(device -> plan.getDeviceHost(device).equals(name))
        .boxed()
        .toList();
  }

  List<NodeProcess> listNodes(int onlineCount) {
    return Stream.concat(
            listServers().stream().map(this::getServer),
            listDevices(onlineCount).stream().map(this::getDevice))
        .toList();
  }

  NodeProcess getServer(int server) {
    return new ClusterLayout(directory).getServer(server);
  }

  NodeProcess getDevice(int device) {
    return new ClusterLayout(directory).getDevice(device);
  }

  DeviceClient getClient(int device) {
    return new DeviceClient(getDevice(device).home());
  }

  Path getRoot(int device, int folder) {
    return getDevice(device).home().getDefaultFolderRoot(Plan.getFolderName(folder));
  }

  FolderStatus getFolderStatus(int device, int folder) throws IOException {
    FolderStatus status = getClient(device).getStatus().folders().get(Plan.getFolderName(folder));
    if (status == null) {
      throw new IOException("device %d has no folder %d".formatted(device, folder));
    }
    return status;
  }

  static ProcessHandle requireProcess(NodeProcess node) throws IOException {
    return node.findProcess()
        .orElseThrow(() ->
            new IOException(node.getName() + " is not running; see " + node.home().getLogFile()));
  }

  /** Leaves the servers and the first {@code onlineCount} devices running, and in sync. */
  void bringOnline(int onlineCount) throws IOException, InterruptedException {
    List<NodeProcess> offline = new ArrayList<>(listNodes(plan.deviceCount()));
    offline.removeAll(listNodes(onlineCount));
    stopNodes(offline);
    for (int device : listDevices(onlineCount)) {
      for (int folder : plan.listFolders(device)) {
        writeBaseFiles(device, folder);
      }
    }
    startNodes(listNodes(onlineCount));
    Deadline deadline = new Deadline(timeout);
    for (int device : listDevices(onlineCount)) {
      for (int folder : plan.listFolders(device)) {
        while (getFolderStatus(device, folder).fileCount() < plan.filesPerFolder()
            && !deadline.getRemaining().isZero()) {
          Thread.sleep(STATUS_POLL_INTERVAL);
        }
        if (getFolderStatus(device, folder).fileCount() < plan.filesPerFolder()) {
          throw createTimeoutError(device);
        }
      }
      waitUntilSynced(device);
    }
  }

  void waitUntilSynced(int device) throws IOException {
    if (!getClient(device).waitUntil(WaitCondition.SYNCED, timeout)) {
      throw createTimeoutError(device);
    }
  }

  static void startNodes(List<NodeProcess> nodes) throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (NodeProcess node : nodes) {
      processes.add(
          node.findProcess().isPresent() ? requireProcess(node) : node.startDaemon("").toHandle());
    }
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).waitUntilReady(processes.get(index));
    }
  }

  /** Sends SIGKILL, and waits until each home's lock is free. */
  void stopNodes(List<NodeProcess> nodes) throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (NodeProcess node : nodes) {
      node.findProcess().ifPresent(processes::add);
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    for (NodeProcess node : nodes) {
      if (!new Deadline(timeout).pollUntil(() -> HomeLock.findDaemon(node.home()).isEmpty())) {
        throw new IOException(node.getName() + " did not exit within " + timeout);
      }
    }
  }

  /** One device per folder writes its files, once. The rename makes a repeated call safe. */
  private void writeBaseFiles(int device, int folder) throws IOException {
    List<Integer> devices = plan.listDevices(folder, plan.deviceCount());
    Path target = getRoot(device, folder).resolve(Workload.BASE_DIRECTORY);
    if (device == devices.get(1 + folder % (devices.size() - 1)) && !Files.exists(target)) {
      Path staging = getDevice(device).home().directory().resolve("staging");
      for (GeneratedFile file : Workload.listBaseFiles(plan, folder)) {
        file.writeTo(staging);
      }
      Files.move(staging.resolve(Workload.BASE_DIRECTORY), target);
    }
  }

  private IOException createTimeoutError(int device) throws IOException {
    return new IOException(
        "device %d is not synced after %s: %s"
            .formatted(device, timeout, getClient(device).getStatus()));
  }

  private static List<String> listFolderNames(Plan plan, int device) {
    return plan.listFolders(device).stream().map(Plan::getFolderName).toList();
  }
}
