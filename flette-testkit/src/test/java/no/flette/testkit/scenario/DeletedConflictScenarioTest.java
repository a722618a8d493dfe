package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.device.DeviceApi;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user deletes all files of a conflict, which chooses none of them. */
class DeletedConflictScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictSurvivesARenameAlthoughItsPathWasUsedAgain(boolean deletesAgain) throws IOException {
    createConflict("Draft/plan.dwg");
    runFor(3);
    setPaused(gamma, true);
    gamma.getDisk().deleteRecursively("Draft");
    runFor(3);
    gamma.writeText("Draft/plan.dwg", "new file");
    runFor(3);
    if (deletesAgain) {
      gamma.getDisk().deleteRecursively("Draft");
    }
    alpha.getDisk().renamePath("Draft", "Final");
    alpha.awaitAcknowledged();
    runFor(3);
    setPaused(gamma, false);
    syncAfterDelay();

    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts().values()).contains("from alpha", "from beta");
      assertThat(device.listConflicts())
          .extracting(DeviceApi.Conflict::path)
          .containsExactly("Final/plan.dwg");
    }
  }
}
