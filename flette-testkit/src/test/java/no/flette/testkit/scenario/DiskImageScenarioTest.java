package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An image of {@code beta} has queued saves, and is older than the retention. */
class DiskImageScenarioTest extends BaseScenarioTest {
  /** Needs more pages than a merge decodes ahead. */
  private static final int FILLER_FILE_COUNT = 3000;

  private SimulatedNode.Snapshot image;

  @BeforeEach
  void takeImageWithQueuedSaves() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "plan", "first");
    setPaused(beta, true);
    beta.writeText("notes", "draft");
    runFor(5);
    beta.writeText("notes", "queued file");
    beta.writeText("plan", "queued edit");
    runFor(5);
    image = beta.getNode().takeSnapshot();
  }

  @Test
  void savesThatWerePublishedAndReplacedAreWithheld() throws IOException {
    setPaused(beta, false);
    cluster.awaitSynced();
    alpha.getDisk().deleteFile("notes");
    writeAndSync(alpha, "plan", "second");

    restoreImage();

    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("plan", "second"));
    assertThat(beta.readAllTexts()).containsEntry("notes", "queued file");
    assertWithheld(beta, "notes", "plan");

    beta.awaitResult(() -> beta.getProgram().releaseWithheldFiles(SimulatedCluster.FOLDER, true));
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).containsEntry("notes", "queued file");
  }

  @Test
  void restartDuringTheMergeOfTheCheckpointRepublishesNoSave() throws IOException {
    setPaused(beta, false);
    cluster.awaitSynced();
    alpha.getDisk().deleteFile("notes");
    for (int index = 0; index < FILLER_FILE_COUNT; index++) {
      alpha.writeText("filler/" + HexFormat.of().formatHex(createRandomBytes(120, index)), "");
    }
    writeAndSync(alpha, "plan", "second");
    runFor(120);
    beta.getNode().restoreSnapshot(image);
    beta.startProcess();
    setPaused(beta, false);
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(200), Duration.ofMillis(200)));
    // The count includes the entries of the checkpoint that are not applied yet.
    waitUntil(() -> beta.getFolderStatus().downloadCount() >= FILLER_FILE_COUNT);
    waitUntil(() -> beta.getFolderStatus().downloadCount() < FILLER_FILE_COUNT / 10);
    beta.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);

    beta.restartProcess();
    runFor(60);

    assertThat(alpha.readAllTexts()).containsEntry("plan", "second").hasSize(FILLER_FILE_COUNT + 1);
    assertWithheld(beta, "notes", "plan");
  }

  @Test
  void savesOfADeviceThatWasOnlyAbsentArePublished() throws IOException {
    beta.getNode().crashNode();
    alpha.writeText("other", "other");

    restoreImage();

    assertEverywhere(Map.of("plan", "queued edit", "notes", "queued file", "other", "other"));
  }

  @Test
  void saveAfterTheRestoreIsPublished() throws IOException {
    setPaused(beta, false);
    cluster.awaitSynced();
    beta.getNode().crashNode();
    runFor(120);
    beta.getNode().restoreSnapshot(image);
    beta.writeText("later", "later");
    runFor(60);

    startBeta();

    assertEverywhere(Map.of("plan", "queued edit", "notes", "queued file", "later", "later"));
  }

  private void restoreImage() throws IOException {
    runFor(120);
    beta.getNode().restoreSnapshot(image);
    startBeta();
  }

  private void startBeta() throws IOException {
    beta.startProcess();
    setPaused(beta, false);
    runFor(60);
  }
}
