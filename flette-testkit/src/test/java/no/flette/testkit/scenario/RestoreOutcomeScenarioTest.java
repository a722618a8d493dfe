package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.device.history.HistoryApi;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore does what its user has chosen, and other devices report it as a restore. */
class RestoreOutcomeScenarioTest extends BaseHistoryScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void chosenVersionReplacesANewExportButNoRenamedFile(boolean isRenamed) throws IOException {
    writeAndSync(alpha, "plan.pdf", "first");
    HistoryApi.Source first = toSource(listVersions(beta, "plan.pdf").getFirst());
    alpha.getDisk().deleteFile("plan.pdf");
    syncAfterDelay();
    writeAndSync(alpha, isRenamed ? "other.pdf" : "plan.pdf", "second");
    if (isRenamed) {
      runFor(1);
      alpha.getDisk().renamePath("other.pdf", "plan.pdf");
    }
    syncAfterDelay();
    assertThat(restorePath(beta, "plan.pdf", first).skipped()).hasSize(isRenamed ? 1 : 0);
    assertEverywhere(Map.of("plan.pdf", isRenamed ? "second" : "first"));
    assertThat(listVersions(gamma, "plan.pdf"))
        .anyMatch(entry -> entry.size() == "second".length());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryRestoreDuplicatesNoMovedFile(boolean isMissingOnly) throws IOException {
    writeFiles(
        alpha,
        Map.of(
            "A/deleted",
            "deleted",
            "A/edited",
            "first",
            "A/Sub/moved",
            "moved",
            "B/other",
            "other"));
    long timeMillis = markTime().timeMillis();
    alpha.getDisk().deleteFile("A/deleted");
    alpha.getDisk().renamePath("A/edited", "B/edited");
    alpha.getDisk().renamePath("A/Sub", "B/Sub");
    syncAfterDelay();
    writeAndSync(alpha, "B/edited", "second");
    HistoryApi.RestoreStatus status =
        restorePath(beta, "A", new HistoryApi.Time(timeMillis, isMissingOnly, false));
    assertThat(status.restoredCount()).isOne();
    assertThat(status.skipped())
        .hasSize(isMissingOnly ? 0 : 1)
        .allMatch(skip -> skip.reason().contains("B/edited"));
    assertThat(status.warnings()).singleElement().asString().contains("B/Sub");
    assertEverywhere(
        Map.of(
            "A/deleted",
            "deleted",
            "B/edited",
            "second",
            "B/Sub/moved",
            "moved",
            "B/other",
            "other"));
  }

  @Test
  void filesThatARestoreRemovesAreReportedAsSuch() throws IOException {
    writeAndSync(alpha, "Site/plan", "plan");
    long timeMillis = markTime().timeMillis();
    for (int index = 0; index < 120; index++) {
      alpha.writeText("Site/New/" + index + ".locked", "scrambled " + index);
    }
    syncAfterDelay();
    assertThat(
            restorePath(beta, "", new HistoryApi.Time(timeMillis, false, false, true, false))
                .removedCount())
        .isEqualTo(121);
    assertEverywhere(Map.of("Site/plan", "plan"));
    gamma.restartProcess();
    cluster.awaitSynced();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.getProgram().listMassDeletes())
          .singleElement()
          .matches(notice -> notice.isRestore() && notice.deleteCount() == 120);
    }
  }

  /** The daemon is stalled, so the first delete has not settled when the directory goes. */
  @Test
  void directoryDeleteDoesNotTakeTheTimeOfAnEarlierDeleteInIt() throws IOException {
    for (int index = 0; index < 150; index++) {
      alpha.writeText("Photos/" + index, "photo " + index);
    }
    syncAfterDelay();
    alpha.getDisk().deleteFile("Photos/0");
    cluster.getWorld().runFor(Duration.ofMillis(100));
    alpha.getNode().setPaused(true);
    runFor(10);
    alpha.getDisk().deleteRecursively("Photos");
    alpha.getNode().setPaused(false);
    syncAfterDelay();
    HistoryApi.MassDelete notice = beta.getProgram().listMassDeletes().getFirst();
    assertThat(notice.deleteCount()).isEqualTo(149);
    assertThat(
            restorePath(
                    beta, "Photos", new HistoryApi.Time(notice.restoreTimeMillis(), true, false))
                .restoredCount())
        .isEqualTo(150);
  }
}
