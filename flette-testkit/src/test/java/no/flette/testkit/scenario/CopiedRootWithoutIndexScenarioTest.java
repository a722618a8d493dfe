package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The working copy of {@code gamma} moves to another disk without its index, which is rebuilt. */
class CopiedRootWithoutIndexScenarioTest extends BaseScenarioTest {
  @Test
  void editBeforeTheFirstStartReplacesItsPredecessor() throws IOException {
    writeAndSync(alpha, "plan", "first");
    runFor(5);
    gamma.copyRootWithoutIndex();
    runFor(5);
    gamma.writeText("plan", "edit");
    runFor(5);

    gamma.startProcess();

    assertEverywhere(Map.of("plan", "edit"));
  }

  @Test
  void fileThatIsPutBackAfterItsQueuedDeleteSurvives() throws IOException {
    writeFiles(alpha, Map.of("plan", "plan", "notes", "notes"));
    runFor(5);
    setPaused(gamma, true);
    gamma.getDisk().deleteFile("plan");
    runFor(5);
    gamma.copyRootWithoutIndex();
    runFor(5);
    gamma.writeText("plan", "plan");
    runFor(5);

    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(Map.of("plan", "plan", "notes", "notes"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void installedFileDoesNotReturnAfterItsDeleteIsCollected(int delaySeconds) throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "kept", "kept");
    runFor(5);
    alpha.writeText("plan", "first");
    waitUntil(() -> containsText(gamma, "first"));
    runFor(delaySeconds);
    gamma.copyRootWithoutIndex();
    alpha.getDisk().deleteFile("plan");
    runFor(120);

    gamma.startProcess();
    runFor(60);

    assertThat(alpha.readAllTexts()).as("files of a colleague").containsOnlyKeys("kept");
  }

  @Test
  @ExpectedFailure(messagePart = "plan.dwg")
  void renameThatAnInvalidRuleHoldsHasOneName() throws IOException {
    writeFiles(alpha, Map.of("plan.dwg", "plan"));
    writeAndSync(alpha, ".fletteignore", "*.bak, *.skb\n");
    runFor(5);
    gamma.getDisk().renamePath("plan.dwg", "plan.dxf");
    runFor(10);
    gamma.copyRootWithoutIndex();
    gamma.startProcess();
    runFor(60);

    alpha.writeText(".fletteignore", "# none\n");
    runFor(10);

    assertEverywhere(Map.of("plan.dxf", "plan", ".fletteignore", "# none\n"));
  }
}
