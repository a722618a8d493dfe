package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.testkit.simulator.SimulatedHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sync wait on 3 of 12 servers, which cannot learn whether the other 9 have got a tenth. */
class CutOffServersScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void syncWaitCannotTellWhetherAServerWasAddedByForce(boolean isAdded) throws IOException {
    writeAndSync(alpha, "plan", "first");
    gamma.getNode().crashNode();
    List<SimulatedHost<?>> branch = new ArrayList<>(cluster.getServers().subList(9, SERVER_COUNT));
    branch.add(beta);
    cluster.getServers().subList(0, 9).forEach(server -> partitionHost(server, branch));
    partitionHost(alpha, branch);
    runFor(30);
    if (isAdded) {
      partitionHost(cluster.addServer(alpha), branch);
      cluster.startServers();
    }
    alpha.writeText("plan", "second");
    runFor(60);
    assertThat(alpha.getFolderStatus().queuedCount()).isEqualTo(isAdded ? 0 : 1);

    beta.awaitResult(beta.getProgram()::awaitSyncedWithWholeGrid);

    assertThat(beta.readText("plan")).isEqualTo("first");
    for (SimulatedHost<?> host : branch) {
      assertThat(host.getMembershipStore().getMembership().listStatements())
          .as("membership on %s", host)
          .isEqualTo(cluster.getInitialMembership().listStatements());
    }
    cluster.getWorld().getNetwork().healPartitions();
    waitUntil(() -> containsText(beta, "second"));
  }

  private void partitionHost(SimulatedHost<?> host, List<SimulatedHost<?>> others) {
    others.forEach(
        other -> cluster.getWorld().getNetwork().partitionNodes(host.getNode(), other.getNode()));
  }
}
