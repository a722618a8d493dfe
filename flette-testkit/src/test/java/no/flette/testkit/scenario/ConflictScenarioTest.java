package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;

class ConflictScenarioTest extends BaseScenarioTest {
  @Test
  void authorsKeepTheirOwnVersionUnderTheName() throws IOException {
    createConflict("plan.dwg");
    assertConflictEverywhere("plan.dwg", "from alpha", "from beta");
    assertThat(alpha.readText("plan.dwg")).isEqualTo("from alpha");
    assertThat(beta.readText("plan.dwg")).isEqualTo("from beta");
    assertThat(findPath(alpha, "from beta"))
        .matches("plan\\.conflict-d001-\\d{8}-\\d{6}-\\p{XDigit}{6}\\.dwg");
    assertThat(gamma.getFolderStatus().fileCount()).isOne();
  }

  @Test
  void mergedButNotInstalledVersionIsNotSeen() throws IOException {
    writeAndSync(alpha, "f", "original");
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.CREATE && path.startsWith(".flette/files/")) {
            throw new IOException("Input/output error");
          }
        });
    writeAndSync(alpha, "f", "from alpha");
    writeAndSync(beta, "f", "from beta");
    beta.getNode().setOperationHook(OperationHook.NONE);
    assertConflictEverywhere("f", "from alpha", "from beta");
  }

  @Test
  void queuedEditDoesNotReplaceAVersionThatIsMergedBeforeItsUpload() throws IOException {
    writeAndSync(alpha, "f", "original");
    // With 9 servers, beta reads every version and can publish none.
    List<SimulatedNode> unreachable =
        cluster.getServers().subList(9, SERVER_COUNT).stream()
            .map(SimulatedServer::getNode)
            .toList();
    unreachable.forEach(
        server -> cluster.getWorld().getNetwork().blockLink(beta.getNode(), server));
    waitUntil(() -> beta.getProgram().getStatus().reachableServerCount() == 9);
    beta.writeText("f", "from beta");
    runFor(2);
    alpha.writeText("f", "from alpha");
    waitUntil(() -> containsText(beta, "from alpha"));
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("f", "from alpha"));

    unreachable.forEach(
        server -> cluster.getWorld().getNetwork().unblockLink(beta.getNode(), server));
    assertConflictEverywhere("f", "from alpha", "from beta");
  }

  @Test
  void saveOfTheMainFileReplacesOnlyThatSibling() throws IOException {
    createConflict("f");
    writeAndSync(alpha, "f", "alpha again");
    writeAndSync(beta, "f", "beta again");
    writeAndSync(alpha, "f", "alpha a third time");
    assertConflictEverywhere("f", "alpha a third time", "beta again");
  }

  @Test
  void editOfOneSiblingDoesNotHideTheSameWritersOther() throws IOException {
    createConflict("f");
    SimulatedDevice clone = cluster.cloneDevice(beta);
    cluster.startAll();
    writeAndSync(gamma, "f", "from gamma");
    assertThat(clone.readAllTexts()).hasSize(2);
    String other = containsText(gamma, "from alpha") ? "from alpha" : "from beta";
    writeAndSync(gamma, "f", "gamma again");
    assertConflictEverywhere("f", "gamma again", other);
  }

  @Test
  void resolveKeepsAnyChosenVersion() throws IOException {
    createConflict("f");
    resolveConflict(alpha, "f", findPath(alpha, "from beta"));
    assertEverywhere(Map.of("f", "from beta"));
  }

  @Test
  void resolveSucceedsWhileTheUnchangedFileIsChecked() throws IOException {
    for (int delayMillis = 0; delayMillis < 40; delayMillis++) {
      String path = "f" + delayMillis;
      createConflict(path);
      cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
      resolveConflict(alpha, path, findPath(alpha, "from beta"));
      assertThat(alpha.readAllTexts()).containsEntry(path, "from beta");
      writeAndSync(alpha, path, "done");
    }
  }

  @Test
  void resolveWorksOfflineAndSurvivesARestart() throws IOException {
    createConflict("f");
    setPaused(alpha, true);
    resolveConflict(alpha, "f", findPath(alpha, "from beta"));
    alpha.restartProcess();
    runFor(2);
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("f", "from beta"));
    alpha.writeText("f", "merged");
    setPaused(alpha, false);
    assertEverywhere(Map.of("f", "merged"));
  }

  @Test
  void backupTakenInsideAResolveRestoresTheConflict() throws IOException {
    createConflict("f");
    List<SimulatedNode.Snapshot> backups = new ArrayList<>();
    alpha
        .getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.REPLACE && backups.isEmpty()) {
            backups.add(alpha.getNode().takeSnapshot());
          }
        });
    setPaused(alpha, true);
    resolveConflict(alpha, "f", findPath(alpha, "from beta"));
    alpha.getNode().restoreSnapshot(backups.getFirst());
    alpha.startProcess();
    setPaused(alpha, false);
    assertConflictEverywhere("f", "from alpha", "from beta");
  }

  @Test
  void oppositeResolutionsConflictAgain() throws IOException {
    createConflict("f");
    setPaused(beta, true);
    resolveConflict(alpha, "f", "f");
    resolveConflict(beta, "f", "f");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    assertConflictEverywhere("f", "from alpha", "from beta");
  }

  @Test
  void resolveRefusesAFileThatIsNoVersion() throws IOException {
    createConflict("f");
    assertThatThrownBy(() -> resolveConflict(alpha, "f", "other"))
        .hasMessageContaining("other is not a version of f");
    assertThatThrownBy(() -> resolveConflict(alpha, "other", "other"))
        .hasMessageContaining("no conflict");
  }

  @Test
  void deletingACopyDeletesThatSibling() throws IOException {
    createConflict("f");
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    assertEverywhere(Map.of("f", "from alpha"));
  }

  @Test
  void deletingTheMainFilePromotesTheCopy() throws IOException {
    createConflict("f");
    alpha.getDisk().deleteFile("f");
    assertEverywhere(Map.of("f", "from beta"));
  }

  @Test
  void movingACopyOverTheMainFileResolves() throws IOException {
    createConflict("f");
    alpha.getDisk().renameReplacing(findPath(alpha, "from beta"), "f");
    assertEverywhere(Map.of("f", "from beta"));
  }

  @Test
  void editedCopyBecomesAnOrdinaryFile() throws IOException {
    createConflict("f");
    String copyPath = findPath(alpha, "from beta");
    alpha.writeText(copyPath, "edited copy");
    assertEverywhere(Map.of("f", "from alpha", copyPath, "edited copy"));
  }

  @Test
  void renamedCopyBecomesAnOrdinaryFile() throws IOException {
    createConflict("f");
    alpha.getDisk().renamePath(findPath(alpha, "from beta"), "g");
    assertEverywhere(Map.of("f", "from alpha", "g", "from beta"));
  }

  @Test
  void identicalConcurrentVersionsAreOneFile() throws IOException {
    setPaused(beta, true);
    beta.writeText("f", "same");
    runFor(1);
    alpha.writeText("f", "same");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    assertEverywhere(Map.of("f", "same"));
    gamma.writeText("f", "edited");
    assertEverywhere(Map.of("f", "edited"));
  }
}
