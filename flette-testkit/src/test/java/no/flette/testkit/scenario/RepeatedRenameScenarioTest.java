package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;

/** A directory is renamed again before its first rename is published. */
class RepeatedRenameScenarioTest extends BaseScenarioTest {
  @Test
  void deletedCopySurvivesOnlyAtTheLastName() throws IOException {
    writeAndSync(alpha, "Draft/notes.txt", "notes");
    setPaused(beta, true);
    beta.writeText("Draft/plan.dwg", "from beta");
    alpha.writeText("Draft/plan.dwg", "from alpha");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    cluster.awaitSynced();
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("Draft", "Review");
    beta.getDisk().deleteRecursively("Draft");
    beta.awaitAcknowledged();
    setThreeServersIsolated(true);
    setPaused(alpha, false);
    runFor(8);
    alpha.getDisk().renamePath("Review", "Final");
    runFor(3);
    setThreeServersIsolated(false);
    syncAfterDelay();

    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts().values())
          .containsExactlyInAnyOrder("notes", "from alpha", "from beta");
      assertThat(device.listEntries().keySet()).allMatch(path -> path.startsWith("Final"));
    }
  }

  private void setThreeServersIsolated(boolean isIsolated) {
    cluster.getServers().subList(0, 3).forEach(server -> server.setIsolated(isIsolated));
  }
}
