package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.grid.proto.Frame;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook.Operation;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;

/** One commit of a server's index fails, and no device writes afterwards. */
class ServerIndexFailureScenarioTest extends BaseScenarioTest {
  @Test
  void wipedServerCompletesItsRepair() throws IOException {
    startCluster(1, 10, FileSystemProfile.LINUX);
    writeAndSync(alpha, "plan.dwg", "v1");
    runFor(30);
    cluster.getDevices().forEach(device -> device.getNode().crashNode());
    SimulatedServer server = cluster.getServer(2);
    server.getNode().wipeDisks();
    AtomicBoolean hasStartedRepair = new AtomicBoolean();
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (sender.equals(server.getNode())
              && ((Frame) message).getRequest().hasCheckSegments()) {
            hasStartedRepair.set(true);
          }
        });
    server
        .getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.STORE_COMMIT
              && hasStartedRepair.get()
              && !hasFailed.getAndSet(true)) {
            throw new IOException("injected error in a commit of the index");
          }
        });
    server.startProcess();
    runFor(60);

    assertThat(hasFailed).isTrue();
    assertThat(server.awaitResult(() -> server.createInspector().verifyShares()).problems())
        .isEmpty();
  }
}
