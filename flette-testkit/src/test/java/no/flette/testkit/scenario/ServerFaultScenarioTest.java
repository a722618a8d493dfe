package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.DelayRange;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedHost;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Devices beside servers that answer pings and cannot serve, or that have left the grid. */
class ServerFaultScenarioTest {
  private SimulatedCluster cluster;
  private SimulatedDevice writer;
  private SimulatedDevice reader;

  @Test
  void editOfALargeFileAvoidsAStalledHolder() throws IOException {
    startCluster(12);
    byte[] content = new byte[2 << 20];
    new SplittableRandom(1).nextBytes(content);
    writer.getDisk().writeFile("model", content);
    cluster.awaitSynced();
    stallDisk(
        cluster.getServers().stream()
            .max(Comparator.comparingLong(SimulatedServer::getVolumeBytes))
            .orElseThrow());

    content[0]++;
    writer.getDisk().writeFile("model", content);
    cluster.getWorld().runFor(Duration.ofSeconds(40));

    assertThat(reader.getDisk().readFile("model")).isEqualTo(content);
  }

  /**
   * A read asks 3 random servers. Only if all 3 are stalled does it have no peer to compare with.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void readAvoidsSevenStalledServers(long seed) throws IOException {
    startCluster(seed, 10);
    reader.getNode().crashNode();
    writer.writeText("plan", "text");
    writer.awaitAcknowledged();
    cluster.getServers().subList(0, 7).forEach(ServerFaultScenarioTest::stallDisk);

    reader.startProcess();
    cluster.getWorld().runFor(Duration.ofSeconds(40));

    assertThat(reader.readAllTexts()).isEqualTo(writer.readAllTexts());
  }

  @Test
  void syncWaitAfterAForcedRemovalIncludesTheSavesOfTheRemovedServer() throws IOException {
    startCluster(13);
    List<SimulatedServer> branch = cluster.getServers().subList(10, 13);
    for (SimulatedServer officeServer : cluster.getServers().subList(0, 10)) {
      partitionNodes(reader, officeServer);
      branch.forEach(server -> partitionNodes(server, officeServer));
    }
    branch.forEach(server -> partitionNodes(writer, server));
    writer.writeText("plan", "saved in the office");
    writer.awaitAcknowledged();
    cluster.getServer(0).getNode().crashNode();
    reader.awaitResult(
        () -> cluster.changeMembership(reader, edit -> edit.removeServer(0)).thenApply(_ -> true));
    cluster.getWorld().runFor(Duration.ofSeconds(5));

    cluster
        .getWorld()
        .scheduleTask(Duration.ofSeconds(30), cluster.getWorld().getNetwork()::healPartitions);
    reader.awaitSynced();

    assertThat(reader.readAllTexts()).containsEntry("plan", "saved in the office");
  }

  @Test
  void removalOfDrainedServersBesideAMissingOneRaisesNoQuorum() throws IOException {
    startCluster(21);
    writer.writeText("plan", "text");
    cluster.awaitSynced();
    cluster.getServer(0).getNode().crashNode();
    cluster.getWorld().runFor(ServerConfig.DEFAULT.repairAfter().plusMinutes(1));
    for (boolean isRemoval : List.of(false, true)) {
      writer.awaitResult(() ->
          cluster
              .changeMembership(
                  writer,
                  edit -> {
                    for (int number = 12; number < 21; number++) {
                      if (isRemoval) {
                        edit.removeServer(number);
                      } else {
                        edit.setServerDraining(number, true);
                      }
                    }
                  })
              .thenApply(_ -> true));
      cluster.getWorld().runFor(Duration.ofSeconds(20));
    }
    cluster.getServer(1).getNode().crashNode();

    long startNanos = cluster.getWorld().getNanos();
    reader.awaitSynced();

    assertThat(Duration.ofNanos(cluster.getWorld().getNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(30));
  }

  @Test
  void syncWaitCompletesAfterTenServersAreAddedAndOneIsDown() throws IOException {
    startCluster(10);
    writer.writeText("plan", "text");
    cluster.awaitSynced();
    cluster.getWorld().runFor(Duration.ofSeconds(5));
    List<SimulatedServer> added = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      added.add(cluster.addServer(writer));
    }
    for (SimulatedServer server : added.subList(0, 9)) {
      server.startProcess();
    }
    cluster.getWorld().runFor(Duration.ofSeconds(20));

    assertThat(added.subList(0, 9)).allMatch(SimulatedServer::isReady);
    reader.awaitSynced();
  }

  @Test
  void retriesOnAFullGridLeaveNoFurtherGarbage() throws IOException {
    startCluster(10);
    cluster.getServer(0).getDisk().setUsableBytes(0);
    byte[] content = new byte[600_000];
    new SplittableRandom(1).nextBytes(content);
    writer.getDisk().writeFile("model", content);
    cluster.getWorld().runFor(Duration.ofMinutes(5));
    assertThat(cluster.getServer(1).getVolumeBytes()).isLessThan(content.length);

    cluster.getServer(0).getDisk().setUsableBytes(1L << 40);
    cluster.awaitSynced();
    assertThat(reader.getDisk().readFile("model")).isEqualTo(content);
  }

  @Test
  void holderWithoutAnySpaceServesWithTwoOthersAfterTruncation() throws IOException {
    cluster = new SimulatedCluster(1, 11, 2, Duration.ofSeconds(10));
    writer = cluster.getDevice(0);
    reader = cluster.getDevice(1);
    cluster.startAll();
    cluster.awaitSynced();
    reader.getNode().crashNode();
    cluster.getServer(10).getNode().crashNode();
    writer.writeText("plan", "text");
    writer.awaitAcknowledged();
    cluster.getServer(0).getDisk().setUsableBytes(0);
    cluster.startServers();
    cluster.getWorld().runFor(Duration.ofMinutes(3));
    cluster.getServers().subList(3, 11).forEach(server -> server.getNode().crashNode());

    reader.startProcess();
    cluster.getWorld().runFor(Duration.ofMinutes(2));

    assertThat(reader.readAllTexts()).as("files of a reader with 3 holders").containsKey("plan");
  }

  private void startCluster(int serverCount) throws IOException {
    startCluster(1, serverCount);
  }

  private void startCluster(long seed, int serverCount) throws IOException {
    cluster = SimulatedCluster.startCluster(seed, serverCount, 2);
    writer = cluster.getDevice(0);
    reader = cluster.getDevice(1);
    cluster.awaitSynced();
  }

  private static void stallDisk(SimulatedServer server) {
    Duration delay = Duration.ofMinutes(15);
    server.getNode().setWorkDelay(DelayRange.of(delay, delay));
  }

  private void partitionNodes(SimulatedHost<?> first, SimulatedHost<?> second) {
    cluster.getWorld().getNetwork().partitionNodes(first.getNode(), second.getNode());
  }
}
