package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.grid.FolderId;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code beta} queues a delete, and then learns that it has lost write access. */
class AccessLapseScenarioTest extends BaseSpoolScenarioTest {
  @BeforeEach
  void queueDelete() throws IOException {
    writeFiles(alpha, Map.of("obsolete/plan", "obsolete", "kept", "kept"));
    runFor(SETTLE_SECONDS);
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("obsolete");
    runFor(SETTLE_SECONDS);
    setWriteAccess(false);
    setPaused(beta, false);
    runFor(3 * SETTLE_SECONDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grantPublishesOnlyTheDeleteThatPrecededTheLapse(boolean isRestarted) throws IOException {
    beta.getDisk().deleteFile("kept");
    runFor(3 * SETTLE_SECONDS);
    if (isRestarted) {
      beta.restartProcess();
      runFor(SETTLE_SECONDS);
    }

    setWriteAccess(true);
    syncAfterDelay();

    assertEverywhere(Map.of("kept", "kept"));
    assertThat(alpha.listEntries()).containsOnlyKeys("kept");
  }

  @Test
  void discardRestoresTheFile() throws IOException {
    ChangeDiscarder.Result result =
        beta.awaitResult(() -> beta.getProgram().discardChanges(SimulatedCluster.FOLDER, ""));
    syncAfterDelay();

    assertThat(result.failuresByPath()).isEmpty();
    assertEverywhere(Map.of("obsolete/plan", "obsolete", "kept", "kept"));
  }

  private void setWriteAccess(boolean canWrite) throws IOException {
    FolderId folderId = cluster.getInitialMembership().listFolders().getFirst().id();
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), folderId, canWrite));
    runFor(SETTLE_SECONDS);
  }
}
