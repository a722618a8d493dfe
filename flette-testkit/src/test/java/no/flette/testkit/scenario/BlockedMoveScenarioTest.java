package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.device.work.BlockedPath;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.WatcherFaults;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move to a path that this device does not sync never deletes the file on other devices. */
class BlockedMoveScenarioTest extends BaseScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("Archive/old", "old", "Bridge/plan", "plan", "Bridge/CAD/model", "model");

  @BeforeEach
  void createFiles() throws IOException {
    writeFiles(alpha, FILES);
  }

  @ParameterizedTest
  @CsvSource({"LINUX, false", "LINUX, true", "WINDOWS, false", "WINDOWS, true"})
  void moveIntoAnExcludedDirectoryIsPublishedAndEvicted(
      FileSystemProfile profile, boolean isStopped) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    createFiles();
    excludeArchive();
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().createDirectory("Archive");
    beta.getDisk().renamePath("Bridge", "Archive/Bridge");
    cluster.startAll();
    syncAfterDelay();
    assertThat(alpha.readAllTexts())
        .isEqualTo(
            Map.of(
                "Archive/old",
                "old",
                "Archive/Bridge/plan",
                "plan",
                "Archive/Bridge/CAD/model",
                "model"));
    assertThat(beta.readAllTexts()).isEmpty();
  }

  @Test
  void offlineMoveIntoAnExcludedDirectoryStaysUntilItIsAcknowledged() throws IOException {
    excludeArchive();
    setPaused(beta, true);
    beta.getDisk().createDirectory("Archive");
    beta.getDisk().renamePath("Bridge/plan", "Archive/plan");
    beta.writeText("Archive/plan", "edited");
    runFor(30);
    beta.restartProcess();
    runFor(30);
    assertThat(beta.readText("Archive/plan")).isEqualTo("edited");
    setPaused(beta, false);
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts())
        .containsEntry("Archive/plan", "edited")
        .doesNotContainKey("Bridge/plan");
  }

  @Test
  void moveOntoAnExcludedFileIsAConflict() throws IOException {
    excludeArchive();
    beta.getDisk().createDirectory("Archive");
    beta.getDisk().renamePath("Bridge/plan", "Archive/old");
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts().values()).containsExactlyInAnyOrder("old", "plan", "model");
    assertThat(alpha.getFolderStatus().conflictCount()).isOne();
  }

  @Test
  void excludedDirectoryThatTheUserCreatesIsNotRemovedBeforeTheMove() throws IOException {
    excludeArchive();
    beta.getDisk().createDirectory("Archive");
    runFor(1);
    assertThat(beta.listEntries()).containsKey("Archive");
    beta.getDisk().renamePath("Bridge", "Archive/Bridge");
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts()).containsKey("Archive/Bridge/plan");
  }

  @Test
  void renameOfAnIncludedDirectoryIsPublished() throws IOException {
    restartWithSelection(beta, List.of("Bridge"), List.of());
    cluster.awaitSynced();
    beta.getDisk().renamePath("Bridge", "Bridge 2027");
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts())
        .containsOnlyKeys("Archive/old", "Bridge 2027/plan", "Bridge 2027/CAD/model");
  }

  @ParameterizedTest
  @CsvSource({"LINUX, Bridge, Tower", "LINUX, Bridge/plan, Archive/plan", "WINDOWS, Bridge, Tower"})
  void renameWaitsWhileTheIgnoreFileIsInvalid(
      FileSystemProfile profile, String source, String target) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    createFiles();
    beta.writeText(".fletteignore", "Render\\cache");
    runFor(5);
    beta.getDisk().renamePath(source, target);
    assertNothingIsDeleted();
    beta.writeText(".fletteignore", "");
    assertEverywhere(beta.readAllTexts());
  }

  @Test
  void unrelatedDeleteDoesNotWaitForABlockedRename() throws IOException {
    beta.writeText(".fletteignore", "Render\\cache");
    runFor(5);
    beta.getDisk().renamePath("Bridge/plan", "Bridge/renamed");
    beta.getDisk().deleteFile("Archive/old");
    waitUntil(() -> !containsText(alpha, "old"));
    runFor(30);
    assertThat(alpha.readAllTexts()).containsValue("plan");
  }

  @ParameterizedTest
  @CsvSource({
    "Bridge, Tower, Tower",
    "Bridge, Tower, Tower/CAD",
    "Bridge, Archive/Bridge, Archive",
    "Bridge/plan, Archive/plan, Archive/plan"
  })
  void moveToAnUnreadablePathWaits(String source, String target, String unreadablePath)
      throws IOException {
    beta.getDisk().renamePath(source, target);
    beta.getDisk().makeUnreadable(unreadablePath);
    assertNothingIsDeleted();
    beta.getDisk().makeAllReadable();
    assertEverywhere(beta.readAllTexts());
  }

  @ParameterizedTest
  @CsvSource({
    "LINUX, Bridge, Archive/Bridge, false",
    "LINUX, Bridge/plan, Archive/plan, false",
    "LINUX, Bridge, Archive/2026/Bridge, false",
    "LINUX, Bridge, Archive/Bridge, true",
    "WINDOWS, Bridge, Archive/Bridge, true"
  })
  void moveIntoALongUnreadableDirectoryWaitsButOtherDeletesDoNot(
      FileSystemProfile profile, String source, String target, boolean isStopped)
      throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    createFiles();
    writeFiles(
        alpha, Map.of("Archive/2026/index", "index", "earlier", "earlier", "later", "later"));
    beta.getDisk().makeUnreadable("Archive");
    runFor(60);
    beta.getDisk().deleteFile("earlier");
    waitUntil(() -> !containsText(alpha, "earlier"));
    if (isStopped) {
      beta.getNode().crashNode();
    }
    moveAsOtherUser(source, target);
    runFor(60);
    cluster.startAll();
    assertNothingIsDeleted();
    beta.getDisk().deleteFile("later");
    waitUntil(() -> !containsText(alpha, "later"));
    beta.getDisk().makeAllReadable();
    assertEverywhere(beta.readAllTexts());
  }

  @Test
  void offlineDeleteBetweenTwoMovesIntoAnUnwatchedDirectoryDoesNotWait() throws IOException {
    writeAndSync(alpha, "unrelated", "unrelated");
    beta.getDisk().makeUnreadable("Archive");
    beta.restartProcess();
    setPaused(beta, true);
    runFor(60);
    moveAsOtherUser("Bridge/plan", "Archive/plan");
    runFor(60);
    beta.getDisk().deleteFile("unrelated");
    runFor(60);
    moveAsOtherUser("Bridge/CAD", "Archive/CAD");
    setPaused(beta, false);
    waitUntil(() -> !containsText(alpha, "unrelated"));
    assertNothingIsDeleted();
  }

  @Test
  void moveToAReservedNameWaitsUntilTheFilesAreRemoved() throws IOException {
    beta.getDisk().renamePath("Bridge", ".Flette");
    assertNothingIsDeleted();
    assertThat(beta.getFolderStatus().blocked()).extracting(BlockedPath::path).contains(".Flette");
    beta.getDisk().deleteRecursively(".Flette");
    assertEverywhere(Map.of("Archive/old", "old"));
  }

  @Test
  void moveIntoAMountPointWaitsUntilThatIsIgnored() throws IOException {
    beta.getDisk().createDirectory("Volume");
    beta.getDisk().setMountPoint("Volume", true);
    runFor(60);
    beta.writeText("Volume/plan", "plan");
    beta.getDisk().deleteFile("Bridge/plan");
    assertNothingIsDeleted();
    beta.writeText(".fletteignore", "/Volume/");
    waitUntil(() -> !containsText(alpha, "plan"));
  }

  @Test
  void blockedDirectoryThatAnInstallRemovedHoldsNoDeleteAfterARestart() throws IOException {
    beta.getDisk().makeUnreadable("Archive");
    beta.getDisk().deleteFile("Bridge/plan");
    runFor(3);
    beta.getDisk()
        .setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 1, Integer.MAX_VALUE));
    beta.getDisk().makeAllReadable();
    alpha.getDisk().deleteRecursively("Archive");
    runFor(5);
    assertThat(beta.listEntries()).doesNotContainKey("Archive");
    beta.restartProcess();
    waitUntil(() -> !containsText(alpha, "plan"));
  }

  @Test
  void moveBeyondThePathLengthLimitWaits() throws IOException {
    String directory = ("d".repeat(250) + "/").repeat(17) + "target";
    beta.getDisk().createDirectories(directory);
    beta.getDisk().renamePath("Bridge", directory + "/Bridge");
    assertNothingIsDeleted();
    beta.getDisk().renamePath(directory + "/Bridge", "Bridge");
    assertEverywhere(FILES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveToABlockedPathWaitsAlthoughTheFileIsEdited(boolean isUnreadable) throws IOException {
    beta.writeText(".fletteignore", isUnreadable ? "" : "Render\\cache");
    runFor(5);
    beta.getDisk().renamePath("Bridge/plan", "Archive/plan");
    beta.writeText("Archive/plan", "edited plan");
    if (isUnreadable) {
      beta.getDisk().makeUnreadable("Archive/plan");
    }
    assertNothingIsDeleted();
    beta.getDisk().makeAllReadable();
    beta.writeText(".fletteignore", "");
    assertEverywhere(beta.readAllTexts());
  }

  /** No simulated time passes, so the daemon never finds the archive readable. */
  private void moveAsOtherUser(String source, String target) throws IOException {
    beta.getDisk().makeAllReadable();
    beta.getDisk().renamePath(source, target);
    beta.getDisk().makeUnreadable("Archive");
  }

  private void excludeArchive() throws IOException {
    restartWithSelection(beta, List.of(), List.of("Archive"));
    cluster.awaitSynced();
  }

  private void assertNothingIsDeleted() throws IOException {
    runFor(120);
    assertThat(alpha.readAllTexts().values()).containsAll(FILES.values());
    beta.restartProcess();
    runFor(120);
    assertThat(alpha.readAllTexts().values()).as("after a restart").containsAll(FILES.values());
  }
}
