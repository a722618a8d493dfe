package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.device.DeviceApi;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resolution keeps the bytes that its user named, or is refused. */
class ResolutionScenarioTest extends BaseHistoryScenarioTest {
  private static final String PATH = "plan.dwg";

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void keepingADeletedMainFileIsRefused(int delaySeconds) throws IOException {
    createConflict(PATH);
    setPaused(alpha, true);
    alpha.getDisk().deleteFile(PATH);
    runFor(delaySeconds);

    assertThatThrownBy(() -> resolveConflict(alpha, PATH, PATH))
        .hasMessageContaining(delaySeconds == 0 ? "deleted" : "no conflict");

    setPaused(alpha, false);
    assertEverywhere(Map.of(PATH, "from beta"));
  }

  @Test
  void keepingTheVersionOfADeletedCopyIsRefused() throws IOException {
    createConflict(PATH);
    String versionId = findVersion(alpha, beta).version();
    setPaused(alpha, true);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    runFor(4);

    assertThatThrownBy(() -> keepVersion(alpha, versionId)).hasMessageContaining("no longer");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void keepingAVersionThatWasSavedOverIsRefused(int delaySeconds) throws IOException {
    createConflict(PATH);
    String versionId = findVersion(alpha, alpha).version();
    setPaused(alpha, true);
    alpha.writeText(PATH, "later save");
    runFor(delaySeconds);

    assertThatThrownBy(() -> keepVersion(alpha, versionId)).hasMessageContaining("no longer");

    resolveConflict(alpha, PATH, PATH);
    setPaused(alpha, false);
    assertEverywhere(Map.of(PATH, "later save"));
  }

  @Test
  void queuedSaveIsListedAsAConflictAndCanBeKept() throws IOException {
    writeAndSync(alpha, PATH, "original");
    setPaused(alpha, true);
    alpha.writeText(PATH, "from alpha");
    beta.writeText(PATH, "from beta");
    beta.awaitAcknowledged();
    cluster.getServers().subList(9, SERVER_COUNT).forEach(server -> server.getNode().crashNode());
    setPaused(alpha, false);
    waitUntil(() -> containsText(alpha, "from beta"));
    runFor(1);

    assertThat(alpha.getFolderStatus().conflictCount()).isOne();
    assertThat(alpha.listConflicts().getFirst().versions())
        .extracting(DeviceApi.ConflictVersion::file)
        .containsExactlyInAnyOrder(PATH, findPath(alpha, "from beta"));

    keepVersion(alpha, findVersion(alpha, alpha).version());
    assertThat(alpha.listConflicts()).isEmpty();
    cluster.startAll();
    assertEverywhere(Map.of(PATH, "from alpha"));
  }

  @Test
  void saveAfterAcceptingTheIncomingCopyOfAnOpenDocumentIsNoConflict() throws IOException {
    writeAndSync(alpha, "plan.odt", "original");
    alpha.writeText(".~lock.plan.odt#", "lock");
    runFor(2);
    writeAndSync(beta, "plan.odt", "from beta");
    runFor(2);
    alpha.getDisk().renameReplacing(findPath(alpha, "from beta"), "plan.odt");
    runFor(10);

    alpha.writeText("plan.odt", "continued");
    alpha.getDisk().deleteFile(".~lock.plan.odt#");
    runFor(10);

    assertEverywhere(Map.of("plan.odt", "continued"));
  }

  @Test
  void keepingAnEditedCopyIsRefused() throws IOException {
    createConflict(PATH);
    String copyPath = findPath(alpha, "from beta");
    alpha.writeText(copyPath, "merged");

    assertThatThrownBy(() -> resolveConflict(alpha, PATH, copyPath)).hasMessageContaining("edited");

    assertEverywhere(Map.of(PATH, "from alpha", copyPath, "merged"));
  }

  @Test
  void choiceAmongVersionsThatAreNotDownloadedIsRefused() throws IOException {
    writeAndSync(alpha, PATH, "original");
    setPaused(gamma, true);
    gamma.writeText(PATH, "from gamma");
    setPaused(beta, true);
    beta.writeText(PATH, "from beta");
    alpha.writeText(PATH, "from alpha");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    waitUntil(() -> containsText(alpha, "from beta"));
    fillDiskAfterStartup(alpha);
    setPaused(gamma, false);
    waitUntil(() -> alpha.listConflicts().getFirst().versions().size() == 3);

    assertThatThrownBy(() -> keepVersion(alpha, findVersion(alpha, alpha).version()))
        .hasMessageContaining("not downloaded");
  }

  @Test
  void resolutionAtAnIgnoredPathIsRefused() throws IOException {
    createConflict(PATH);
    writeAndSync(beta, ".fletteignore", "*.dwg\n");
    runFor(1); // The read that follows an install counts as queued.

    assertThatThrownBy(() -> resolveConflict(alpha, PATH, PATH)).hasMessageContaining("ignored");

    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
  }

  @Test
  void resolutionDoesNotReplaceAWithheldFile() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    gamma.getNode().wipeStores();
    gamma.getDisk().deleteRecursively(".flette");
    gamma.writeText(PATH, "only copy");
    runFor(5);
    createConflict(PATH);
    runFor(45);
    gamma.startProcess();
    runFor(30);
    assertWithheld(gamma, PATH);
    assertThatThrownBy(() -> resolveConflict(gamma, PATH, findPath(gamma, "from beta")))
        .hasMessageContaining("withheld");

    assertThat(gamma.readText(PATH)).isEqualTo("only copy");
  }

  @Test
  void resolutionIsRefusedWhileAFileReplacesARenamedDirectory() throws IOException {
    setPaused(beta, true);
    beta.writeText("plan", "file");
    createChild();
    setPaused(beta, false);
    syncAfterDelay();
    alpha.getDisk().renamePath("plan", "renamed");
    alpha.writeText("plan", "new file");
    cluster.getWorld().runFor(Duration.ofMillis(500));

    assertThatThrownBy(() -> resolveConflict(alpha, "plan", "plan"))
        .hasMessageContaining("try again");

    assertConflictEverywhere("plan", "file", "new file", "child");
  }

  @Test
  void spooledTouchBeforeAResolutionIsNoVersion() throws IOException {
    createConflict(PATH);
    setPaused(alpha, true);
    long conflictMillis = findVersion(gamma, alpha).timeMillis();
    for (String text : List.of("second", "second", "final text")) {
      alpha.writeText(PATH, text);
      runFor(3);
    }

    setPaused(alpha, false);
    waitUntil(() ->
        gamma.listConflicts().getFirst().versions().stream()
            .anyMatch(version ->
                version.size() != "from beta".length() && version.timeMillis() > conflictMillis));
    resolveConflict(alpha, PATH, PATH);

    assertEverywhere(Map.of(PATH, "final text"));
    assertThat(listVersions(gamma, PATH))
        .filteredOn(entry -> entry.size() == "second".length())
        .hasSize(1);
  }

  @Test
  void keptVersionHasTheTimeAndDeviceOfItsSave() throws IOException {
    createConflict(PATH);
    DeviceApi.ConflictVersion saved = findVersion(alpha, beta);
    runFor(10);
    setPaused(gamma, true);
    gamma.writeText(PATH, "from gamma");
    resolveConflict(alpha, PATH, findPath(alpha, "from beta"));
    alpha.awaitAcknowledged();
    setPaused(gamma, false);
    cluster.awaitSynced();
    gamma.restartProcess();
    runFor(2);

    DeviceApi.ConflictVersion kept = findVersion(gamma, beta);
    assertThat(kept.timeMillis()).isEqualTo(saved.timeMillis());
    assertThat(kept.file()).startsWith("plan.conflict-d001-");
    assertThat(gamma.readText(kept.file())).isEqualTo("from beta");
  }

  @Test
  void obsoleteCopyOfAnUnselectedDirectoryReleasesItsPath() throws IOException {
    setPaused(beta, true);
    beta.writeText("plan", "file");
    createChild();
    setPaused(beta, false);
    cluster.awaitSynced();
    restartWithSelection(gamma, List.of("missing"), List.of());
    cluster.awaitSynced();
    String copyPath = findPath(alpha, "file");

    writeAndSync(alpha, copyPath, "edited copy");

    assertThat(gamma.readText(copyPath)).isEqualTo("edited copy");
  }

  private void createChild() throws IOException {
    alpha.writeText("plan/a.dwg", "child");
    alpha.awaitAcknowledged();
  }

  private static DeviceApi.ConflictVersion findVersion(
      SimulatedDevice device, SimulatedDevice author) {
    return device.listConflicts().getFirst().versions().stream()
        .filter(version -> version.device().equals(author.getDeviceName()))
        .findFirst()
        .orElseThrow();
  }

  private static void keepVersion(SimulatedDevice device, String versionId) throws IOException {
    String file =
        device.listConflicts().stream()
            .flatMap(conflict -> conflict.versions().stream())
            .filter(version -> version.version().equals(versionId))
            .findFirst()
            .map(DeviceApi.ConflictVersion::file)
            .orElse(PATH);
    device.awaitResult(() ->
        device
            .getProgram()
            .resolveConflict(
                SimulatedCluster.FOLDER, PATH, file, versionId, /* isDryRun= */ false));
  }
}
