package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.simulation.DelayRange;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A discard drops every kind of change that {@code beta} queued before it lost write access. */
class DiscardScenarioTest extends BaseSpoolScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("draft/plan", "plan", "draft/sub/notes", "notes", "survey", "survey");

  @BeforeEach
  void pauseBeta() throws IOException {
    writeFiles(alpha, FILES);
    runFor(SETTLE_SECONDS);
    setPaused(beta, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "draft", "final"})
  void dropsTheRenameOfADirectory(String root) throws IOException {
    beta.getDisk().renamePath("draft", "final");
    assertDiscardsEverything(root);
  }

  @Test
  void dropsRenamesWithLaterChanges() throws IOException {
    beta.getDisk().renamePath("draft", "final");
    runFor(SETTLE_SECONDS);
    beta.getDisk().renamePath("survey", "final/survey");
    runFor(SETTLE_SECONDS);
    beta.writeText("final/plan", "edited");
    beta.writeText("final/new", "new");
    beta.writeText("draft/plan", "another");
    beta.getDisk().deleteFile("final/sub/notes");
    assertDiscardsEverything("");
  }

  @ParameterizedTest
  @CsvSource({
    "survey, final, survey",
    "survey, survey, final",
    "draft, final/plan, draft",
    "draft, final/new, draft",
    "draft, draft/plan, final"
  })
  void keepsARenameWithALaterSaveOutsideTheRoot(String source, String savedPath, String root)
      throws IOException {
    beta.getDisk().renamePath(source, "final");
    runFor(SETTLE_SECONDS);
    beta.writeText(savedPath, "saved");

    assertDiscardsNothing(root);
  }

  @ParameterizedTest
  @CsvSource({"final/survey, draft", "draft, final"})
  void keepsARenameWithALaterRenameOutsideTheRoot(String target, String root) throws IOException {
    beta.getDisk().renamePath("draft", "final");
    runFor(SETTLE_SECONDS);
    beta.getDisk().renamePath("survey", target);

    assertDiscardsNothing(root);
  }

  @Test
  void dropsThePermissionsOfADirectory() throws IOException {
    beta.getDisk().setPermissions("draft", Permissions.of(Permissions.OWNER_ONLY));
    assertDiscardsEverything("");
    assertThat(beta.listEntries().get("draft").permissions()).isEqualTo(Permissions.DEFAULT);
  }

  @Test
  void dropsTheDeleteOfARecreatedDirectory() throws IOException {
    beta.getDisk().deleteRecursively("draft");
    runFor(SETTLE_SECONDS);
    beta.writeText("draft/new", "new");
    assertDiscardsEverything("");
  }

  @Test
  void dropsANewDirectoryAndKeepsItsTemporaryFile() throws IOException {
    beta.writeText("new/render.tmp", "temporary");
    discardWithoutAccess("");
    assertThat(beta.readText("new/render.tmp")).isEqualTo("temporary");
    setWriteAccess(true);
    syncAfterDelay();
    assertThat(alpha.listEntries()).doesNotContainKey("new");
  }

  /** The withdrawal of the directory's operation waits for the backup of every spooled save. */
  @Test
  void removedDirectoryIsNotInstalledBeforeItsWithdrawal() throws IOException {
    for (int index = 0; index < 8; index++) {
      beta.writeText("new" + index + "/note", "note " + index);
    }
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ZERO, Duration.ofMillis(16)));
    assertDiscardsEverything("");
  }

  private void assertDiscardsEverything(String root) throws IOException {
    int versionCount = listVersions(alpha, "").size();
    discardWithoutAccess(root);
    assertEverywhere(FILES);
    assertThat(beta.listEntries().keySet()).isEqualTo(alpha.listEntries().keySet());
    setWriteAccess(true);
    syncAfterDelay();
    assertThat(listVersions(alpha, "")).hasSize(versionCount);
  }

  private void assertDiscardsNothing(String root) throws IOException {
    Map<String, String> expected = beta.readAllTexts();
    ChangeDiscarder.Result result = revokeAndDiscard(root);
    setWriteAccess(true);
    syncAfterDelay();

    assertEverywhere(expected);
    assertThat(result.discardedPaths()).isEmpty();
    assertThat(result.failuresByPath()).containsOnlyKeys("final");
  }

  private ChangeDiscarder.Result revokeAndDiscard(String root) throws IOException {
    runFor(SETTLE_SECONDS);
    setWriteAccess(false);
    setPaused(beta, false);
    runFor(3 * SETTLE_SECONDS);
    return beta.awaitResult(() -> beta.getProgram().discardChanges(SimulatedCluster.FOLDER, root));
  }

  private void discardWithoutAccess(String root) throws IOException {
    ChangeDiscarder.Result result = revokeAndDiscard(root);
    assertThat(result.failuresByPath()).isEmpty();
    assertThat(result.discardedPaths()).isNotEmpty();
    syncAfterDelay();
    assertThat(beta.getFolderStatus().queuedCount()).isZero();
  }

  /** Each withdrawn operation has its row in memory until the end of its task. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeDiscardIsWithdrawnInSlices(boolean isInterrupted) throws IOException {
    int fileCount = 1500;
    setPaused(beta, false);
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText("old/" + index, "text " + index);
    }
    syncAfterDelay();
    setPaused(beta, true);
    beta.getDisk().renamePath("old", "new");
    runFor(SETTLE_SECONDS);
    setWriteAccess(false);
    setPaused(beta, false);
    runFor(SETTLE_SECONDS);
    long queuedCount = beta.getFolderStatus().queuedCount();
    assertThat(queuedCount).isGreaterThanOrEqualTo(fileCount);

    var _ = beta.getProgram().discardChanges(SimulatedCluster.FOLDER, "");
    waitUntil(() -> beta.getFolderStatus().queuedCount() < queuedCount);
    assertThat(beta.getFolderStatus().queuedCount()).isGreaterThan(fileCount / 4);
    if (isInterrupted) {
      beta.restartProcess();
      runFor(SETTLE_SECONDS);
      beta.awaitResult(() -> beta.getProgram().discardChanges(SimulatedCluster.FOLDER, ""));
    }
    runFor(SETTLE_SECONDS);
    setWriteAccess(true);

    assertThat(alpha.listEntries()).doesNotContainKey("new");
    assertEverywhere(alpha.readAllTexts());
  }

  private void setWriteAccess(boolean canWrite) throws IOException {
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), canWrite));
    runFor(SETTLE_SECONDS);
  }
}
