package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import org.junit.jupiter.api.Test;

/** A file that a join matches must be durable before it gets a base. */
class HashedFileSyncScenarioTest extends BaseScenarioTest {
  @Test
  void powerLossAfterARenameDuringTheSyncIsNoEdit() throws IOException {
    for (int seed = 1; seed <= 6; seed++) {
      startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
      writeAndSync(alpha, "site/plan", "shared content");
      beta.getNode().wipeDisks();
      beta.writeText("site/plan", "shared content");
      runFor(1);
      beta.getNode()
          .setOperationHook((operation, _, path) -> {
            if (operation == OperationHook.Operation.SYNC && path.equals("site/plan")) {
              beta.getNode().setOperationHook(OperationHook.NONE);
              beta.getDisk().renamePath("site", "moved");
            }
          });
      beta.startProcess();
      waitUntil(() -> beta.listEntries().containsKey("moved"));
      beta.getDisk().renamePath("moved", "site");
      runFor(10);
      cluster.awaitSynced();
      beta.getNode().losePower();
      beta.startProcess();
      cluster.awaitSynced();

      assertThat(alpha.readAllTexts().values()).as("seed %d", seed).containsOnly("shared content");
    }
  }
}
