package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Renames on a device whose ignore file is invalid. */
class InvalidRuleRenameScenarioTest extends BaseSpoolScenarioTest {
  /** When {@code beta} restarts, relative to the correction of its rules. */
  enum Restart {
    NEVER,
    BEFORE_CORRECTION,
    DURING_CORRECTION
  }

  @ParameterizedTest
  @EnumSource
  void conflictMovesWithItsDirectory(Restart restart) throws IOException {
    createConflict("Draft/sub/plan.dwg");
    renameUnderInvalidRules();
    correctRules(restart);

    assertConflictEverywhere("Final/sub/plan.dwg", "from alpha", "from beta");
  }

  @Test
  void conflictMovesWithoutInodeNumbers() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    createConflict("Draft/plan.dwg");
    renameUnderInvalidRules();
    correctRules(Restart.NEVER);

    assertConflictEverywhere("Final/plan.dwg", "from alpha", "from beta");
  }

  @ParameterizedTest
  @EnumSource
  void changesBeforeTheCorrectionFollowTheRename(Restart restart) throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Draft/site", "site", "Draft/old", "old"));
    renameUnderInvalidRules();
    saveTexts(beta, "Final/plan", SAVES);
    saveTexts(beta, "Final/new/notes", List.of("notes 1", "notes 2"));
    beta.getDisk().deleteFile("Final/old");
    saveTexts(alpha, "Draft/site", List.of("edited site"));
    correctRules(restart);

    assertEverywhere(
        Map.of("Final/plan", "save 3", "Final/site", "edited site", "Final/new/notes", "notes 2"));
    assertThat(readHistoryTexts(""))
        .containsSubsequence(SAVES)
        .containsSubsequence("notes 1", "notes 2");
  }

  @Test
  void secondRenameBeforeTheCorrectionKeepsTheConflict() throws IOException {
    createConflict("Draft/plan.dwg");
    renameUnderInvalidRules();
    beta.getDisk().renamePath("Final", "Issued");
    runFor(10);
    correctRules(Restart.NEVER);

    assertConflictEverywhere("Issued/plan.dwg", "from alpha", "from beta");
  }

  @Test
  void targetThatTheCorrectedRulesCoverIsNotPublished() throws IOException {
    writeAndSync(alpha, "Draft/plan", "plan");
    renameUnderInvalidRules();
    saveTexts(beta, "Final/plan", SAVES);
    beta.writeText(".fletteignore", "Final/\n");
    syncAfterDelay();

    assertThat(alpha.listEntries()).doesNotContainKey("Final");
    assertThat(readHistoryTexts("")).doesNotContainAnyElementsOf(SAVES);
  }

  @ParameterizedTest
  @EnumSource
  void directoryWithOnlyExcludedFilesMoves(Restart restart) throws IOException {
    writeAndSync(alpha, "Draft/Scans/site", "site");
    restartWithSelection(beta, List.of(), List.of("Draft/Scans"));
    syncAfterDelay();
    renameUnderInvalidRules();
    correctRules(restart);

    assertThat(findPath(alpha, "site"))
        .as("path of the excluded file")
        .isEqualTo("Final/Scans/site");
    assertThat(beta.readAllTexts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyDirectoryIsDeletedIfItsNewNameIsIgnoredOrGone(boolean isIgnored) throws IOException {
    alpha.getDisk().createDirectory("Draft");
    cluster.awaitSynced();
    renameUnderInvalidRules();

    if (isIgnored) {
      beta.writeText(".fletteignore", "Final/\n");
    } else {
      beta.getDisk().deleteRecursively("Final");
    }

    runFor(30);
    assertThat(alpha.listEntries()).containsOnlyKeys(".fletteignore");
  }

  private void renameUnderInvalidRules() throws IOException {
    runFor(3);
    beta.writeText(".fletteignore", "Payroll\\*\n");
    runFor(1);
    beta.getDisk().renamePath("Draft", "Final");
    runFor(10);
  }

  private void correctRules(Restart restart) throws IOException {
    if (restart == Restart.BEFORE_CORRECTION) {
      beta.restartProcess();
      runFor(10);
    }
    beta.getDisk().deleteFile(".fletteignore");
    if (restart == Restart.DURING_CORRECTION) {
      beta.restartProcess();
    }
    runFor(60);
  }
}
