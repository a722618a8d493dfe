package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.core.Change;
import no.flette.device.DeviceApi;
import no.flette.device.FolderView;
import no.flette.device.claims.FileClaim;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.UndoStatus;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimScenarioTest extends BaseClaimScenarioTest {
  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void claimOutlastsItsDeviceAndPublishesNoMode(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    createClaimedFile();
    assertClaimedByAlpha(PATH);
    alpha.getNode().crashNode();
    runFor(300);
    beta.restartProcess();
    beta.awaitSynced();
    assertThat(beta.getFolderStatus().claims()).map(FileClaim::note).containsExactly("site visit");
    assertThat(listReadOnlyPaths(beta)).containsExactly(PATH);

    alpha.startProcess();
    writeAndSync(alpha, PATH, "second");
    assertClaimedByAlpha(PATH);
    assertThat(releaseFile(alpha, PATH, false).isPublished()).isTrue();
    assertUnclaimed();
    assertEverywhere(Map.of(PATH, "second"));
    assertThat(listVersions(beta, "")).allMatch(entry -> entry.device().equals("d000"));
    assertThat(listVersions(beta, "")).allMatch(entry -> entry.path().startsWith("Model"));
  }

  @Test
  void claimExpiresOnADeviceThatIsOffline() throws IOException {
    writeAndSync(alpha, PATH, "first");
    claimFile(alpha, PATH, Duration.ofSeconds(100), "");
    runFor(2);
    setPaused(beta, true);
    assertThat(listReadOnlyPaths(beta)).containsExactly(PATH);
    runFor(105);
    assertThat(listReadOnlyPaths(beta)).isEmpty();
    setPaused(beta, false);
    assertUnclaimed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deviceWhoseClockIsAheadEndsNoClaimOfAColleague(boolean isOffline) throws IOException {
    writeAndSync(alpha, "other.txt", "other");
    createClaimedFile();
    beta.getNode().shiftWallClock(Duration.ofDays(400));
    setPaused(beta, isOffline);
    claimFile(beta, "other.txt");
    releaseFile(beta, "other.txt", false);
    setPaused(beta, false);
    syncAfterDelay();

    assertThat(gamma.getFolderStatus().claims()).map(FileClaim::path).containsExactly(PATH);
  }

  @Test
  void secondClaimReplacesTheFirst() throws IOException {
    createClaimedFile();
    assertThat(claimFile(alpha, PATH, DURATION, "longer").claims())
        .map(FileClaim::note)
        .containsExactly("longer");
    assertClaimedByAlpha(PATH);
  }

  @Test
  void concurrentClaimsBothShow() throws IOException {
    writeAndSync(alpha, PATH, "first");
    setPaused(beta, true);
    assertThat(claimFile(beta, PATH).isPublished()).isFalse();
    beta.getNode().losePower();
    beta.startProcess();
    claimFile(alpha, PATH);
    setPaused(beta, false);
    assertClaims("d000 " + PATH, "d001 " + PATH);
    assertThat(listReadOnlyPaths(alpha)).isEmpty();
    assertThat(listReadOnlyPaths(beta)).isEmpty();
    assertThat(listReadOnlyPaths(gamma)).containsExactly(PATH);
    releaseFile(beta, PATH, false);
    assertClaimedByAlpha(PATH);
  }

  @Test
  void claimOfANewFileIsQueuedAndReleasedOffline() throws IOException {
    setPaused(alpha, true);
    alpha.writeText(PATH, "first");
    alpha.writeText("other", "other");
    runFor(5);
    claimFile(alpha, PATH);
    claimFile(alpha, "other");
    releaseFile(alpha, "other", false);
    alpha.restartProcess();
    setPaused(alpha, false);
    assertClaimedByAlpha(PATH);
  }

  @Test
  void commandsCoverAChangeThatPrecedesThem() throws IOException {
    alpha.writeText(PATH, "first");
    claimFile(alpha, PATH);
    alpha.getDisk().renamePath(PATH, "Model/house.txt");
    releaseFile(alpha, "Model/house.txt", false);
    assertUnclaimed();
  }

  @Test
  void releaseIsPublishedAfterTheSaveThatPrecedesIt() throws IOException {
    createClaimedFile();
    setPaused(alpha, true);
    alpha.getDisk().writeFile(PATH, createRandomBytes(3 << 20, 1));
    assertThat(releaseFile(alpha, PATH, false).isPublished()).isFalse();
    setPaused(alpha, false);
    FolderView view = beta.getProgram().getView(SimulatedCluster.FOLDER);
    FolderView.FileVersions before = view.getVersions(PATH);
    waitUntil(() -> beta.getFolderStatus().claims().isEmpty());
    assertThat(view.getVersions(PATH)).isNotEqualTo(before);
  }

  @Test
  void onlyForceReleasesTheClaimOfAnotherDevice() throws IOException {
    createClaimedFile();
    assertThatThrownBy(() -> releaseFile(beta, PATH, false))
        .hasMessageContaining("d000", "--force");
    releaseFile(beta, PATH, true);
    assertThat(listReadOnlyPaths(beta)).isEmpty();
    assertUnclaimed();
    assertThatThrownBy(() -> releaseFile(beta, PATH, true)).hasMessageContaining("not claimed");
  }

  @Test
  void invalidArgumentsAreRefused() throws IOException {
    writeAndSync(alpha, PATH, "first");
    for (String path : List.of("", "Model", "missing")) {
      assertThatThrownBy(() -> claimFile(alpha, path)).hasMessageContaining("not a synced file");
    }
    for (String note : List.of("two\nlines", "x".repeat(201))) {
      assertThatThrownBy(() -> claimFile(alpha, PATH, DURATION, note)).hasMessageContaining("note");
    }
    assertThatThrownBy(() -> claimFile(alpha, PATH, Duration.ofDays(367), ""))
        .hasMessageContaining("366d");
    assertUnclaimed();
  }

  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void claimFollowsRenames(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeAndSync(alpha, PATH, "first");
    setPaused(alpha, true);
    claimFile(alpha, PATH);
    gamma.getDisk().renamePath("Model", "Final");
    gamma.awaitAcknowledged();
    setPaused(alpha, false);
    assertClaimedByAlpha("Final/main.txt");

    beta.getDisk().renamePath("Final/main.txt", "Final/house.txt");
    assertClaimedByAlpha("Final/house.txt");
    beta.getNode().crashNode();
    beta.getDisk().renamePath("Final", "Issued");
    beta.startProcess();
    assertClaimedByAlpha("Issued/house.txt");
    alpha.getDisk().renamePath("Issued/house.txt", "Issued/house.md");
    assertClaimedByAlpha("Issued/house.md");
    releaseFile(alpha, "Issued/house.md", false);
    assertUnclaimed();
  }

  @ParameterizedTest
  @CsvSource({"E/a, 0", "E/b, 0", "E/a, 2"})
  void claimFollowsAnExchangeOfDirectories(String otherPath, int deviceIndex) throws IOException {
    writeFiles(alpha, Map.of("D/a", "claimed", otherPath, "other"));
    claimFile(alpha, "D/a");
    syncAfterDelay();
    SimulatedDisk disk = cluster.getDevice(deviceIndex).getDisk();
    disk.renamePath("D", "T");
    disk.renamePath("E", "D");
    disk.renamePath("T", "E");
    syncAfterDelay();
    assertClaimedByAlpha("E/a");
    releaseFile(alpha, "E/a", false);
    assertUnclaimed();
  }

  @Test
  void fileThatIsRenamedWhileTheDaemonIsStoppedLosesItsProtection() throws IOException {
    createClaimedFile();
    beta.getNode().crashNode();
    beta.getDisk().renamePath(PATH, "moved.txt");
    releaseFile(alpha, PATH, false);
    beta.startProcess();
    assertUnclaimed();
  }

  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void saveDespiteAClaimIsKeptWithoutItsMode(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    createClaimedFile();
    saveWithCopiedMode(beta, PATH, "second");
    assertEverywhere(Map.of(PATH, "second"));
    assertClaimedByAlpha(PATH);

    setPaused(alpha, true);
    alpha.writeText(PATH, "from alpha");
    saveWithCopiedMode(beta, PATH, "from beta");
    beta.awaitAcknowledged();
    setPaused(alpha, false);
    assertConflictEverywhere(PATH, "from alpha", "from beta");
    assertClaimedByAlpha(PATH);
    releaseFile(alpha, PATH, false);
    assertUnclaimed();
  }

  @ParameterizedTest
  @CsvSource({"LINUX, false", "LINUX, true", "MACOS, false", "MACOS, true"})
  void saveAfterAnUncapturedRenameOfItsDirectoryPublishesNoMode(
      FileSystemProfile profile, boolean isStopped) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    createClaimedFile();
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().renamePath("Model", "Final");
    saveWithCopiedMode(beta, "Final/main.txt", "second");
    if (isStopped) {
      beta.startProcess();
    }
    assertEverywhere(Map.of("Final/main.txt", "second"));
    assertClaimedByAlpha("Final/main.txt");
    releaseFile(alpha, "Final/main.txt", false);
    assertUnclaimed();
  }

  @Test
  void filesOfEqualSizeAndTimeAreProtectedSeparatelyWithoutInodes() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeFiles(alpha, Map.of("a", "1", "b", "2"));
    claimFile(alpha, "a");
    syncAfterDelay();
    claimFile(alpha, "b");
    syncAfterDelay();
    assertThat(listReadOnlyPaths(beta)).containsExactly("a", "b");
    setPaused(beta, true);
    releaseFile(alpha, "a", false);
    releaseFile(alpha, "b", false);
    setPaused(beta, false);
    assertUnclaimed();
  }

  @Test
  void backupOfAProtectedFileBecomesWritable() throws IOException {
    createClaimedFile();
    beta.getDisk().renamePath(PATH, "Model/main.bak");
    beta.writeText(PATH, "second");
    syncAfterDelay();
    assertEverywhere(Map.of(PATH, "second", "Model/main.bak", "first"));
    assertClaimedByAlpha(PATH);
  }

  @Test
  void overrideLastsAndALaterChmodIsTheUsersOwn() throws IOException {
    createClaimedFile();
    beta.getDisk().setOwnerWritable(PATH, true);
    syncAfterDelay();
    writeAndSync(beta, PATH, "second");
    beta.restartProcess();
    syncAfterDelay();
    assertThat(listReadOnlyPaths(beta)).isEmpty();

    beta.getDisk().setOwnerWritable(PATH, false);
    cluster.awaitSynced();
    releaseFile(alpha, PATH, false);
    assertUnclaimed(PATH);
  }

  @Test
  void editorThatRestoresTheModeAfterItsWritePublishesNoMode() throws IOException {
    createClaimedFile();
    beta.getDisk().setOwnerWritable(PATH, true);
    runFor(10);
    beta.writeText(PATH, "second");
    beta.getDisk().setOwnerWritable(PATH, false);
    assertEverywhere(Map.of(PATH, "second"));
    releaseFile(alpha, PATH, false);
    assertUnclaimed();
  }

  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void readOnlyFlagOfAUserOutlastsTheClaim(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    createClaimedFile();
    writeAndSync(beta, "issued", "text");
    beta.getDisk().setOwnerWritable("issued", false);
    cluster.awaitSynced();
    claimFile(alpha, "issued");
    alpha.getDisk().setOwnerWritable(PATH, false);
    syncAfterDelay();
    releaseFile(alpha, PATH, false);
    releaseFile(alpha, "issued", false);
    assertUnclaimed(PATH, "issued");
  }

  @Test
  void claimOfADeletedFileAppliesToItsSuccessor() throws IOException {
    createClaimedFile();
    beta.getDisk().deleteFile(PATH);
    assertEverywhere(Map.of());
    assertClaims("d000 " + PATH);
    writeAndSync(alpha, PATH, "second");
    assertClaimedByAlpha(PATH);
  }

  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void protectionIsNoReadOfAnInstalledVersion(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeFiles(alpha, Map.of("stale.psd", "first", "reloaded.psd", "first"));
    for (String path : List.of("stale.psd", "reloaded.psd")) {
      claimFile(alpha, path);
      syncAfterDelay();
      loadDocument(path);
      alpha.writeText(path, "second");
      syncAfterDelay();
      if (path.startsWith("reloaded")) {
        loadDocument(path);
      }
      saveWithCopiedMode(beta, path, "third");
      syncAfterDelay();
    }
    assertThat(alpha.listConflicts()).map(DeviceApi.Conflict::path).containsExactly("stale.psd");
  }

  @Test
  void restoreAndUndoChangeNeitherClaimsNorModes() throws IOException {
    writeFiles(alpha, Map.of(PATH, "first", "other", "other"));
    HistoryApi.Time time = markTime();
    claimFile(alpha, "other");
    claimFile(alpha, PATH);
    releaseFile(alpha, "other", false);
    writeAndSync(alpha, PATH, "second");
    UndoStatus undo =
        beta.awaitResult(() ->
            getHistory(beta).startDeviceUndo("d000", time.timeMillis(), false).awaitCompletion());
    assertThat(undo.error()).isNull();
    assertEverywhere(Map.of(PATH, "first", "other", "other"));
    assertClaimedByAlpha(PATH);

    HistoryApi.Time claimedTime = markTime();
    writeAndSync(alpha, PATH, "third");
    assertThat(restorePath(beta, "", claimedTime).restoredCount()).isOne();
    assertEverywhere(Map.of(PATH, "first", "other", "other"));
    assertClaimedByAlpha(PATH);
    releaseFile(alpha, PATH, false);
    assertUnclaimed();
  }

  @Test
  void fileAtTheHomePathOfClaimsIsAnOrdinaryFile() throws IOException {
    createClaimedFile();
    writeAndSync(beta, Change.Claim.HOME_PATH, "text");
    assertEverywhere(Map.of(PATH, "first", Change.Claim.HOME_PATH, "text"));
    gamma.getDisk().deleteFile(Change.Claim.HOME_PATH);
    assertEverywhere(Map.of(PATH, "first"));
    assertClaimedByAlpha(PATH);
  }

  @Test
  void claimEndsOnAFullDisk() throws IOException {
    createClaimedFile();
    fillDiskAfterStartup(beta);
    releaseFile(alpha, PATH, false);
    waitUntil(() -> listReadOnlyPaths(beta).isEmpty());
    beta.getDisk().setUsableBytes(1L << 40);
    assertUnclaimed();
  }

  /** The ways in which a device loses its index. */
  enum IndexLoss {
    INDEX,
    INDEX_AND_JOURNAL,
    COPIED_ROOT,
    RESTORED_BACKUP
  }

  @ParameterizedTest
  @EnumSource(IndexLoss.class)
  void claimAndProtectionSurviveALostIndex(IndexLoss loss) throws IOException {
    createClaimedFile();
    for (var device : List.of(alpha, beta)) {
      device.getDisk().syncAll();
      var snapshot = device.getDisk().takeSnapshot();
      device.getNode().crashNode();
      switch (loss) {
        case INDEX -> device.getNode().wipeStores();
        case INDEX_AND_JOURNAL -> device.wipeIndexAndJournal();
        case COPIED_ROOT -> device.wipeIndexOfCopiedRoot();
        case RESTORED_BACKUP -> device.getDisk().restoreSnapshot(snapshot);
      }
      device.startProcess();
    }
    syncAfterDelay();
    assertClaimedByAlpha(PATH);
    releaseFile(alpha, PATH, false);
    assertUnclaimed();
  }

  @Test
  void backupFromTheTimeOfAClaimRestoresNoProtection() throws IOException {
    createClaimedFile();
    beta.getDisk().syncAll();
    SimulatedNode.Snapshot backup = beta.getNode().takeSnapshot();
    releaseFile(alpha, PATH, false);
    assertUnclaimed();
    beta.getNode().restoreSnapshot(backup);
    beta.startProcess();
    assertUnclaimed();
  }

  @Test
  void claimOutlastsTheRetentionAndReachesAJoiningDevice() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofMinutes(10)), FileSystemProfile.LINUX);
    createClaimedFile();
    for (int round = 0; round < 8; round++) {
      writeAndSync(alpha, "other", "round " + round);
      runFor(400);
    }
    gamma.getNode().wipeDisks();
    gamma.startProcess();
    syncAfterDelay();
    assertThat(listVersions(gamma, "other")).hasSizeLessThan(8);
    assertClaimedByAlpha(PATH);
  }

  @Test
  void checkpointOfADeviceWhoseClockIsAheadEndsNoClaim() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofMinutes(10)), FileSystemProfile.LINUX);
    createClaimedFile();
    alpha.getNode().crashNode();
    gamma.getNode().crashNode();
    beta.getNode().shiftWallClock(Duration.ofDays(400));
    for (int round = 0; round < 8; round++) {
      beta.writeText("other", "round " + round);
      runFor(400);
    }
    gamma.startProcess();
    runFor(60);

    assertThat(gamma.getFolderStatus().claims()).map(FileClaim::path).containsExactly(PATH);
  }

  private void loadDocument(String path) throws IOException {
    try (FileHandle file = beta.getDisk().openFile(path, FileSystem.OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
    runFor(2);
  }
}
