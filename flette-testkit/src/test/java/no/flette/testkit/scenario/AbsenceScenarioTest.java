package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.device.work.BlockedPath;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Something that a device cannot see is not deleted (I7). */
class AbsenceScenarioTest extends BaseScenarioTest {
  private static final Map<String, String> FILES = Map.of("d/a", "a", "d/e/b", "b");

  @BeforeEach
  void createFiles() throws IOException {
    alpha.writeText("d/a", "a");
    writeAndSync(alpha, "d/e/b", "b");
  }

  @Test
  void missingRootAtStartPausesTheFolder() throws IOException {
    Runnable reattach = alpha.getDisk().detachRoot();
    alpha.restartProcess();
    runFor(30);
    assertThat(alpha.getFolderStatus().problems())
        .anyMatch(problem -> problem.contains("root marker"));
    assertThat(alpha.getDisk().listRecursively()).isEmpty();
    reattach.run();
    assertEverywhere(FILES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "d", "d/e"})
  void rootThatVanishesDuringAScanDeletesNothing(String directory) throws IOException {
    List<Runnable> reattach = new ArrayList<>();
    alpha.getNode().crashNode();
    alpha
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.LIST && path.equals(directory) && reattach.isEmpty()) {
            reattach.add(alpha.getDisk().detachRoot());
          }
        });
    alpha.startProcess();
    runFor(30);
    assertThat(beta.readAllTexts()).isEqualTo(FILES);
    reattach.getFirst().run();
    alpha.writeText("d/e/b", "changed");
    assertEverywhere(Map.of("d/a", "a", "d/e/b", "changed"));
  }

  @Test
  void mountOverADirectoryDeletesNothing() throws IOException {
    alpha.getDisk().setMountPoint("d/e", true);
    alpha.getDisk().renamePath("d/e/b", "hidden.tmp");
    alpha.restartProcess();
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).isEqualTo(FILES);
    assertThat(alpha.getFolderStatus().blocked())
        .extracting(BlockedPath::path)
        .containsExactly("d/e");

    alpha.getDisk().renamePath("hidden.tmp", "d/e/b");
    alpha.getDisk().setMountPoint("d/e", false);
    alpha.writeText("d/e/b", "changed");
    waitUntil(() -> containsText(beta, "changed"));
    assertEverywhere(Map.of("d/a", "a", "d/e/b", "changed"));
  }

  @Test
  void unreadableDirectoryDeletesNothingAndResumes() throws IOException {
    alpha.getNode().crashNode();
    alpha.writeText("d/e/b", "changed");
    alpha.getDisk().makeUnreadable("d");
    alpha.startProcess();
    assertWaitsFail("d");
    assertThat(beta.readAllTexts()).isEqualTo(FILES);
    assertThat(alpha.getFolderStatus().blockedCount()).isOne();
    alpha.getDisk().makeAllReadable();
    assertEverywhere(Map.of("d/a", "a", "d/e/b", "changed"));
  }

  @Test
  void unreadableFileIsKeptElsewhereAndRetried() throws IOException {
    alpha.writeText("d/a", "changed");
    alpha.getDisk().makeUnreadable("d/a");
    assertWaitsFail("d/a");
    assertThat(beta.readAllTexts()).isEqualTo(FILES);
    assertThat(alpha.getFolderStatus().blockedCount()).isOne();
    alpha.getDisk().makeAllReadable();
    assertEverywhere(Map.of("d/a", "changed", "d/e/b", "b"));
  }

  @Test
  void ignoredUnreadableDirectoryFailsNoWait() throws IOException {
    alpha.getDisk().makeUnreadable("d");
    assertWaitsFail("d");
    alpha.writeText(".fletteignore", "d/\n");
    alpha.awaitAcknowledged();
    beta.awaitSynced();
    assertThat(beta.readAllTexts()).containsKeys(".fletteignore", "d/a");
  }

  private void assertWaitsFail(String unreadablePath) throws IOException {
    assertThatThrownBy(alpha::awaitAcknowledged).hasMessageContaining("'" + unreadablePath + "'");
    assertThatThrownBy(alpha::awaitSynced).hasMessageContaining("'" + unreadablePath + "'");
    beta.awaitSynced();
  }

  @Test
  void emptyServersDeleteNothing() throws IOException {
    for (SimulatedServer server : cluster.getServers()) {
      server.getNode().wipeDisks();
      server.startProcess();
    }
    beta.restartProcess();
    runFor(120);
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts()).isEqualTo(FILES);
    }
  }

  @Test
  void rootRestoredWithoutItsIndexRevertsNothing() throws IOException {
    SimulatedDisk.Snapshot backup = alpha.getDisk().takeSnapshot();
    alpha.restartProcess();
    beta.writeText("new", "new");
    writeAndSync(beta, "d/a", "changed");
    alpha.getNode().crashNode();
    alpha.getDisk().restoreSnapshot(backup);
    alpha.startProcess();
    assertEverywhere(Map.of("d/a", "changed", "d/e/b", "b", "new", "new"));
  }

  @Test
  void rolledBackServersDeleteAndRevertNothing() throws IOException {
    List<SimulatedNode.Snapshot> backups =
        cluster.getServers().stream().map(server -> server.getNode().takeSnapshot()).toList();
    alpha.writeText("new", "new");
    writeAndSync(alpha, "d/a", "changed");
    for (int number = 0; number < backups.size(); number++) {
      cluster.getServer(number).getNode().restoreSnapshot(backups.get(number));
    }
    cluster.startServers();
    beta.restartProcess();
    runFor(120);
    assertEverywhere(Map.of("d/a", "changed", "d/e/b", "b", "new", "new"));
  }
}
