package no.flette.testkit.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.simulation.DelayRange;
import no.flette.simulation.WatcherFaults;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code alpha} merges a rename and its reversal before it detects its user's earlier delete. */
class ReversedRenameScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @CsvSource({"plan, false", "plan, true", "plan/child, false", "plan/child, true"})
  void entrySurvivesADeleteThatIsDetectedAfterTheMerge(String path, boolean restartsAfterMerge)
      throws IOException {
    writeAndSync(alpha, path, "plan");
    runFor(5);
    queueReversedRename();
    Duration eventDelay = Duration.ofSeconds(30);
    alpha
        .getDisk()
        .setWatcherFaults(
            new WatcherFaults(DelayRange.of(eventDelay, eventDelay), 0, 0, Integer.MAX_VALUE));
    alpha.getDisk().deleteRecursively("plan");
    publishReversedRename();
    runFor(1);
    alpha.getDisk().setWatcherFaults(WatcherFaults.NONE);
    if (restartsAfterMerge) {
      alpha.restartProcess();
    }
    syncAfterDelay();
    assertEverywhere(Map.of(path, "plan"));

    alpha.getDisk().deleteRecursively("plan");
    assertEverywhere(Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteAfterASyncWaitReplacesTheReversedRename(boolean isStopped) throws IOException {
    writeAndSync(alpha, "plan", "plan");
    runFor(5);
    queueReversedRename();
    publishReversedRename();
    alpha.awaitSynced();
    if (isStopped) {
      runFor(1);
      alpha.getNode().crashNode();
    }
    alpha.getDisk().deleteFile("plan");
    if (isStopped) {
      alpha.startProcess();
    }
    syncAfterDelay();
    assertEverywhere(Map.of());
  }

  private void queueReversedRename() throws IOException {
    setPaused(beta, true);
    beta.getDisk().renamePath("plan", "site");
    runFor(5);
    beta.getDisk().renamePath("site", "plan");
    runFor(5);
  }

  private void publishReversedRename() throws IOException {
    setPaused(beta, false);
    beta.awaitAcknowledged();
  }
}
