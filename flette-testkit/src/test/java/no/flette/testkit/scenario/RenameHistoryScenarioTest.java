package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.HistoryEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history, restores and mass-delete notices follow renames. */
class RenameHistoryScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void historyOfAFileIncludesItsFormerPaths() throws IOException {
    writeAndSync(alpha, "a/plan", "v1");
    renameAndSync("a", "b");
    writeAndSync(beta, "b/plan", "v2");
    renameAndSync("b/plan", "site");
    writeAndSync(beta, "a/plan", "unrelated");
    beta.getDisk().deleteFile("site");
    cluster.awaitSynced();

    List<HistoryEntry> versions = listVersions(gamma, "site");
    assertThat(versions)
        .extracting(entry -> entry.kind() + " " + entry.path())
        .containsExactly("delete site", "move site", "file b/plan", "move b/plan", "file a/plan");
    restorePath(gamma, "site", toSource(versions.getLast()));
    assertEverywhere(Map.of("site", "v1", "a/plan", "unrelated"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "final"})
  void restoreToATimeBeforeARenameWritesNoDuplicate(String root) throws IOException {
    for (String name : List.of("edited", "deleted-before", "deleted-after", "sub/renamed")) {
      alpha.writeText("draft/" + name, name);
    }
    HistoryApi.Time time = markTime();
    alpha.getDisk().deleteFile("draft/deleted-before");
    cluster.awaitSynced();
    renameAndSync("draft", "final");
    alpha.getDisk().deleteFile("final/deleted-after");
    alpha.writeText("final/edited", "later");
    renameAndSync("final/sub/renamed", "final/top");

    assertThat(restorePath(gamma, root, time).restoredCount()).isEqualTo(3);
    assertEverywhere(
        Map.of(
            "final/edited",
            "edited",
            "final/deleted-before",
            "deleted-before",
            "final/deleted-after",
            "deleted-after",
            "final/top",
            "sub/renamed"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"draft", "final"})
  void outputHasTheFormerNames(String root) throws IOException {
    alpha.writeText("draft/a", "text");
    HistoryApi.Time time = markTime();
    renameAndSync("draft", "final");
    renameAndSync("final/a", "final/b");

    restoreToOutput(gamma, root, time, "out");
    assertThat(gamma.getNode().getDisk(OUTPUT_DISK).listNames("out")).containsExactly("a");
  }

  @Test
  void renameOfManyDirectoriesIsNoMassDelete() throws IOException {
    for (int index = 0; index < 120; index++) {
      alpha.writeText("draft/" + index + "/f", "text");
    }
    cluster.awaitSynced();
    renameAndSync("draft", "final");
    assertThat(beta.getProgram().listMassDeletes()).isEmpty();

    alpha.getDisk().deleteRecursively("final");
    cluster.awaitSynced();
    assertThat(beta.getProgram().listMassDeletes())
        .extracting(notice -> notice.directory() + " " + notice.deleteCount())
        .containsExactly("final 120");
  }

  private void renameAndSync(String source, String target) throws IOException {
    alpha.getDisk().renamePath(source, target);
    cluster.awaitSynced();
  }
}
