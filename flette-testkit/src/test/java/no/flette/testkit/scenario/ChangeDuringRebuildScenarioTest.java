package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.core.Permissions;
import no.flette.device.journal.RecoveryJournal;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.FileBackup;
import no.flette.testkit.simulator.SimulatedCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code gamma} rebuilds its index after the restore of a backup. The loss of an index alone causes
 * no rebuild.
 */
class ChangeDuringRebuildScenarioTest extends BaseSpoolScenarioTest {
  @Test
  void offlineSavesReplaceTheirPredecessor() throws IOException {
    writeAndSync(alpha, "plan", "shared");
    startOfflineRebuild();

    saveTexts(gamma, "plan", SAVES);

    reconnectGamma();
    assertEverywhere(Map.of("plan", SAVES.getLast()));
    assertThat(readHistoryTexts("plan")).containsSubsequence(SAVES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void touchOfAnUnmatchedFileIsNoSave(boolean isOverwritten) throws IOException {
    writeAndSync(alpha, "plan", "shared");
    gamma.wipeIndexAndJournal();
    runFor(SETTLE_SECONDS);
    gamma.setIsolated(true);
    gamma.startProcess();
    runFor(5);

    try (FileHandle file = gamma.getDisk().openFile("plan", OpenMode.READ_WRITE)) {
      file.setAttributes(file.getStat().modifiedNanos() + Duration.ofDays(1).toNanos(), false);
    }
    runFor(5);
    if (isOverwritten) {
      gamma.writeText("plan", "edited");
    }

    reconnectGamma();
    assertThat(readHistoryTexts("plan"))
        .containsExactlyInAnyOrderElementsOf(
            isOverwritten ? List.of("shared", "edited") : List.of("shared"));
  }

  @Test
  void imageFromBeforeABlockedChangeWithoutContentPublishesNoOldVersion() throws IOException {
    writeAndSync(alpha, "plan", "first");
    runFor(SETTLE_SECONDS);
    changeMembership(edit -> edit.grantAccess(gamma.getDeviceName(), getFolderId(), false));
    runFor(SETTLE_SECONDS);
    SimulatedDisk.Snapshot image = gamma.getDisk().takeSnapshot();
    gamma.getDisk().deleteFile("plan");
    gamma.getDisk().createSymlink("plan", "target");
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    gamma.getDisk().restoreSnapshot(image);
    alpha.writeText("plan", "second");
    gamma.startProcess();
    changeMembership(edit -> edit.grantAccess(gamma.getDeviceName(), getFolderId(), true));

    syncAfterDelay();
    assertThat(containsText(alpha, "first")).as("the replaced version returns").isFalse();
    assertThat(containsText(alpha, "second")).isTrue();
  }

  /** The delays span the capture of each change, and the timer that syncs the queue. */
  @ParameterizedTest
  @ValueSource(strings = {"rm plan && link plan", "rm plan", "restrict plan"})
  void imageThatIsRestoredRightAfterABlockedChangeUndoesNothing(String commands)
      throws IOException {
    for (int delayMillis : List.of(100, 200, 1100, 1200)) {
      startDefaultCluster();
      writeAndSync(alpha, "plan", "first");
      runFor(SETTLE_SECONDS);
      changeMembership(edit -> edit.grantAccess(gamma.getDeviceName(), getFolderId(), false));
      runFor(SETTLE_SECONDS);
      SimulatedDisk.Snapshot image = gamma.getDisk().takeSnapshot();
      for (String command : commands.split(" && ", -1)) {
        runCommand(command);
      }
      cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
      gamma.getNode().crashNode();
      gamma.getDisk().restoreSnapshot(image);
      alpha.writeText("plan", "second");
      gamma.startProcess();
      changeMembership(edit -> edit.grantAccess(gamma.getDeviceName(), getFolderId(), true));

      syncAfterDelay();
      assertThat(alpha.readAllTexts().values())
          .as("files after a crash at %d ms", delayMillis)
          .containsExactly("second");
    }
  }

  @Test
  void offlineDeleteIsPublished() throws IOException {
    writeFiles(alpha, Map.of("D/a.txt", "a", "D/b.txt", "b"));
    startOfflineRebuild();

    gamma.getDisk().deleteFile("D/a.txt");

    reconnectGamma();
    assertEverywhere(Map.of("D/b.txt", "b"));
  }

  @ParameterizedTest
  @CsvSource({"D, false", "D/a.txt, false", "D, true", "D/a.txt, true"})
  void offlineRestrictionInACopiedRootIsPublished(String path, boolean restartsDevice)
      throws IOException {
    writeAndSync(alpha, "D/a.txt", "a");
    startOfflineRebuildOfCopy();

    gamma.getDisk().setPermissions(path, Permissions.of(Permissions.OWNER_ONLY));
    runFor(SETTLE_SECONDS);
    if (restartsDevice) {
      gamma.restartProcess();
    }
    reconnectGamma();

    assertThat(alpha.listEntries())
        .hasEntrySatisfying(path, stat -> assertThat(stat.permissions().isOwnerOnly()).isTrue());
  }

  @ParameterizedTest
  @CsvSource({
    "1, D, , b.txt=b",
    "1, D, E, E/a.txt=a b.txt=b",
    "1, D/a.txt, D/a.bak, D/a.bak=a b.txt=b",
    "1, b.txt, D/a.txt, D/a.txt=b",
    "4, D, , b.txt=b",
    "4, D, E, E/a.txt=a b.txt=b",
    "4, D/a.txt, D/a.bak, D/a.bak=a b.txt=b",
    "4, b.txt, D/a.txt, D/a.txt=b"
  })
  void offlineChangeVacatesItsSource(
      int delaySeconds, String source, @Nullable String target, String expectedFiles)
      throws IOException {
    writeFiles(alpha, Map.of("D/a.txt", "a", "b.txt", "b"));
    startOfflineCopy();
    runFor(delaySeconds);

    if (target == null) {
      gamma.getDisk().deleteRecursively(source);
    } else {
      gamma.getDisk().renameReplacing(source, target);
    }
    runFor(3);
    gamma.setIsolated(false);
    syncAfterDelay();

    assertThat(alpha.readAllTexts().entrySet())
        .map(Object::toString)
        .containsExactlyInAnyOrder(expectedFiles.split(" ", -1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exchangeBeforeTheFirstScanIsNoConflict(boolean isIsolated) throws IOException {
    writeFiles(alpha, Map.of("D/a.txt", "a", "b.txt", "b"));
    startOfflineCopy();
    gamma.setIsolated(isIsolated);
    runFor(1);

    gamma.getDisk().renamePath("D/a.txt", "c.txt");
    gamma.getDisk().renamePath("b.txt", "D/a.txt");
    gamma.getDisk().renamePath("c.txt", "b.txt");
    runFor(10);
    reconnectGamma();

    assertEverywhere(Map.of("D/a.txt", "b", "b.txt", "a"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteBeforeTheFirstScanKeepsAFileThatTheCopyOmitted(boolean isIsolated) throws IOException {
    writeFiles(alpha, Map.of("D/deleted", "a", "D/omitted", "b"));
    restoreCopy();
    gamma.getDisk().deleteFile("D/omitted");
    gamma.setIsolated(isIsolated);
    gamma.startProcess();
    runFor(1);

    gamma.getDisk().deleteRecursively("D");
    runFor(10);
    reconnectGamma();

    assertEverywhere(Map.of("D/omitted", "b"));
  }

  /** The delays cover the opening of the index, the first scan and the hashing. */
  @ParameterizedTest
  @MethodSource("listSlowStarts")
  void changesDuringASlowStartArePublished(int delayMillis, boolean isIsolated) throws IOException {
    writeFiles(alpha, Map.of("A/S/h", "h", "B/f", "f", "B/g", "g", "j", "j"));
    restoreCopy();
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(60), Duration.ofMillis(60)));
    gamma.setIsolated(isIsolated);
    gamma.startProcess();
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));

    gamma.getDisk().deleteRecursively("A");
    gamma.getDisk().renamePath("B/f", "B/f.bak");
    gamma.getDisk().renameReplacing("j", "B/g");
    runFor(10);
    reconnectGamma();

    assertEverywhere(Map.of("B/f.bak", "f", "B/g", "j"));
    assertThat(alpha.listEntries()).doesNotContainKey("A");
  }

  static Stream<Arguments> listSlowStarts() {
    return Stream.iterate(3200, millis -> millis <= 5600, millis -> millis + 200)
        .flatMap(millis -> Stream.of(Arguments.of(millis, true), Arguments.of(millis, false)));
  }

  @Test
  void changesBeforeTheHashingSurviveARestart() throws IOException {
    writeFiles(alpha, Map.of("A/S/h", "h", "B/f", "f", "B/g", "g", "j", "j"));
    restoreCopy();
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(60), Duration.ofMillis(60)));
    gamma.startProcess();
    runFor(1);
    gamma.getDisk().deleteRecursively("A");
    for (int pollCount = 0; pollCount < 1000 && !gamma.isAdopting(); pollCount++) {
      cluster.getWorld().runFor(Duration.ofMillis(10));
    }
    gamma.getNode().crashNode();

    gamma.getDisk().renamePath("B/f", "B/f.bak");
    gamma.startProcess();
    runFor(10);
    reconnectGamma();

    assertEverywhere(Map.of("B/f.bak", "f", "B/g", "g", "j", "j"));
  }

  /** Like {@code rsync --delete-after} from a backup that excludes a file of its journal. */
  @Test
  void deleteByARestoreInPlaceIsNotPublished() throws IOException {
    writeAndSync(alpha, "excluded", "a");
    runFor(SETTLE_SECONDS);
    gamma.getDisk().syncAll();
    gamma.getNode().crashNode();
    SimulatedDisk disk = gamma.getDisk();
    for (Map.Entry<String, FileStat> entry : disk.listRecursively().entrySet()) {
      if (entry.getKey().startsWith(".flette/") && entry.getValue().type() == FileStat.Type.FILE) {
        byte[] content = disk.readFile(entry.getKey());
        disk.deleteFile(entry.getKey());
        disk.writeFile(entry.getKey(), content);
      }
    }
    gamma.startProcess();
    runFor(1);

    disk.deleteFile("excluded");
    runFor(10);
    syncAfterDelay();

    assertEverywhere(Map.of("excluded", "a"));
  }

  @Test
  void offlineRenameIsPublished() throws IOException {
    writeAndSync(alpha, "D/a.txt", "a");
    startOfflineRebuild();

    gamma.getDisk().renamePath("D/a.txt", "D/c.txt");

    reconnectGamma();
    assertEverywhere(Map.of("D/c.txt", "a"));
  }

  @Test
  void publishedFileIsUpdatedAfterItsIgnoreRuleEndsDuringALongAbsence() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "plan", "first");
    writeAndSync(alpha, ".fletteignore", "plan\n");
    restoreBackup();
    gamma.startProcess();
    syncAfterDelay();
    setPaused(gamma, true);
    alpha.writeText(".fletteignore", "");
    alpha.awaitAcknowledged();
    alpha.writeText("plan", "second");
    alpha.awaitAcknowledged();
    runFor(60);

    setPaused(gamma, false);

    syncAfterDelay();
    assertEverywhere(Map.of(".fletteignore", "", "plan", "second"));
  }

  @Test
  void endedRuleOfADirectoryWithholdsOnlyItsUnpublishedContent() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeFiles(alpha, Map.of("D/S/plan", "first", "D/edited", "public"));
    writeAndSync(alpha, ".fletteignore", "D/\n");
    gamma.writeText("D/edited", "secret");
    gamma.writeText("D/S/new", "secret");
    restoreBackup();
    gamma.startProcess();
    syncAfterDelay();
    setPaused(gamma, true);
    alpha.writeText(".fletteignore", "");
    alpha.awaitAcknowledged();
    alpha.writeText("D/S/plan", "second");
    alpha.awaitAcknowledged();
    runFor(60);
    setPaused(gamma, false);
    syncAfterDelay();

    assertThat(gamma.readText("D/S/plan")).isEqualTo("second");
    assertThat(alpha.readAllTexts()).doesNotContainValue("secret");
    assertThat(gamma.getProgram().listWithheldPaths(SimulatedCluster.FOLDER))
        .containsExactlyInAnyOrder("D/S/new", "D/edited");
  }

  @ParameterizedTest
  @ValueSource(strings = {"last", "shared"})
  void offlineSavesOfARenamedFileReplaceTheirPredecessor(String lastText) throws IOException {
    writeAndSync(alpha, "draft", "shared");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("draft", "plan");
    syncAfterDelay();
    startOfflineRebuild();
    saveTexts(gamma, "plan", SAVES);
    gamma.restartProcess();
    saveTexts(gamma, "plan", List.of(lastText));
    reconnectGamma();

    assertEverywhere(Map.of("plan", lastText));
    assertThat(readHistoryTexts("plan")).containsSubsequence(SAVES).endsWith(lastText);
  }

  /** The snapshot copies the entries first, so they can name chains that it never gets. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void rebuildEndsAfterASnapshotThatRacedWithADelete(int delaySeconds) throws IOException {
    for (int index = 0; index < 20; index++) {
      alpha.writeText("D/" + index + "/plan", "plan");
    }
    writeAndSync(alpha, "kept", "kept");
    runFor(SETTLE_SECONDS);
    gamma.getDisk().deleteFile(RecoveryJournal.PATH);
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(200), Duration.ofMillis(200)));
    gamma.restartProcess();
    runFor(delaySeconds);
    alpha.getDisk().deleteRecursively("D");
    waitUntil(() -> !gamma.listEntries().containsKey("D"));
    gamma.wipeIndexOfCopiedRoot();
    gamma.startProcess();

    assertEverywhere(Map.of("kept", "kept"));
    assertThat(gamma.isAdopting()).isFalse();
  }

  private void startOfflineRebuild() throws IOException {
    restoreBackup();
    gamma.setIsolated(true);
    gamma.startProcess();
    runFor(4000);
    assertThat(gamma.isAdopting()).as("a rebuild is running").isTrue();
  }

  private void startOfflineRebuildOfCopy() throws IOException {
    startOfflineCopy();
    runFor(4);
    assertThat(gamma.isAdopting()).as("a rebuild is running").isTrue();
  }

  private void startOfflineCopy() throws IOException {
    restoreCopy();
    gamma.setIsolated(true);
    gamma.startProcess();
  }

  private void restoreCopy() throws IOException {
    runFor(SETTLE_SECONDS);
    FileBackup files = new FileBackup(gamma.getDisk());
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    gamma.restartProcess();
    runFor(SETTLE_SECONDS);
    gamma.getNode().restoreStores(state);
    gamma.getDisk().replaceRoot();
    files.restoreFiles(true);
  }

  private void restoreBackup() throws IOException {
    runFor(SETTLE_SECONDS);
    SimulatedDisk.Snapshot backup = gamma.getDisk().takeSnapshot();
    gamma.restartProcess();
    runFor(SETTLE_SECONDS);
    gamma.getNode().crashNode();
    gamma.getDisk().restoreSnapshot(backup);
  }

  private void reconnectGamma() throws IOException {
    runFor(SETTLE_SECONDS);
    gamma.setIsolated(false);
    syncAfterDelay();
  }
}
