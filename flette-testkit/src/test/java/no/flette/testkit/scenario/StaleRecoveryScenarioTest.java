package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.device.journal.RecoveryJournal;
import no.flette.grid.proto.Frame;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code gamma} recovers from records that are older than its working copy or its own commits. */
class StaleRecoveryScenarioTest extends BaseSpoolScenarioTest {
  /** Exceeds the delays of a commit and of its append to the recovery journal. */
  private static final Duration RECORD_DELAY = Duration.ofMillis(200);

  @Test
  void editKeepsTheVersionThatAnUnrecordedInstallMadeACopy() throws IOException {
    writeAndSync(alpha, "plan", "original");
    setPaused(beta, true);
    alpha.writeText("plan", "from alpha");
    runFor(SETTLE_SECONDS);
    beta.writeText("plan", "from beta");
    crashBefore(
        gamma,
        Operation.WRITE,
        path ->
            path.equals(RecoveryJournal.PATH)
                && containsText(gamma, "from beta")
                && containsText(gamma, "from alpha"));
    setPaused(beta, false);
    runFor(SETTLE_SECONDS);
    assertThat(gamma.isRunning()).isFalse();
    assertThat(gamma.readAllTexts()).containsEntry("plan", "from beta").containsValue("from alpha");

    gamma.getNode().wipeStores();
    gamma.writeText("plan", "from gamma");
    gamma.startProcess();
    syncAfterDelay();

    assertThat(alpha.readAllTexts().values()).contains("from alpha", "from gamma");
  }

  @Test
  void editReplacesItsBaseAlthoughTheRebuildShowsThatAsACopy() throws IOException {
    createConflict("plan");
    runFor(SETTLE_SECONDS);
    String copyText = gamma.readText("plan").equals("from beta") ? "from alpha" : "from beta";
    gamma.wipeIndexOfCopiedRoot();
    gamma.writeText("plan", "from gamma");
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(900), Duration.ofSeconds(1)));
    gamma.startProcess();
    runFor(120);
    gamma.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    syncAfterDelay();

    assertConflictEverywhere("plan", copyText, "from gamma");
  }

  @Test
  void unacknowledgedSaveSurvivesTheDirectoryThatDisplacedIt() throws IOException {
    writeAndSync(alpha, "other", "other");
    setPaused(gamma, true);
    saveTexts(gamma, "plan", List.of("file"));
    alpha.writeText("plan/child", "child");
    runFor(SETTLE_SECONDS);
    AtomicBoolean hasCommitted = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> {
          if (((Frame) message).getRequest().hasPutCommit() && !hasCommitted.getAndSet(true)) {
            stopWriteQuorum();
          }
        });
    setPaused(gamma, false);
    runFor(SETTLE_SECONDS);
    assertThat(gamma.readAllTexts()).containsKey("plan/child").containsValue("file");

    gamma.getNode().wipeStores();
    cluster.startAll();
    syncAfterDelay();

    assertConflictEverywhere("plan", "other", "child", "file");
  }

  @Test
  void restoredQueueDoesNotReplaceItsOwnSuccessor() throws IOException {
    writeAndSync(alpha, "D/plan", "original");
    setPaused(gamma, true);
    saveTexts(gamma, "D/plan", List.of("save 1", "save 2"));
    SimulatedNode.Snapshot image = gamma.getNode().takeSnapshot();
    alpha.getDisk().renamePath("D", "E");
    runFor(SETTLE_SECONDS);
    setPaused(gamma, false);
    syncAfterDelay();

    stopWriteQuorum();
    gamma.getNode().restoreSnapshot(image);
    gamma.startProcess();
    setPaused(gamma, false);
    runFor(60);
    cluster.startServers();
    syncAfterDelay();

    assertEverywhere(Map.of("E/plan", "save 2"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void publishedRenameIsNotRepeatedAfterAPowerLoss(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    writeAndSync(alpha, "plan.dwg", "original");
    setPaused(gamma, true);
    gamma.getDisk().renamePath("plan.dwg", "plan.bak");
    runFor(SETTLE_SECONDS);
    setPaused(gamma, false);
    gamma.awaitAcknowledged();
    loseIndexInPowerLoss();
    writeAndSync(alpha, "plan.bak", "edit");

    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("plan.bak", "edit"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void collectedFileDoesNotReturnAfterAPowerLoss(long seed) throws IOException {
    startCluster(
        new SimulatedCluster(seed, SERVER_COUNT, 3, Duration.ofSeconds(8)),
        FileSystemProfile.LINUX);
    runFor(SETTLE_SECONDS);
    writeAndSync(alpha, "plan", "original");
    loseIndexInPowerLoss();
    alpha.getDisk().deleteFile("plan");
    writeAndSync(alpha, "other", "other");
    runFor(120);

    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("other", "other"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Other/plan", "Draft/plan"})
  void recoveredDeleteFollowsANewNameThatReplacesADirectory(String sourcePath) throws IOException {
    writeFiles(alpha, Map.of("Draft/notes", "notes", sourcePath, "plan"));
    runFor(SETTLE_SECONDS);
    gamma.getDisk().renamePath(sourcePath, "plan.tmp");
    gamma.getDisk().deleteRecursively("Draft");
    gamma.getDisk().renamePath("plan.tmp", "Draft");
    cluster.getWorld().runFor(RECORD_DELAY);
    gamma.getNode().wipeStores();
    gamma.startProcess();

    // A file can replace its own directory only after its delete.
    if (!sourcePath.startsWith("Draft/")) {
      assertThat(
              cluster
                  .getWorld()
                  .runUntil(() -> !containsText(alpha, "plan"), Duration.ofSeconds(60)))
          .as("file under neither name")
          .isFalse();
    }
    syncAfterDelay();
    assertEverywhere(Map.of("Draft", "plan"));
  }

  private void loseIndexInPowerLoss() {
    cluster.getWorld().runFor(RECORD_DELAY);
    gamma.getNode().losePower();
    gamma.getNode().wipeStores();
  }

  /** Leaves 9 servers, from which a device can read but to which it cannot publish. */
  private void stopWriteQuorum() {
    for (SimulatedServer server : cluster.getServers().subList(9, SERVER_COUNT)) {
      server.getNode().crashNode();
    }
  }
}
