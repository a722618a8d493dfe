package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.device.journal.RecoveryJournal;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The recovery journal of {@code gamma} under faults. Its replay must never need a rebuild. */
class RecoveryJournalScenarioTest extends BaseSpoolScenarioTest {
  private static final String REPLACEMENT_PATH = RecoveryJournal.PATH + ".new";

  @Test
  void replayNeedsNoServerAndReadsNoFile() throws IOException {
    createConflict("d/plan");
    runFor(SETTLE_SECONDS);
    List<String> openedPaths = new ArrayList<>();
    gamma.getNode().wipeStores();
    gamma.setIsolated(true);
    gamma
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.OPEN && path.startsWith("d/")) {
            openedPaths.add(path);
          }
        });

    gamma.startProcess();
    runFor(1);

    assertThat(gamma.isAdopting()).isFalse();
    assertThat(gamma.getFolderStatus().conflictCount()).isOne();
    assertThat(openedPaths).isEmpty();
  }

  @Test
  void directoryThatIsRenamedAndRewrittenWhileTheIndexIsMissingHasOneName() throws IOException {
    writeFiles(alpha, Map.of("Draft/a", "1", "Draft/b", "2", "Draft/c", "3"));
    runFor(SETTLE_SECONDS);
    gamma.getNode().wipeStores();
    gamma.getDisk().renamePath("Draft", "Final");
    gamma.writeText("Final/a", "4");
    gamma.writeText("Final/b", "5");

    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("Final/a", "4", "Final/b", "5", "Final/c", "3"));
  }

  @Test
  void olderIndexIsReplacedByTheJournal() throws IOException {
    writeFiles(alpha, Map.of("deleted", "1", "kept", "2"));
    runFor(SETTLE_SECONDS);
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    writeAndSync(gamma, "kept", "3");
    gamma.getNode().restoreStores(state);
    gamma.getDisk().deleteFile("deleted");

    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("kept", "3"));
  }

  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void indexLossAtAnyStepOfAnInstallAndASaveLosesNothing(FileSystemProfile profile)
      throws IOException {
    startClusterWithProfile(profile);
    for (int step = 1; step <= 50; step++) {
      writeAndSync(alpha, "deleted", "deleted " + step);
      runFor(SETTLE_SECONDS);
      String text = "save " + step;
      losePowerAtStep(gamma, step);
      alpha.writeText("remote", text);
      gamma.getDisk().runDurably(() -> gamma.writeText("local", text));
      runFor(SETTLE_SECONDS);

      assertReplayFindsDelete(Map.of("remote", text, "local", text));
    }
    assertThat(readHistoryTexts("local")).hasSize(50);
  }

  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void indexLossAtAnyStepOfARecoveryLosesNothing(FileSystemProfile profile) throws IOException {
    startClusterWithProfile(profile);
    for (int step = 1; step <= 40; step++) {
      writeFiles(alpha, Map.of("deleted", "deleted " + step, "kept", "kept"));
      runFor(SETTLE_SECONDS);
      gamma.getNode().wipeStores();
      gamma.startProcess();
      losePowerAtStep(gamma, step);
      runFor(SETTLE_SECONDS);

      assertReplayFindsDelete(Map.of("kept", "kept"));
    }
  }

  @Test
  void indexLossAtAnyStepOfACompactionLosesNothing() throws IOException {
    for (int step = 1; step <= 30; step++) {
      writeAndSync(alpha, "deleted", "deleted " + step);
      int faultStep = step;
      gamma
          .getNode()
          .setOperationHook((_, _, path) -> {
            if (path.equals(REPLACEMENT_PATH)) {
              losePowerAtStep(gamma, faultStep);
            }
          });
      for (int saveCount = 0; gamma.isRunning(); saveCount++) {
        assertThat(saveCount).as("saves without a compaction").isLessThan(1000);
        alpha.writeText("plan", "save " + step + "-" + saveCount);
        cluster.getWorld().runFor(Duration.ofMillis(30));
      }

      assertReplayFindsDelete(Map.of("plan", alpha.readText("plan")));
    }
  }

  @Test
  void sizeIsBoundedByTheState() throws IOException {
    for (int saveCount = 0; saveCount < 500; saveCount++) {
      gamma.writeText("plan", "save " + saveCount);
      runFor(1);
      assertThat(gamma.getDisk().readFile(RecoveryJournal.PATH).length).isLessThan(300 << 10);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "truncated", "full disk"})
  void journalIsRewrittenAfterAWriteError(String fault) throws IOException {
    writeAndSync(alpha, "deleted", "deleted");
    switch (fault) {
      case "deleted" -> gamma.getDisk().deleteFile(RecoveryJournal.PATH);
      case "truncated" -> gamma.getDisk().writeFile(RecoveryJournal.PATH, new byte[10]);
      default -> gamma.getDisk().setUsableBytes(0);
    }
    alpha.writeText("plan", "plan");
    runFor(SETTLE_SECONDS);
    gamma.getDisk().setUsableBytes(1L << 40);
    syncAfterDelay();

    assertReplayFindsDelete(Map.of("plan", "plan"));
  }

  /**
   * The prefix before the damage has the file, whose absence would be a delete of its successor.
   */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01, 0.3, 0.6})
  void damagedJournalIsNotReplayed(double relativeOffset) throws IOException {
    saveTexts(alpha, "plan", SAVES);
    gamma.getNode().wipeStores();
    byte[] journal = gamma.getDisk().readFile(RecoveryJournal.PATH);
    journal[(int) (relativeOffset * journal.length)] ^= 1;
    gamma.getDisk().writeFile(RecoveryJournal.PATH, journal);
    gamma.getDisk().deleteFile("plan");

    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("plan", SAVES.getLast()));
  }

  @Test
  void copiedJournalIsNotReplayed() throws IOException {
    writeFiles(alpha, Map.of("omitted", "1", "kept", "2"));
    runFor(SETTLE_SECONDS);
    gamma.wipeIndexOfCopiedRoot();
    gamma.getDisk().deleteFile("omitted");

    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("omitted", "1", "kept", "2"));
  }

  @Test
  void snapshotOfAStoreWithLostRowsLeadsToARebuild() throws IOException {
    restartWithSelection(gamma, List.of(), List.of("d"));
    writeFiles(alpha, Map.of("d/lost", "1", "d/kept", "2"));
    runFor(SETTLE_SECONDS);
    gamma.getNode().loseStoreRows("lost");
    gamma.getDisk().deleteFile(RecoveryJournal.PATH);
    gamma.restartProcess();
    runFor(SETTLE_SECONDS);

    gamma.getNode().damageStores();
    restartWithSelection(gamma, List.of(), List.of());

    assertEverywhere(Map.of("d/lost", "1", "d/kept", "2"));
  }

  private void startClusterWithProfile(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    gamma = beta;
  }

  /** A rebuild would download the file again. */
  private void assertReplayFindsDelete(Map<String, String> expected) throws IOException {
    gamma.getNode().setOperationHook(OperationHook.NONE);
    gamma.getNode().wipeStores();
    gamma.getDisk().runDurably(() -> gamma.getDisk().deleteFile("deleted"));
    gamma.startProcess();
    runFor(SETTLE_SECONDS);
    assertEverywhere(expected);
  }
}
