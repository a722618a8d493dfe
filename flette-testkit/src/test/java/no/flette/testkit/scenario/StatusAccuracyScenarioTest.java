package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.device.history.HistoryApi;
import no.flette.device.transfer.TransferProgress;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status reports what is so, also after an absence. */
class StatusAccuracyScenarioTest extends BaseHistoryScenarioTest {
  private static final int FILE_COUNT = 120;

  @Test
  void reportsNoFailureWhileAResumedUploadRuns() throws IOException {
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 1_000_000);
    alpha.getDisk().writeFile("model", createRandomBytes(12_000_000, 1));
    runFor(10);
    setPaused(alpha, true);
    runFor(5);
    setPaused(alpha, false);
    runFor(8);

    assertThat(alpha.getFolderStatus().queuedCount()).isOne();
    assertThat(alpha.getFolderStatus().problems()).isEmpty();
  }

  @Test
  void rateOfAResumedUploadOmitsWhatWasSentBefore() throws IOException {
    int linkBytesPerSecond = 1_000_000;
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), linkBytesPerSecond);
    alpha.getDisk().writeFile("model", createRandomBytes(24_000_000, 1));
    runFor(50);
    setPaused(alpha, true);
    runFor(5);
    setPaused(alpha, false);
    List<TransferProgress> samples = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      runFor(1);
      samples.addAll(alpha.getProgram().getStatus().transfers().get(SimulatedCluster.FOLDER));
    }
    assertThat(samples)
        .anyMatch(sample -> sample.doneBytes() > 12_000_000 && sample.bytesPerSecond() > 0)
        .allMatch(sample -> sample.bytesPerSecond() < linkBytesPerSecond / 2);
  }

  @Test
  void retiredFolderIsNamedAsTheCause() throws IOException {
    long wallMillis = alpha.getEnvironment().clock().getWallMillis();
    changeMembership(edit -> edit.retireFolder(getFolderId(), wallMillis));
    runFor(10);
    gamma.restartProcess();
    for (SimulatedDevice device : List.of(beta, gamma)) {
      assertThat(device.getFolderStatus().problems())
          .singleElement()
          .asString()
          .contains("is retired");
      assertThatIOException()
          .isThrownBy(() -> readHistory(device, ""))
          .withMessageContaining("is retired");
    }
  }

  @Test
  void fullDiskIsOneSteadyProblem() throws IOException {
    beta.getDisk().setUsableBytes(1 << 20);
    for (int index = 0; index < 3000; index++) {
      alpha.writeText("scan-" + index, "scan");
    }
    runFor(60);
    for (int step = 0; step < 4000; step++) {
      cluster.getWorld().runFor(Duration.ofMillis(10));
      assertThat(beta.getFolderStatus().blockedCount()).isBetween(1024L, 1100L);
      assertThat(beta.getFolderStatus().problems())
          .singleElement()
          .asString()
          .contains("disk is too full");
    }
    beta.getDisk().setUsableBytes(1L << 40);
    cluster.awaitSynced();
    assertThat(beta.listEntries()).hasSize(3000);
    assertThat(beta.getFolderStatus().problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void includeOfAFileSelectsNoSibling(boolean isJoining) throws IOException {
    writeAndSync(alpha, "A/plan", "plan");
    restartWithSelection(beta, List.of("A"), List.of());
    writeFiles(alpha, Map.of("B/C/one", "one", "B/C/sibling", "sibling", "B/other", "other"));
    if (isJoining) {
      beta.getNode().wipeDisks();
    }
    restartWithSelection(beta, List.of("A", "B/C/one"), List.of());
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsOnlyKeys("A/plan", "B/C/one");
    alpha.getDisk().renamePath("B", "D");
    syncAfterDelay();
    assertThat(beta.readAllTexts()).containsOnlyKeys("A/plan", "D/C/one");
    alpha.getDisk().deleteFile("D/C/one");
    syncAfterDelay();
    assertThat(beta.readAllTexts()).containsOnlyKeys("A/plan");
  }

  @Test
  void countsAQueuedSaveWhileTheRootIsMissing() throws IOException {
    writeAndSync(alpha, "plan", "first");
    setPaused(alpha, true);
    alpha.writeText("plan", "offline");
    runFor(10);
    alpha.getNode().crashNode();
    var _ = alpha.getDisk().detachRoot();
    alpha.restartProcess();
    runFor(10);

    assertThat(alpha.getFolderStatus().queuedCount()).isOne();
  }

  @Test
  void countsAQueuedDeleteWhileTheRootIsMissing() throws IOException {
    writeAndSync(alpha, "plan", "first");
    setPaused(alpha, true);
    alpha.getDisk().deleteFile("plan");
    runFor(10);
    alpha.getNode().crashNode();
    var _ = alpha.getDisk().detachRoot();
    alpha.restartProcess();
    runFor(10);

    assertThat(alpha.getFolderStatus().queuedCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAQueuedChangeOfAnUnsharedFolderAfterARestart(boolean isDelete) throws IOException {
    writeAndSync(alpha, "plan", "first");
    setPaused(alpha, true);
    if (isDelete) {
      alpha.getDisk().deleteFile("plan");
    } else {
      alpha.writeText("plan", "offline");
    }
    runFor(10);
    // Only a retirement leaves a delete queued.
    long wallMillis = beta.getEnvironment().clock().getWallMillis();
    beta.awaitResult(() ->
        cluster
            .changeMembership(
                beta,
                edit -> {
                  if (isDelete) {
                    edit.retireFolder(getFolderId(), wallMillis);
                  } else {
                    edit.revokeAccess(alpha.getNode().getName(), getFolderId());
                  }
                })
            .thenApply(_ -> true));
    setPaused(alpha, false);
    runFor(30);
    alpha.restartProcess();
    runFor(10);

    assertThat(alpha.getFolderStatus().problems().toString())
        .contains(isDelete ? "is retired" : "not shared");
    assertThat(alpha.getFolderStatus().queuedCount()).isOne();
  }

  @Test
  void undoesAMassDeleteThatWasQueuedForLongerThanTheRetention() throws IOException {
    createSheets(Duration.ofSeconds(60));
    setPaused(alpha, true);
    alpha.getDisk().deleteRecursively("sheets");
    writeAndAcknowledgeTick(30);
    runFor(200);
    setPaused(alpha, false);
    cluster.awaitSynced();
    runFor(5);

    assertThat(beta.getProgram().listMassDeletes()).hasSize(1);
    long timeMillis = beta.getProgram().listMassDeletes().getFirst().restoreTimeMillis();
    HistoryApi.RestoreStatus status =
        beta.awaitResult(() -> getHistory(beta).startUndo(timeMillis, Set.of()).awaitCompletion());
    assertThat(status.error()).isNull();
    assertThat(beta.readAllTexts()).hasSize(FILE_COUNT + 1);
  }

  @Test
  void showsAMassDeleteThatArrivesInACheckpoint() throws IOException {
    createSheets(SimulatedCluster.DEFAULT_RETENTION);
    gamma.getNode().crashNode();
    alpha.getDisk().deleteRecursively("sheets");
    alpha.awaitAcknowledged();
    for (int round = 0; round < 12; round++) {
      for (int index = 0; index < 1000; index++) {
        alpha.writeText("other/" + index, "round " + round);
      }
      alpha.awaitAcknowledged();
    }
    runFor(7200);
    gamma.restartProcess();
    cluster.awaitSynced();
    runFor(10);

    assertThat(gamma.getProgram().listMassDeletes())
        .extracting(HistoryApi.MassDelete::directory)
        .containsExactly("sheets");
  }

  private void createSheets(Duration retention) throws IOException {
    startCluster(new SimulatedCluster(1, SERVER_COUNT, 3, retention), FileSystemProfile.LINUX);
    for (int index = 0; index < FILE_COUNT; index++) {
      alpha.writeText("sheets/" + index, "sheet " + index);
    }
    cluster.awaitSynced();
  }

  /** Makes the next base checkpoint later than the deletes. */
  private void writeAndAcknowledgeTick(int delaySeconds) throws IOException {
    runFor(delaySeconds);
    beta.writeText("tick", "tick");
    beta.awaitAcknowledged();
  }
}
