package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.IgnoreRules;
import no.flette.core.Permissions;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore replaces and removes only what it has to, by the files' identities. */
class RestoreIdentityScenarioTest extends BaseHistoryScenarioTest {
  private static final int FILE_COUNT = 120;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsADeletedFileWhoseNameARenamedFileHasTaken(boolean isMissingOnly) throws IOException {
    writeAndSync(alpha, "site/draft", "draft");
    writeAndSync(alpha, "site/plan", "plan");
    long timeMillis = markTime().timeMillis();
    alpha.getDisk().deleteFile("site/plan");
    cluster.awaitSynced();
    alpha.getDisk().renamePath("site/draft", "site/plan");
    cluster.awaitSynced();
    writeAndSync(alpha, "site/plan", "damaged");

    RestoreStatus status =
        restorePath(alpha, "site", new HistoryApi.Time(timeMillis, isMissingOnly, false));

    assertThat(status.skipped())
        .singleElement()
        .matches(skipped -> skipped.path().equals("site/plan"));
    assertEverywhere(Map.of("site/plan", isMissingOnly ? "damaged" : "draft"));
  }

  @ParameterizedTest
  @CsvSource({"P, P", "'', P", "'', Q"})
  void restoresBothFilesAfterADirectoryHasReplacedAnother(String root, String parent)
      throws IOException {
    writeFiles(alpha, Map.of("P/Current/plan", "issued", "P/Next/plan", "draft"));
    HistoryApi.Time time = markTime();
    runCommands("rm P/Current && mv P/Next P/Current" + (parent.equals("P") ? "" : "; mv P Q"));

    for (int count = 0; count < 2; count++) {
      assertThat(restorePath(alpha, root, time).skipped()).isEmpty();
      assertEverywhere(Map.of(parent + "/Current/plan", "issued", parent + "/Next/plan", "draft"));
    }
  }

  @ParameterizedTest
  @CsvSource({"'', write Next/plan later", "Current, write other later"})
  void keepsAReplacingFileWhoseFormerNameIsNotRestored(String root, String command)
      throws IOException {
    writeFiles(alpha, Map.of("Current/plan", "issued", "Next/plan", "draft"));
    HistoryApi.Time time = markTime();
    runCommands("rm Current && mv Next Current; " + command);

    assertThat(restorePath(alpha, root, time).skipped())
        .extracting(HistoryApi.SkippedPath::path)
        .contains("Current/plan");

    cluster.awaitSynced();
    assertThat(beta.readAllTexts().values()).containsExactlyInAnyOrder("draft", "later");
  }

  @Test
  void overwritesAReplacingFileThatIsNewerThanTheTime() throws IOException {
    alpha.writeText("Current/plan", "issued");
    HistoryApi.Time time = markTime();
    runCommands("write Next/plan draft; rm Current && mv Next Current");

    assertThat(restorePath(alpha, "Current", time).skipped()).isEmpty();

    assertEverywhere(Map.of("Current/plan", "issued"));
  }

  @ParameterizedTest
  @CsvSource({
    "rm Current && mv Next Current, '', Current/fees",
    "rm Current && mv Next Current, '', Current/salaries",
    "rm Current; mv Next Current, Current/salaries, Current/salaries"
  })
  void fileOfAReplacedOwnerOnlyDirectoryReturnsOwnerOnly(String commands, String root, String path)
      throws IOException {
    writeFiles(alpha, Map.of("Current/fees", "f", "Current/salaries", "s", "Next/fees", "open"));
    runCommands("restrict Current");
    HistoryApi.Time time = markTime();
    runCommands(commands);

    assertThat(restorePath(alpha, root, time).skipped()).isEmpty();

    cluster.awaitSynced();
    assertThat(beta.listEntries())
        .hasEntrySatisfying(
            path,
            stat -> assertThat(stat.permissions().isOwnerOnly()).as("owner-only flag").isTrue());
  }

  @Test
  void singleFileOfAQuicklyReplacedOwnerOnlyDirectoryReturnsOwnerOnly() throws IOException {
    fileOfAReplacedOwnerOnlyDirectoryReturnsOwnerOnly(
        "rm Current && mv Next Current", "Current/salaries", "Current/salaries");
  }

  @Test
  @ExpectedFailure(messagePart = "files after the restore")
  void restoreAfterAQuickReplacementAndARenameHasEachFileOnce() throws IOException {
    restoreAfterAReplacementAndARenameHasEachFileOnce("rm Cur && mv Next Cur; mv Cur Done");
  }

  @ParameterizedTest
  @ValueSource(strings = "rm Cur; mv Next Cur; mv Cur Done")
  void restoreAfterAReplacementAndARenameHasEachFileOnce(String commands) throws IOException {
    writeFiles(alpha, Map.of("Cur/plan", "old", "Next/plan", "new", "Next/section", "section"));
    HistoryApi.Time time = markTime();
    runCommands(commands);

    assertThat(restorePath(alpha, "", time).skipped()).isEmpty();

    cluster.awaitSynced();
    assertThat(beta.readAllTexts())
        .as("files after the restore")
        .isEqualTo(Map.of("Cur/plan", "old", "Done/plan", "new", "Done/section", "section"));
  }

  @Test
  @ExpectedFailure(messagePart = "skipped paths")
  void listsAnImpliedDirectoryWhoseNameAFileHas() throws IOException {
    writeAndSync(alpha, "E/a", "a");
    runCommands("pause; mv E/a E/b; beta rm E; resume");
    long timeMillis = markTime().timeMillis();
    runCommands("mv E/b b; rm E; write E file");

    RestoreStatus status =
        restorePath(alpha, "", new HistoryApi.Time(timeMillis, false, false, true, false));

    assertThat(status.skipped()).extracting(HistoryApi.SkippedPath::path).contains("E/b");
    assertThat(status.skipped())
        .extracting(HistoryApi.SkippedPath::path)
        .as("skipped paths")
        .contains("E");
  }

  @Test
  void secondRestoreReplacesTheFileThatGotItsFormerDirectoryBack() throws IOException {
    alpha.writeText("site/draft/plan.dwg", "v1");
    long firstMillis = markTime().timeMillis();
    alpha.writeText("site/draft/plan.dwg", "v2");
    HistoryApi.Time secondTime = markTime();
    alpha.getDisk().renamePath("site/draft", "site/final");
    cluster.awaitSynced();
    restorePath(alpha, "site", new HistoryApi.Time(firstMillis, false, false, true, false));
    cluster.awaitSynced();

    restorePath(alpha, "site", secondTime);

    assertEverywhere(Map.of("site/draft/plan.dwg", "v2"));
  }

  @Test
  void dryRunSkipsANewDirectoryThatAnIgnoredFileKeeps() throws IOException {
    alpha.writeText("site/plan", "plan");
    long timeMillis = markTime().timeMillis();
    writeFiles(
        alpha,
        Map.of(
            "site/new/sub/notes",
            "notes",
            "site/new/sub/render.tmp",
            "",
            "site/other/notes",
            "notes",
            "site/other/.DS_Store",
            ""));

    RestoreStatus planned =
        restorePath(alpha, "site", new HistoryApi.Time(timeMillis, false, false, true, true));
    RestoreStatus actual =
        restorePath(alpha, "site", new HistoryApi.Time(timeMillis, false, false, true, false));

    assertThat(planned.removedCount()).isEqualTo(actual.removedCount()).isEqualTo(3);
    assertThat(planned.skippedCount()).isEqualTo(actual.skippedCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSavesThatArriveAfterTheRequest(boolean removesNewPaths) throws IOException {
    alpha.writeText("site/plan", "v1");
    HistoryApi.Time time = markTime();
    writeAndSync(alpha, "site/plan", "v2");

    HistoryApi.Restore restore =
        gamma.awaitResult(() -> {
          HistoryApi.Restore started =
              getHistory(gamma)
                  .startRestore(
                      "site",
                      new HistoryApi.Time(time.timeMillis(), false, false, removesNewPaths, false),
                      null);
          gamma.getNode().setPaused(true);
          return CompletableFuture.completedFuture(started);
        });
    alpha.writeText("site/plan", "later");
    alpha.writeText("site/new", "new");
    alpha.awaitAcknowledged();
    gamma.getNode().setPaused(false);

    assertThat(gamma.awaitResult(restore::awaitCompletion).skippedCount()).isPositive();
    assertEverywhere(Map.of("site/plan", "later", "site/new", "new"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedFileFollowsItsOwnDirectory(boolean isDirectoryDeleted) throws IOException {
    alpha.writeText("p/current/plan", "week 1");
    HistoryApi.Time time = markTime();
    if (isDirectoryDeleted) {
      alpha.getDisk().deleteRecursively("p/current");
      waitAndSync();
    } else {
      deleteAndSync("p/current/plan");
      renameAndSync("p/current", "p/first");
    }
    writeAndSync(alpha, "p/current/plan", "week 2");
    renameAndSync("p/current", "p/second");

    assertThat(restorePath(gamma, "p", time).skippedCount()).isZero();
    assertEverywhere(
        Map.of(
            isDirectoryDeleted ? "p/current/plan" : "p/first/plan",
            "week 1",
            "p/second/plan",
            "week 2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"version", "time", "missing"})
  void renamedAndDeletedFileReturnsUnderItsLastName(String kind) throws IOException {
    alpha.writeText("plan", "old");
    HistoryApi.Time time = markTime();
    renameAndSync("plan", "rejected");
    writeAndSync(beta, "plan", "new");
    deleteAndSync("rejected");

    if (kind.equals("version")) {
      HistoryEntry oldest = listVersions(gamma, "rejected").getLast();
      restorePath(gamma, oldest.currentPath(), toSource(oldest));
    } else {
      restorePath(gamma, "", new HistoryApi.Time(time.timeMillis(), kind.equals("missing"), false));
    }
    assertEverywhere(Map.of("plan", "new", "rejected", "old"));
  }

  @Test
  void reportsANameThatAnotherFileHas() throws IOException {
    alpha.writeText("plan", "old");
    HistoryApi.Time time = markTime();
    deleteAndSync("plan");
    writeAndSync(beta, "plan", "new");

    for (HistoryApi.Source source :
        new HistoryApi.Source[] {time, new HistoryApi.Time(time.timeMillis(), true, false)}) {
      assertThat(restorePath(gamma, "plan", source).skipped())
          .singleElement()
          .satisfies(skipped -> assertThat(skipped.reason()).contains("another file"));
    }
    assertEverywhere(Map.of("plan", "new"));

    restorePath(gamma, "", removeNewPaths(time));
    assertEverywhere(Map.of("plan", "old"));
  }

  @Test
  void replacesARestoredFileByAnotherOfItsVersions() throws IOException {
    writeAndSync(alpha, "plan", "v1");
    HistoryEntry first = listVersions(gamma, "plan").getFirst();
    writeAndSync(alpha, "plan", "v2");
    HistoryEntry second = listVersions(gamma, "plan").getFirst();
    deleteAndSync("plan");
    restorePath(gamma, "plan", toSource(first));
    waitAndSync();

    assertThat(restorePath(beta, "plan", toSource(second)).restoredCount()).isOne();
    assertEverywhere(Map.of("plan", "v2"));
  }

  @Test
  void restoresAListedVersionAfterTheRenameOfItsParent() throws IOException {
    alpha.writeText("draft/b", "b");
    writeAndSync(alpha, "draft/a", "a");
    deleteAndSync("draft/a");
    renameAndSync("draft", "final");

    HistoryEntry oldest = listVersions(gamma, "draft/a").getLast();
    assertThat(restorePath(gamma, oldest.currentPath(), toSource(oldest)).error()).isNull();
    assertEverywhere(Map.of("final/a", "a", "final/b", "b"));
  }

  @Test
  void recreatesAnOwnerOnlyParentAsOwnerOnly() throws IOException {
    alpha.getDisk().createDirectory("payroll");
    alpha.getDisk().setPermissions("payroll", Permissions.of(Permissions.OWNER_ONLY));
    writeAndSync(alpha, "payroll/2027/salaries", "salaries");
    HistoryEntry version = listVersions(gamma, "payroll/2027/salaries").getFirst();
    alpha.getDisk().deleteRecursively("payroll");
    waitAndSync();

    restorePath(gamma, version.path(), toSource(version));

    assertEverywhere(Map.of(version.path(), "salaries"));
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries().get("payroll").permissions().isOwnerOnly()).isTrue();
    }
  }

  @Test
  void repeatedRestoreLeavesAnUndoneRenameAlone() throws IOException {
    alpha.writeText("plans/a", "a");
    alpha.writeText("plans/empty", "");
    HistoryApi.Time time = markTime();
    renameAndSync("plans", "mistake");
    restorePath(gamma, "", removeNewPaths(time));
    waitAndSync();

    RestoreStatus status = restorePath(gamma, "", time);

    assertEverywhere(Map.of("plans/a", "a", "plans/empty", ""));
    assertThat(status.restoredCount()).as("%s", gamma.listEntries().keySet()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"template", ""})
  void keepsAnotherFileThatBeganWithTheSameBytes(String firstText) throws IOException {
    writeAndSync(alpha, "letter", firstText);
    alpha.writeText("letter", "first letter");
    HistoryApi.Time time = markTime();
    deleteAndSync("letter");
    writeAndSync(alpha, "letter", firstText);
    writeAndSync(alpha, "letter", "second letter");

    assertThat(restorePath(gamma, "", time).skippedCount()).isOne();
    assertEverywhere(Map.of("letter", "second letter"));
  }

  @Test
  void replacesARestoredFileThatWasUploadedAgain() throws IOException {
    restoreLetterWithAFailedCommit();

    assertThat(restoreLetter("second").skipped()).isEmpty();
    assertEverywhere(Map.of("letter", "second"));
    assertThat(restoreLetter("first").skipped()).isEmpty();
    assertEverywhere(Map.of("letter", "first"));
  }

  @Test
  void replacesARestoredFileThatWasUploadedAgainAndEdited() throws IOException {
    restoreLetterWithAFailedCommit();
    writeAndSync(gamma, "letter", "edited");

    assertThat(restoreLetter("second").skipped()).isEmpty();
  }

  /** Like a version that is uploaded again, an empty one shares no chunk with its restored file. */
  @Test
  void replacesARestoredFileWithoutSharedChunksAfterAnEdit() throws IOException {
    writeAndSync(alpha, "letter", "");
    runFor(5);
    alpha.writeText("letter", "second");
    HistoryApi.Time time = markTime();
    deleteAndSync("letter");
    restoreLetter("first");
    syncAfterDelay();
    writeAndSync(gamma, "letter", "edited");

    assertThat(restorePath(gamma, "", time).skipped()).isEmpty();
    assertEverywhere(Map.of("letter", "second"));
  }

  private void restoreLetterWithAFailedCommit() throws IOException {
    writeAndSync(alpha, "letter", "first");
    runFor(1);
    writeAndSync(alpha, "letter", "second");
    deleteAndSync("letter");
    restoreLetter("first");
    gamma.setIsolated(true);
    runFor(30);
    gamma.setIsolated(false);
    syncAfterDelay();
  }

  /** Restores the oldest version that has {@code text}. */
  private RestoreStatus restoreLetter(String text) throws IOException {
    HistoryEntry entry =
        listVersions(gamma, "letter").reversed().stream()
            .filter(version -> version.kind().equals("file"))
            .toList()
            .get(text.equals("first") ? 0 : 1);
    return restorePath(gamma, "letter", toSource(entry));
  }

  @Test
  void restoresTheRestrictionOfAnExistingDirectory() throws IOException {
    alpha.writeText("Payroll/salaries", "salaries");
    alpha.getDisk().setPermissions("Payroll", Permissions.of(Permissions.OWNER_ONLY));
    HistoryApi.Time time = markTime();
    deleteAndSync("Payroll/salaries");
    alpha.getDisk().setPermissions("Payroll", Permissions.DEFAULT);
    syncAfterDelay();

    restorePath(gamma, "", removeNewPaths(time));

    assertEverywhere(Map.of("Payroll/salaries", "salaries"));
    assertThat(beta.listEntries().get("Payroll").permissions().isOwnerOnly()).isTrue();
  }

  @Test
  void restoresAFileWhoseNameANewDirectoryHas() throws IOException {
    alpha.writeText("plan", "plan");
    HistoryApi.Time time = markTime();
    deleteAndSync("plan");
    writeAndSync(alpha, "plan/sub/new", "new");

    RestoreStatus preview =
        restorePath(gamma, "", new HistoryApi.Time(time.timeMillis(), false, false, true, true));
    RestoreStatus status = restorePath(gamma, "", removeNewPaths(time));

    assertThat(preview.planned())
        .as("%s", preview)
        .contains(new HistoryApi.PlannedChange("plan", false))
        .hasSize(4);
    assertThat(status.skipped()).isEmpty();
    assertEverywhere(Map.of("plan", "plan"));
  }

  @Test
  void removesNoFileThatMovedIn() throws IOException {
    alpha.writeText("inbox/survey", "survey");
    alpha.writeText("site/plan", "plan");
    HistoryApi.Time time = markTime();
    renameAndSync("inbox/survey", "site/survey");

    RestoreStatus status = restorePath(gamma, "site", removeNewPaths(time));

    assertThat(status.skipped())
        .extracting(HistoryApi.SkippedPath::path)
        .containsExactly("site/survey");
    assertEverywhere(Map.of("site/plan", "plan", "site/survey", "survey"));
  }

  @Test
  void removesNoFileWhoseFormerNameWasSkipped() throws IOException {
    alpha.writeText("p/archive/survey", "survey");
    HistoryApi.Time time = markTime();
    renameAndSync("p/archive/survey", "p/survey");
    writeAndSync(alpha, ".fletteignore", "archive/\n");

    assertThat(restorePath(gamma, "p", removeNewPaths(time)).removedCount()).isZero();
    cluster.awaitSynced();
    assertThat(beta.readText("p/survey")).isEqualTo("survey");
  }

  @Test
  void undoesADeleteThatAnotherDeviceRepeated() throws IOException {
    writeSheets(alpha, "sheets/");
    cluster.awaitSynced();
    setPaused(beta, true);
    alpha.getDisk().deleteRecursively("sheets");
    alpha.awaitAcknowledged();
    beta.getDisk().deleteRecursively("sheets");
    runFor(3);
    setPaused(beta, false);
    waitAndSync();

    undoMassDelete(gamma);

    assertThat(alpha.readAllTexts()).hasSize(FILE_COUNT);
  }

  @Test
  void noticeEndsEverywhereAfterARenameAndAnUndo() throws IOException {
    alpha.writeText("p/draft/notes", "notes");
    alpha.writeText("p/site", "site");
    writeSheets(alpha, "p/draft/");
    cluster.awaitSynced();
    alpha.getDisk().deleteFile("p/site");
    for (int index = 0; index < FILE_COUNT; index++) {
      alpha.getDisk().deleteFile("p/draft/" + index);
    }
    waitAndSync();
    renameAndSync("p/draft", "p/final");

    undoMassDelete(gamma);

    assertThat(beta.getProgram().listMassDeletes()).isEmpty();
  }

  @Test
  void restoresAFileThatMovedInBeforeTheTruncationAndHasLeft() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(40)), FileSystemProfile.LINUX);
    alpha.writeText("inbox/survey", "survey");
    writeAndSync(alpha, "site/plan", "plan");
    renameAndSync("inbox/survey", "site/survey");
    runFor(200);
    HistoryApi.Time time = markTime();
    renameAndSync("site", "inbox/site");

    restoreToOutput(gamma, "site", time, "out");

    assertThat(gamma.getNode().getDisk(OUTPUT_DISK).listNames("out"))
        .containsExactlyInAnyOrder("plan", "survey");
  }

  @Test
  void publishesNoTemporaryFileOfAnOutput() throws IOException {
    writeAndSync(alpha, "plan", "v1");
    HistoryApi.Source source = toSource(listVersions(gamma, "plan").getFirst());
    List<String> accessedPaths = new ArrayList<>();
    gamma.getNode().setOperationHook((_, _, path) -> accessedPaths.add(path));

    restoreToOutput(gamma, "plan", source, "out");

    assertThat(accessedPaths)
        .filteredOn(path -> path.endsWith(".part"))
        .isNotEmpty()
        .noneMatch(path -> IgnoreRules.classifyName(path, false) == IgnoreRules.Tier.SYNCED);
  }

  private static HistoryApi.Time removeNewPaths(HistoryApi.Time time) {
    return new HistoryApi.Time(time.timeMillis(), false, false, true, false);
  }

  private static void writeSheets(SimulatedDevice device, String prefix) throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      device.writeText(prefix + index, "sheet " + index);
    }
  }

  private void undoMassDelete(SimulatedDevice device) throws IOException {
    assertThat(device.getProgram().listMassDeletes()).as("notices").isNotEmpty();
    long timeMillis = device.getProgram().listMassDeletes().getFirst().restoreTimeMillis();
    device.awaitResult(() -> getHistory(device).startUndo(timeMillis, Set.of()).awaitCompletion());
    waitAndSync();
  }

  private void deleteAndSync(String path) throws IOException {
    alpha.getDisk().deleteFile(path);
    waitAndSync();
  }

  private void renameAndSync(String source, String target) throws IOException {
    alpha.getDisk().renamePath(source, target);
    waitAndSync();
  }

  private void waitAndSync() throws IOException {
    cluster.awaitSynced();
    runFor(2);
  }
}
