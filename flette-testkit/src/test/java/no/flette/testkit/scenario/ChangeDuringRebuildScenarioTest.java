package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.device.journal.RecoveryJournal;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.FileBackup;
import no.flette.testkit.simulator.SimulatedCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    "D, , b.txt=b",
    "D, E, E/a.txt=a b.txt=b",
    "D/a.txt, D/a.bak, D/a.bak=a b.txt=b",
    "b.txt, D/a.txt, D/a.txt=b"
  })
  void offlineChangeVacatesItsSource(String source, @Nullable String target, String expectedFiles)
      throws IOException {
    writeFiles(alpha, Map.of("D/a.txt", "a", "b.txt", "b"));
    startOfflineRebuildOfCopy();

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
    runFor(SETTLE_SECONDS);
    FileBackup files = new FileBackup(gamma.getDisk());
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    gamma.restartProcess();
    runFor(SETTLE_SECONDS);
    gamma.getNode().restoreStores(state);
    gamma.getDisk().replaceRoot();
    files.restoreFiles(true);
    gamma.setIsolated(true);
    gamma.startProcess();
    runFor(4);
    assertThat(gamma.isAdopting()).as("a rebuild is running").isTrue();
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
