package no.flette.testkit.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.device.history.HistoryApi;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Beta restores and undoes files that it has not fetched. */
class OnDemandRestoreScenarioTest extends BaseOnDemandScenarioTest {
  private long timeMillis;

  @BeforeEach
  void writeAbsentFile() throws IOException {
    restartWithCache(1_000_000_000);
    writeAndSync(alpha, "d/a.dwg", "a");
    timeMillis = markTime().timeMillis();
  }

  @Test
  void restoreRemovesAnAbsentBackupOfAFileThatItFetches() throws IOException {
    runCommands("write d/save.tmp x && mv d/a.dwg d/a.bak && mv d/save.tmp d/a.dwg");

    assertThat(
            restorePath(beta, "d", new HistoryApi.Time(timeMillis, false, false, true, false))
                .skipped())
        .isEmpty();

    syncAfterDelay();
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("d/a.dwg", "a"));
  }

  @ParameterizedTest
  @CsvSource({"false, x", "false, y", "true, x", "true, y"})
  void formerConflictGetsBothVersionsBack(boolean isUndo, String rejectedText) throws IOException {
    runCommands("pause; alpha write d/a.dwg y; write d/a.dwg x; resume");
    HistoryApi.Time time = markTime();
    runCommands("reject " + rejectedText);

    assertThat(
            isUndo
                ? undoGamma(beta, time.timeMillis(), false).counts().skipped()
                : restorePath(beta, "d", time).skippedCount())
        .isZero();

    syncAfterDelay();
    assertThat(alpha.readAllTexts().values()).containsExactlyInAnyOrder("x", "y");
  }

  @Test
  void dryRunListsNoAbsentConflictThatIsUnchanged() throws IOException {
    runCommands("pause; alpha write d/a.dwg y; write d/a.dwg x; resume");
    HistoryApi.Time time = new HistoryApi.Time(markTime().timeMillis(), false, false, false, true);

    assertThat(restorePath(beta, "d", time).planned()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void reportsANameThatAnAbsentFileHasTaken(boolean isMissingOnly, boolean isDryRun)
      throws IOException {
    runCommands("rm d/a.dwg; write d/b.dwg b; mv d/b.dwg d/a.dwg");
    HistoryApi.Time time = new HistoryApi.Time(timeMillis, isMissingOnly, false, false, isDryRun);

    assertThat(restorePath(beta, "d", time).skipped())
        .extracting(HistoryApi.SkippedPath::path)
        .containsExactly("d/a.dwg");
  }

  @Test
  void undoLeavesASaveThatArrivesDuringItsDownload() throws IOException {
    setPaused(gamma, true);
    alpha.getDisk().writeFile("d/a.dwg", createRandomBytes(20_000_000, 1));
    runCommands("write d/a.dwg damaged; resume");
    HistoryApi.Undo undo =
        beta.awaitResult(() ->
            completedFuture(
                getHistory(beta).startDeviceUndo(gamma.getDeviceName(), timeMillis, false)));
    waitUntil(() -> beta.listEntries().containsKey("d"));
    gamma.writeText("d/a.dwg", "repaired");

    beta.awaitResult(undo::awaitCompletion);

    syncAfterDelay();
    assertThat(gamma.readAllTexts().values().stream().map(String::length))
        .hasSize(2)
        .contains("repaired".length());
  }
}
