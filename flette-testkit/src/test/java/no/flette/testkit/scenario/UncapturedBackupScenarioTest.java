package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.FileBackup;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of {@code gamma} has a change that was captured and published only afterwards. */
class UncapturedBackupScenarioTest extends BaseSpoolScenarioTest {
  private static final int LONG_RETENTION_SECONDS = 86_400;

  @ParameterizedTest
  @CsvSource({
    "root, 8", "rootWithoutIndex, 8", "home, 8",
    "root, 86400", "rootWithoutIndex, 86400", "home, 86400"
  })
  void renameOfADirectoryRevertsNoLaterOne(String scope, int retentionSeconds) throws IOException {
    restoreAfter("mv first second", "alpha mv second third", scope, retentionSeconds);

    assertEverywhere(Map.of("third/S/plan", "plan", "notes", "notes"));
    assertThat(alpha.listEntries()).containsOnlyKeys("third", "third/S", "third/S/plan", "notes");
  }

  @Test
  @ExpectedFailure(messagePart = "second")
  void renameThatWasUndoneBeyondTheRetentionIsNotRepeated() throws IOException {
    restoreAfter("mv first second", "alpha mv second first", "root", 8);

    assertEverywhere(Map.of("first/S/plan", "plan", "notes", "notes"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"root", "rootWithoutIndex", "home"})
  void newDirectoryDoesNotReturnAfterItsDelete(String scope) throws IOException {
    restoreAfter("mkdir Empty", "alpha rm Empty", scope, LONG_RETENTION_SECONDS);

    assertThat(alpha.listEntries()).doesNotContainKey("Empty");
    assertThat(gamma.listEntries()).doesNotContainKey("Empty");
  }

  private void restoreAfter(String command, String laterCommand, String scope, int retentionSeconds)
      throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(retentionSeconds)),
        FileSystemProfile.LINUX);
    runCommands("alpha write first/S/plan plan && alpha write notes notes");
    runCommand(command);
    FileBackup files = new FileBackup(gamma.getDisk());
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    syncAfterDelay();
    gamma.getNode().crashNode();
    switch (scope) {
      case "rootWithoutIndex" -> gamma.getNode().wipeStores();
      case "home" -> gamma.getNode().restoreStores(state);
      default -> {}
    }
    files.replaceRoot(gamma.getDisk());
    runCommandsWithoutSync(laterCommand);
    runFor(60);
    gamma.startProcess();
    syncAfterDelay();
  }
}
