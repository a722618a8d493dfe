package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code beta} has a queued KEEP, and a checkpoint has a dot of its name that its index lacks. */
class CollectedRenameScenarioTest extends BaseScenarioTest {
  private SimulatedDevice clone;

  @BeforeEach
  void startClone() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "D/a", "a");
    clone = cluster.cloneDevice(beta);
    cluster.startAll();
    syncAfterDelay();
  }

  @ParameterizedTest
  @CsvSource({"D/a, c, D, c", "D/a, D/c, D/a, D/c", "D, F, D, F/a"})
  void renameAgainstADeleteOfACloneIsWithheld(
      String source, String target, String deletedPath, String expectedPath) throws IOException {
    queueRename(source, target);
    clone.getDisk().deleteRecursively(deletedPath);
    restartAfterCollection();

    assertWithheldUntilRelease(expectedPath);
  }

  @ParameterizedTest
  @CsvSource({"D/a, c, c", "D, F, F/a"})
  void renameOfAnImageThatWasPublishedAndDeletedIsWithheld(
      String source, String target, String expectedPath) throws IOException {
    queueRename(source, target);
    SimulatedNode.Snapshot image = beta.getNode().takeSnapshot();
    restartAfterCollection();
    alpha.getDisk().deleteRecursively(target);
    syncAfterDelay();
    beta.getNode().restoreSnapshot(image);
    restartAfterCollection();

    assertWithheldUntilRelease(expectedPath);
  }

  @Test
  void directoryRenameRevivesNoFileThatWasDeletedAlone() throws IOException {
    queueRename("D", "F");
    clone.getDisk().deleteFile("D/a");
    restartAfterCollection();

    assertEverywhere(Map.of());
    assertThat(alpha.listEntries()).containsOnlyKeys("F");
  }

  @Test
  void renameOfADirectoryWithoutALiveRecordIsPublished() throws IOException {
    setPaused(gamma, true);
    gamma.writeText("D/a", "edit");
    alpha.getDisk().deleteRecursively("D");
    runFor(5);
    setPaused(gamma, false);
    syncAfterDelay();

    queueRename("D", "F");
    clone.writeText("other", "other");
    restartAfterCollection();

    assertEverywhere(Map.of("F/a", "edit", "other", "other"));
  }

  /** Seed 45710. The directory exists only through a renamed file that survived its delete. */
  @ParameterizedTest
  @CsvSource({"other, F/b=a other=new", "D/c, F/b=a F/c=new", "D/b, F/b=new"})
  void renameOfAnImpliedDirectorySurvivesACheckpointWithTheClonesDots(
      String savedPath, String expectedFiles) throws IOException {
    setPaused(gamma, true);
    gamma.getDisk().renamePath("D/a", "D/b");
    alpha.getDisk().deleteRecursively("D");
    runFor(5);
    setPaused(gamma, false);
    syncAfterDelay();
    queueRename("D", "F");
    clone.writeText(savedPath, "new");

    restartAfterCollection();

    assertThat(alpha.readAllTexts().entrySet())
        .map(Object::toString)
        .containsExactlyInAnyOrder(expectedFiles.split(" ", -1));
    assertEverywhere(alpha.readAllTexts());
  }

  @Test
  void renameOfAQueuedDirectorySurvivesACheckpointWithTheClonesDots() throws IOException {
    setPaused(gamma, true);
    gamma.getDisk().renamePath("D/a", "D/b");
    alpha.getDisk().deleteRecursively("D");
    runFor(5);
    setPaused(gamma, false);
    syncAfterDelay();
    // This move saves the implied directory, and the rename keeps that version.
    setPaused(beta, true);
    beta.getDisk().renamePath("D/b", "D/e");
    runFor(5);
    queueRename("D", "F");
    alpha.writeText("D/c", "new");
    clone.writeText("other", "own");

    restartAfterCollection();

    assertEverywhere(Map.of("F/e", "a", "F/c", "new", "other", "own"));
  }

  @Test
  void choiceAgainstTheOppositeChoiceOfACloneKeepsBothVersions() throws IOException {
    createConflict("f");
    syncAfterDelay();
    setPaused(beta, true);
    deleteText(beta, "from alpha");
    runFor(60);
    beta.getNode().crashNode();
    deleteText(clone, "from beta");
    restartAfterCollection();
    releaseWithheldFiles();

    assertThat(alpha.readAllTexts().values())
        .containsExactlyInAnyOrder("a", "from alpha", "from beta");
  }

  private static void deleteText(SimulatedDevice device, String text) throws IOException {
    for (Map.Entry<String, String> file : device.readAllTexts().entrySet()) {
      if (file.getValue().equals(text)) {
        device.getDisk().deleteFile(file.getKey());
      }
    }
  }

  private void queueRename(String source, String target) throws IOException {
    setPaused(beta, true);
    beta.getDisk().renamePath(source, target);
    runFor(5);
    beta.getNode().crashNode();
  }

  private void restartAfterCollection() throws IOException {
    runFor(120);
    beta.startProcess();
    setPaused(beta, false);
    runFor(60);
  }

  private void assertWithheldUntilRelease(String path) throws IOException {
    assertThat(beta.readAllTexts()).isEqualTo(Map.of(path, "a"));
    assertThat(alpha.readAllTexts()).isEmpty();
    assertWithheld(beta, path);

    releaseWithheldFiles();
    assertEverywhere(Map.of(path, "a"));
  }

  private void releaseWithheldFiles() throws IOException {
    beta.awaitResult(() -> beta.getProgram().releaseWithheldFiles(SimulatedCluster.FOLDER, true));
    syncAfterDelay();
  }
}
