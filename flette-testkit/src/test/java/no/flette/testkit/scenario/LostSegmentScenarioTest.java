package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.grid.proto.Frame;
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
  void spooledSaveThatAColleagueHasReplacedMovesToTheDiscardedFiles() throws IOException {
    startCluster(1, 10, FileSystemProfile.LINUX);
    writeAndSync(alpha, "old", "old");
    setPaused(alpha, true);
    for (String text : List.of("save 1", "save 2")) {
      alpha.writeText("plan", text);
      runFor(5);
    }
    AtomicBoolean hasCrashed = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (((Frame) message).getRequest().hasPutCommit() && !hasCrashed.getAndSet(true)) {
            sender.setPaused(true);
          }
        });
    setPaused(alpha, false);
    waitUntil(() -> beta.listEntries().containsKey("plan"));
    alpha.getNode().crashNode();
    beta.writeText("plan", "from beta");
    beta.awaitAcknowledged();
    cluster.getServers().forEach(server -> server.getNode().wipeDisks());
    cluster.startServers();
    runFor(120);

    // While 3 servers are down, alpha merges the edit, and cannot know that its segment is lost.
    cluster.getServers().subList(0, 3).forEach(server -> server.getNode().crashNode());
    alpha.startProcess();
    runFor(30);
    cluster.startServers();
    runFor(120);

    assertThat(alpha.getDisk().listRecursively().keySet())
        .filteredOn(path -> path.matches("\\.flette/discarded/.*/plan"))
        .map(alpha::readText)
        .containsExactly("save 1");
  }

  @Test
  void segmentThatAQueuedDeleteWaitsForIsPublishedAgain() throws IOException {
    writeAndSync(alpha, "plan.dwg", "version 1");
    runFor(5);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("plan.dwg", "plan.bak");
    runFor(5);
    alpha.writeText("plan.dwg", "version 2");
    runFor(5);
    AtomicBoolean isCutOff = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> {
          if (((Frame) message).getRequest().hasPutCommit() && !isCutOff.getAndSet(true)) {
            alpha.setIsolated(true);
          }
        });
    setPaused(alpha, false);
    waitUntil(isCutOff::get);
    wipeServersSequentially();

    alpha.setIsolated(false);
    runFor(60);

    assertEverywhere(Map.of("plan.bak", "version 1", "plan.dwg", "version 2"));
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
