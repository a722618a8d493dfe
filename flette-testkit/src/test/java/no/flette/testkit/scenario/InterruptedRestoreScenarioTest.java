package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.device.history.HistoryApi;
import no.flette.simulation.OperationHook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore or undo that loses power leaves each moved file in the working copies. */
class InterruptedRestoreScenarioTest extends BaseHistoryScenarioTest {
  private static final Map<String, String> FILES = Map.of("A/a.dwg", "a", "A/b.pdf", "b");
  private static final int STEP_INTERVAL = Integer.getInteger("interrupted.stepInterval", 7);

  @ParameterizedTest
  @CsvSource({
    "false, mv A/a.dwg A/t.dwg; mv A/b.pdf A/a.dwg; mv A/t.dwg A/b.pdf",
    "false, mv A/a.dwg t.dwg; write A/a.dwg/n.dwg new; mv t.dwg A/a.dwg/t.dwg",
    "false, mv A Z; write A/a.dwg new",
    "true, mv A/a.dwg A/t.dwg; mv A/b.pdf A/a.dwg; mv A/t.dwg A/b.pdf"
  })
  void movedFilesSurviveAPowerLossAtAnyStep(boolean isUndo, String commands) throws IOException {
    boolean isInterrupted = true;
    for (int step = 1; isInterrupted; step += STEP_INTERVAL) {
      startDefaultCluster();
      writeFiles(alpha, FILES);
      long timeMillis = markTime().timeMillis();
      runCommands(commands);

      CompletableFuture<?> run = startRun(isUndo, timeMillis);
      losePowerAtStep(alpha, step);
      waitUntil(() -> run.isDone() || !alpha.isRunning());
      alpha.getNode().setOperationHook(OperationHook.NONE);
      isInterrupted = !alpha.isRunning();
      if (isInterrupted) {
        alpha.startProcess();
      }
      syncAfterDelay();

      assertThat(beta.readAllTexts().values())
          .as("texts after a power loss at step %d", step)
          .containsAll(FILES.values());
      CompletableFuture<?> repetition = startRun(isUndo, timeMillis);
      waitUntil(repetition::isDone);
      cluster.awaitSynced();
      Map<String, String> texts = beta.readAllTexts();
      texts.remove(".fletteignore");
      assertThat(texts).as("step %d, %s", step, repetition.resultNow()).isEqualTo(FILES);
    }
  }

  @Test
  void undoWithIgnoredCopiesSurvivesAPowerLoss() throws IOException {
    movedFilesSurviveAPowerLossAtAnyStep(
        true,
        "beta write .fletteignore undo-*; mv A/a.dwg A/t.dwg; mv A/b.pdf A/a.dwg; mv A/t.dwg A/b.pdf");
  }

  @Test
  void undoOfARecreatedDirectoryWithAnIgnoredRootSurvivesAPowerLoss() throws IOException {
    movedFilesSurviveAPowerLossAtAnyStep(
        true, "beta write .fletteignore /*\n!/A/; rm A; write A/a.dwg b && write A/b.pdf a");
  }

  private CompletableFuture<?> startRun(boolean isUndo, long timeMillis) throws IOException {
    HistoryApi.Source time = new HistoryApi.Time(timeMillis, false, false, true, false);
    return isUndo
        ? startGammaUndo(alpha, timeMillis).awaitCompletion()
        : startRestore(alpha, "", time).awaitCompletion();
  }
}
