package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.MassDelete;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MassDeleteScenarioTest extends BaseHistoryScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoLeavesAnEarlierDeleteAndEndsTheNoticeEverywhere(boolean isOffline) throws IOException {
    Map<String, String> expected = writeSite();
    writeAndSync(alpha, "site/unrelated", "deleted on purpose");
    setPaused(alpha, isOffline);
    alpha.getDisk().deleteRecursively("site/unrelated");
    runFor(10);
    alpha.getDisk().deleteRecursively("site");
    runFor(120);
    setPaused(alpha, false);
    cluster.awaitSynced();
    setPaused(gamma, true);

    MassDelete notice = getNotice(beta);
    assertThat(notice.deleteCount()).isEqualTo(304);
    assertThat(List.of(getNotice(alpha), getNotice(gamma))).containsOnly(notice);
    assertThat(previewUndo(beta).fileCount()).isEqualTo(304);
    undoDelete(beta, Set.of());
    setPaused(gamma, false);

    assertEverywhere(expected);
    runFor(1);
    for (SimulatedDevice device : List.of(alpha, beta, gamma)) {
      assertThat(device.getProgram().getStatus().massDeletes()).isEmpty();
    }
  }

  @Test
  void noticeEndsIfTheFilesSurviveTheSecondRenameOfTheirDirectory() throws IOException {
    writeSite();
    alpha.getDisk().renamePath("site", "draft");
    syncAfterDelay();
    setPaused(beta, true);
    beta.getDisk().renamePath("draft", "final");
    alpha.getDisk().deleteRecursively("draft");
    runFor(10);
    assertThat(getNotice(gamma).deleteCount()).isEqualTo(304);

    setPaused(beta, false);

    syncAfterDelay();
    runFor(1);
    assertThat(gamma.readAllTexts()).hasSize(304);
    assertThat(gamma.getProgram().listMassDeletes()).isEmpty();
  }

  @Test
  void countsDeletesThatShareSegmentsWithNewFiles() throws IOException {
    writeSite();
    setPaused(alpha, true);
    alpha.getDisk().deleteRecursively("site");
    for (int index = 0; index < 204; index++) {
      alpha.writeText("new/empty" + index, "");
    }
    runFor(60);
    setPaused(alpha, false);
    cluster.awaitSynced();

    assertThat(getNotice(beta).deleteCount()).isEqualTo(304);
  }

  @Test
  void undoOmitsTheTreesThatWereNotConfirmed() throws IOException {
    Map<String, String> expected = writeSite();
    alpha.getDisk().deleteRecursively("site");
    cluster.awaitSynced();

    assertThat(previewUndo(beta).trees())
        .containsExactly(
            new HistoryApi.DeletedTree("part0", true, 152),
            new HistoryApi.DeletedTree("part1", true, 152));
    undoDelete(beta, Set.of("part1"));

    expected.keySet().removeIf(path -> path.startsWith("site/part1"));
    assertEverywhere(expected);
    assertThat(beta.listEntries()).doesNotContainKey("site/part1");
    assertThat(previewUndo(gamma).fileCount()).isEqualTo(152);
    runFor(1);
    assertThat(getNotice(gamma).returnedCount()).isEqualTo(152);
  }

  @Test
  void undoRestoresAMovedFileWhoseFirstPathIsUsedAgain() throws IOException {
    writeSite();
    alpha.getDisk().renamePath("site", "archive");
    cluster.awaitSynced();
    Map<String, String> expected = new TreeMap<>(alpha.readAllTexts());
    beta.getDisk().deleteRecursively("archive");
    cluster.awaitSynced();
    writeAndSync(alpha, "site/part0/file0", "next phase");
    writeAndSync(alpha, "site/part0/file0", "edited");
    expected.put("site/part0/file0", "edited");

    undoDelete(alpha, Set.of());

    assertEverywhere(expected);
  }

  @Test
  void undoLeavesTheEarlierDeleteOfOneVersionOfAConflict() throws IOException {
    writeSite();
    createConflict("site/plan");
    beta.getDisk().deleteFile("site/plan");
    syncAfterDelay();
    Map<String, String> expected = beta.readAllTexts();
    assertThat(expected).containsEntry("site/plan", "from alpha");
    beta.getDisk().deleteRecursively("site");
    cluster.awaitSynced();

    undoDelete(beta, Set.of());

    assertEverywhere(expected);
  }

  @Test
  void dismissalSurvivesARestartAndStaysLocal() throws IOException {
    writeSite();
    alpha.getDisk().deleteRecursively("site");
    cluster.awaitSynced();

    getHistory(beta).dismissMassDelete(getNotice(beta).restoreTimeMillis());
    beta.restartProcess();
    cluster.awaitSynced();

    assertThat(beta.getProgram().listMassDeletes()).isEmpty();
    assertThat(gamma.getProgram().listMassDeletes()).hasSize(1);
    gamma.getNode().shiftWallClock(Duration.ofDays(8));
    assertThat(gamma.getProgram().listMassDeletes()).isEmpty();
  }

  private Map<String, String> writeSite() throws IOException {
    for (int index = 0; index < 304; index++) {
      alpha.writeText("site/part" + index % 2 + "/file" + index, "text " + index);
    }
    cluster.awaitSynced();
    return new TreeMap<>(alpha.readAllTexts());
  }

  private static MassDelete getNotice(SimulatedDevice device) {
    assertThat(device.getProgram().listMassDeletes()).hasSize(1);
    return device.getProgram().listMassDeletes().getFirst();
  }

  private static HistoryApi.UndoPreview previewUndo(SimulatedDevice device) throws IOException {
    return device.awaitResult(
        () -> getHistory(device).previewUndo(getNotice(device).restoreTimeMillis()));
  }

  private static void undoDelete(SimulatedDevice device, Set<String> omittedNames)
      throws IOException {
    HistoryApi.RestoreStatus status =
        device.awaitResult(() ->
            getHistory(device)
                .startUndo(getNotice(device).restoreTimeMillis(), omittedNames)
                .awaitCompletion());
    assertThat(status.error()).isNull();
  }
}
