package no.flette.testkit.grid;

import static no.flette.testkit.grid.TestClient.generateBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CommittedSegment;
import no.flette.grid.log.FolderLog.PreparedSegment;
import no.flette.platform.Lane;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes while random servers fail, then checks durability and delivery. */
class RandomFaultTest {
  private static final int SERVER_COUNT = 14;
  private static final int STEP_COUNT = 60;

  private record Save(CommittedSegment segment, int size, CompletableFuture<Void> acknowledged) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void everyCommitIsAcknowledgedDeliveredAndSurvivesSevenFailures(long seed) throws IOException {
    SimulatedCluster cluster = new SimulatedCluster(seed, SERVER_COUNT, 3);
    cluster.startServers();
    SplittableRandom random = cluster.getWorld().forkRandom();
    List<TestClient> clients = List.of(new TestClient(cluster, 0), new TestClient(cluster, 1));
    List<Save> saves = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      TestClient writer = clients.get(random.nextInt(clients.size()));
      int size = 1 + random.nextInt(50_000);
      cluster
          .getWorld()
          .scheduleTask(
              Duration.ofNanos(random.nextInt(8_000_000)),
              () -> injectFault(cluster, writer, random));
      try {
        Lane lane = random.nextBoolean() ? Lane.BULK : Lane.INTERACTIVE;
        PreparedSegment prepared =
            writer.prepareSegment(writer.uploadFiles(lane, generateBytes(size)));
        saves.add(new Save(prepared.segment(), size, writer.log.publishCommit(prepared.commit())));
      } catch (IOException e) {
        assertThat(e)
            .hasMessageMatching("(?s).*(writing requires 10|required 10 servers|ended while).*");
        restoreServers(cluster);
      }
      cluster.getWorld().runFor(Duration.ofMillis(random.nextInt(300)));
    }

    restoreServers(cluster);
    assertThat(saves).hasSizeGreaterThan(STEP_COUNT / 2);
    assertThat(saves.stream().map(save -> save.segment().segment().firstDot()))
        .doesNotHaveDuplicates();
    for (Save save : saves) {
      cluster.getWorld().awaitResult(save.acknowledged());
    }
    for (TestClient client : clients) {
      client.awaitBarrier();
      assertThat(saves)
          .allMatch(save -> client.getKnowledge().containsAll(save.segment().segment().getDots()));
    }
    cluster.getServers().subList(0, 7).forEach(server -> server.getNode().losePower());
    TestClient reader = new TestClient(cluster, 2);
    reader.awaitBarrier();
    for (Save save : saves) {
      assertThat(reader.delivered).contains(save.segment());
      assertThat(reader.readContent(save.segment(), 0)).isEqualTo(generateBytes(save.size()));
    }
  }

  private static void injectFault(
      SimulatedCluster cluster, TestClient writer, SplittableRandom random) {
    SimulatedNode server = cluster.getServer(random.nextInt(SERVER_COUNT)).getNode();
    switch (random.nextInt(6)) {
      case 0 -> server.crashNode();
      case 1 -> server.losePower();
      case 2 -> server.setPaused(true);
      case 3 -> cluster.getWorld().getNetwork().stallConnections(server, 0.5);
      case 4 -> cluster.getWorld().getNetwork().resetConnections(server, 0.5);
      default -> cluster.getWorld().getNetwork().resetConnections(writer.host.getNode(), 0.1);
    }
  }

  private static void restoreServers(SimulatedCluster cluster) throws IOException {
    cluster.getWorld().runFor(Duration.ofMillis(10));
    cluster.getServers().forEach(server -> server.getNode().setPaused(false));
    cluster.startServers();
    cluster.getWorld().runFor(Duration.ofSeconds(5));
  }
}
