package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tool that drops timestamps restores a backup into a running folder, and pauses (I10). */
class StalledRestoreScenarioTest extends BaseScenarioTest {
  private static final String LARGE_TEXT = "x".repeat((1 << 20) + 1);
  private static final Map<String, String> OLD =
      Map.of("plan", "version 1", "model", LARGE_TEXT, "old/a", "a", "same1", "1", "same2", "2");
  private static final Map<String, String> CURRENT =
      Map.of("plan", "version 2", "model", "small", "new", "new", "same1", "1", "same2", "2");

  private Map<String, byte[]> backup;

  @BeforeEach
  void takeBackup() throws IOException {
    writeFiles(alpha, OLD);
    runFor(10);
    backup = BackupScenarioTest.readFiles(beta);
    alpha.getDisk().deleteRecursively("old");
    writeFiles(alpha, Map.of("plan", "version 2", "model", "small", "new", "new"));
    runFor(10);
    beta.restartProcess();
    cluster.awaitSynced();
  }

  @ParameterizedTest
  @ValueSource(strings = {"plan", "model", "old/"})
  void restoreThatStartsWithAChangedFileRevertsNothing(String firstPath) throws IOException {
    restorePaths(firstPath);
    runFor(1);
    restorePaths("");
    assertCaughtUp();
  }

  @Test
  void stallBeforeThePrivateDirectoryRevertsNothingAndDelaysNoSave() throws IOException {
    restorePaths("plan", "model", "old/", "same");
    beta.getDisk().deleteFile("new");
    runFor(5);
    beta.writeText("own", "own");
    runFor(1);
    assertThat(alpha.readAllTexts()).containsKey("own");
    alpha.getDisk().deleteFile("own");
    runFor(20);
    restorePaths(".flette/");
    assertCaughtUp();
  }

  @Test
  void stallAfterThePrivateDirectoryRevertsNothing() throws IOException {
    restorePaths(".flette/", "same");
    runFor(1800);
    assertThat(beta.isAdopting()).isFalse();
    beta.getDisk().deleteFile("new");
    runFor(10);
    restorePaths("plan", "model", "old/");
    assertCaughtUp();

    restorePaths("plan");
    beta.getDisk().deleteFile("new");
    runFor(5);
    assertThat(alpha.readAllTexts()).containsEntry("plan", "version 1").doesNotContainKey("new");
  }

  @Test
  void halfWrittenFileOfARecognizedBackupIsNotPublished() throws IOException {
    restorePaths(".flette/", "same");
    try (FileHandle file = beta.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE)) {
      file.truncateFile(4);
      runFor(300);
      file.writeBytes(0, ByteBuffer.wrap(backup.get("plan")));
    }
    restorePaths("old/", "model");
    assertCaughtUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartDuringAStallRevertsNothing(boolean isRunning) throws IOException {
    restorePaths(".flette/", "same");
    runFor(120);
    beta.getNode().crashNode();
    if (isRunning) {
      beta.startProcess();
    }
    runFor(120);
    restorePaths("plan", "model", "old/");
    if (!isRunning) {
      beta.startProcess();
    }
    assertCaughtUp();
  }

  @Test
  void restoredFileIsNotExpectedAgainAfterARestart() throws IOException {
    restorePaths(".flette/", "same", "plan");
    runFor(120);
    beta.restartProcess();
    restorePaths("plan");
    runFor(40);
    assertThat(alpha.readText("plan")).isEqualTo("version 1");
  }

  @Test
  void restartDoesNotExtendTheStallTimeout() throws IOException {
    restorePaths(".flette/", "same");
    runFor(2000);
    beta.restartProcess();
    runFor(2000);
    restorePaths("plan");
    runFor(40);
    assertThat(alpha.readText("plan")).isEqualTo("version 1");
  }

  @Test
  void completeRestoreLeavesLaterChangesToTheUser() throws IOException {
    restorePaths("");
    runFor(10);
    restorePaths("plan");
    beta.getDisk().deleteFile("new");
    runFor(5);
    assertThat(alpha.readAllTexts()).containsEntry("plan", "version 1").doesNotContainKey("new");
  }

  @Test
  void formerDirectoryWithANewFileIsNotDelayed() throws IOException {
    restorePaths("same");
    beta.getDisk().createDirectories("old");
    runFor(5);
    beta.writeText("old/own", "own");
    runFor(1);
    assertThat(beta.getFolderStatus().queuedCount()).isZero();
  }

  @Test
  void touchOfARestoredFileIsNoEdit() throws IOException {
    beta.writeText(".~lock.plan#", "open");
    restorePaths(".flette/", "same");
    runFor(60);
    restorePaths("plan");
    runFor(60);
    assertThat(beta.readText("plan")).isEqualTo("version 1");
    restorePaths("plan");
    runFor(10);
    beta.getDisk().deleteFile(".~lock.plan#");
    assertCaughtUp();
  }

  @Test
  void filesWithoutThePrivateDirectoryAreEdits() throws IOException {
    restorePaths("plan", "model", "old/", "same");
    runFor(35);
    Map<String, String> expected = new TreeMap<>(CURRENT);
    expected.putAll(OLD);
    assertThat(alpha.readAllTexts()).isEqualTo(expected);
  }

  @Test
  void spooledSaveDoesNotRestartTheDelayOfItsFilesDelete() throws IOException {
    restorePaths(".flette/", "same");
    runFor(120);
    beta.writeText(".fletteignore", "Payroll\\*\n");
    runFor(60);
    beta.writeText("notes", "spooled");
    runFor(5);
    beta.getDisk().deleteFile("notes");
    runFor(60);
    beta.writeText(".fletteignore", "*.log\n");
    runFor(10);

    assertThat(beta.getFolderStatus().queuedCount()).isZero();
    assertThat(alpha.readAllTexts()).doesNotContainKey("notes");
  }

  private void restorePaths(String... prefixes) throws IOException {
    for (String prefix : prefixes) {
      for (Map.Entry<String, byte[]> file : backup.entrySet()) {
        if (file.getKey().startsWith(prefix)) {
          beta.getDisk().writeFile(file.getKey(), file.getValue());
        }
      }
    }
  }

  private void assertCaughtUp() throws IOException {
    runFor(40);
    assertEverywhere(CURRENT);
    assertThat(alpha.listEntries()).doesNotContainKey("old");
    assertThat(beta.listEntries()).doesNotContainKey("old");
  }
}
