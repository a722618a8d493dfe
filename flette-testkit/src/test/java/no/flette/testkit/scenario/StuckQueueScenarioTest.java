package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queued changes that must not wait for each other. */
class StuckQueueScenarioTest extends BaseSpoolScenarioTest {
  @Test
  void savesInARemovedDirectoryAtAVacatedPathArePublishedPromptly() throws IOException {
    writeAndSync(alpha, "draft/plan", "plan");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("draft", "final");
    syncAfterDelay();
    setPaused(alpha, true);
    saveTexts(alpha, "draft/notes", SAVES);
    alpha.getDisk().deleteRecursively("draft");
    runFor(SETTLE_SECONDS);

    setPaused(alpha, false);
    runFor(15);

    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
    assertThat(readHistoryTexts("")).containsSubsequence(SAVES);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 6, 8, 10, 20})
  void fileThatBecomesADirectoryAndAFileAgainIsPublished(int scanCount) throws IOException {
    queueTypeChanges();

    setPaused(alpha, false);
    // A scan during the catch-up makes the working copy be read before the spool.
    for (int index = 0; index < scanCount; index++) {
      cluster.getWorld().runFor(Duration.ofMillis(1));
      alpha.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE).close();
    }
    runFor(60);

    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
    assertEverywhere(Map.of("plan", "second"));
    assertThat(readHistoryTexts("")).containsSubsequence(SAVES);
  }

  @Test
  void restoredDiskImageWithPublishedTypeChangesEmptiesItsQueue() throws IOException {
    queueTypeChanges();
    alpha.setIsolated(true);
    setPaused(alpha, false);
    SimulatedNode.Snapshot image = alpha.getNode().takeSnapshot();
    alpha.setIsolated(false);
    syncAfterDelay();
    writeAndSync(alpha, "plan", "third");

    alpha.getNode().restoreSnapshot(image);
    // The descriptor delays the first read until the log shows that the file was published.
    try (var _ = alpha.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE)) {
      alpha.startProcess();
      runFor(1);
    }
    runFor(60);

    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts()).containsValue("third");
  }

  @Test
  void directoryThatReplacesADelayedSaveIsPublished() throws IOException {
    alpha.getDisk().createDirectories("import/plan");
    syncAfterDelay();
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 2_500_000);
    // The import takes every transfer slot, so the save gets a delayed copy.
    for (int index = 0; index < 60; index++) {
      alpha.getDisk().writeFile("import/" + index, createRandomBytes(1 << 19, index));
    }
    alpha.getDisk().deleteDirectory("import/plan");
    alpha.writeText("import/plan", "save");
    runFor(2);
    alpha.getDisk().deleteFile("import/plan");
    alpha.writeText("import/plan/child", "child");
    runFor(120);

    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
    cluster.awaitSynced();
    assertThat(beta.readText("import/plan/child")).isEqualTo("child");
    assertThat(beta.listConflicts()).isEmpty();
    assertThat(readHistoryTexts("import/plan")).containsExactly("save", "child");
  }

  @Test
  void deleteOfADirectoryThatAFileReplacedBeforeItsCommitIsPublished() throws IOException {
    writeAndSync(alpha, "site/kept", "kept");
    runFor(SETTLE_SECONDS);
    cluster.getServers().forEach(server -> server.getNode().setPaused(true));
    // An empty file needs no upload, so it waits for its seal beside its directory.
    alpha.writeText("site/plan/child", "");
    cluster.getWorld().runFor(Duration.ofMillis(200));
    alpha.getDisk().deleteRecursively("site/plan");
    alpha.writeText("site/plan", "file");
    cluster.getWorld().runFor(Duration.ofMillis(200));
    alpha.getDisk().deleteFile("site/plan");
    cluster.getWorld().runFor(Duration.ofMillis(200));

    cluster.getServers().forEach(server -> server.getNode().setPaused(false));
    runFor(60);

    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
    assertEverywhere(Map.of("site/kept", "kept"));
  }

  /** Makes "plan" a directory and a file again while {@code alpha} is paused. */
  private void queueTypeChanges() throws IOException {
    writeAndSync(alpha, "plan", "first");
    runFor(SETTLE_SECONDS);
    setPaused(alpha, true);
    alpha.getDisk().deleteFile("plan");
    runFor(SETTLE_SECONDS);
    saveTexts(alpha, "plan/child", SAVES);
    alpha.getDisk().deleteRecursively("plan");
    alpha.writeText("plan", "second");
    runFor(SETTLE_SECONDS);
  }
}
