package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.grid.proto.Frame;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code beta} merges a commit that then vanishes from its writer and from every server. */
class LostCommitScenarioTest extends BaseScenarioTest {
  @BeforeEach
  void writeFirstCheckpoint() throws IOException {
    writeAndSync(alpha, "old", "old");
    runFor(300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitThatOnlyOneDeviceHasReachesTheOthers(boolean isRestarted) throws IOException {
    gamma.getNode().crash();
    SimulatedServer holder = commitToOneServer();
    waitUntil(() -> containsText(beta, "new"));
    if (isRestarted) {
      beta.getNode().crash();
    }
    holder.getNode().wipe();
    cluster.getWorld().getNetwork().heal();
    holder.start();
    if (isRestarted) {
      beta.start();
    }
    alpha.start();
    gamma.start();

    waitUntil(() -> containsText(gamma, "new"));
    assertEverywhere(Map.of("old", "old", "new", "new"));
  }

  @Test
  void wipeOfOneOfManyHoldersCausesNoCheckpoint() throws IOException {
    writeAndSync(alpha, "new", "new");
    List<Frame> frames = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> frames.add((Frame) message));

    cluster.getServer(0).getNode().wipe();
    cluster.getServer(0).start();
    runFor(120);

    assertThat(frames).anyMatch(frame -> frame.getRequest().hasGetCommits());
    assertThat(frames).noneMatch(frame -> frame.getRequest().hasPutCheckpoint());
  }

  /** Wipes {@code alpha} after it sent its commit to one server, whose peers cannot copy it. */
  private SimulatedServer commitToOneServer() throws IOException {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    List<SimulatedNode> receivers = new ArrayList<>();
    network.addFrameObserver((_, receiver, _, message) -> {
      if (receivers.size() < 2 && ((Frame) message).getRequest().hasPutCommit()) {
        receivers.add(receiver);
        if (receivers.size() == 2) {
          alpha.getNode().wipe();
        }
      }
    });
    alpha.writeText("new", "new");
    waitUntil(() -> receivers.size() == 2);
    SimulatedNode holder = receivers.getFirst();
    cluster.getServers().forEach(server -> network.partition(holder, server.getNode()));
    return cluster.getServers().stream()
        .filter(server -> server.getNode().equals(holder))
        .findFirst()
        .orElseThrow();
  }
}
