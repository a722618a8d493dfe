package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.core.PathKeys;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Renames of directories that are captured file by file, such as an exchange of two names. */
class ExchangedDirectoryScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @CsvSource({"b.dwg, false", "b.dwg, true", "plan.dwg, false", "plan.dwg, true"})
  void conflictSurvivesTheExchangeOfItsDirectory(String otherName, boolean isStopped)
      throws IOException {
    writeFiles(alpha, Map.of("A/a.dwg", "a", "B/" + otherName, "b"));
    createConflict("A/plan.dwg");
    runFor(40);

    if (isStopped) {
      gamma.getNode().crashNode();
    }
    exchangeDirectories();
    cluster.startAll();

    assertOnlyConflict("B/plan.dwg", "a", "b", "from alpha", "from beta");
  }

  @ParameterizedTest
  @EnumSource
  void conflictSurvivesTheExchangeOnEachFileSystem(FileSystemProfile profile) throws IOException {
    gamma.getNode().crashNode();
    gamma.getNode().setFileSystemProfile(profile);
    cluster.startAll();
    conflictSurvivesTheExchangeOfItsDirectory("plan.dwg", /* isStopped= */ false);
  }

  @Test
  void conflictOfTwoNewFilesSurvivesTheExchange() throws IOException {
    writeFiles(alpha, Map.of("A/a.dwg", "a", "B/b.dwg", "b"));
    alpha.writeText("A/plan.dwg", "from alpha");
    beta.writeText("A/plan.dwg", "from beta");
    syncAfterDelay();

    exchangeDirectories();

    assertOnlyConflict("B/plan.dwg", "a", "b", "from alpha", "from beta");
  }

  @Test
  void concurrentEditsReplaceTheirVersionsAfterTheExchange() throws IOException {
    writeFiles(alpha, Map.of("A/a.dwg", "a", "B/b.dwg", "b"));
    createConflict("A/plan.dwg");
    runFor(40);

    setPaused(gamma, true);
    exchangeDirectories();
    alpha.writeText("A/plan.dwg", "alpha's edit");
    beta.writeText("A/plan.dwg", "beta's edit");
    runFor(5);
    setPaused(gamma, false);

    syncAfterDelay();
    assertConflictEverywhere("B/plan.dwg", "a", "b", "alpha's edit", "beta's edit");
  }

  @Test
  void conflictSurvivesNestedRenamesAndANewFileAtItsOldPath() throws IOException {
    createConflict("d/e/c.txt");
    runFor(40);

    gamma.getDisk().renamePath("d", "r");
    gamma.getDisk().renamePath("r/e", "s");
    gamma.writeText("d/e/c.txt", "new file");

    assertOnlyConflict("s/c.txt", "new file", "from alpha", "from beta");
  }

  @Test
  void conflictSurvivesAMoveOfItsFilesThatInvalidRulesPostpone() throws IOException {
    writeFiles(alpha, Map.of("A/a.dwg", "a", "B/b.dwg", "b"));
    createConflict("A/plan.dwg");
    gamma.writeText(".fletteignore", "Payroll\\*\n");
    runFor(5);

    moveCopyToDirectory("B");
    gamma.getDisk().renamePath("A/plan.dwg", "B/plan.dwg");
    runFor(120);
    gamma.getDisk().deleteRecursively(".fletteignore");
    runFor(20);

    assertOnlyConflict("B/plan.dwg", "a", "b", "from alpha", "from beta");
  }

  @Test
  void copyThatIsMovedBesideAnotherFileLeavesItsConflict() throws IOException {
    writeAndSync(alpha, "B/plan.dwg", "b");
    createConflict("A/plan.dwg");
    runFor(40);

    moveCopyToDirectory("B");
    Map<String, String> expected = gamma.readAllTexts();

    syncAfterDelay();
    assertEverywhere(expected);
  }

  private void moveCopyToDirectory(String directory) throws IOException {
    String path =
        gamma.readAllTexts().keySet().stream()
            .filter(other -> other.contains(".conflict-"))
            .findFirst()
            .orElseThrow();
    gamma.getDisk().renamePath(path, PathKeys.joinPath(directory, PathKeys.getName(path)));
  }

  private void exchangeDirectories() throws IOException {
    gamma.getDisk().renamePath("A", "T");
    gamma.getDisk().renamePath("B", "A");
    gamma.getDisk().renamePath("T", "B");
  }

  private void assertOnlyConflict(String path, String... texts) throws IOException {
    String mainText = gamma.readAllTexts().get(path);
    syncAfterDelay();
    assertConflictEverywhere(path, texts);
    assertThat(gamma.readAllTexts()).containsEntry(path, mainText);
  }
}
