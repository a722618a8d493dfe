package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code alpha} stops before it sends a commit, and the servers lose the prepared segment. */
class LostSegmentScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readersDoNotWaitForTheCommitThatTwoHoldersAnnounce(boolean isRestarted) throws IOException {
    startCluster(1, 10, FileSystemProfile.LINUX);
    writeAndSync(alpha, "old", "old");
    runFor(300);
    alpha.writeText("plan", "plan");
    crashAlphaAtNextCommit();
    for (SimulatedServer server : cluster.getServers().subList(0, 8)) {
      server.getNode().wipeDisks();
      cluster.startServers();
      runFor(5);
    }

    alpha.startProcess();
    alpha.awaitAcknowledged();
    if (isRestarted) {
      alpha.setIsolated(true);
      runFor(5);
      alpha.getNode().crashNode();
      alpha.setIsolated(false);
      alpha.restartProcess();
    }
    runFor(60);

    beta.awaitSynced();
    assertEverywhere(Map.of("old", "old", "plan", "plan"));
  }

  @Test
  void segmentIsPublishedAgainWhileThreeServersDrain() throws IOException {
    startCluster(1, 13, FileSystemProfile.LINUX);
    alpha.writeText("plan", "plan");
    crashAlphaAtNextCommit();
    wipeServersSequentially();
    beta.awaitResult(() ->
        cluster
            .changeMembership(
                beta,
                edit -> {
                  for (int number = 0; number < 3; number++) {
                    edit.setServerDraining(number, true);
                  }
                })
            .thenApply(_ -> true));
    runFor(5);

    alpha.startProcess();
    runFor(60);

    assertEverywhere(Map.of("plan", "plan"));
  }
}
