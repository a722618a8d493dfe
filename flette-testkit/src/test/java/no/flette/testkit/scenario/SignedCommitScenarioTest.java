package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.grid.FolderId;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** {@code alpha} loses write access between signing and sending a commit. */
class SignedCommitScenarioTest extends BaseScenarioTest {
  @Test
  void discardReportsTheCommit() throws IOException {
    writeAndSync(alpha, "plan", "version 1");
    alpha.writeText("plan", "version 2");
    crashAlphaAtNextCommit();
    FolderId folderId = cluster.getInitialMembership().listFolders().getFirst().id();
    beta.awaitResult(() ->
        cluster
            .changeMembership(
                beta, edit -> edit.grantAccess(alpha.getDeviceName(), folderId, false))
            .thenApply(_ -> true));
    runFor(5);
    alpha.startProcess();
    runFor(10);

    ChangeDiscarder.Result result =
        alpha.awaitResult(() -> alpha.getProgram().discardChanges(SimulatedCluster.FOLDER, "plan"));

    assertThat(result.failuresByPath().get("plan")).contains("signed before write access ended");
    assertThat(beta.readText("plan")).isEqualTo("version 1");
  }
}
