package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityScenarioTest extends BaseScenarioTest {
  @Test
  void lostIndexKeepsEditsAndRevivesNothing() throws IOException {
    for (String path : List.of("same", "stale", "d/deleted", "edited")) {
      writeAndSync(alpha, path, path);
    }
    gamma.getNode().wipeStores();
    gamma.writeText("edited", "offline edit");
    alpha.writeText("stale", "updated");
    alpha.getDisk().deleteRecursively("d");
    alpha.awaitAcknowledged();
    gamma.startProcess();
    assertEverywhere(Map.of("same", "same", "stale", "updated", "edited", "offline edit"));
    assertThat(alpha.listEntries()).doesNotContainKey("d");
  }

  @Test
  void lostIndexInstallsNoIntermediateStateOfTheLog() throws IOException {
    startCluster(1, 20, FileSystemProfile.LINUX);
    writeAndSync(alpha, "kept", "kept");
    runOnlyTenServers(0);
    alpha.writeText("deleted", "deleted");
    alpha.awaitAcknowledged();
    waitUntil(() -> containsText(gamma, "deleted"));
    runOnlyTenServers(10);
    alpha.getDisk().deleteRecursively("deleted");
    alpha.awaitAcknowledged();
    waitUntil(() -> !containsText(gamma, "deleted"));

    gamma.wipeIndexOfCopiedRoot();
    runOnlyTenServers(0);
    gamma.startProcess();
    runFor(5);
    assertThat(gamma.readAllTexts()).containsOnlyKeys("kept");
    cluster.getServers().forEach(server -> server.getNode().setPaused(false));
    assertEverywhere(Map.of("kept", "kept"));
  }

  @Test
  void lostIndexInstallsWithoutABarrier() throws IOException {
    startCluster(1, 20, FileSystemProfile.LINUX);
    writeAndSync(alpha, "f", "old");
    gamma.wipeIndexOfCopiedRoot();
    runOnlyTenServers(0);
    alpha.writeText("g", "new");
    alpha.awaitAcknowledged();
    gamma.startProcess();
    waitUntil(() -> containsText(gamma, "new"));
  }

  @Test
  void lostIndexRecognizesConflictCopies() throws IOException {
    createConflict("f");
    gamma.wipeIndexOfCopiedRoot();
    gamma.startProcess();
    assertConflictEverywhere("f", "from alpha", "from beta");
    gamma.wipeIndexOfCopiedRoot();
    resolveConflict(alpha, "f", "f");
    alpha.awaitAcknowledged();
    gamma.startProcess();
    assertEverywhere(Map.of("f", "from alpha"));
  }

  @Test
  void clonesKeepBothEdits() throws IOException {
    writeAndSync(alpha, "f", "original");
    SimulatedDevice clone = cluster.cloneDevice(alpha);
    clone.writeText("f", "from the clone");
    alpha.writeText("f", "from the original");
    alpha.awaitAcknowledged();
    cluster.startAll();
    assertConflictEverywhere("f", "from the clone", "from the original");
  }

  @Test
  void clonesThatPublishTheSameRenameTogetherKeepIt() throws IOException {
    writeAndSync(alpha, "d/a", "first");
    runFor(5);
    beta.setIsolated(true);
    beta.writeText("d/a", "second");
    runFor(5);
    beta.getDisk().renamePath("d", "r");
    runFor(5);
    beta.getNode().crashNode();
    cluster.cloneDevice(beta);
    beta.setIsolated(false);

    cluster.startAll();
    syncAfterDelay();

    assertEverywhere(Map.of("r/a", "second"));
  }

  @Test
  void restoredBackupReusesNoDot() throws IOException {
    writeAndSync(alpha, "f", "first");
    SimulatedNode.Snapshot backup = alpha.getNode().takeSnapshot();
    writeAndSync(alpha, "after", "after the backup");
    alpha.getNode().restoreSnapshot(backup);
    alpha.writeText("restored", "after the restore");
    alpha.startProcess();
    assertEverywhere(
        Map.of("f", "first", "after", "after the backup", "restored", "after the restore"));
  }

  /** The results of tar, which truncates to 1 s, zip, which rounds up to 2 s, and NTFS. */
  @ParameterizedTest
  @ValueSource(
      longs = {1_700_000_000_000_000_000L, 1_700_000_002_000_000_000L, 1_700_000_000_123_456_700L})
  void backupThatRoundsModificationTimesPublishesNothing(long roundedNanos) throws IOException {
    beta.writeText("edited", "original");
    beta.getDisk().writeFile("deleted", createRandomBytes(2 << 20, 1));
    setModifiedTimes(beta, 1_700_000_000_123_456_789L);
    cluster.awaitSynced();
    beta.getNode().crashNode();
    setModifiedTimes(beta, roundedNanos);
    alpha.writeText("edited", "edit");
    alpha.getDisk().deleteFile("deleted");
    alpha.awaitAcknowledged();

    beta.startProcess();

    cluster.awaitSynced();
    assertThat(alpha.listEntries()).containsOnlyKeys("edited");
    assertEverywhere(Map.of("edited", "edit"));
  }

  @Test
  void deleteOfAClonesEditIsNotTakenForTheDeleteOfItsOriginal() throws IOException {
    writeAndSync(alpha, "f", "original");
    SimulatedDevice clone = cluster.cloneDevice(alpha);
    cluster.startAll();
    syncAfterDelay();
    setPaused(clone, true);
    clone.writeText("f", "from the clone");
    runFor(3);
    clone.getDisk().deleteFile("f");
    alpha.getDisk().deleteFile("f");
    runFor(5);

    clone.restartProcess();
    setPaused(clone, false);

    assertEverywhere(Map.of());
  }

  private static void setModifiedTimes(SimulatedDevice device, long modifiedNanos)
      throws IOException {
    for (String path : device.listEntries().keySet()) {
      try (FileHandle file = device.getDisk().openFile(path, OpenMode.READ_WRITE)) {
        file.setAttributes(modifiedNanos, false);
      }
    }
  }

  @Test
  void deletesOfARetiredDeviceHoldAgainstAReturningOne() throws IOException {
    alpha.writeText("d/a", "a");
    writeAndSync(alpha, "d/b", "b");
    setPaused(beta, true);
    gamma.getDisk().deleteRecursively("d");
    gamma.awaitAcknowledged();
    beta.writeText("d/b", "offline edit");
    gamma.getNode().wipeDisks();
    gamma.startProcess();
    setPaused(beta, false);
    assertEverywhere(Map.of("d/b", "offline edit"));
  }

  @Test
  void versionHeardAgainDuringItsDownloadIsNoConflict() throws IOException {
    byte[] content = createRandomBytes(6 << 20, 1);
    alpha.getDisk().writeFile("f", content);
    waitUntil(() -> gamma.getFolderStatus().downloadCount() > 0);
    cluster.getWorld().getNetwork().resetConnections(gamma.getNode(), 1);
    assertEverywhere(alpha.readAllTexts());
  }

  @Test
  void revokedDeviceKeepsItsDeletesAndItsConcurrentEdit() throws IOException {
    alpha.writeText("d/deleted", "deleted");
    writeAndSync(alpha, "f", "original");
    beta.setIsolated(true);
    beta.writeText("f", "offline edit");
    gamma.writeText("f", "edit of the revoked device");
    gamma.getDisk().deleteRecursively("d");
    gamma.awaitAcknowledged();
    gamma.getNode().wipeDisks();
    alpha.awaitResult(() ->
        cluster.changeMembership(alpha, edit -> edit.revokeDevice("d002")).thenApply(_ -> true));
    runFor(200);
    alpha.getNode().wipeDisks();
    alpha.startProcess();
    beta.setIsolated(false);
    cluster.awaitSynced();

    for (SimulatedDevice device : List.of(alpha, beta)) {
      assertThat(device.readAllTexts().values())
          .containsExactlyInAnyOrder("offline edit", "edit of the revoked device");
      assertThat(device.getFolderStatus().conflictCount()).isOne();
      assertThat(device.listEntries()).doesNotContainKey("d");
    }
  }

  private void runOnlyTenServers(int firstIndex) {
    for (int index = 0; index < cluster.getServers().size(); index++) {
      cluster
          .getServers()
          .get(index)
          .getNode()
          .setPaused(index < firstIndex || index >= firstIndex + 10);
    }
  }
}
