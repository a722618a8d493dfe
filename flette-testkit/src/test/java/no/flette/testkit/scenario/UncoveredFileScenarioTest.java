package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import no.flette.device.DeviceApi;
import no.flette.device.history.HistoryApi;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ignored files whose rule ends without an edit that removes it. */
class UncoveredFileScenarioTest extends BaseHistoryScenarioTest {
  private static final String IGNORE_FILE = ".fletteignore";
  private static final String RULES = "Office/Private/\n";
  private static final String DIRECTORY = "Office/Private";
  private static final String PATH = DIRECTORY + "/salaries.xlsx";
  private static final String SECRET = "salaries";

  private HistoryApi.Time timeBeforeRule;

  @BeforeEach
  void createIgnoredFile() throws IOException {
    alpha.writeText("Office/plan.dwg", "plan");
    alpha.writeText(IGNORE_FILE, "*.bak\n");
    timeBeforeRule = markTime();
    writeAndSync(alpha, IGNORE_FILE, RULES);
    writeAndSync(beta, PATH, SECRET);
    runFor(5);
  }

  @Test
  void editThatRemovesTheRulePublishes() throws IOException {
    writeAndSync(alpha, IGNORE_FILE, "*.bak\n");

    assertPublished(PATH);
  }

  @Test
  void deleteOfTheIgnoreFileWithholdsUntilTheRelease() throws IOException {
    deleteIgnoreFile(alpha);
    beta.restartProcess();
    writeAndSync(beta, PATH, SECRET);
    writeAndSync(beta, DIRECTORY + "/bonus.xlsx", SECRET);
    assertWithheld(DIRECTORY);

    releaseFiles(true);

    assertPublished(PATH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostIndexPublishesNoUncoveredFile(boolean isWithheldBefore) throws IOException {
    if (isWithheldBefore) {
      deleteIgnoreFile(alpha);
    }
    beta.getNode().wipeStores();
    if (!isWithheldBefore) {
      beta.getDisk().deleteFile(IGNORE_FILE);
      alpha.getDisk().deleteFile(IGNORE_FILE);
    }
    beta.startProcess();
    assertWithheld(DIRECTORY);

    releaseFiles(true);
    assertPublished(PATH);
    beta.getNode().wipeStores();
    beta.startProcess();

    assertPublished(PATH);
  }

  @Test
  void deleteWhileTheDeviceIsStoppedWithholds() throws IOException {
    beta.getNode().crashNode();
    beta.getDisk().deleteFile(IGNORE_FILE);
    beta.startProcess();

    assertWithheld(DIRECTORY);
  }

  @Test
  void fileThatIsCreatedAfterTheDeleteIsPublished() throws IOException {
    deleteIgnoreFile(alpha);

    gamma.writeText(DIRECTORY + "/public.txt", "public");

    syncAfterDelay();
    assertThat(alpha.readAllTexts()).containsValue("public").doesNotContainValue(SECRET);
  }

  @Test
  void returnOfTheRuleEndsTheReport() throws IOException {
    alpha.getDisk().deleteFile(IGNORE_FILE);
    runFor(3);
    alpha.writeText(IGNORE_FILE, RULES + "*.bak\n");

    assertWithheld();
  }

  @Test
  void restoreOfAnOlderIgnoreFileWithholds() throws IOException {
    restorePath(alpha, "", timeBeforeRule);

    assertThat(alpha.readText(IGNORE_FILE)).isEqualTo("*.bak\n");
    assertWithheld(DIRECTORY);
  }

  @Test
  void editOfAFileThatWasSyncedBeforeItsRuleIsWithheld() throws IOException {
    writeAndSync(alpha, IGNORE_FILE, RULES + "plan.dwg\n");
    writeAndSync(beta, "Office/plan.dwg", SECRET);

    deleteIgnoreFile(alpha);

    assertWithheld(DIRECTORY, "Office/plan.dwg");
  }

  @Test
  void fileThatAColleaguesRenameLeftBehindIsWithheld() throws IOException {
    writeAndSync(alpha, IGNORE_FILE, RULES + "Admin/Private/\n");
    alpha.getDisk().renamePath("Office", "Admin");
    syncAfterDelay();

    alpha.writeText(IGNORE_FILE, "Admin/Private/\n");

    assertWithheld(DIRECTORY);
  }

  @Test
  void withheldPathFollowsALocalRenameOfItsParent() throws IOException {
    deleteIgnoreFile(alpha);

    beta.getDisk().renamePath("Office", "Admin");

    assertWithheld("Admin/Private");
  }

  @Test
  void deletedPathIsNoLongerWithheld() throws IOException {
    deleteIgnoreFile(alpha);

    beta.getDisk().deleteRecursively(DIRECTORY);
    syncAfterDelay();

    assertThat(beta.getProgram().listWithheldPaths(SimulatedCluster.FOLDER)).isEmpty();
  }

  @Test
  void discardDeletesNoUncoveredFile() throws IOException {
    deleteIgnoreFile(alpha);

    assertThatThrownBy(() -> releaseFiles(false)).hasMessageContaining(DIRECTORY);

    assertWithheld(DIRECTORY);
  }

  @Test
  void ruleUpdateDoesNotOvertakeItsRename() throws IOException {
    alpha.getDisk().renamePath("Office", "Admin");
    alpha.writeText(IGNORE_FILE, "Admin/Private/\n");

    assertWithheld(DIRECTORY);
  }

  @Test
  void editAfterARestoreReleasesNothingOnAnAbsentDevice() throws IOException {
    beta.getNode().crashNode();
    restorePath(alpha, "", timeBeforeRule);
    runFor(5);
    writeAndSync(alpha, IGNORE_FILE, "*.bak\n*.cache\n");

    beta.startProcess();

    assertWithheld(DIRECTORY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editAfterARestoreReleasesNothingInEveryOrder(boolean isDelete) throws IOException {
    for (int seed = 1; seed <= 12; seed++) {
      startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
      createIgnoredFile();
      beta.getNode().crashNode();
      if (isDelete) {
        alpha.getDisk().deleteFile(IGNORE_FILE);
      } else {
        restorePath(alpha, "", timeBeforeRule);
      }
      runFor(5);
      writeAndSync(alpha, IGNORE_FILE, "*.bak\n*.cache\n");
      beta.getNode().setWorkDelay(DelayRange.of(Duration.ofNanos(1000), Duration.ofMillis(50)));

      beta.startProcess();

      syncAfterDelay();
      assertThat(alpha.readAllTexts())
          .as("published texts with seed %d", seed)
          .doesNotContainValue(SECRET);
      assertWithheld(DIRECTORY);
    }
  }

  @Test
  void successiveEditsPublishInEveryOrder() throws IOException {
    for (int seed = 1; seed <= 12; seed++) {
      startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
      createIgnoredFile();
      beta.getNode().crashNode();
      writeAndSync(alpha, IGNORE_FILE, "*.bak\n");
      runFor(5);
      writeAndSync(alpha, IGNORE_FILE, "*.bak\n*.cache\n");
      beta.getNode().setWorkDelay(DelayRange.of(Duration.ofNanos(1000), Duration.ofMillis(50)));

      beta.startProcess();

      assertPublished(PATH);
    }
  }

  @Test
  void editAfterARestoreReleasesNothingAfterARestartBeforeItsInstall() throws IOException {
    beta.getNode().crashNode();
    restorePath(alpha, "", timeBeforeRule);
    runFor(5);
    writeAndSync(alpha, IGNORE_FILE, "*.bak\n*.cache\n");
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.REPLACE && path.equals(IGNORE_FILE)) {
            throw new IOException("injected failure of " + operation);
          }
        });
    beta.startProcess();
    runFor(10);
    assertThat(beta.readText(IGNORE_FILE)).isEqualTo(RULES);

    beta.getNode().setOperationHook(OperationHook.NONE);
    beta.restartProcess();

    assertWithheld(DIRECTORY);
  }

  @ParameterizedTest
  @CsvSource({"restore, false", "restore, true", "delete, false", "edit, false", "edit, true"})
  void editAfterARestoreReleasesNothingThroughACheckpoint(String change, boolean isRestarted)
      throws IOException {
    beta.getNode().crashNode();
    switch (change) {
      case "restore" -> restorePath(alpha, "", timeBeforeRule);
      case "delete" -> alpha.getDisk().deleteFile(IGNORE_FILE);
      default -> alpha.writeText(IGNORE_FILE, "*.bak\n");
    }
    runFor(5);
    alpha.writeText(IGNORE_FILE, "*.bak\n*.cache\n");
    for (int index = 0; index < 400; index++) {
      alpha.writeText("Import/" + index, "text");
    }
    runFor(200);
    if (isRestarted) {
      crashBefore(beta, Operation.REPLACE, IGNORE_FILE::equals);
      beta.startProcess();
      runFor(10);
    }

    beta.startProcess();

    if (change.equals("edit")) {
      beta.awaitSynced();
      beta.awaitAcknowledged();
      alpha.awaitSynced();
      assertThat(alpha.readAllTexts()).containsEntry(PATH, SECRET);
    } else {
      assertWithheld(DIRECTORY);
    }
  }

  /** The collected log cannot tell the two histories apart, so a plain edit needs a release too. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void editAfterARestoreReleasesNothingAfterTheRetention(boolean isDeletedFirst)
      throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    createIgnoredFile();
    beta.getNode().crashNode();
    if (isDeletedFirst) {
      deleteIgnoreFile(alpha);
    }
    writeAndSync(alpha, IGNORE_FILE, "*.cache\n");
    runFor(120);

    beta.startProcess();

    syncAfterDelay();
    assertThat(alpha.readAllTexts()).as("published texts").doesNotContainValue(SECRET);
    assertWithheld(DIRECTORY);
    releaseFiles(true);
    assertPublished(PATH);
  }

  @Test
  void editWithinTheRetentionPublishesBesideATruncatedLog() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofMinutes(10)), FileSystemProfile.LINUX);
    createIgnoredFile();
    runFor(3000);
    beta.getNode().crashNode();
    alpha.writeText(IGNORE_FILE, "*.bak\n");
    for (int index = 0; index < 400; index++) {
      alpha.writeText("Import/" + index, "text");
    }
    runFor(200);

    beta.startProcess();

    assertPublished(PATH);
  }

  @Test
  void editThroughACheckpointPublishesAfterAnEarlierAbsenceOfTheRules() throws IOException {
    alpha.getDisk().renamePath(IGNORE_FILE, "rules.txt");
    syncAfterDelay();
    alpha.getDisk().renamePath("rules.txt", IGNORE_FILE);
    syncAfterDelay();
    beta.getNode().crashNode();
    alpha.writeText(IGNORE_FILE, "*.bak\n");
    for (int index = 0; index < 400; index++) {
      alpha.writeText("Import/" + index, "text");
    }
    runFor(200);

    beta.startProcess();

    assertPublished(PATH);
  }

  @Test
  void spooledSaveOfADeletedIgnoredFileIsNeverPublished() throws IOException {
    setPaused(beta, true);
    beta.writeText("bonus.xlsx", "bonus");
    runFor(5);
    beta.writeText(IGNORE_FILE, RULES + "bonus.xlsx\n");
    runFor(5);
    beta.getDisk().deleteFile("bonus.xlsx");
    runFor(5);
    beta.getDisk().deleteFile(IGNORE_FILE);
    runFor(5);

    setPaused(beta, false);

    syncAfterDelay();
    assertThat(listVersions(alpha, "bonus.xlsx")).isEmpty();
  }

  @Test
  void editAfterTheRulesReturnPublishes() throws IOException {
    deleteIgnoreFile(alpha);
    writeAndSync(alpha, IGNORE_FILE, RULES);
    syncAfterDelay();

    writeAndSync(alpha, IGNORE_FILE, "*.bak\n");

    assertPublished(PATH);
  }

  @Test
  void withheldPathStaysWithheldUnderANewName() throws IOException {
    deleteIgnoreFile(alpha);

    beta.getDisk().renamePath(DIRECTORY, "Private");

    assertWithheld("Private");
  }

  @Test
  void releasedFileStaysIfItsRenamedPathIsIgnored() throws IOException {
    alpha.getDisk().renamePath("Office", "Admin");
    writeAndSync(alpha, IGNORE_FILE, "Admin/Private/\n");
    assertWithheld(DIRECTORY);

    releaseFiles(true);

    syncAfterDelay();
    assertThat(beta.readAllTexts()).containsValue(SECRET);
  }

  private void deleteIgnoreFile(SimulatedDevice device) throws IOException {
    device.getDisk().deleteFile(IGNORE_FILE);
    syncAfterDelay();
  }

  private void releaseFiles(boolean isPublished) throws IOException {
    DeviceApi device = beta.getProgram();
    beta.awaitResult(() -> device.releaseWithheldFiles(SimulatedCluster.FOLDER, isPublished));
  }

  private void assertPublished(String path) throws IOException {
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).containsEntry(path, SECRET);
    assertThat(beta.getFolderStatus().blocked()).isEmpty();
  }

  private void assertWithheld(String... paths) throws IOException {
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).doesNotContainValue(SECRET);
    assertThat(alpha.getFolderStatus().fileCount()).isEqualTo(alpha.readAllTexts().size());
    assertThat(beta.readAllTexts()).containsValue(SECRET);
    assertThat(beta.getProgram().listWithheldPaths(SimulatedCluster.FOLDER))
        .isEqualTo(List.of(paths));
    assertThat(beta.getFolderStatus().blockedCount()).isEqualTo(paths.length);
  }
}
