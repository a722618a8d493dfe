package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.LocklessTypes;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A disk image of {@code gamma} is restored. The records that it has published since are behind a
 * backlog, or exceed the number that it keeps in memory.
 */
class ForgottenRecordsScenarioTest extends BaseSpoolScenarioTest {
  private static final int PATH_LIMIT = 8;
  private static final int FILE_COUNT = 5 * PATH_LIMIT;

  @BeforeEach
  void finishJoin() {
    runFor(SETTLE_SECONDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveBehindALongBacklogIsNotPublishedAgain(boolean isQueued) throws IOException {
    writeAndSync(alpha, "notes", "first");
    runFor(SETTLE_SECONDS);
    setPaused(gamma, true);
    if (!isQueued) {
      gamma.getNode().crashNode();
    }
    saveTexts(gamma, "notes", SAVES.subList(0, 1));
    SimulatedNode.Snapshot image = gamma.getNode().takeSnapshot();
    gamma.restartProcess();
    writeBacklog("before", 600);
    setPaused(gamma, false);
    cluster.awaitSynced();
    alpha.getDisk().deleteFile("notes");
    writeBacklog("after", 80);

    gamma.getNode().restoreSnapshot(image);
    gamma.startProcess();
    runFor(SETTLE_SECONDS);
    resumeWithSlowMerge();

    assertThat(alpha.readAllTexts().keySet()).doesNotContain("notes");
    assertThat(gamma.readAllTexts()).isEqualTo(alpha.readAllTexts());
  }

  @Test
  void unpublishedSaveDoesNotWaitForTheBacklog() throws IOException {
    setPaused(gamma, true);
    saveTexts(gamma, "notes", SAVES.subList(0, 1));
    writeBacklog("before", 600);
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofSeconds(2), Duration.ofSeconds(2)));

    setPaused(gamma, false);

    waitUntil(() -> alpha.listEntries().containsKey("notes"));
    assertThat(gamma.getFolderStatus().fileCount()).isLessThan(600);
  }

  @Test
  void liveSavesBeyondTheLimitAreNotPublishedAgain() throws IOException {
    gamma.getNode().crashNode();
    for (int index = 0; index < FILE_COUNT; index++) {
      gamma.writeText("d/" + index, "text " + index);
    }
    runFor(SETTLE_SECONDS);
    SimulatedNode.Snapshot image = gamma.getNode().takeSnapshot();
    startWithLimit();
    syncAfterDelay();

    gamma.getNode().restoreSnapshot(image);
    startWithLimit();
    syncAfterDelay();

    assertThat(readHistoryTexts("d")).hasSize(FILE_COUNT);
  }

  @Test
  void renamesBeyondTheLimitReviveNoFile() throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      alpha.writeText("old" + index, "text " + index);
    }
    syncAfterDelay();
    gamma.getNode().crashNode();
    for (int index = 0; index < FILE_COUNT; index++) {
      runCommand("mv old%d new%d".formatted(index, index));
    }
    runFor(SETTLE_SECONDS);
    SimulatedNode.Snapshot image = gamma.getNode().takeSnapshot();
    gamma.startProcess();
    syncAfterDelay();
    for (int index = 1; index < FILE_COUNT; index++) {
      alpha.getDisk().deleteFile("new" + index);
    }
    syncAfterDelay();

    gamma.getNode().restoreSnapshot(image);
    startWithLimit();
    runFor(120);

    assertThat(alpha.readAllTexts().keySet()).containsExactly("new0");
    gamma.awaitResult(
        () -> gamma.getProgram().releaseWithheldFiles(SimulatedCluster.FOLDER, false));
    assertEverywhere(Map.of("new0", "text 0"));
  }

  private void writeBacklog(String directory, int commitCount) throws IOException {
    for (int index = 0; index < commitCount; index++) {
      alpha.writeText(directory + "/" + index, "text");
      alpha.awaitAcknowledged();
    }
  }

  private void resumeWithSlowMerge() throws IOException {
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofSeconds(2), Duration.ofSeconds(2)));
    setPaused(gamma, false);
    runFor(180);
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ZERO, Duration.ofMillis(1)));
    syncAfterDelay();
  }

  private void startWithLimit() throws IOException {
    gamma.setConfig(new DeviceConfig(Map.of(), LocklessTypes.DEFAULT, (_, _) -> {}, PATH_LIMIT));
    gamma.startProcess();
  }
}
