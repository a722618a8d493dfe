package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.home.Directories;
import no.flette.device.DeviceApi.Conflict;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * Tests on one cluster of 13 server and 5 device processes that ends with the JVM. Each test starts
 * with all nodes connected and has its own directory. The logs stay in target/shared-cluster-PID,
 * because several test JVMs run at once.
 */
abstract class SharedClusterTest {
  static final String FOLDER = "a";
  static final int SERVER_COUNT = 13;
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static ProcessCluster sharedCluster;
  private static int testCount;

  ProcessCluster cluster;
  List<ClusterDevice> devices;
  ClusterDevice first;
  ClusterDevice second;
  ClusterDevice third;
  String testDirectory;

  @BeforeEach
  void prepareCluster() throws IOException {
    if (sharedCluster == null) {
      Path directory = Path.of("target", "shared-cluster-" + ProcessHandle.current().pid());
      Directories.deleteRecursively(directory);
      sharedCluster = ProcessCluster.createCluster(directory, SERVER_COUNT, 5, FOLDER);
    }
    cluster = sharedCluster;
    devices = cluster.getDevices();
    first = devices.get(0);
    second = devices.get(1);
    third = devices.get(2);
    testDirectory = "test-" + testCount++;
    restoreCluster();
    Files.createDirectory(getPath(first, ""));
    syncAll();
  }

  @AfterEach
  void checkNoCrash() throws IOException {
    try {
      cluster.checkNoCrash();
    } catch (IOException crash) {
      // The next test then starts all nodes again instead of reporting this crash once more.
      Stream.concat(cluster.getServers().stream(), devices.stream())
          .forEach(ClusterNode::killDaemon);
      throw crash;
    }
  }

  /** Starts and resumes every node, and waits until each device reaches all servers. */
  void restoreCluster() throws IOException {
    cluster.startAll();
    setPaused(devices, false);
    for (ClusterDevice device : devices) {
      cluster.waitForReachableServers(device, SERVER_COUNT, TIMEOUT);
    }
  }

  /** Leaves exactly the servers numbered {@code fromNumber} to {@code toNumber - 1} running. */
  void runOnlyServers(int fromNumber, int toNumber) throws IOException {
    List<ClusterNode> selected = cluster.getServers().subList(fromNumber, toNumber);
    cluster.getServers().stream()
        .filter(server -> !selected.contains(server))
        .forEach(ClusterNode::killDaemon);
    ProcessCluster.startNodes(selected);
  }

  void syncAll() throws IOException {
    cluster.syncDevices(devices, TIMEOUT);
  }

  static void setPaused(List<ClusterDevice> selectedDevices, boolean isPaused) throws IOException {
    for (ClusterDevice device : selectedDevices) {
      device.getClient().setPaused(isPaused);
    }
  }

  Path getPath(ClusterDevice device, String name) {
    return device.getRoot(FOLDER).resolve(testDirectory).resolve(name);
  }

  void writeFile(ClusterDevice device, String name, String content) throws IOException {
    Files.createDirectories(getPath(device, name).getParent());
    Files.writeString(getPath(device, name), content);
  }

  /** Writes a file and waits until it is acknowledged. */
  void saveFile(ClusterDevice device, String name, String content) throws IOException {
    writeFile(device, name, content);
    device.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
  }

  /** Polls for the content, which unlike a wait for 'synced' needs only 3 servers. */
  void waitForContent(ClusterDevice device, String name, String content) throws IOException {
    Path file = getPath(device, name);
    cluster.waitUntil(
        "%s has the expected content of %s".formatted(device, name),
        TIMEOUT,
        () -> Files.exists(file) && Files.readString(file).equals(content));
  }

  List<Conflict> listConflicts(ClusterDevice device) throws IOException {
    return device.getClient().listConflicts().stream()
        .filter(conflict -> conflict.path().startsWith(testDirectory + "/"))
        .toList();
  }

  /** Returns "name=content" for each file in the test's directory. */
  List<String> listFiles(ClusterDevice device) throws IOException {
    Path root = getPath(device, "");
    List<String> files = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        files.add(root.relativize(file) + "=" + Files.readString(file));
      }
    }
    return files;
  }

  /** Asserts identical trees with exactly {@code expectedFiles} and no conflict on any device. */
  void assertConverged(String... expectedFiles) throws IOException {
    syncAll();
    TreeSnapshot expectedTree = TreeSnapshot.readTree(getPath(first, ""));
    for (ClusterDevice device : devices) {
      assertThat(listFiles(device)).as(device.getName()).containsExactlyInAnyOrder(expectedFiles);
      assertThat(listConflicts(device)).as(device.getName()).isEmpty();
      expectedTree.verifyTree(getPath(device, ""));
    }
  }
}
