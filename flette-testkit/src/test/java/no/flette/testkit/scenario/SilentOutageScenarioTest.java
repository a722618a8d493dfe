package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rename before a lost link is detected, while a step at one of its paths hangs. */
class SilentOutageScenarioTest extends BaseSpoolScenarioTest {
  private static final Duration OPERATION_INTERVAL = Duration.ofMillis(2100);

  /** One earlier save is being prepared, a second waits for the lane, and 60 are an import. */
  @ParameterizedTest
  @CsvSource({
    "0, Draft, Final, Final/plan.dwg",
    "1, Draft, Final, Final/plan.dwg",
    "60, Draft, Final, Final/plan.dwg",
    "0, Draft/notes.dwg, Draft/final.dwg, Draft/final.dwg",
    "1, Draft/notes.dwg, Draft/final.dwg, Draft/final.dwg"
  })
  void savesAfterTheRenameAreKept(
      int earlierSaveCount, String sourcePath, String targetPath, String savedPath)
      throws IOException {
    writeFiles(alpha, Map.of("Draft/notes.dwg", "notes", "Draft/plan.dwg", "plan"));
    runFor(SETTLE_SECONDS);
    alpha.setIsolated(true);
    List<String> texts = new ArrayList<>(SAVES);
    for (int index = 0; index < earlierSaveCount; index++) {
      texts.add("earlier " + index);
      alpha.writeText((earlierSaveCount > 1 ? "Draft/" : "") + index, texts.getLast());
      cluster.getWorld().runFor(Duration.ofMillis(2));
    }
    texts.add("edited notes");
    alpha.writeText("Draft/notes.dwg", texts.getLast());
    cluster.getWorld().runFor(OPERATION_INTERVAL);

    alpha.getDisk().renamePath(sourcePath, targetPath);
    for (String text : SAVES) {
      cluster.getWorld().runFor(OPERATION_INTERVAL);
      alpha.writeText(savedPath, text);
    }
    runFor(30);
    Map<String, String> expected = alpha.readAllTexts();
    alpha.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(expected);
    assertThat(readHistoryTexts("")).containsAll(texts).containsSubsequence(SAVES);
    assertThat(beta.listConflicts()).isEmpty();
  }
}
