package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.LocklessTypes;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One device saves until the servers refuse it. */
class FullGridScenarioTest {
  private static final int SERVER_COUNT = 12;
  private static final int RESERVED_BYTES = 4 << 20;
  private static final int FREE_BYTES = 8 << 20;
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<String> paths = new ArrayList<>();
  private final SimulatedCluster cluster = new SimulatedCluster(1, SERVER_COUNT, 2, RETENTION);
  private final SimulatedDevice bulkWriter = cluster.getDevice(0);
  private final SimulatedDevice otherWriter = cluster.getDevice(1);

  @BeforeEach
  void fillGrid() throws IOException {
    for (SimulatedServer server : cluster.getServers()) {
      server.setConfig(ServerConfig.DEFAULT.withReservedBytes(RESERVED_BYTES));
      server.getDisk().setUsableBytes(RESERVED_BYTES + FREE_BYTES);
    }
    cluster.startAll();
    cluster.awaitSynced();
    for (int size : List.of(4_000_000, 400_000, 40_000)) {
      do {
        paths.add(paths.size() + ".bin");
      } while (trySave(bulkWriter, paths.getLast(), size));
      bulkWriter.getDisk().deleteFile(paths.removeLast());
    }
    cluster.awaitSynced();
  }

  @Test
  void anotherDeviceCanSaveAlsoAfterTheServersRestart() throws IOException {
    for (SimulatedServer server : cluster.getServers()) {
      server.restartProcess();
    }
    cluster.startServers();

    assertThat(trySave(bulkWriter, "refused.bin", 150_000)).isFalse();
    assertThat(bulkWriter.getFolderStatus().toString()).contains("the disk is full");
    assertThat(trySave(otherWriter, "plan.dwg", 150_000)).isTrue();
  }

  @Test
  void deletePassesMoreRefusedSavesThanTheQueueSchedules() throws IOException {
    int unitLimit = 40;
    otherWriter.setConfig(
        new DeviceConfig(Map.of(), LocklessTypes.DEFAULT, (_, _) -> {}, unitLimit));
    otherWriter.restartProcess();
    cluster.awaitSynced();
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(RESERVED_BYTES * 3 / 4));
    for (int fileIndex = 0; fileIndex < 30; fileIndex++) {
      otherWriter.writeText("name0/" + fileIndex, "refused " + fileIndex);
    }
    for (int number = 0; number < 3; number++) {
      cluster.getWorld().runFor(Duration.ofSeconds(10));
      otherWriter.getDisk().renamePath("name" + number, "name" + (number + 1));
    }
    cluster.getWorld().runFor(Duration.ofSeconds(10));

    otherWriter.getDisk().deleteFile(paths.getFirst());
    cluster.getWorld().runFor(Duration.ofSeconds(60));

    assertThat(bulkWriter.getDisk().statPath(paths.getFirst())).isNull();
    assertThat(bulkWriter.getDisk().statPath("name3/0")).isNull();
  }

  @Test
  void refusedSaveStaysQueuedDuringTheRenameOfItsDirectory() throws IOException {
    otherWriter.writeText("Draft/plan.dwg", "original");
    cluster.awaitSynced();
    cluster.getWorld().runFor(Duration.ofSeconds(40));
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(RESERVED_BYTES * 3 / 4));

    otherWriter.writeText("Draft/plan.dwg", "edit");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    otherWriter.getDisk().renamePath("Draft", "Final");
    cluster.getWorld().runFor(Duration.ofSeconds(3));

    assertThat(bulkWriter.listEntries())
        .as("the replaced version under the new name")
        .doesNotContainKey("Final/plan.dwg");
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(1L << 30));
    cluster.awaitSynced();
    assertThat(bulkWriter.readText("Final/plan.dwg")).isEqualTo("edit");
  }

  @Test
  void deletesPassARefusedSaveAndFreeSpaceForIt() throws IOException {
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(RESERVED_BYTES * 3 / 4));
    assertThat(trySave(otherWriter, "plan.dwg", 10_000)).isFalse();

    for (String path : paths) {
      otherWriter.getDisk().deleteFile(path);
    }
    cluster.getWorld().runFor(RETENTION.multipliedBy(2));

    assertThat(bulkWriter.listEntries()).containsOnlyKeys("plan.dwg");
    assertThat(trySave(bulkWriter, "large.bin", 4_000_000)).isTrue();
  }

  @Test
  void withdrawnSaveStaysWithdrawnAfterAWaitAndAPowerLoss() throws IOException {
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(RESERVED_BYTES * 3 / 4));
    otherWriter.getDisk().createSymlink("link", "target");
    cluster.getWorld().runFor(Duration.ofSeconds(15));
    otherWriter.getDisk().deleteFile("link");
    otherWriter.getDisk().syncAll();
    otherWriter.awaitAcknowledged();
    otherWriter.getNode().losePower();
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(FREE_BYTES * 100L));
    AtomicBoolean isPublished = new AtomicBoolean();
    bulkWriter
        .getNode()
        .setOperationHook((_, _, path) -> isPublished.compareAndSet(false, path.equals("link")));

    cluster.startAll();
    cluster.getWorld().runFor(Duration.ofSeconds(30));

    assertThat(isPublished).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {RESERVED_BYTES, RESERVED_BYTES * 3 / 4})
  void fullGridRecoversAfterALossAndRestarts(int usableBytes) throws IOException {
    // Each pack has 10 of the 12 servers, so two can be nearly empty.
    Map<SimulatedServer, Long> unusedBytesByServer = new LinkedHashMap<>();
    for (SimulatedServer server : cluster.getServers()) {
      if (server.getVolumeBytes() < FREE_BYTES / 2) {
        unusedBytesByServer.put(server, server.getDisk().getUsableBytes() - RESERVED_BYTES);
      }
    }
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(usableBytes));
    cluster.getServer(0).getNode().crashNode();
    for (SimulatedServer server : cluster.getServers().subList(1, SERVER_COUNT)) {
      server.restartProcess();
    }
    cluster.getWorld().runFor(ServerConfig.DEFAULT.repairAfter().plusMinutes(1));

    for (String path : paths) {
      otherWriter.getDisk().deleteFile(path);
    }
    cluster.getWorld().runFor(RETENTION.multipliedBy(2));

    assertThat(bulkWriter.listEntries()).isEmpty();
    assertThat(cluster.getServers().subList(1, SERVER_COUNT))
        .allMatch(server -> server.getVolumeBytes() < FREE_BYTES / 16);
    // No delete frees the space that this test took from those, and a save needs one of them.
    for (Map.Entry<SimulatedServer, Long> unused : unusedBytesByServer.entrySet()) {
      SimulatedDisk disk = unused.getKey().getDisk();
      disk.setUsableBytes(disk.getUsableBytes() + unused.getValue());
    }
    assertThat(trySave(bulkWriter, "large.bin", 4_000_000)).isTrue();
  }

  @Test
  void deleteOfARenamedFileIsPublished() throws IOException {
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(RESERVED_BYTES * 3 / 4));
    otherWriter.getDisk().renamePath(paths.getFirst(), "obsolete.bin");
    cluster.getWorld().runFor(Duration.ofSeconds(6));
    otherWriter.getDisk().deleteFile("obsolete.bin");
    cluster.getWorld().runFor(Duration.ofSeconds(60));

    assertThat(bulkWriter.listEntries().keySet())
        .containsExactlyInAnyOrderElementsOf(paths.subList(1, paths.size()));
  }

  /** Returns whether the new file reaches all devices. */
  private boolean trySave(SimulatedDevice device, String path, int size) throws IOException {
    byte[] content = new byte[size];
    random.nextBytes(content);
    device.getDisk().writeFile(path, content);
    cluster.getWorld().runFor(Duration.ofSeconds(15));
    return cluster.getDevices().stream().allMatch(reader -> reader.listEntries().containsKey(path));
  }
}
