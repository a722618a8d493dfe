package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A smaller selection drops no local change that is not acknowledged. */
class EvictionScenarioTest extends BaseHistoryScenarioTest {
  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startCluster(1, 10, FileSystemProfile.LINUX);
    writeFiles(
        alpha,
        Map.of("P/edited", "first", "P/deleted", "deleted", "P/source", "renamed", "Q/q", "q"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedChangesArePublishedBeforeTheEviction(boolean isInclude) throws IOException {
    setPaused(alpha, true);
    alpha.writeText("P/edited", "second");
    alpha.writeText("P/New/new", "new");
    alpha.getDisk().deleteFile("P/deleted");
    alpha.getDisk().renamePath("P/source", "P/target");
    runFor(5);
    alpha.writeText("P/edited", "third");
    runFor(5);
    restartWithSelection(
        alpha, isInclude ? List.of("Q") : List.of(), isInclude ? List.of() : List.of("P"));
    runFor(30);
    alpha.restartProcess();
    runFor(30);
    assertThat(alpha.readAllTexts()).containsKeys("P/edited", "P/New/new", "P/target");

    setPaused(alpha, false);
    syncAfterDelay();
    assertThat(beta.readAllTexts())
        .isEqualTo(
            Map.of("P/edited", "third", "P/New/new", "new", "P/target", "renamed", "Q/q", "q"));
    assertThat(listVersions(beta, "P/edited")).hasSize(3);
    assertThat(alpha.readAllTexts()).containsOnlyKeys("Q/q");
  }

  @Test
  void deleteBeforeTheExclusionIsPublishedAndOneAfterItIsNot() throws IOException {
    setPaused(alpha, true);
    alpha.getDisk().deleteFile("P/deleted");
    runFor(5);
    alpha.getNode().crashNode();
    alpha.getDisk().deleteRecursively("P");
    restartWithSelection(alpha, List.of(), List.of("P"));
    setPaused(alpha, false);
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsOnlyKeys("P/edited", "P/source", "Q/q");
  }

  @Test
  void unsettledDeleteBeforeTheExclusionIsPublished() throws IOException {
    alpha.getDisk().deleteFile("P/deleted");
    cluster.getWorld().runFor(Duration.ofMillis(500));
    restartWithSelection(alpha, List.of(), List.of("P"));
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsOnlyKeys("P/edited", "P/source", "Q/q");
  }

  @ParameterizedTest
  @ValueSource(strings = {"P/edited", "P/new"})
  void excludedSaveIsUploadedAgainIfItsCommitIsLost(String path) throws IOException {
    alpha.writeText(path, "unacknowledged");
    crashAlphaAtNextCommit();
    wipeServersSequentially();
    alpha.setIsolated(true);
    restartWithSelection(alpha, List.of(), List.of("P"));
    runFor(30);
    assertThat(alpha.readAllTexts()).containsEntry(path, "unacknowledged");
    alpha.setIsolated(false);
    syncAfterDelay();
    assertThat(beta.readText(path)).isEqualTo("unacknowledged");
    assertThat(alpha.readAllTexts()).containsOnlyKeys("Q/q");
  }

  @Test
  void spooledSaveIsUploadedAgainIfItsCommitIsLost() throws IOException {
    setPaused(alpha, true);
    for (String text : List.of("spooled save", "newest")) {
      alpha.writeText("P/edited", text);
      runFor(5);
    }
    setPaused(alpha, false);
    crashAlphaAtNextCommit();
    wipeServersSequentially();
    alpha.startProcess();
    syncAfterDelay();
    assertThat(beta.readText("P/edited")).isEqualTo("newest");
    assertThat(beta.listConflicts()).isEmpty();
    assertThat(listVersions(beta, "P/edited"))
        .anySatisfy(
            version -> assertThat(readVersion(beta, version)).asString().isEqualTo("spooled save"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveToAFileThatWasOpenDuringItsExclusionIsPublished(boolean areWritersUnknown)
      throws IOException {
    alpha.getDisk().setWritersUnknown(areWritersUnknown);
    try (FileHandle file = alpha.getDisk().openFile("P/edited", OpenMode.READ_WRITE)) {
      restartWithSelection(alpha, List.of(), List.of("P"));
      runFor(30);
      file.writeBytes(0, ByteBuffer.wrap("second".getBytes(UTF_8)));
    }
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsValue("second");
  }
}
