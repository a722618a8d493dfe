package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void ioErrorsAfterAnInstalledMovePublishNoRename(int errorCount) throws IOException {
    startCluster(1, 10, FileSystemProfile.LINUX);
    writeFiles(alpha, Map.of("a1", "deleted later"));
    runFor(5);
    AtomicInteger remainingCount = new AtomicInteger();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.RENAME && path.equals("a1")) {
            remainingCount.set(errorCount);
          } else if (operation == OperationHook.Operation.STAT
              && List.of("a1", "a2").contains(path)
              && remainingCount.getAndDecrement() > 0) {
            throw new IOException("injected I/O error");
          }
        });
    alpha.getDisk().renamePath("a1", "a2");
    runFor(2);
    alpha.getDisk().deleteFile("a2");
    runFor(30);
    assertEverywhere(Map.of());
  }
}
