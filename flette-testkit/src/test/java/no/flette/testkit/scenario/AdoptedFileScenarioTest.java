package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.WatcherFaults;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that an adoption has hashed changes before or after it is matched. */
class AdoptedFileScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void powerLossAfterAdoptingAnUnsyncedCopyChangesNothing(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    gamma.getNode().wipeDisks();
    writeAndSync(alpha, "d/file", "text");
    gamma.writeText("d/file", "text");
    gamma.startProcess();
    gamma.awaitSynced();

    gamma.getNode().losePower();
    gamma.startProcess();

    assertEverywhere(Map.of("d/file", "text"));
  }

  @Test
  void deleteOfAnUnmatchedFileSparesALaterVersionWithTheSameBytes() throws IOException {
    gamma.getNode().wipeDisks();
    gamma.writeText("file", "text");
    gamma.setIsolated(true);
    gamma.startProcess();
    runFor(5);
    gamma.getDisk().deleteFile("file");
    runFor(5);
    alpha.writeText("file", "text");
    alpha.awaitAcknowledged();

    gamma.setIsolated(false);

    assertEverywhere(Map.of("file", "text"));
  }

  @Test
  void undetectedDeleteSparesALaterVersionWithTheSameBytes() throws IOException {
    gamma.getNode().wipeDisks();
    gamma.writeText("file", "text");
    gamma.getDisk().createDirectory("empty");
    hashWithoutEvents();
    gamma.getDisk().deleteFile("file");
    gamma.getDisk().deleteDirectory("empty");
    alpha.writeText("file", "text");
    alpha.getDisk().createDirectory("empty");

    finishAdoptionAndRescan();

    assertEverywhere(Map.of("file", "text"));
    assertThat(gamma.listEntries()).containsKey("empty");
  }

  @Test
  void undetectedEditConflictsWithALaterVersionOfTheOldBytes() throws IOException {
    gamma.getNode().wipeDisks();
    gamma.writeText("file", "text");
    hashWithoutEvents();
    gamma.writeText("file", "edit");
    alpha.writeText("file", "text");

    finishAdoptionAndRescan();

    assertConflictEverywhere("file", "text", "edit");
  }

  @Test
  void changesBeforeTheMatchReplaceTheVersionsThatWereShown() throws IOException {
    alpha.writeText("deleted", "text");
    writeAndSync(alpha, "edited", "text");
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    hashWithoutEvents();
    gamma.getDisk().deleteFile("deleted");
    gamma.writeText("edited", "edit");

    finishAdoptionAndRescan();

    assertEverywhere(Map.of("edited", "edit"));
  }

  @Test
  void staleFileThatIsUnreadableAtItsMatchIsMatchedLater() throws IOException {
    gamma.getNode().wipeDisks();
    gamma.writeText("d/file", "stale");
    alpha.writeText("d/file", "stale");
    alpha.awaitAcknowledged();
    alpha.writeText("d/file", "current");
    hashWithoutEvents();
    gamma.getDisk().makeUnreadable("d");

    gamma.setIsolated(false);
    waitUntil(() -> !gamma.isAdopting());
    gamma.getDisk().makeAllReadable();

    assertEverywhere(Map.of("d/file", "current"));
  }

  /** Lets {@code gamma} hash its files while it is isolated, and drops its later watch events. */
  private void hashWithoutEvents() throws IOException {
    gamma.setIsolated(true);
    gamma.startProcess();
    runFor(5);
    gamma
        .getDisk()
        .setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 1, Integer.MAX_VALUE));
  }

  private void finishAdoptionAndRescan() throws IOException {
    alpha.awaitAcknowledged();
    gamma.setIsolated(false);
    waitUntil(() -> !gamma.isAdopting());
    runFor(1);
    gamma.getDisk().setWatcherFaults(WatcherFaults.NONE);
    gamma.restartProcess();
  }
}
