package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A settled delete of {@code alpha} is an operation of its own, also if its name is used again. */
class QueuedDeleteScenarioTest extends BaseSpoolScenarioTest {
  @ParameterizedTest
  @EnumSource
  void newFileDoesNotReplaceARenamedOne(Schedule schedule) throws IOException {
    writeAndSync(alpha, "sketch", "original");
    disconnectDevices(schedule);
    beta.getDisk().renamePath("sketch", "facade");
    deletePath("sketch");
    saveTexts(alpha, "sketch", SAVES);
    reconnectDevices(schedule);

    assertEverywhere(Map.of("facade", "original", "sketch", "save 3"));
    assertThat(readHistoryTexts("sketch")).containsSubsequence(SAVES);
  }

  @ParameterizedTest
  @EnumSource
  void newDirectoryDoesNotEmptyARenamedOne(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Draft/sub/site", "site"));
    disconnectDevices(schedule);
    beta.getDisk().renamePath("Draft", "Final");
    deletePath("Draft");
    saveTexts(alpha, "Draft/notes", List.of("notes"));
    saveTexts(alpha, "Draft/plan", List.of("new plan"));
    reconnectDevices(schedule);

    assertEverywhere(
        Map.of(
            "Final/plan", "plan",
            "Final/sub/site", "site",
            "Draft/notes", "notes",
            "Draft/plan", "new plan"));
  }

  @ParameterizedTest
  @EnumSource
  void recreationWithTheSameBytesSurvivesADelete(Schedule schedule) throws IOException {
    writeAndSync(alpha, "brief", "original");
    disconnectDevices(schedule);
    beta.getDisk().deleteFile("brief");
    deletePath("brief");
    saveTexts(alpha, "brief", List.of("original"));
    reconnectDevices(schedule);

    assertEverywhere(Map.of("brief", "original"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"before", "during", "after"})
  void restartKeepsTheDeleteSeparate(String restartTime) throws IOException {
    writeAndSync(alpha, "sketch", "original");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    beta.getDisk().renamePath("sketch", "facade");
    deletePath("sketch");
    if (restartTime.equals("before")) {
      alpha.restartProcess();
    } else if (restartTime.equals("during")) {
      alpha.getNode().crashNode();
    }
    saveTexts(alpha, "sketch", List.of("unrelated"));
    alpha.restartProcess();
    runFor(SETTLE_SECONDS);
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(Map.of("facade", "original", "sketch", "unrelated"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatMovesToAFreedNameKeepsItsIdentity(boolean isShared) throws IOException {
    writeFiles(alpha, isShared ? Map.of("plan", "1", "site", "site") : Map.of("plan", "1"));
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    beta.writeText("plan", "2");
    saveTexts(alpha, "site", SAVES);
    deletePath("site");
    alpha.getDisk().renamePath("plan", "site");
    runFor(SETTLE_SECONDS);
    assertThat(alpha.listConflicts()).isEmpty();
    assertThat(alpha.getFolderStatus().conflictCount()).isZero();
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(Map.of("site", "2"));
    assertThat(readHistoryTexts("")).containsSubsequence(SAVES);
  }

  @ParameterizedTest
  @EnumSource
  void directoryThatMovesToAFreedNameKeepsItsIdentity(Schedule schedule) throws IOException {
    writeFiles(
        alpha, Map.of("Next/plan", "1", "Current/plan", "obsolete", "Current/sub/site", "site"));
    disconnectDevices(schedule);
    beta.writeText("Next/plan", "2");
    deletePath("Current");
    alpha.getDisk().renamePath("Next", "Current");
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertEverywhere(Map.of("Current/plan", "2"));
    assertThat(beta.listEntries()).containsOnlyKeys("Current", "Current/plan");
  }

  @Test
  void deleteOfADuplicateAtTheOldPathDeletesNothing() throws IOException {
    writeAndSync(beta, "Draft/plan.dwg", "plan");
    alpha.writeText("Draft/plan.dwl", "");
    runFor(SETTLE_SECONDS);
    beta.getDisk().renamePath("Draft", "Final");
    syncAfterDelay();
    assertThat(alpha.listEntries()).containsKeys("Draft/plan.dwg", "Final/plan.dwg");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    alpha.getDisk().deleteFile("Draft/plan.dwl");
    deletePath("Draft/plan.dwg");
    saveTexts(alpha, "Draft/plan.dwg", List.of("unrelated"));
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertThat(beta.readAllTexts().values()).containsExactlyInAnyOrder("plan", "unrelated");
  }

  @Test
  void fileThatReplacesARecreatedDirectoryIsPublished() throws IOException {
    writeAndSync(alpha, "plan/child", "child");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    deletePath("plan");
    saveTexts(alpha, "plan/child", List.of("new child"));
    alpha.getDisk().deleteRecursively("plan");
    saveTexts(alpha, "plan", List.of("file"));
    alpha.restartProcess();
    runFor(SETTLE_SECONDS);

    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(Map.of("plan", "file"));
  }

  @Test
  void spooledFileAtTheOldNameOfADirectoryStaysThere() throws IOException {
    writeAndSync(alpha, "plan/child", "child");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    // The directory is outside the folder for a moment, so that the file is spooled before the
    // rename is found.
    alpha.getDisk().renamePath("plan", ".flette/outside");
    alpha.writeText("plan", "file");
    cluster.getWorld().runFor(Duration.ofMillis(300));
    alpha.getDisk().renamePath(".flette/outside", "site");
    runFor(SETTLE_SECONDS);
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(Map.of("plan", "file", "site/child", "child"));
    assertThat(readHistoryTexts("site")).containsOnly("child");
  }

  @Test
  void laterIgnoreRuleDoesNotStallTheSavesOfARemovedFile() throws IOException {
    writeAndSync(alpha, "plan.bak", "shared");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    saveTexts(alpha, "plan.bak", SAVES);
    deletePath("plan.bak");
    saveTexts(alpha, ".fletteignore", List.of("*.bak\n"));
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
    assertThat(readHistoryTexts("plan.bak")).containsSubsequence(SAVES);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void conflictThatIsResolvedRenamedAndDeletedStaysDeleted(
      boolean isCopyEdited, boolean isDirectoryRenamed) throws IOException {
    createConflict("A/f.txt");
    String copyPath = findPath(alpha, "from beta");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    if (isCopyEdited) {
      alpha.writeText(copyPath, "edited copy");
    } else {
      alpha.getDisk().renameReplacing(copyPath, "A/f.txt");
    }
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("A/f.txt", "A/g.txt");
    runFor(SETTLE_SECONDS);
    deletePath("A/g.txt");
    if (isDirectoryRenamed) {
      alpha.getDisk().renamePath("A", "B");
      runFor(SETTLE_SECONDS);
    }
    Map<String, String> expected = alpha.readAllTexts();
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(expected);
  }

  @Test
  void recreatedFileKeepsTheLocalRestrictionsOfTheDeletedOne() throws IOException {
    gamma.getDisk().restrictUmask();
    writeAndSync(alpha, "salaries", "first");
    gamma.getDisk().resetUmask();
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    deletePath("salaries");
    saveTexts(alpha, "salaries", List.of("second"));
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(Map.of("salaries", "second"));
    assertThat(gamma.listEntries().get("salaries").permissions().isOwnerOnly()).isTrue();
  }

  @Test
  void deleteOnALostLinkStaysSeparate() throws IOException {
    writeAndSync(alpha, "sketch", "original");
    runFor(SETTLE_SECONDS);
    alpha.setIsolated(true);
    beta.getDisk().renamePath("sketch", "facade");
    alpha.getDisk().deleteFile("sketch");
    runFor(SETTLE_SECONDS);
    alpha.writeText("sketch", "unrelated");
    runFor(60);
    alpha.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(Map.of("facade", "original", "sketch", "unrelated"));
  }

  @Test
  void fileThatReplacesASpooledOneIsNoMove() throws IOException {
    writeAndSync(alpha, "plan", "1");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    beta.writeText("plan", "2");
    saveTexts(alpha, "site", List.of("draft"));
    alpha.getDisk().renameReplacing("plan", "site");
    runFor(SETTLE_SECONDS);
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(Map.of("site", "1", "plan", "2"));
  }

  @Test
  void savesInADirectoryThatReplacesASpooledFileAreKept() throws IOException {
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    saveTexts(alpha, "plan", List.of("file"));
    alpha.getDisk().deleteFile("plan");
    saveTexts(alpha, "plan/child", SAVES);
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertEverywhere(Map.of("plan/child", "save 3"));
    assertThat(readHistoryTexts("plan")).contains("file").containsSubsequence(SAVES);
  }

  @ParameterizedTest
  @EnumSource
  void fileThatIsRenamedOverAnIdenticalOneSurvivesItsDelete(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("Inbox/contract", "signed", "Contracts/contract", "signed"));
    disconnectDevices(schedule);
    beta.getDisk().renameReplacing("Inbox/contract", "Contracts/contract");
    deletePath("Contracts/contract");
    reconnectDevices(schedule);

    assertEverywhere(Map.of("Contracts/contract", "signed"));
  }

  @ParameterizedTest
  @EnumSource
  void renamedEntrySurvivesARenameAndDelete(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan", "sketch", "sketch"));
    disconnectDevices(schedule);
    beta.getDisk().renamePath("Draft", "Final");
    beta.getDisk().renamePath("sketch", "facade");
    alpha.getDisk().renamePath("Draft", "Obsolete");
    alpha.getDisk().renamePath("sketch", "unused");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().deleteFile("unused");
    deletePath("Obsolete");
    reconnectDevices(schedule);

    assertEverywhere(Map.of("Final/plan", "plan", "facade", "sketch"));
  }

  @ParameterizedTest
  @EnumSource
  void excludedFilesOfARenamedDirectorySurviveItsDelete(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Draft/Photos/site", "site"));
    restartWithSelection(beta, List.of(), List.of("Draft/Photos"));
    syncAfterDelay();
    disconnectDevices(schedule);
    beta.getDisk().renamePath("Draft", "Final");
    deletePath("Draft");
    reconnectDevices(schedule);

    assertThat(alpha.readAllTexts())
        .isEqualTo(Map.of("Final/plan", "plan", "Final/Photos/site", "site"));
  }

  @ParameterizedTest
  @EnumSource
  void savesStayInAWorkingCopyIfARenameLeadsToAnIgnoredPath(Schedule schedule) throws IOException {
    writeAndSync(beta, ".fletteignore", "*.bak\n!Delivery/*.bak\n");
    writeFiles(beta, Map.of("Delivery/plan.bak", "base", "Delivery/plan.dwg", "drawing"));
    disconnectDevices(schedule);
    alpha.writeText("Delivery/plan.bak", "edit");
    alpha.writeText("Delivery/site.bak", "new file");
    beta.getDisk().renamePath("Delivery", "Issued");
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertThat(alpha.readAllTexts().values()).contains("edit", "new file", "drawing");
  }

  @ParameterizedTest
  @EnumSource
  void fileThatIsRenamedAndRenamedBackSurvivesADelete(Schedule schedule) throws IOException {
    assertSurvivesADelete(schedule, "plan", "plan");
  }

  @ParameterizedTest
  @EnumSource
  void directoryThatIsRenamedAndRenamedBackSurvivesADelete(Schedule schedule) throws IOException {
    assertSurvivesADelete(schedule, "plan", "plan/child");
  }

  private void assertSurvivesADelete(Schedule schedule, String root, String path)
      throws IOException {
    writeAndSync(alpha, path, "plan");
    disconnectDevices(schedule);
    beta.getDisk().renamePath(root, "site");
    runFor(SETTLE_SECONDS);
    beta.getDisk().renamePath("site", root);
    deletePath(root);
    reconnectDevices(schedule);

    assertEverywhere(Map.of(path, "plan"));
    deletePath(root);
    assertEverywhere(Map.of());
  }

  private void deletePath(String path) throws IOException {
    alpha.getDisk().deleteRecursively(path);
    runFor(3 * SETTLE_SECONDS);
  }
}
