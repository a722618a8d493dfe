package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Changes that coincide with the loss or the rollback of an index, or with a gap in detection. */
class RecoveryRaceScenarioTest extends BaseScenarioTest {
  @Test
  void renameThatExtendsOneOfADiskImageIsPublished() throws IOException {
    writeAndSync(alpha, "first/plan", "plan");
    beta.setIsolated(true);
    runFor(60);
    beta.getDisk().renamePath("first", "second");
    runFor(5);
    SimulatedNode.Snapshot image = beta.getNode().takeSnapshot();
    beta.setIsolated(false);
    syncAfterDelay();

    beta.getNode().restoreSnapshot(image);
    beta.getDisk().renamePath("second", "third");
    beta.setIsolated(true);
    beta.startProcess();
    runFor(10);
    beta.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(Map.of("third/plan", "plan"));
  }

  @Test
  void editThatArrivesAtAnUnpublishedMoveDoesNotReturnAfterALostIndex() throws IOException {
    writeAndSync(alpha, "plan.dwg", "first");
    setPaused(gamma, true);
    gamma.getDisk().renamePath("plan.dwg", "site.dwg");
    runFor(5);
    alpha.writeText("plan.dwg", "second");
    alpha.awaitAcknowledged();
    // The commit of the move then takes longer than the download of the edit.
    cluster.getWorld().getNetwork().limitUplink(gamma.getNode(), 20_000);
    var _ = gamma.getProgram().setPaused(false);
    waitUntil(() -> containsText(gamma, "second"));
    gamma.getNode().wipeStores();
    alpha.awaitSynced();
    alpha.writeText(findPath(alpha, "second"), "third");
    alpha.awaitAcknowledged();

    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("site.dwg", "third"));
  }

  @Test
  void fileThatWasIgnoredDuringARebuildKeepsItsBase() throws IOException {
    assertIgnoredFileKeepsItsBase(false);
  }

  @Test
  void fileThatWasIgnoredDuringARebuildKeepsItsBaseAfterARestart() throws IOException {
    assertIgnoredFileKeepsItsBase(true);
  }

  @Test
  void editBeforeTheRebuildReplacesItsPredecessor() throws IOException {
    writeAndSync(alpha, "plan", "first");
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    gamma.writeText("plan", "second");
    runFor(5);
    gamma.startProcess();

    assertEverywhere(Map.of("plan", "second"));
  }

  @Test
  void renameDuringAnErrorInTheIgnoreFileTakesAConcurrentEditAlong() throws IOException {
    // The scan that follows the repair reaches this directory late.
    String directory = "d/".repeat(100);
    writeFiles(alpha, Map.of(".fletteignore", "*.bak\n", directory + "plan.dwg", "first"));
    setPaused(beta, true);
    beta.writeText(directory + "plan.dwg", "second");
    alpha.writeText(".fletteignore", "*.bak, *.skb\n");
    runFor(5);
    alpha.getDisk().renamePath(directory + "plan.dwg", directory + "site.dwg");
    runFor(5);
    alpha.writeText(".fletteignore", "*.bak\n");
    runFor(30);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(Map.of(".fletteignore", "*.bak\n", directory + "site.dwg", "second"));
  }

  @Test
  void renameOutOfAnUnwatchedDirectoryTakesAConcurrentEditAlong() throws IOException {
    String path = "d/".repeat(30) + "plan.dwg";
    writeAndSync(alpha, path, "first");
    setPaused(beta, true);
    beta.writeText(path, "second");
    runFor(5);
    // The first scan then reaches the directory only after 6 s.
    alpha.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(200), Duration.ofMillis(200)));
    alpha.restartProcess();
    runFor(2);
    alpha.writeText(path, "first");
    alpha.getDisk().renamePath(path, "site.dwg");
    runFor(30);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(Map.of("site.dwg", "second"));
  }

  @Test
  void renameOutOfAJustInstalledDirectoryTakesAConcurrentEditAlong() throws IOException {
    for (int round = 0; round < 20; round++) {
      String path = "directory" + round + "/plan.dwg";
      String text = "first " + round;
      alpha.writeText(path, text);
      waitUntil(() -> containsText(beta, text));
      cluster.getWorld().runFor(Duration.ofMillis(round));
      beta.getDisk().renamePath(path, "site" + round + ".dwg");
      alpha.writeText(path, "second " + round);
      syncAfterDelay();

      assertThat(alpha.readText("site" + round + ".dwg")).isEqualTo("second " + round);
    }
  }

  private void assertIgnoredFileKeepsItsBase(boolean isRestarted) throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "plan", "first");
    writeAndSync(alpha, ".fletteignore", "plan\n");
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    gamma.startProcess();
    syncAfterDelay();
    setPaused(gamma, true);
    alpha.writeText(".fletteignore", "");
    alpha.awaitAcknowledged();
    alpha.writeText("plan", "second");
    alpha.awaitAcknowledged();
    runFor(60);
    if (isRestarted) {
      gamma.restartProcess();
    }
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(Map.of(".fletteignore", "", "plan", "second"));
  }
}
