package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.device.history.HistoryApi;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores to a time between an offline change of {@code beta} and its publication. */
class BackdatedChangeScenarioTest extends BaseHistoryScenarioTest {
  @BeforeEach
  void writeDraft() throws IOException {
    writeFiles(alpha, Map.of("draft/plan", "initial", "draft/notes", "notes"));
    runFor(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineChangeHidesNoVersionThatItHadNotSeen(boolean isDelete) throws IOException {
    setPaused(beta, true);
    if (isDelete) {
      beta.getDisk().deleteFile("draft/plan");
    } else {
      beta.writeText("draft/plan", "offline");
    }
    runFor(5);
    alpha.writeText("draft/plan", "approved");
    long timeMillis = markOfflineMillis();
    alpha.writeText("draft/plan", "corrupt");
    resumeBeta();

    restorePath(alpha, "draft", new HistoryApi.Time(timeMillis, false, false, true, false));

    assertThat(alpha.readAllTexts())
        .containsEntry("draft/plan", "approved")
        .doesNotContainValue("initial");
  }

  @ParameterizedTest
  @CsvSource({"draft, plan, final", "review, plan, final", "draft, plan, ''", "draft, new, final"})
  void offlineSaveIsInItsDirectoryBeforeALaterRename(String directory, String name, String root)
      throws IOException {
    if (!directory.equals("draft")) {
      alpha.getDisk().renamePath("draft", directory);
      syncAfterDelay();
    }
    setPaused(beta, true);
    beta.writeText(directory + "/" + name, "offline");
    long timeMillis = markOfflineMillis();
    alpha.getDisk().renamePath(directory, "final");
    resumeBeta();
    writeAndSync(alpha, "final/" + name, "corrupt");

    HistoryApi.Time time = new HistoryApi.Time(timeMillis, false, false);
    restoreToOutput(alpha, root, time, "tree");
    restorePath(alpha, root, time);

    assertThat(alpha.readAllTexts()).containsEntry("final/" + name, "offline");
    String outputPath = "tree/" + (root.isEmpty() ? directory + "/" : "") + name;
    assertThat(alpha.getNode().getDisk(OUTPUT_DISK).readFile(outputPath))
        .asString()
        .isEqualTo("offline");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAFileThatFollowedARenameLater(boolean isDirectoryRenamedOffline) throws IOException {
    setPaused(beta, true);
    if (isDirectoryRenamedOffline) {
      beta.getDisk().renamePath("draft", "final");
      runFor(5);
      alpha.writeText("draft/new", "initial");
    } else {
      beta.getDisk().renamePath("draft/plan", "draft/new");
    }
    long timeMillis = markOfflineMillis();
    if (!isDirectoryRenamedOffline) {
      alpha.getDisk().renamePath("draft", "final");
    }
    resumeBeta();
    Map<String, String> expected = alpha.readAllTexts();
    writeAndSync(alpha, "final/new", "corrupt");

    restorePath(alpha, "final", new HistoryApi.Time(timeMillis, false, false));

    assertEverywhere(expected);
  }

  private long markOfflineMillis() {
    runFor(5);
    long timeMillis = alpha.getEnvironment().clock().getWallMillis();
    runFor(5);
    return timeMillis;
  }

  private void resumeBeta() throws IOException {
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    syncAfterDelay();
  }
}
