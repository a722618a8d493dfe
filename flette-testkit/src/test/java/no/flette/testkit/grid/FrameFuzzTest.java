package no.flette.testkit.grid;

import static no.flette.testkit.grid.TestClient.generateBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import no.flette.device.history.HistoryApi;
import no.flette.grid.proto.Frame;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.fuzz.Mutator;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mutates the frames between real servers and devices while they save, repair, search the history,
 * write checkpoints and collect garbage. The simulator fails a run in which any node stops.
 */
class FrameFuzzTest {
  private static final int SERVER_COUNT = 12;
  private static final int ROUND_COUNT = 8;

  /** Mutates about as many frames of a rare type as of a frequent one. */
  private static final class FrameMutator implements SimulatedNetwork.FrameRewriter {
    private final RandomGenerator random;
    private final Mutator mutator;
    private final Map<String, Integer> countsByType = new HashMap<>();

    FrameMutator(RandomGenerator random) {
      this.random = random;
      this.mutator = new Mutator(random);
    }

    @Override
    public byte[] rewriteFrame(SimulatedNode sender, MessageLite message, byte[] bytes) {
      Frame frame = (Frame) message;
      String type =
          "%s %s %s"
              .formatted(
                  frame.getRequest().getBodyCase(),
                  frame.getResponse().getBodyCase(),
                  frame.getNotification().getBodyCase());
      int count = countsByType.merge(type, 1, Integer::sum);
      return random.nextInt(count + 100) < 25 ? mutator.mutateMessage(bytes) : bytes;
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("no.flette.simulation.fuzz.Fuzzer#listSeeds")
  void nodesKeepServing(long seed) throws IOException {
    SimulatedCluster cluster = new SimulatedCluster(seed, SERVER_COUNT, 3, Duration.ofSeconds(16));
    cluster.startAll();
    cluster.awaitSynced();
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    RandomGenerator random = cluster.getWorld().forkRandom();

    for (int round = 0; round < ROUND_COUNT; round++) {
      network.setFrameRewriter(new FrameMutator(random));
      runRound(cluster, round, random);
    }

    // A well-formed but wrong frame, such as a credit of 0, may stall its own connection.
    network.setFrameRewriter((_, _, frame) -> frame);
    cluster.getServers().forEach(server -> network.resetConnections(server.getNode(), 1));
    cluster.getDevice(0).writeText("last", "saved");
    cluster.getDevice(0).awaitAcknowledged();
    SimulatedDevice reader = cluster.getDevice(1);
    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> reader.listEntries().containsKey("last"), TestClient.TIMEOUT))
        .isTrue();
    assertThat(reader.readText("last")).isEqualTo("saved");
  }

  private static void runRound(SimulatedCluster cluster, int round, RandomGenerator random)
      throws IOException {
    SimulatedDevice writer = cluster.getDevice(round % 2);
    writer.writeText("d/plan.dwg", "save " + round);
    writer.writeText("d/plan.dwl", "lock");
    writer.getDisk().writeFile("d/large" + round, generateBytes(round == 1 ? 2_500_000 : 9000));
    cluster.getWorld().runFor(Duration.ofSeconds(3));

    SimulatedServer server = cluster.getServer(random.nextInt(SERVER_COUNT));
    server.getNode().wipeDisks();
    server.startProcess();
    writer.getDisk().deleteFile("d/plan.dwl");
    writer.getDisk().renamePath("d/large" + round, "renamed" + round);
    HistoryApi history = writer.getProgram().getHistory(SimulatedCluster.FOLDER);
    writer
        .getEnvironment()
        .scheduler()
        .observeFuture(history.readHistory("d/plan.dwg", 10), _ -> {}, _ -> {});
    SimulatedDevice newcomer = cluster.getDevice(2);
    newcomer.getNode().wipeDisks();
    newcomer.startProcess();
    newcomer
        .getEnvironment()
        .scheduler()
        .observeFuture(newcomer.createInspector().verifyShares(), _ -> {}, _ -> {});
    cluster.getWorld().runFor(Duration.ofSeconds(7));
  }
}
