package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.device.history.HistoryApi;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The ignored files of {@code beta} stay there until a user who saw their rule ends it for them.
 */
class WithheldEntryScenarioTest extends BaseSpoolScenarioTest {
  private static final String IGNORE_FILE = ".fletteignore";
  private static final String SECRET = "salaries";

  @ParameterizedTest
  @ValueSource(strings = {"replace", "nest", "delete", "exchange", "ruleFirst"})
  void ruleThatFollowsAMoveWithholdsTheFilesLeftBehind(String move) throws IOException {
    writeFiles(alpha, Map.of(IGNORE_FILE, "Office/Private/\n", "Office/a", "a", "Admin/b", "b"));
    writeAndSync(beta, "Office/Private/salaries.ods", SECRET);
    runFor(SETTLE_SECONDS);
    SimulatedDisk disk = alpha.getDisk();
    switch (move) {
      case "replace" -> {
        disk.deleteRecursively("Admin");
        disk.renamePath("Office", "Admin");
      }
      case "nest" -> {
        disk.renamePath("Office", "tmp");
        disk.createDirectory("Office");
        disk.renamePath("tmp", "Office/2026");
      }
      case "delete" -> disk.deleteRecursively("Office");
      case "exchange" -> {
        disk.renamePath("Office", "tmp");
        disk.renamePath("Admin", "Office");
        disk.renamePath("tmp", "Admin");
      }
      default -> {}
    }
    syncAfterDelay();
    writeAndSync(
        alpha,
        IGNORE_FILE,
        switch (move) {
          case "nest" -> "Office/2026/Private/\n";
          case "delete" -> "*.bak\n";
          default -> "Admin/Private/\n";
        });
    assertPrivate();
  }

  @Test
  void ruleForAWholeOtherDirectoryPublishes() throws IOException {
    writeAndSync(alpha, IGNORE_FILE, "/Deliverables/\n");
    writeAndSync(beta, "Deliverables/plan", "plan");
    writeAndSync(alpha, IGNORE_FILE, "/Scratch/*\n");
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).containsEntry("Deliverables/plan", "plan");
  }

  @Test
  void withheldFileThatReplacesASyncedOneDeletesNothing() throws IOException {
    withholdFiles();
    writeAndSync(beta, "plan", "plan");
    beta.getDisk().renameReplacing("Payroll.ods", "plan");
    syncAfterDelay();
    beta.getDisk().renamePath("plan", "site");
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).containsOnlyKeys("site");
  }

  @Test
  void removedRulePublishesADirectoryThatItHadStopped() throws IOException {
    setPaused(beta, true);
    saveTexts(beta, "Draft/plan", List.of("plan"));
    saveTexts(beta, IGNORE_FILE, List.of("/Draft/\n"));
    saveTexts(beta, "Draft/site", List.of("site"));
    saveTexts(beta, IGNORE_FILE, List.of(""));
    setPaused(beta, false);
    syncAfterDelay();
    assertEverywhere(Map.of(IGNORE_FILE, "", "Draft/plan", "plan", "Draft/site", "site"));
  }

  @Test
  void narrowedRulePublishes() throws IOException {
    writeFiles(alpha, Map.of(IGNORE_FILE, "*.bak\n", "Office/a", "a", "Admin/b", "b"));
    writeAndSync(beta, "Office/plan.bak", "backup");
    writeAndSync(alpha, IGNORE_FILE, "Admin/*.bak\n");
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).containsEntry("Office/plan.bak", "backup");
  }

  @ParameterizedTest
  @CsvSource({
    "Payroll,Staff,true",
    "Payroll.ods,Staff.ods,true",
    "Payroll/2026,Payroll 2026,false",
    "Payroll/2026,Payroll 2026,true",
    "Payroll/2026/march.ods,march.ods,false"
  })
  void renamedEntryStaysWithheld(String source, String target, boolean isStopped)
      throws IOException {
    withholdFiles();
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().renamePath(source, target);
    if (isStopped) {
      beta.startProcess();
    }
    assertPrivate();
    assertThat(beta.getProgram().listWithheldPaths(SimulatedCluster.FOLDER)).contains(target);
  }

  @ParameterizedTest
  @ValueSource(strings = {"save.tmp", ".flette/outside"})
  void entryThatReturnsStaysWithheld(String temporaryPath) throws IOException {
    withholdFiles();
    beta.getDisk().deleteRecursively("Payroll");
    beta.getDisk().renamePath("Payroll.ods", temporaryPath);
    runFor(60);
    beta.getDisk().renamePath(temporaryPath, "Payroll.ods");
    assertPrivate();
  }

  @Test
  void slowSaveStaysWithheld() throws IOException {
    withholdFiles();
    beta.getDisk().deleteRecursively("Payroll");
    beta.getDisk().renamePath("Payroll.ods", "save.tmp");
    runFor(60);
    beta.writeText("Payroll.ods", SECRET);
    beta.getDisk().deleteFile("save.tmp");
    assertPrivate();
  }

  @ParameterizedTest
  @CsvSource({"Site/plan,Payroll plan,Payroll plan", "Site,Payroll site,Payroll site/plan"})
  void syncedEntryMayTakeANameOfTheLostRule(String source, String target, String expectedPath)
      throws IOException {
    withholdFiles();
    writeAndSync(beta, "Site/plan", "plan");
    beta.getDisk().renamePath(source, target);
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of(expectedPath, "plan"));
  }

  @Test
  void laterFileStaysWithheldOutsideItsDirectory() throws IOException {
    withholdFiles();
    beta.writeText("Payroll/bonus.ods", SECRET);
    runFor(30);
    beta.getDisk().renamePath("Payroll/bonus.ods", "bonus.ods");
    assertPrivate();
  }

  @ParameterizedTest
  @ValueSource(strings = {"save", "create", "subdirectory"})
  void recentFileStaysWithheldOutsideItsDirectory(String change) throws IOException {
    withholdFiles();
    String source = change.equals("subdirectory") ? "Payroll/2027/a.ods" : "Payroll/2026/march.ods";
    beta.writeText(change.equals("save") ? "Payroll/save.tmp" : source + ".new", SECRET);
    beta.getDisk()
        .renameReplacing(change.equals("save") ? "Payroll/save.tmp" : source + ".new", source);
    runFor(1);
    beta.getDisk().renamePath(source, "march.ods");
    assertPrivate();
  }

  @Test
  @ExpectedFailure(messagePart = SECRET)
  void fileThatIsCreatedAndMovedOutDuringAStopStaysWithheld() throws IOException {
    withholdFiles();
    beta.getNode().crashNode();
    beta.writeText("Payroll/bonus.ods", SECRET);
    beta.getDisk().renamePath("Payroll/bonus.ods", "bonus.ods");
    beta.startProcess();
    assertPrivate();
  }

  @Test
  @ExpectedFailure(messagePart = SECRET)
  void ruleWithTheRootOfAnotherDeviceLeaksNothing() throws IOException {
    writeAndSync(alpha, IGNORE_FILE, "/data/x/Payroll/\n");
    beta.writeText("Payroll/salaries.ods", SECRET);
    assertPrivate();
  }

  @ParameterizedTest
  @CsvSource({"Site,1", "Site,60", "Site/plan,1", "Site/plan,60"})
  void syncedEntryReturnsFromAWithheldDirectory(String path, int delaySeconds) throws IOException {
    withholdFiles();
    writeFiles(beta, Map.of("Site/plan", "plan", "Site/Photos/north", "north"));
    runFor(SETTLE_SECONDS);
    beta.getDisk().renamePath(path, "Payroll/moved");
    runFor(delaySeconds);
    beta.getDisk().renamePath("Payroll/moved", path);
    syncAfterDelay();
    assertThat(alpha.readAllTexts())
        .isEqualTo(Map.of("Site/plan", "plan", "Site/Photos/north", "north"));
  }

  @Test
  void changesInAWithheldDirectoryDoNotReturnWithASyncedOne() throws IOException {
    withholdFiles();
    writeFiles(beta, Map.of("Site/plan", "plan", "Site/notes", "notes"));
    runFor(SETTLE_SECONDS);
    beta.getDisk().renamePath("Site", "Payroll/Site");
    runFor(60);
    saveTexts(beta, "Payroll/Site/notes", List.of(SECRET));
    saveTexts(beta, "Payroll/Site/new", List.of(SECRET));
    beta.getDisk().renamePath("Payroll/Site", "Site");
    assertPrivate();
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("Site/plan", "plan"));
  }

  @ParameterizedTest
  @CsvSource({"alpha,false", "alpha,true", "beta,false"})
  void restoreOfRulesWithANewerTimeWithholdsTheirFiles(String restorer, boolean isStopped)
      throws IOException {
    runFor(60);
    writeAndSync(alpha, IGNORE_FILE, "*.bak\n");
    HistoryApi.Source time = markTime();
    alpha.writeText(IGNORE_FILE, "*.bak\nPayroll/\n");
    try (FileHandle file = alpha.getDisk().openFile(IGNORE_FILE, OpenMode.READ_WRITE)) {
      file.setAttributes(Duration.ofDays(365).toNanos(), false);
    }
    syncAfterDelay();
    writeAndSync(beta, "Payroll/salaries.ods", SECRET);
    if (isStopped) {
      beta.getNode().crashNode();
    }
    restorePath(restorer.equals("alpha") ? alpha : beta, IGNORE_FILE, time);
    runFor(SETTLE_SECONDS);
    if (isStopped) {
      beta.startProcess();
    }
    assertPrivate();
  }

  @Test
  void releaseEndsTheLostRule() throws IOException {
    withholdFiles();
    beta.getDisk().renamePath("Payroll", "Staff");
    runFor(SETTLE_SECONDS);
    beta.awaitResult(() -> beta.getProgram().releaseWithheldFiles(SimulatedCluster.FOLDER, true));
    beta.writeText("Payroll 2027.ods", "new");
    assertEverywhere(
        Map.of("Staff/2026/march.ods", SECRET, "Payroll.ods", SECRET, "Payroll 2027.ods", "new"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ruleThatWasNeverPublishedWithholdsItsFiles(boolean isDiscarded) throws IOException {
    writeAndSync(alpha, IGNORE_FILE, "*.bak\n");
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), false));
    runFor(SETTLE_SECONDS);
    saveTexts(beta, IGNORE_FILE, List.of("*.bak\nNotes/\n"));
    saveTexts(beta, "Notes/private.txt", List.of(SECRET));
    saveTexts(alpha, IGNORE_FILE, List.of("*.bak\n*.skb\n"));
    if (isDiscarded) {
      beta.awaitResult(() -> beta.getProgram().discardChanges(SimulatedCluster.FOLDER, ""));
    } else {
      beta.getDisk().deleteFile(IGNORE_FILE);
    }
    runFor(30);
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), true));
    assertPrivate();
  }

  @ParameterizedTest
  @CsvSource({"New,Payroll", "New/a.txt,New/Payroll", "New/a.txt,New/Payroll.ods"})
  void ruleStopsANewFileThatWasRenamed(String source, String target) throws IOException {
    setPaused(beta, true);
    saveTexts(beta, "New/a.txt", List.of(SECRET));
    beta.getDisk().renamePath(source, target);
    runFor(SETTLE_SECONDS);
    saveTexts(beta, IGNORE_FILE, List.of("Payroll*\n"));
    setPaused(beta, false);
    assertPrivate();
  }

  @Test
  void ruleStopsANewFileInADirectoryThatAColleagueRenamed() throws IOException {
    writeAndSync(alpha, "Office/a", "a");
    setPaused(beta, true);
    alpha.getDisk().renamePath("Office", "Admin");
    runFor(SETTLE_SECONDS);
    saveTexts(alpha, IGNORE_FILE, List.of("Admin/Payroll/\n"));
    saveTexts(beta, "Office/Payroll/salaries.ods", List.of(SECRET));
    setPaused(beta, false);
    assertPrivate();
  }

  private void withholdFiles() throws IOException {
    writeAndSync(alpha, IGNORE_FILE, "Payroll*\n");
    writeFiles(beta, Map.of("Payroll/2026/march.ods", SECRET, "Payroll.ods", SECRET));
    alpha.getDisk().deleteFile(IGNORE_FILE);
    syncAfterDelay();
    assertThat(beta.getProgram().listWithheldPaths(SimulatedCluster.FOLDER))
        .containsExactly("Payroll", "Payroll.ods");
  }

  private void assertPrivate() throws IOException {
    syncAfterDelay();
    assertThat(readHistoryTexts("")).doesNotContain(SECRET);
    assertThat(beta.readAllTexts()).containsValue(SECRET);
  }
}
