package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.device.filter.PathWarning;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the default rules or a symbolic link leave unsynced is named by the status. */
class DefaultRuleScenarioTest extends BaseScenarioTest {
  private static final String APPLE_DOUBLE_CONTENT = "\0\5\26\7 attributes";

  @ParameterizedTest
  @ValueSource(strings = {"2027.SB-Tinghus", "bracket.part"})
  void renameToANameThatResemblesARuleIsSynced(String name) throws IOException {
    alpha.writeText("old/plan", "plan");
    writeAndSync(alpha, "d/old", "file");
    alpha.getDisk().renamePath("old", name);
    alpha.getDisk().renamePath("d/old", "d/" + name);
    assertEverywhere(Map.of(name + "/plan", "plan", "d/" + name, "file"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bracket.v2.part", "~$ budget.xlsx", "._x", "ma\u030al.tmp", "a.dwl"})
  void documentThatMatchesARuleIsListedKeptAndSyncedOnceNegated(String name) throws IOException {
    String path = "d/" + name;
    writeAndSync(alpha, path, "document");
    assertThat(listWarnedPaths(alpha)).containsExactly(path);
    alpha.restartProcess();
    beta.getDisk().deleteRecursively("d");
    cluster.awaitSynced();
    assertThat(listWarnedPaths(alpha)).containsExactly(path);

    writeAndSync(alpha, ".fletteignore", "!" + name);
    assertThat(beta.readAllTexts()).containsValue("document");
    assertThat(listWarnedPaths(alpha)).isEmpty();
  }

  @Test
  void documentNamedLikeTheLockOfAnotherIsListed() throws IOException {
    alpha.writeText("budget.xlsx", "budget");
    writeAndSync(alpha, "~$budget.xlsx", "x".repeat(8000));
    assertThat(listWarnedPaths(alpha)).containsExactly("~$budget.xlsx");
  }

  @Test
  void removedNegationDeletesNothingAndKeepsTheBase() throws IOException {
    alpha.writeText(".fletteignore", "!*.tmp\n!.Trash-1000/");
    alpha.writeText(".Trash-1000/b", "b");
    writeAndSync(alpha, "a.tmp", "first");
    writeAndSync(alpha, ".fletteignore", "");
    alpha.getDisk().deleteRecursively(".Trash-1000");
    writeAndSync(alpha, "a.tmp", "second");
    assertThat(beta.readText("a.tmp")).isEqualTo("first");
    writeAndSync(alpha, ".fletteignore", "!*");
    assertEverywhere(Map.of(".fletteignore", "!*", "a.tmp", "second", ".Trash-1000/b", "b"));
  }

  @Test
  void realSideFilesAndExplicitlyIgnoredFilesAreNotListed() throws IOException {
    alpha.writeText(".fletteignore", "*.tmp\ncache/");
    for (String path : List.of("plan.dwg", "plan.dwl", "a.tmp", "cache/a.sv$", "d/.DS_Store")) {
      alpha.writeText(path, "content");
    }
    writeAndSync(alpha, "d/._plan.dwg", APPLE_DOUBLE_CONTENT);
    assertThat(listWarnedPaths(alpha)).isEmpty();
    beta.getDisk().deleteRecursively("d");
    cluster.awaitSynced();
    assertThat(alpha.listEntries()).doesNotContainKey("d");
  }

  @ParameterizedTest
  @CsvSource({"d/e/a.tmp, d/e/a.tmp", "d/e/a.dwl, d/e/a.dwl", "d/e/a.tmp, d"})
  void warningEndsWithItsFile(String path, String deletedPath) throws IOException {
    writeAndSync(alpha, "d/e/other", "other");
    writeAndSync(alpha, path, "content");
    assertThat(listWarnedPaths(alpha)).containsExactly(path);
    alpha.getDisk().deleteRecursively(deletedPath);
    cluster.awaitSynced();
    assertThat(alpha.getFolderStatus().warningCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {".Trash-1000/files", ".Trash/1000/files"})
  void moveToTheTrashIsADelete(String trashDirectory) throws IOException {
    writeAndSync(alpha, "plan", "plan");
    alpha.getDisk().createDirectories(trashDirectory);
    alpha.getDisk().renamePath("plan", trashDirectory + "/plan");
    cluster.awaitSynced();
    assertThat(beta.listEntries()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"/mnt/Scans, true", "../../Scans, true", "D:\\Scans, true", "../Q/Scans, false"})
  void directoryReplacedByAnExternalLinkIsListed(String target, boolean isExternal)
      throws IOException {
    writeAndSync(alpha, "P/Scans/s1", "s1");
    alpha.getDisk().deleteRecursively("P/Scans");
    alpha.getDisk().createSymlink("P/Scans", target);
    List<String> expectedPaths = isExternal ? List.of("P/Scans") : List.of();
    cluster.awaitSynced();
    assertThat(listWarnedPaths(alpha)).isEqualTo(expectedPaths);
    alpha.restartProcess();
    cluster.awaitSynced();
    assertThat(listWarnedPaths(alpha)).isEqualTo(expectedPaths);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d/.fletteignore", ".fletteignore.txt", ".FletteIgnore"})
  void ignoreFileThatIsNotReadIsListed(String path) throws IOException {
    writeAndSync(alpha, path, "*.bak");
    assertThat(listWarnedPaths(alpha)).containsExactly(path);
  }

  private static List<String> listWarnedPaths(SimulatedDevice device) {
    return device.getFolderStatus().warnings().stream().map(PathWarning::path).toList();
  }
}
