package no.flette.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SimulatedClusterTest {
  @Test
  void wipedServerRejoinsAfterStart() throws IOException {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, 12, 0);
    SimulatedServer server = cluster.getServer(3);
    server.getNode().wipeDisks();
    assertThat(server.isRunning()).isFalse();
    cluster.startServers();
    assertThat(server.isReady()).isTrue();
  }
}
