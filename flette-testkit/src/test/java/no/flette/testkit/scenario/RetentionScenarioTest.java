package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import no.flette.device.DeviceApi;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.PutCheckpoint;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.Checkpoints;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Devices on a grid that truncates its logs and collects garbage. */
class RetentionScenarioTest extends BaseScenarioTest {
  /** Time is compressed: the retention period is 30 simulated days. */
  private static final int SECONDS_PER_DAY = 1;

  private static final int RETENTION_DAYS = 30;
  private static final int COLLECTION_SECONDS = RETENTION_DAYS * SECONDS_PER_DAY + 30;
  private static final int FILE_BYTES = 300_000;
  private static final int LIVE_FILE_COUNT = 40;

  /** Bytes on all servers, and in one device's index. */
  private record Sizes(
      long volumeBytes,
      long serverIndexBytes,
      long deviceIndexBytes,
      long checkpointEntryCount,
      long checkpointBytes) {}

  private long checkpointEntryCount;
  private long checkpointBytes;

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    SimulatedCluster created =
        new SimulatedCluster(
            1, SERVER_COUNT, 3, Duration.ofSeconds(RETENTION_DAYS * SECONDS_PER_DAY));
    created
        .getServers()
        .forEach(server -> server.setConfig(ServerConfig.DEFAULT.withReservedBytes(2 << 20)));
    created
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> recordCheckpoint(((Frame) message).getRequest()));
    startCluster(created, FileSystemProfile.LINUX);
  }

  @Test
  void yearOfChurnKeepsSizesFlatAndTheAbsentLaptopLosesNothing() throws IOException {
    for (int index = 0; index < LIVE_FILE_COUNT; index++) {
      alpha.getDisk().writeFile("live/" + index, createRandomBytes(FILE_BYTES, -1 - index));
    }
    for (String path : List.of("edited", "contested", "deleted", "deleted-and-edited")) {
      alpha.writeText(path, "original " + path);
    }
    cluster.awaitSynced();
    gamma.setIsolated(true);
    for (String path : List.of("edited", "contested", "deleted-and-edited")) {
      gamma.writeText(path, "laptop " + path);
    }
    alpha.writeText("contested", "office contested");
    alpha.getDisk().deleteFile("deleted");
    alpha.getDisk().deleteFile("deleted-and-edited");

    List<Sizes> samples = runChurn();
    // One file a day is retained for 30 days after its 2 days of life.
    long retainedFloor = computeFloor(LIVE_FILE_COUNT + 2 + RETENTION_DAYS);
    System.out.println("floor " + retainedFloor + ", every 30 days: " + samples);
    Sizes early = samples.get(2);

    for (Sizes sizes : samples.subList(3, samples.size())) {
      assertThat(sizes.volumeBytes()).isLessThan(early.volumeBytes() * 115 / 100);
      assertThat(sizes.serverIndexBytes()).isLessThan(early.serverIndexBytes() * 125 / 100);
      assertThat(sizes.deviceIndexBytes()).isLessThan(early.deviceIndexBytes() * 105 / 100);
      assertThat(sizes.checkpointEntryCount())
          .isLessThanOrEqualTo(early.checkpointEntryCount() + 2);
      assertThat(sizes.checkpointBytes()).isLessThan(early.checkpointBytes() * 110 / 100);
    }

    runFor(COLLECTION_SECONDS);
    Sizes last = measureSizes();
    System.out.println(
        "floor " + computeFloor(LIVE_FILE_COUNT + 2) + ", after collection: " + last);
    assertThat(last.volumeBytes() + last.serverIndexBytes())
        .isLessThan(computeFloor(LIVE_FILE_COUNT + 2) * 115 / 100);
    assertThat(last.checkpointEntryCount()).isEqualTo(alpha.listEntries().size());
    assertLogIsEmpty();

    gamma.setIsolated(false);
    cluster.awaitSynced();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readText("edited")).isEqualTo("laptop edited");
      assertThat(device.readText("deleted-and-edited")).isEqualTo("laptop deleted-and-edited");
      assertThat(device.readAllTexts())
          .doesNotContainKey("deleted")
          .containsValues("laptop contested", "office contested")
          .hasSize(LIVE_FILE_COUNT + 2 + 4);
      assertThat(device.listConflicts()).extracting(DeviceApi.Conflict::path).contains("contested");
    }
  }

  @Test
  void offlineRenameOfCollectedContentIsUploadedAgain() throws IOException {
    byte[] content = createRandomBytes(3_000_000, 1);
    alpha.getDisk().writeFile("old", content);
    cluster.awaitSynced();
    gamma.setIsolated(true);
    gamma.getDisk().renamePath("old", "new");
    alpha.getDisk().deleteFile("old");
    runFor(COLLECTION_SECONDS + 10);
    assertThat(measureSizes().volumeBytes()).isLessThan(100_000);

    gamma.setIsolated(false);
    gamma.awaitAcknowledged();
    gamma.getNode().crashNode();
    cluster.awaitSynced();
    assertThat(beta.listEntries()).containsOnlyKeys("new");
    assertThat(beta.getDisk().readFile("new")).isEqualTo(content);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void anyThreeHoldersServeATruncatedVersionToANewDevice(int firstSurvivor) throws IOException {
    byte[] content = saveVersionAndTruncateLog();
    List<SimulatedServer> holders = listHolders();
    assertThat(holders).hasSize(10);

    assertReadableFrom(holders.subList(firstSurvivor, firstSurvivor + 3), content);
  }

  @Test
  void truncatedVersionSurvivesWipingSevenServersTwice() throws IOException {
    byte[] content = saveVersionAndTruncateLog();
    alpha.getNode().crashNode();
    beta.getNode().crashNode();
    List<SimulatedServer> holders = listHolders();
    for (List<SimulatedServer> wiped : List.of(holders.subList(0, 7), holders.subList(3, 10))) {
      wiped.forEach(server -> server.getNode().wipeDisks());
      cluster.startServers();
      waitForStatus(status -> status.minShareCount() == 10);
    }

    assertReadableFrom(holders.subList(7, 10), content);
  }

  @Test
  void serversAreAddedAndDrainedWhileDevicesWrite() throws IOException {
    Map<String, String> expected = new TreeMap<>();
    writeFiles(expected, 10);
    runFor(COLLECTION_SECONDS);
    List<Integer> drained = List.of(1, 2, 3, 4);
    for (int number : drained) {
      cluster.addServer(alpha).startProcess();
      alpha.awaitResult(() ->
          cluster
              .changeMembership(alpha, edit -> edit.setServerDraining(number, true))
              .thenApply(_ -> true));
      writeFiles(expected, 3);
    }
    waitForStatus(status ->
        drained.stream()
            .allMatch(number -> status.servers().get(number).state() == GridStatus.State.DRAINED));
    drained.forEach(number -> cluster.getServer(number).getNode().wipeDisks());

    assertThat(beta.awaitResult(() -> beta.createInspector().verifyShares()).problems()).isEmpty();
    for (int number : drained) {
      alpha.awaitResult(() ->
          cluster.changeMembership(alpha, edit -> edit.removeServer(number)).thenApply(_ -> true));
    }
    writeFiles(expected, 3);
    assertEverywhere(expected);
  }

  /** Each day one device creates a file and deletes the one that it created 2 days earlier. */
  private List<Sizes> runChurn() throws IOException {
    List<Sizes> samples = new ArrayList<>();
    long indexByteSum = 0;
    for (int day = 0; day < 365; day++) {
      SimulatedDevice device = day % 2 == 0 ? alpha : beta;
      device.getDisk().writeFile("live/day-" + day, createRandomBytes(FILE_BYTES, day));
      if (day >= 2) {
        device.getDisk().deleteFile("live/day-" + (day - 2));
      }
      runFor(SECONDS_PER_DAY);
      // The index holds the commits since the last checkpoint, so a single day is no baseline.
      indexByteSum += alpha.getNode().getStoreBytes();
      if (day % 30 == 29) {
        samples.add(measureSizes(indexByteSum / 30));
        indexByteSum = 0;
      }
    }
    return samples;
  }

  private void writeFiles(Map<String, String> expected, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      String path = "file-" + expected.size();
      expected.put(path, "text of " + path);
      writeAndSync(beta, path, "text of " + path);
    }
  }

  private void assertReadableFrom(List<SimulatedServer> survivors, byte[] content)
      throws IOException {
    alpha.getNode().crashNode();
    beta.getNode().crashNode();
    cluster.getServers().stream()
        .filter(server -> !survivors.contains(server))
        .forEach(server -> server.getNode().crashNode());
    gamma.startProcess();
    waitUntil(() -> gamma.listEntries().containsKey("plan"));
    assertThat(gamma.getDisk().readFile("plan")).isEqualTo(content);
  }

  private void assertLogIsEmpty() throws IOException {
    assertThat(readStatus().servers()).allMatch(server -> server.commitCount() == 0);
  }

  private void waitForStatus(Predicate<GridStatus> condition) throws IOException {
    for (int count = 0; !condition.test(readStatus()); count++) {
      assertThat(count).as("status polls").isLessThan(600);
      cluster.getWorld().runFor(Duration.ofMillis(100));
    }
  }

  private GridStatus readStatus() throws IOException {
    SimulatedServer host = cluster.getServer(0);
    return host.awaitResult(() -> host.createInspector().readStatus());
  }

  private void recordCheckpoint(Request request) {
    if (request.hasPutCheckpoint()) {
      PutCheckpoint put = request.getPutCheckpoint();
      try {
        ParsedCheckpoint parsed =
            ParsedCheckpoint.parseCheckpoint(
                Checkpoints.parseCheckpoint(put.getCheckpoint()), put.getHeader());
        checkpointEntryCount = parsed.checkpoint().entryCount();
        checkpointBytes =
            put.getHeader().size() + 3 * PackRanges.sumLengths(parsed.listPageRanges());
      } catch (FormatException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private Sizes measureSizes() {
    return measureSizes(alpha.getNode().getStoreBytes());
  }

  private Sizes measureSizes(long deviceIndexBytes) {
    return new Sizes(
        cluster.getServers().stream().mapToLong(SimulatedServer::getVolumeBytes).sum(),
        cluster.getServers().stream().mapToLong(server -> server.getNode().getStoreBytes()).sum(),
        deviceIndexBytes,
        checkpointEntryCount,
        checkpointBytes);
  }

  private static long computeFloor(int fileCount) {
    return (long) fileCount * FILE_BYTES * 10 / 3;
  }

  /** Returns the content of the version. Wipes gamma first, so that it can join as a new device. */
  private byte[] saveVersionAndTruncateLog() throws IOException {
    gamma.getNode().wipeDisks();
    byte[] content = createRandomBytes(FILE_BYTES, 1);
    alpha.getDisk().writeFile("plan", content);
    cluster.awaitSynced();
    runFor(COLLECTION_SECONDS);
    assertLogIsEmpty();
    return content;
  }

  private List<SimulatedServer> listHolders() {
    return cluster.getServers().stream()
        .filter(server -> server.getVolumeBytes() > FILE_BYTES / 3)
        .toList();
  }
}
