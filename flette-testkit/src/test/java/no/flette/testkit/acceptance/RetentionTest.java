package no.flette.testkit.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.cluster.ClusterSpec;
import no.flette.device.DeviceApi;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.DirectorySize;
import no.flette.testkit.process.ProcessCluster;
import no.flette.testkit.process.TestFiles;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Collection on real processes with a retention of 10 s, measured on the servers' files. */
@Tag("long")
class RetentionTest {
  private static final String FOLDER = "a";
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int SERVER_COUNT = 12;
  private static final int FILE_BYTES = 2 << 20;
  private static final int LIVE_FILE_COUNT = 100;
  private static final int CHURN_FILE_COUNT = 240;
  private static final Duration CHURN_INTERVAL = Duration.ofMillis(250);

  private ProcessCluster cluster;
  private ClusterDevice office;
  private ClusterDevice laptop;
  private ClusterDevice newDevice;

  @Test
  void churnIsCollectedAndNothingLiveIsLost(@TempDir Path directory)
      throws IOException, InterruptedException {
    try (ProcessCluster created = ProcessCluster.createCluster(directory, createSpec())) {
      cluster = created;
      office = cluster.getDevice(0);
      laptop = cluster.getDevice(1);
      newDevice = cluster.getDevice(2);
      ProcessCluster.startNodes(cluster.getServers());
      ProcessCluster.startNodes(List.of(office, laptop));
      divergeLaptop();
      runChurn();
      waitForCollection((long) LIVE_FILE_COUNT * FILE_BYTES);
      returnLaptop();
      waitForCollection((LIVE_FILE_COUNT + 1L) * FILE_BYTES);
      readAfterTwoWipes();
    }
  }

  @Test
  void churnOfAnImportTreeIsCollected(@TempDir Path directory) throws IOException {
    try (ProcessCluster created = ProcessCluster.createCluster(directory, createSpec())) {
      cluster = created;
      office = cluster.getDevice(0);
      ProcessCluster.startNodes(cluster.getServers());
      TestFiles.writeImportTree(office.getRoot(FOLDER), TestFiles.IMPORT_FILE_COUNT, 1);
      office.startDaemon();
      office.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
      SplittableRandom random = new SplittableRandom(2);
      for (int round = 0; round < 2; round++) {
        for (int index = 0; index < TestFiles.IMPORT_FILE_COUNT; index++) {
          if (random.nextInt(4) == 0) {
            Path file = getPath(office, TestFiles.getImportPath(index));
            TestFiles.writeRandomFile(file, TestFiles.drawFileSize(random), random.nextLong());
          }
        }
        office.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
      }
      long liveBytes =
          IntStream.range(0, TestFiles.IMPORT_FILE_COUNT)
              .mapToLong(index -> getPath(office, TestFiles.getImportPath(index)).toFile().length())
              .sum();
      waitForCollection(liveBytes);
    }
  }

  private static ClusterSpec createSpec() throws IOException {
    ClusterSpec local = ClusterSpec.createLocal(SERVER_COUNT, 3, List.of(FOLDER));
    return new ClusterSpec(
        SERVER_COUNT,
        3,
        local.folderNames(),
        1,
        local.basePort(),
        local.serverHosts(),
        local.serverSites(),
        Duration.ofSeconds(10),
        local.repairAfter());
  }

  private void divergeLaptop() throws IOException {
    for (int index = 0; index < LIVE_FILE_COUNT; index++) {
      TestFiles.writeRandomFile(getPath(office, "live-" + index), FILE_BYTES, index);
    }
    TestFiles.writeRandomFile(getPath(office, "old-name"), FILE_BYTES, -1);
    for (String name : List.of("edited", "contested", "deleted")) {
      Files.writeString(getPath(office, name), "original " + name);
    }
    cluster.syncDevices(List.of(office, laptop), TIMEOUT);
    laptop.getClient().setPaused(true);
    Files.writeString(getPath(laptop, "edited"), "laptop");
    Files.writeString(getPath(laptop, "contested"), "laptop");
    Files.move(getPath(laptop, "old-name"), getPath(laptop, "new-name"));
    Files.writeString(getPath(office, "contested"), "office");
    Files.delete(getPath(office, "deleted"));
    Files.delete(getPath(office, "old-name"));
  }

  private void runChurn() throws IOException, InterruptedException {
    for (int index = 0; index < CHURN_FILE_COUNT; index++) {
      TestFiles.writeRandomFile(getPath(office, "churn-" + index), FILE_BYTES, 1000 + index);
      office.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
      Files.delete(getPath(office, "churn-" + index));
      Thread.sleep(CHURN_INTERVAL);
      if (index % 40 == 39) {
        System.out.printf(
            "after %d files: %d bytes on the servers%n", index + 1, measureServerBytes());
      }
    }
    office.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
  }

  private void waitForCollection(long liveBytes) throws IOException {
    long floorBytes = liveBytes * 10 / 3;
    cluster.waitUntil(
        "the servers hold at most 1.15 times the floor and no commit",
        TIMEOUT,
        () ->
            measureServerBytes() <= floorBytes * 115 / 100
                && !readStatus().matches("(?s).*\"commit_count\" ?: ?[1-9].*"));
    System.out.printf(
        "collected: %d bytes on the servers, floor %d%n", measureServerBytes(), floorBytes);
  }

  private void returnLaptop() throws IOException {
    laptop.getClient().setPaused(false);
    cluster.syncDevices(List.of(office, laptop), TIMEOUT);
    for (ClusterDevice device : List.of(office, laptop)) {
      assertThat(getPath(device, "edited")).hasContent("laptop");
      assertThat(getPath(device, "deleted")).doesNotExist();
      assertThat(getPath(device, "old-name")).doesNotExist();
      assertThat(device.getClient().listConflicts())
          .extracting(DeviceApi.Conflict::path)
          .containsExactly("contested");
    }
    assertThat(getPath(office, "new-name")).hasSameBinaryContentAs(getPath(laptop, "new-name"));
  }

  /** Ends with 5 of the 12 servers, which are 3 to 5 of each version's 10. */
  private void readAfterTwoWipes() throws IOException {
    office.killDaemon();
    laptop.killDaemon();
    List<ClusterNode> servers = cluster.getServers();
    for (List<ClusterNode> wiped : List.of(servers.subList(0, 7), servers.subList(5, 12))) {
      for (ClusterNode server : wiped) {
        server.wipeStorage();
      }
      ProcessCluster.startNodes(wiped);
      cluster.waitUntil(
          "verify is clean", TIMEOUT, () -> office.runFlette("grid", "verify").exitCode() == 0);
    }
    servers.subList(0, 7).forEach(ClusterNode::killDaemon);
    newDevice.startDaemon();
    List<String> names =
        Stream.concat(
                Stream.of("edited", "new-name"),
                IntStream.range(0, LIVE_FILE_COUNT).mapToObj(index -> "live-" + index))
            .toList();
    cluster.waitUntil(
        "the new device has every file",
        TIMEOUT,
        () -> names.stream().allMatch(name -> Files.exists(getPath(newDevice, name))));
    for (String name : names) {
      assertThat(Files.mismatch(getPath(newDevice, name), getPath(office, name)))
          .as(name)
          .isEqualTo(-1);
    }
  }

  private String readStatus() throws IOException {
    String status = office.runFlette("grid", "status", "--json").requireSuccess();
    assertThat(status).contains("commit_count");
    return status;
  }

  /** Volumes and indexes. A file that compaction has just deleted has the length 0. */
  private long measureServerBytes() {
    return cluster.getServers().stream()
        .mapToLong(server -> DirectorySize.sumFileSizes(server.getStorageDirectory()))
        .sum();
  }

  private static Path getPath(ClusterDevice device, String name) {
    return device.getRoot(FOLDER).resolve(name);
  }
}
