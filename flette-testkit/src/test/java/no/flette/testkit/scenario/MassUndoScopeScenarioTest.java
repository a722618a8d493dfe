package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.testkit.ExpectedFailure;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code alpha} undoes exactly the mass delete of {@code gamma}, whatever else has happened. */
class MassUndoScopeScenarioTest extends BaseHistoryScenarioTest {
  private static final int SHEET_COUNT = 110;

  /** The columns are the commands, the directory of the sheets, the other files and the skips. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pause; beta write P/S/plan y; rm P/S; resume; beta rm P/S/plan                     | P/S |            | 0
          pause; beta write P/S/plan y; beta rm P/S/plan; write P/S/plan x; resume; rm P/S   | P/S | P/S/plan=x | 0
          beta pause; beta rm P/S/plan; write P/S/plan x; rm P/S; beta resume                | P/S | P/S/plan=x | 0
          beta write P/T/plan y; rm P/S; beta mv P/T P/S                                     | P/S | P/S/plan=y | 1
          rm P/S; beta write P/S/plan y                                                      | P/S | P/S/plan=y | 1
          rm P/S; beta write P/S/plan y; beta rm P/S/plan                                    | P/S | P/S/plan=p | 0
          rm P/S; beta mv P Q                                                                | Q/S | Q/S/plan=p | 0
          rm P/S/plan && rm P/S/sheets; beta mv P/S P/R; beta mv P/R P/T                     | P/T | P/T/plan=p | 0
          """)
  void restoresOrReportsEachDeletedVersion(
      String commands, String directory, @Nullable String otherFile, int skippedCount)
      throws IOException {
    Map<String, String> expected = new TreeMap<>();
    for (int index = 0; index < SHEET_COUNT; index++) {
      alpha.writeText("P/S/sheets/" + index, "sheet " + index);
      expected.put(directory + "/sheets/" + index, "sheet " + index);
    }
    writeAndSync(alpha, "P/S/plan", "p");
    runFor(40);
    runCommands(commands);
    long timeMillis = alpha.getProgram().listMassDeletes().getFirst().restoreTimeMillis();

    RestoreStatus status =
        alpha.awaitResult(
            () -> getHistory(alpha).startUndo(timeMillis, Set.of()).awaitCompletion());

    assertThat(status.error()).isNull();
    assertThat(status.skipped()).hasSize(skippedCount);
    if (otherFile != null) {
      expected.put(otherFile.split("=", -1)[0], otherFile.split("=", -1)[1]);
    }
    assertEverywhere(expected);
    if (!directory.equals("P/S")) {
      restorePath(beta, "P/S", new HistoryApi.Time(timeMillis, true, false));
      assertEverywhere(expected);
    }
  }

  @Test
  @ExpectedFailure(messagePart = "unticked files")
  void undoOmitsAnUntickedDirectoryWhoseNamesWereReused() throws IOException {
    for (int index = 0; index < SHEET_COUNT; index++) {
      alpha.writeText("P/S/" + index, "sheet " + index);
      alpha.writeText("P/R/" + index, "rejected " + index);
    }
    cluster.awaitSynced();
    runCommands("rm P/S && rm P/R; beta mv P Q");
    for (int index = 0; index < SHEET_COUNT; index++) {
      beta.writeText("P/R/" + index, "new " + index);
      cluster.awaitSynced();
    }
    runFor(5);
    runCommands("beta mv P Z");
    long timeMillis = alpha.getProgram().listMassDeletes().getFirst().restoreTimeMillis();

    alpha.awaitResult(() -> getHistory(alpha).startUndo(timeMillis, Set.of("R")).awaitCompletion());

    assertThat(alpha.readAllTexts().entrySet())
        .as("unticked files")
        .noneMatch(file -> file.getKey().startsWith("Q/R/"));
  }

  @ParameterizedTest
  @CsvSource({
    "false, beta mv P Q; beta write P/R/plan other,              1",
    "false, beta mv P Q; beta write P/R/plan other; beta mv P Z, 1",
    "false, beta write P/R/plan other; beta mv P/R P/Z,          1",
    "true,  beta mv P/R P/Z,                                     0",
    "true,  beta write P/R/plan edit; beta mv P Q,               0"
  })
  void previewListsAFileWhosePathANewDirectoryHas(
      boolean isRestored, String commands, int missingCount) throws IOException {
    for (int index = 0; index < SHEET_COUNT; index++) {
      alpha.writeText("P/S/" + index, "sheet " + index);
    }
    writeAndSync(alpha, "P/R/plan", "p");
    HistoryApi.Time time = markTime();
    runCommands("rm P/S && rm P/R");
    if (isRestored) {
      restorePath(beta, "P/R", time);
      syncAfterDelay();
    }
    runCommands(commands);
    long timeMillis = alpha.getProgram().listMassDeletes().getFirst().restoreTimeMillis();

    assertThat(alpha.awaitResult(() -> getHistory(alpha).previewUndo(timeMillis)).fileCount())
        .isEqualTo(SHEET_COUNT + missingCount);
    assertThat(
            alpha.awaitResult(
                () -> getHistory(alpha).startUndo(timeMillis, Set.of()).awaitCompletion()))
        .satisfies(status -> assertThat(status.error()).isNull());
    syncAfterDelay();
    assertThat(beta.readAllTexts()).hasSize(SHEET_COUNT + 1 + missingCount);
  }
}
