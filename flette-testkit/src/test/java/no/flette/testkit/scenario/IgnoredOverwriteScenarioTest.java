package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.simulation.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An ignore rule or a restore that withdraws the target of a queued rename over another file. */
class IgnoredOverwriteScenarioTest extends BaseSpoolScenarioTest {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void overwrittenFileStaysUntilTheRuleEnds(boolean isRuleRemote, boolean isRestarted)
      throws IOException {
    queueOverwrite();
    if (isRestarted) {
      beta.restartProcess();
    }
    (isRuleRemote ? alpha : beta).writeText(".fletteignore", "final\n");
    reconnectBeta();

    assertThat(listVersions(gamma, "final"))
        .extracting(entry -> entry.kind())
        .containsExactly("file");
    assertThat(beta.readText("final")).isEqualTo("new");

    beta.writeText(".fletteignore", "other\n");
    syncAfterDelay();
    assertEverywhere(Map.of(".fletteignore", "other\n", "final", "new"));
  }

  @Test
  void laterDeleteOfTheTargetIsPublished() throws IOException {
    queueOverwrite();
    beta.getDisk().deleteFile("final");
    runFor(SETTLE_SECONDS);
    beta.writeText(".fletteignore", "final\n");
    reconnectBeta();

    beta.writeText(".fletteignore", "other\n");
    syncAfterDelay();
    assertEverywhere(Map.of(".fletteignore", "other\n"));
  }

  @Test
  void overwrittenFileStaysIfARestoreDestroysTheQueuedSave() throws IOException {
    writeFiles(alpha, Map.of("draft", "new", "final", "old"));
    beta.setIsolated(true);
    runFor(60);
    SimulatedDisk.Snapshot backup = beta.getDisk().takeSnapshot();
    beta.getDisk().renameReplacing("draft", "final");
    beta.writeText("final", "edited");
    runFor(SETTLE_SECONDS);
    beta.getNode().crashNode();
    beta.getDisk().restoreSnapshot(backup);
    beta.startProcess();

    reconnectBeta();
    syncAfterDelay();

    assertEverywhere(Map.of("draft", "new", "final", "old"));
  }

  private void queueOverwrite() throws IOException {
    writeFiles(alpha, Map.of("draft", "new", "final", "old"));
    beta.setIsolated(true);
    runFor(60);
    beta.getDisk().renameReplacing("draft", "final");
    runFor(SETTLE_SECONDS);
  }

  private void reconnectBeta() throws IOException {
    runFor(SETTLE_SECONDS);
    beta.setIsolated(false);
    syncAfterDelay();
  }
}
