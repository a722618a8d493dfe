package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.device.history.HistoryApi;
import no.flette.device.work.BlockedPath;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.DelayRange;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A suspected restore or removal of the root delays a change by at most 30 s, or reports it. */
class BoundedDelayScenarioTest extends BaseScenarioTest {
  private static final long FUTURE_NANOS = Duration.ofDays(365L * 200).toNanos();

  @ParameterizedTest
  @ValueSource(ints = {800, 5000, 20_000})
  void steadyDeletesHoldNeitherADeleteNorARemoteEdit(int intervalMillis) throws IOException {
    createFrames(100);
    for (int index = 0; index < 5 + 35_000 / intervalMillis + 1; index++) {
      beta.getDisk().deleteFile(getFramePath(index));
      if (index == 4) {
        alpha.writeText(getFramePath(3), "edited");
      }
      cluster.getWorld().runFor(Duration.ofMillis(intervalMillis));
    }

    assertThat(alpha.readAllTexts()).doesNotContainKey(getFramePath(4));
    assertThat(beta.readAllTexts()).containsEntry(getFramePath(3), "edited");
  }

  @Test
  void fastRemovalIsHeldAndReportedUntilItEnds() throws IOException {
    createFrames(500);
    for (int index = 0; index < 450; index++) {
      beta.getDisk().deleteFile(getFramePath(index));
      cluster.getWorld().runFor(Duration.ofMillis(100));
    }

    assertThat(alpha.readAllTexts()).hasSize(500);
    assertThat(beta.getFolderStatus().blocked())
        .isNotEmpty()
        .allMatch(blocked -> blocked.kind() == BlockedPath.Kind.UNSAVED);
    beta.awaitAcknowledged();
    alpha.awaitSynced();
    assertThat(alpha.readAllTexts()).hasSize(50);
  }

  @Test
  void steadyRewritesHoldNoUndo() throws IOException {
    createFrames(60);
    writeAndSync(beta, "plan", "first");
    writeAndSync(beta, "plan", "second");
    for (int index = 0; index < 40; index++) {
      beta.writeText(getFramePath(index), "frame " + index);
      if (index == 5) {
        beta.writeText("plan", "first");
      }
      runFor(1);
    }

    assertThat(alpha.readText("plan")).isEqualTo("first");
  }

  @Test
  void fastRewritesHoldAndReportOnlyAnUndoInTheirDirectory() throws IOException {
    createFrames(450);
    writeFiles(
        beta,
        Map.of(
            "render/plan",
            "first",
            "work/plan",
            "first",
            "work/notes.txt",
            "notes",
            "work/obsolete",
            "obsolete"));
    writeFiles(beta, Map.of("render/plan", "second", "work/plan", "second"));
    runFor(10);
    for (int index = 0; index < 450; index++) {
      beta.writeText(getFramePath(index), "frame " + index);
      if (index == 20) {
        beta.writeText("render/plan", "first");
        beta.writeText("render/notes", "new");
        beta.writeText("work/plan", "first");
        beta.getDisk().renamePath("work/notes.txt", "work/notes.md");
        beta.getDisk().deleteFile("work/obsolete");
      }
      cluster.getWorld().runFor(Duration.ofMillis(100));
    }

    assertThat(alpha.readAllTexts())
        .containsEntry("render/plan", "second")
        .containsEntry("work/plan", "first")
        .containsKeys("render/notes", "work/notes.md")
        .doesNotContainKey("work/obsolete");
    assertThat(beta.getFolderStatus().blocked())
        .extracting(BlockedPath::path)
        .containsExactly("render/plan");
    runFor(35);
    assertThat(alpha.readText("render/plan")).isEqualTo("first");
  }

  @Test
  void conflictBesideABlockedPathStopsNoDelete() throws IOException {
    createConflict("site/plan.dwg");
    writeAndSync(alpha, "obsolete", "obsolete");
    alpha.getDisk().createDirectory("site/mounted");
    alpha.getDisk().setMountPoint("site/mounted", true);
    runFor(20);
    alpha.getDisk().deleteFile("site/plan.dwg");
    alpha.getDisk().deleteFile("obsolete");

    waitUntil(() -> !containsText(beta, "obsolete"));
  }

  @Test
  void renamesAreNoSignOfARestore() throws IOException {
    createFrames(3);
    writeAndSync(beta, "plan", "first");
    writeAndSync(beta, "plan", "second");
    for (int index = 0; index < 3; index++) {
      beta.getDisk().renamePath(getFramePath(index), "render/renamed" + index);
    }
    runFor(3);
    beta.writeText("plan", "first");
    runFor(5);

    assertThat(alpha.readText("plan")).isEqualTo("first");
  }

  @Test
  void saveOverAFutureTimestampIsNotDelayed() throws IOException {
    createFrames(3);
    for (int index = 0; index < 3; index++) {
      try (FileHandle file =
          alpha.getDisk().openFile(getFramePath(index), FileSystem.OpenMode.READ_WRITE)) {
        file.setAttributes(FUTURE_NANOS, false);
      }
    }
    syncAfterDelay();
    for (int index = 0; index < 3; index++) {
      beta.writeText(getFramePath(index), "edited");
    }
    runFor(1);

    assertThat(alpha.readAllTexts().values()).containsOnly("edited");
  }

  @Test
  void waitEndsDuringSteadyRenames() throws IOException {
    createFrames(700);
    // A commit then takes longer than the gap between two renames.
    cluster
        .getWorld()
        .getNetwork()
        .setLatency(DelayRange.of(Duration.ofMillis(60), Duration.ofMillis(80)));
    CompletableFuture<?> wait = new CompletableFuture<>();
    for (int index = 0; index < 700 && !wait.isDone(); index++) {
      beta.getDisk().renamePath(getFramePath(index), "render/renamed" + index);
      if (index == 100) {
        wait = beta.getProgram().awaitAcknowledged();
      }
      cluster.getWorld().runFor(Duration.ofMillis(30));
    }

    assertThat(wait).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedOfflineSavesReachTheHistory(boolean isRestarted) throws IOException {
    createFrames(40);
    for (String text : List.of("1", "22", "333", "4444")) {
      writeAndSync(beta, "plan", text);
    }
    setPaused(beta, true);
    int frameIndex = 0;
    for (String text : List.of("1", "22", "333")) {
      for (int count = 0; count < 3; count++, frameIndex++) {
        beta.writeText(getFramePath(frameIndex), "frame " + frameIndex);
        runFor(1);
      }
      beta.writeText("plan", text);
      runFor(3);
      if (isRestarted) {
        beta.getNode().crashNode();
        beta.writeText("plan", "55555");
        beta.startProcess();
        runFor(3);
      }
    }
    beta.getDisk().deleteFile("plan");
    runFor(3);
    setPaused(beta, false);
    cluster.awaitSynced();

    assertThat(
            alpha
                .awaitResult(() ->
                    alpha.getProgram().getHistory(SimulatedCluster.FOLDER).readHistory("plan", 20))
                .versions())
        .extracting(HistoryApi.HistoryEntry::size)
        .containsSubsequence(3L, 2L, 1L, 4L);
    assertThat(alpha.readAllTexts()).doesNotContainKey("plan");
  }

  @Test
  void renameOfADirectoryDoesNotWaitForAnUploadInIt() throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "base", "Draft/notes", "base"));
    cluster.getWorld().getNetwork().limitUplink(beta.getNode(), 250_000);
    byte[] scan = createRandomBytes(12 << 20, 1);
    beta.getDisk().writeFile("Draft/scan", scan);
    runFor(6);
    alpha.writeText("Draft/plan", "from alpha");
    beta.getDisk().renamePath("Draft", "Final");
    runFor(4);
    beta.writeText("Final/notes", "from beta");
    runFor(50);

    assertThat(alpha.readAllTexts())
        .isEqualTo(Map.of("Final/plan", "from alpha", "Final/notes", "from beta"));
    runFor(200);
    assertThat(alpha.getDisk().readFile("Final/scan")).isEqualTo(scan);
  }

  private void createFrames(int frameCount) throws IOException {
    for (int index = 0; index < frameCount; index++) {
      alpha.writeText(getFramePath(index), "frame " + index);
    }
    syncAfterDelay();
  }

  private static String getFramePath(int index) {
    return "render/frame" + index;
  }
}
