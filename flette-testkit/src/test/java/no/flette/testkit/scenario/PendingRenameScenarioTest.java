package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.device.history.HistoryApi;
import no.flette.simulation.DelayRange;
import no.flette.simulation.OperationHook.Operation;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** What reaches the old path between a rename and the move of its rows was not renamed. */
class PendingRenameScenarioTest extends BaseScenarioTest {
  @Test
  void saveAtTheOldPathDuringAStalledCommitIsANewFile() throws IOException {
    writeAndSync(alpha, "Draft/plan", "1");
    runFor(3);
    alpha.setIsolated(true);
    alpha.writeText("Draft/plan", "22");
    cluster.getWorld().runFor(Duration.ofMillis(300));
    alpha.getDisk().renamePath("Draft", "Final");
    runFor(2);
    alpha.writeText("Draft/plan", "333");
    runFor(30);
    alpha.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(Map.of("Final/plan", "22", "Draft/plan", "333"));
    assertThat(
            beta.awaitResult(() ->
                    beta.getProgram()
                        .getHistory(SimulatedCluster.FOLDER)
                        .readHistory("Final/plan", 10))
                .versions())
        .extracting(HistoryApi.HistoryEntry::size)
        .doesNotContain(3L);
  }

  @Test
  void directoryIsIdentifiedByChildrenWhoseInstallIsBeingRecovered() throws IOException {
    beta.getDisk().setTimestampTick(Duration.ofSeconds(2));
    alpha.getDisk().createDirectory("Draft");
    cluster.awaitSynced();
    // The index sync of this install makes the row of the directory durable.
    crashBefore(beta, Operation.SYNC, path -> path.equals("Draft"));
    alpha.writeText("Draft/plan", "1");
    waitUntil(() -> !beta.isRunning());
    beta.getDisk().renamePath("Draft", "Final");
    beta.writeText("Final/plan", "2");
    alpha.writeText("Draft/plan", "3");
    alpha.awaitAcknowledged();
    beta.startProcess();
    syncAfterDelay();

    assertConflictEverywhere("Final/plan", "2", "3");
  }

  @Test
  void fileThatIsMovedIntoTheOldNameDoesNotMoveWithTheDirectory() throws IOException {
    String archive = "d/".repeat(30);
    writeFiles(alpha, Map.of("Current/plan", "plan", "brief", "brief", archive + "old", "old"));
    runFor(3);
    alpha.getNode().crashNode();
    alpha.getDisk().renamePath("Current", archive + "Archive");
    runFor(3);
    alpha.getDisk().createDirectory("Current");
    alpha.getDisk().renamePath("brief", "Current/brief");
    // The first scan then finds the directory's new name after the move of the file.
    alpha.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(200), Duration.ofMillis(200)));
    alpha.startProcess();
    syncAfterDelay();

    assertThat(
            beta.awaitResult(() ->
                    beta.getProgram()
                        .getHistory(SimulatedCluster.FOLDER)
                        .readHistory("Current/brief", 10))
                .versions())
        .extracting(HistoryApi.HistoryEntry::path)
        .containsOnly("Current/brief", "brief");
  }

  @Test
  void unselectedFileThatIsCreatedAfterARenameStaysDeleted() throws IOException {
    writeFiles(beta, Map.of("Draft/plan", "plan", "Draft/Scans/first", "first"));
    restartWithSelection(alpha, List.of(), List.of("Draft/Scans"));
    syncAfterDelay();
    alpha.getDisk().renamePath("Draft", "Final");
    cluster.getWorld().runFor(Duration.ofMillis(300));
    beta.writeText("Draft/Scans/second", "second");
    beta.awaitAcknowledged();
    setPaused(beta, true);
    runFor(5);
    beta.getDisk().deleteRecursively("Draft");
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts())
        .isEqualTo(Map.of("Final/plan", "plan", "Final/Scans/first", "first"));
  }

  @Test
  void conflictCopyThatIsInstalledAfterARenameStaysDeleted() throws IOException {
    writeAndSync(alpha, "plan", "original");
    runFor(3);
    setPaused(beta, true);
    beta.writeText("plan", "from beta");
    runFor(3);
    // The upload of the edit delays the move by 10 s.
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 100_000);
    alpha.getDisk().writeFile("plan", createRandomBytes(300_000, 1));
    runFor(1);
    alpha.getDisk().renamePath("plan", "site");
    runFor(1);
    setPaused(beta, false);
    beta.awaitAcknowledged();
    setPaused(beta, true);
    beta.getDisk().deleteFile("plan");
    runFor(60);
    setPaused(beta, false);
    syncAfterDelay();

    for (var device : cluster.getDevices()) {
      assertThat(device.readAllTexts().keySet()).containsExactly("site");
    }
  }
}
