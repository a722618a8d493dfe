package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** Without inode numbers, the new parent is first examined as the new name. */
  @Test
  void editFollowsAMoveIntoANewParentWithoutInodeNumbers() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Sketch/site", "site"));
    runFor(5);
    beta.writeText(".fletteignore", "Payroll\\*\n");
    runFor(1);
    beta.getDisk().createDirectories("Archive");
    beta.getDisk().renamePath("Draft", "Archive/Final");
    runFor(1);
    beta.getDisk().renamePath("Sketch", "Issued");
    runFor(3);
    setPaused(alpha, true);
    alpha.writeText("Draft/plan", "edited plan");
    beta.writeText(".fletteignore", "Payroll/\n");
    runFor(10);
    setPaused(alpha, false);
    syncAfterDelay();

    assertEverywhere(
        Map.of(
            ".fletteignore",
            "Payroll/\n",
            "Archive/Final/plan",
            "edited plan",
            "Issued/site",
            "site"));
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
  @CsvSource({"true, true", "false, false", "false, true"})
  void directoryWithOnlyExcludedFilesMovesOfflineOrWithoutInodes(
      boolean hasInodes, boolean isOffline) throws IOException {
    startCluster(1, SERVER_COUNT, hasInodes ? FileSystemProfile.LINUX : FileSystemProfile.WINDOWS);
    writeAndSync(alpha, "Draft/Scans/site", "site");
    restartWithSelection(beta, List.of(), List.of("Draft/Scans"));
    syncAfterDelay();
    beta.setIsolated(isOffline);
    renameUnderInvalidRules();

    correctRules(Restart.NEVER);
    beta.setIsolated(false);

    syncAfterDelay();
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("Final/Scans/site", "site"));
    assertThat(beta.listEntries()).containsOnlyKeys("Final");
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

  @Test
  void fileInANewDirectoryAtTheOldNameStays() throws IOException {
    int projectCount = 12;
    for (int index = 0; index < projectCount; index++) {
      alpha.writeText("p" + index + "/Current/plan", "plan " + index);
    }
    syncAfterDelay();
    beta.writeText(".fletteignore", "Payroll\\*\n");
    runFor(3);
    for (int index = 0; index < projectCount; index++) {
      beta.getDisk().renamePath("p" + index + "/Current", "p" + index + "/Issued");
    }
    runFor(3);
    for (int index = 0; index < projectCount; index++) {
      if (index % 2 == 0) {
        beta.writeText("p" + index + "/Current/draft", "draft " + index);
      } else {
        // A copy with the old time looks like a restore.
        FileStat stat = beta.listEntries().get("p" + index + "/Issued/plan");
        String path = "p" + index + "/Current/plan";
        beta.writeText(path, "plan " + index);
        try (FileHandle file = beta.getDisk().openFile(path, OpenMode.READ_WRITE)) {
          file.setAttributes(stat.modifiedNanos(), stat.permissions());
        }
      }
      cluster.getWorld().runFor(Duration.ofMillis(150));
    }
    runFor(9);
    beta.writeText(".fletteignore", "Payroll/\n");
    Map<String, String> expected = beta.readAllTexts();

    runFor(60);

    assertEverywhere(expected);
  }

  @ParameterizedTest
  @EnumSource
  void newFileAtTheOldPathIsNoEditOfTheMovedOne(Restart restart) throws IOException {
    createConflict("Draft/plan.dwg");
    renameUnderInvalidRules();
    saveTexts(beta, "Draft/plan.dwg", SAVES);
    assertThat(alpha.readAllTexts().values()).doesNotContainAnyElementsOf(SAVES);

    correctRules(restart);

    assertConflictEverywhere("Final/plan.dwg", "from alpha", "from beta", "save 3");
    assertThat(alpha.readText("Draft/plan.dwg")).isEqualTo("save 3");
  }

  @Test
  void repeatedSaveAtTheOldNameDoesNotReplaceTheRenamedFile() throws IOException {
    writeAndSync(alpha, "Draft/plan", "renamed");
    runFor(3);
    beta.writeText(".fletteignore", "Payroll\\*\n");
    runFor(1);
    beta.getDisk().renamePath("Draft", "Final");
    beta.writeText("Draft/plan", "first");
    runFor(2);
    beta.writeText("Draft/plan", "second");
    runFor(5);

    assertThat(alpha.readText("Draft/plan")).isEqualTo("renamed");
    beta.getDisk().deleteFile(".fletteignore");
    runFor(10);
    assertEverywhere(Map.of("Final/plan", "renamed", "Draft/plan", "second"));
  }

  @Test
  void fileAtTheOldNameOfADirectoryStaysThere() throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan"));
    renameUnderInvalidRules();
    saveTexts(beta, "Draft", List.of("new file"));
    correctRules(Restart.NEVER);

    assertEverywhere(Map.of("Final/plan", "plan", "Draft", "new file"));
    assertThat(readHistoryTexts("")).containsOnlyOnce("new file");
  }

  @Test
  void delayedCopyOfANewFileInTheReusedNameReplacesNoColleaguesVersion() throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan"));
    renameUnderInvalidRules();
    beta.getDisk().createDirectories("Draft");
    // The file then looks older than its directory, and so like one of the renamed directory.
    beta.getNode().shiftWallClock(Duration.ofMinutes(-1));
    beta.writeText("Draft/notes", "from beta");
    runFor(10);
    beta.getNode().shiftWallClock(Duration.ofMinutes(1));
    correctRules(Restart.NEVER);
    writeAndSync(alpha, "Final/notes", "from alpha");
    beta.restartProcess();
    syncAfterDelay();

    assertThat(readHistoryTexts("Final/notes")).containsExactly("from alpha");
    assertEverywhere(
        Map.of("Draft/notes", "from beta", "Final/notes", "from alpha", "Final/plan", "plan"));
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
