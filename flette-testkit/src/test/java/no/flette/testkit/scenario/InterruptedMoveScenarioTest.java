package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A merged move that a power loss interrupts is never published as a change of that device. */
class InterruptedMoveScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void laterRenameAndDeleteAreNotReverted(FileSystemProfile profile) throws IOException {
    boolean hasCrashed = true;
    for (int step = 1; hasCrashed; step++) {
      startCluster(step, 10, profile);
      writeFiles(alpha, Map.of("a1", "renamed", "b1", "deleted later"));
      runFor(5);
      losePowerAtStep(beta, step);
      alpha.getDisk().renamePath("a1", "a2");
      alpha.getDisk().renamePath("b1", "b2");
      runFor(8);
      hasCrashed = !beta.isRunning();
      beta.getNode().setOperationHook(OperationHook.NONE);
      alpha.getDisk().renamePath("a2", "a3");
      alpha.getDisk().deleteFile("b2");
      alpha.awaitAcknowledged();
      cluster.startAll();
      assertEverywhere(Map.of("a3", "renamed"));
    }
  }
}
