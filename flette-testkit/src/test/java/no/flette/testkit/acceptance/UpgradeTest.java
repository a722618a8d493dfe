package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.cluster.FreePorts;
import no.flette.device.DeviceApi;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.CommandResult;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TreeSnapshot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a running grid of an older release, a few nodes at a time. Run by {@code
 * bin/test-upgrade}. With 21 servers, there is a stage at which both releases have the 10 that a
 * save needs.
 */
@Tag("long")
@EnabledIfSystemProperty(named = UpgradeTest.LAUNCHER_PROPERTY, matches = ".+")
class UpgradeTest {
  static final String LAUNCHER_PROPERTY = "flette.oldLauncher";
  private static final String FOLDER = "a";
  private static final int SERVER_COUNT = 21;
  private static final int DEVICE_COUNT = 4;
  private static final int BATCH_SERVER_COUNT = 3;
  private static final Duration REPAIR_AFTER = Duration.ofSeconds(45);
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, byte[]> expectedFiles = new TreeMap<>();
  private ProcessCluster cluster;

  @BeforeEach
  void createOldCluster() throws IOException {
    Path launcher = Path.of(System.getProperty(LAUNCHER_PROPERTY));
    CommandResult.runCommand(
            new ProcessBuilder(
                launcher.toString(),
                "cluster",
                "init",
                directory.toString(),
                "--servers=" + SERVER_COUNT,
                "--devices=" + DEVICE_COUNT,
                "--base-port=" + FreePorts.findRange(SERVER_COUNT),
                "--repair-after=" + REPAIR_AFTER.toSeconds() + "s"))
        .requireSuccess();
    cluster = ProcessCluster.openCluster(directory, SERVER_COUNT, DEVICE_COUNT);
    cluster.getServers().forEach(server -> server.setLauncher(launcher));
    cluster
        .getDevices()
        .subList(0, DEVICE_COUNT - 1)
        .forEach(device -> device.setLauncher(launcher));
  }

  @AfterEach
  void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void rollingUpgradeLosesNothing() throws IOException, InterruptedException {
    ClusterDevice first = cluster.getDevice(0);
    ClusterDevice last = cluster.getDevice(1);
    ClusterDevice offline = cluster.getDevice(2);
    createOldState(first, last, offline);

    upgradeNodes(List.of(first));
    saveFile(first, "queued-on-new-device.bin", 2_000_000);
    upgradeServers(0, 6);
    waitForUpgradeMessage(first, "the server");
    assertNoServerIsReplaced();

    upgradeServers(6, 11);
    saveConflict("split.txt", first, last);
    saveFile(last, "stored-on-old-servers.bin", 2_000_000);
    first.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
    waitWithCommand(last, "acknowledged");
    assertNoServerIsReplaced();

    upgradeServers(11, SERVER_COUNT);
    saveFile(last, "queued-on-old-device.bin", 100_000);
    waitForUpgradeMessage(last, "this node");
    upgradeNodes(List.of(last, offline));
    offline.runFlette("resume").requireSuccess();
    cluster.startAll();
    cluster.syncDevices(cluster.getDevices(), TIMEOUT);

    for (ClusterDevice device : cluster.getDevices()) {
      assertExpectedFiles(device);
    }
    assertThat(
            cluster
                .getDevices()
                .getLast()
                .getClient()
                .readHistory(FOLDER, "edited.bin", 10)
                .versions())
        .hasSize(3);
    first.runFlette("grid", "verify").requireSuccess();
  }

  /** Leaves an open conflict, and a paused device with a queued create, edits and a delete. */
  private void createOldState(ClusterDevice first, ClusterDevice last, ClusterDevice offline)
      throws IOException {
    List<ClusterDevice> devices = List.of(first, last, offline);
    ProcessCluster.startNodes(cluster.getServers());
    saveConflict("open.txt", first, last);
    saveFile(first, "large.bin", 9_000_000);
    saveFile(first, "edited.bin", 5000);
    saveFile(last, "deleted.bin", 5000);
    ProcessCluster.startNodes(devices);
    syncWithCommands(devices);
    saveFile(last, "edited.bin", 6000);
    syncWithCommands(devices);

    offline.runFlette("pause").requireSuccess();
    saveFile(offline, "edited.bin", 7000);
    saveFile(offline, "created-offline.bin", 3_000_000);
    Files.delete(offline.getRoot(FOLDER).resolve("deleted.bin"));
    expectedFiles.remove("deleted.bin");
    saveConflict("offline.txt", last, offline);
    syncWithCommands(List.of(first, last));
    cluster.waitUntil(
        "the offline changes are queued",
        TIMEOUT,
        () -> offline.getClient().getStatus().folders().get(FOLDER).queuedCount() == 4);
  }

  private void assertExpectedFiles(ClusterDevice device) throws IOException {
    Path root = device.getRoot(FOLDER);
    expectedFiles.forEach((path, bytes) -> assertThat(root.resolve(path)).hasBinaryContent(bytes));
    List<String> expectedPaths = new ArrayList<>(expectedFiles.keySet());
    List<DeviceApi.Conflict> conflicts = device.getClient().listConflicts();
    assertThat(conflicts)
        .extracting(DeviceApi.Conflict::path)
        .containsExactlyInAnyOrder("open.txt", "offline.txt", "split.txt");
    for (DeviceApi.Conflict conflict : conflicts) {
      assertThat(conflict.versions())
          .extracting(DeviceApi.ConflictVersion::device)
          .hasSize(2)
          .doesNotHaveDuplicates();
      for (DeviceApi.ConflictVersion version : conflict.versions()) {
        assertThat(root.resolve(version.file())).hasContent(version.device());
        expectedPaths.add(version.file());
      }
    }
    assertThat(TreeSnapshot.readTree(root).descriptionsByPath()).containsOnlyKeys(expectedPaths);
  }

  private void assertNoServerIsReplaced() throws IOException, InterruptedException {
    Thread.sleep(REPAIR_AFTER.plusSeconds(10));
    for (ClusterNode server : cluster.getServers()) {
      assertThat(server.readLog()).as("log of %s", server).doesNotContain("replacing its shares");
    }
  }

  private void waitForUpgradeMessage(ClusterDevice device, String node) throws IOException {
    String message = "upgrade Flette on " + node;
    cluster.waitUntil(
        device + " shows '" + message + "'",
        TIMEOUT,
        () -> device.runFlette("status").output().contains(message));
  }

  private void upgradeServers(int start, int end) throws IOException {
    for (int index = start; index < end; index += BATCH_SERVER_COUNT) {
      upgradeNodes(cluster.getServers().subList(index, Math.min(end, index + BATCH_SERVER_COUNT)));
    }
  }

  private static void upgradeNodes(List<? extends ClusterNode> nodes) throws IOException {
    for (ClusterNode node : nodes) {
      assertThat(node.stopDaemon()).as("exit code of %s", node).isZero();
      node.setLauncher(null);
    }
    ProcessCluster.startNodes(nodes);
  }

  private void saveFile(ClusterDevice device, String path, int size) throws IOException {
    byte[] content = new byte[size];
    random.nextBytes(content);
    Files.write(device.getRoot(FOLDER).resolve(path), content);
    expectedFiles.put(path, content);
  }

  private static void saveConflict(String path, ClusterDevice... devices) throws IOException {
    for (ClusterDevice device : devices) {
      Files.writeString(device.getRoot(FOLDER).resolve(path), device.getName());
    }
  }

  private static void syncWithCommands(List<ClusterDevice> devices) throws IOException {
    for (String condition : List.of("acknowledged", "synced")) {
      for (ClusterDevice device : devices) {
        waitWithCommand(device, condition);
      }
    }
  }

  private static void waitWithCommand(ClusterDevice device, String condition) throws IOException {
    device
        .runFlette("wait", "--until", condition, "--timeout=" + TIMEOUT.toSeconds())
        .requireSuccess();
  }
}
