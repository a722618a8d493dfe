package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.WatcherFaults;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files whose writers the device cannot detect, and lock files whose application has ended. */
class OpenFileScenarioTest extends BaseScenarioTest {
  private static final String PATH = "plan.dwg";

  @BeforeEach
  void createFile() throws IOException {
    writeAndSync(alpha, PATH, "first");
    runFor(5);
  }

  @ParameterizedTest
  @CsvSource({"0, false, a longer save", "5, false, fifth", "1800, false, fifth", "5, true, fifth"})
  void saveThroughAnUndetectedDescriptorIsAConflict(
      int delaySeconds, boolean isRestarted, String text) throws IOException {
    try (FileHandle file = openUndetected()) {
      writeAndSync(alpha, PATH, "second");
      assertThat(beta.readText(PATH)).isEqualTo("second");
      if (isRestarted) {
        beta.restartProcess();
      }
      runFor(delaySeconds);
      saveText(file, text);
    }
    assertConflictEverywhere(PATH, "second", text);
  }

  @Test
  void saveThroughAnUndetectedDescriptorSurvivesSeveralInstallsAndAStop() throws IOException {
    try (FileHandle file = openUndetected()) {
      writeAndSync(alpha, PATH, "second");
      writeAndSync(alpha, PATH, "third");
      beta.getNode().crashNode();
      runFor(5);
      saveText(file, "from beta");
    }
    beta.startProcess();
    assertConflictEverywhere(PATH, "third", "from beta");
  }

  @Test
  void saveThroughAnUndetectedDescriptorSurvivesADelete() throws IOException {
    try (FileHandle file = openUndetected()) {
      alpha.getDisk().deleteFile(PATH);
      syncAfterDelay();
      saveText(file, "from beta");
    }
    assertEverywhere(Map.of(PATH, "from beta"));
  }

  @Test
  void everySaveThroughAnUndetectedDescriptorArrivesWithoutAWait() throws IOException {
    try (FileHandle file = openUndetected()) {
      writeAndSync(alpha, PATH, "second");
      for (String text : List.of("from beta 1", "from beta 2")) {
        runFor(30);
        saveText(file, text);
        waitUntil(() -> containsText(alpha, text));
      }
    }
    assertThat(alpha.readAllTexts()).containsValue("second");
  }

  @Test
  void undetectedDescriptorWithoutASaveIsNoConflict() throws IOException {
    try (FileHandle _ = openUndetected()) {
      writeAndSync(alpha, PATH, "second");
    }
    beta.restartProcess();
    syncAfterDelay();
    assertEverywhere(Map.of(PATH, "second"));
    assertThat(beta.getFolderStatus().problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"plan.dwg, plan.dwl", "P/budget.xlsx, P/~$budget.xlsx", "notes.txt, .notes.txt.swp"})
  void lockFileIsNamedAndHoldsNothingAfterAReboot(String path, String lockPath) throws IOException {
    writeAndSync(alpha, path, "original");
    writeAndSync(beta, lockPath, "lock");
    writeAndSync(alpha, path, "second");
    beta.restartProcess();
    runFor(600);
    assertThat(beta.readText(path)).isEqualTo("original");
    assertThat(beta.getFolderStatus().toString()).contains(lockPath.replace("P/", ""));

    rebootBeta();
    assertThat(beta.readAllTexts())
        .containsEntry(path, "second")
        .containsEntry(lockPath, "lock")
        .doesNotContainValue("original");
    assertThat(alpha.getFolderStatus().openElsewhere()).isEmpty();
  }

  @Test
  void lockFileFromBeforeTheBootDoesNotHoldADelete() throws IOException {
    writeAndSync(beta, "plan.dwl", "lock");
    runFor(600);
    rebootBeta();
    alpha.getDisk().deleteFile(PATH);
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsOnlyKeys("plan.dwl");
  }

  @Test
  void lockFileThatIsRewrittenAfterTheBootHoldsAgain() throws IOException {
    writeAndSync(beta, "plan.dwl", "lock");
    runFor(600);
    rebootBeta();
    writeAndSync(beta, "plan.dwl", "lock");
    writeAndSync(alpha, PATH, "second");
    assertThat(beta.readText(PATH)).isEqualTo("first");
  }

  @ParameterizedTest
  @CsvSource({"plan.dwg, plan.dwl2", "contract.docx, ~$ntract.docx", "book.indd, ~book~x1y2.idlk"})
  void lockFileWithoutAnEventHoldsItsDocument(String path, String lockPath) throws IOException {
    writeAndSync(alpha, path, "original");
    runFor(5);
    beta.getDisk()
        .setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 1, Integer.MAX_VALUE));
    beta.writeText(lockPath, "lock");
    alpha.writeText(path, "second");
    waitUntil(() -> containsText(beta, "second"));
    assertThat(beta.readText(path)).isEqualTo("original");
  }

  @Test
  void installListsNoDirectoryAndFindsALockFileInAnotherCase() throws IOException {
    writeAndSync(alpha, "site.dwg", "original");
    writeAndSync(beta, "SITE.DWL", "lock");
    runFor(5);
    List<String> listedPaths = new ArrayList<>();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.LIST) {
            listedPaths.add(path);
          }
        });
    writeFiles(alpha, Map.of(PATH, "second", "site.dwg", "second"));
    assertThat(beta.readAllTexts())
        .containsEntry(PATH, "second")
        .containsEntry("site.dwg", "original");
    assertThat(listedPaths).doesNotContain("");
  }

  @Test
  void stepOfTheWallClockExpiresNoLockFile() throws IOException {
    writeAndSync(beta, "plan.dwl", "lock");
    beta.getNode().shiftWallClock(Duration.ofDays(1));
    writeAndSync(alpha, PATH, "second");
    assertThat(beta.readText(PATH)).isEqualTo("first");
  }

  @Test
  void savesThroughAnUndetectedDescriptorReplaceEachOther() throws IOException {
    try (FileHandle file = openUndetected()) {
      writeAndSync(alpha, PATH, "second");
      for (String text : List.of("from beta 1", "from beta 2", "from beta 3")) {
        saveText(file, text);
        assertConflictEverywhere(PATH, "second", text);
      }
    }
  }

  @Test
  void saveThroughAnUndetectedDescriptorSurvivesARenameOfItsDirectory() throws IOException {
    writeAndSync(alpha, "P/site.dwg", "original");
    beta.getDisk().setWritersUnknown(true);
    try (FileHandle file = beta.getDisk().openFile("P/site.dwg", OpenMode.READ_WRITE)) {
      writeAndSync(alpha, "P/site.dwg", "second");
      alpha.getDisk().renamePath("P", "Q");
      syncAfterDelay();
      saveText(file, "from beta");
    }
    assertConflictEverywhere("Q/site.dwg", "first", "second", "from beta");
  }

  @Test
  void saveThroughAnUndetectedDescriptorIsPublishedAfterAMonth() throws IOException {
    try (FileHandle file = openUndetected()) {
      writeAndSync(alpha, PATH, "second");
      beta.getNode().shiftWallClock(Duration.ofDays(30));
      syncAfterDelay();
      saveText(file, "from beta");
    }
    assertConflictEverywhere(PATH, "second", "from beta");
  }

  @Test
  void massDeleteRetainsTheFilesThatWereModifiedLast() throws IOException {
    Map<String, String> recentFiles = new TreeMap<>();
    for (int index = 0; index < 1500; index++) {
      alpha.writeText("P/" + index, "old");
      recentFiles.put("P/" + index / 50 * 50, "recent");
    }
    runFor(1);
    writeFiles(alpha, recentFiles);
    beta.getDisk().setWritersUnknown(true);
    List<FileHandle> files = new ArrayList<>();
    for (String path : recentFiles.keySet()) {
      files.add(beta.getDisk().openFile(path, OpenMode.READ_WRITE));
    }
    alpha.getDisk().deleteRecursively("P");
    syncAfterDelay();
    for (FileHandle file : files) {
      saveText(file, "from beta");
      file.close();
    }
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts()).containsKeys(recentFiles.keySet().toArray(String[]::new));
  }

  @Test
  void displacedFileIsDeletedFromANearlyFullDiskAfterAReboot() throws IOException {
    openUndetected().close();
    writeAndSync(alpha, PATH, "second");
    runFor(60);
    assertThat(beta.getDisk().listRecursively().keySet()).anyMatch(path -> path.endsWith(".old"));
    writeAndSync(beta, "notes", "text");
    beta.getNode().losePower();
    beta.startProcess();
    runFor(1);
    beta.getDisk().setUsableBytes(20);
    runFor(60);
    assertThat(beta.getDisk().listRecursively().keySet()).noneMatch(path -> path.endsWith(".old"));
  }

  private FileHandle openUndetected() throws IOException {
    beta.getDisk().setWritersUnknown(true);
    return beta.getDisk().openFile(PATH, OpenMode.READ_WRITE);
  }

  /** Also lets the notices of open documents expire. */
  private void rebootBeta() throws IOException {
    beta.getDisk().syncAll();
    beta.getNode().losePower();
    beta.startProcess();
    runFor(120);
    cluster.awaitSynced();
  }

  private static void saveText(FileHandle file, String text) throws IOException {
    file.writeBytes(0, ByteBuffer.wrap(text.getBytes(UTF_8)));
    file.syncFile();
  }
}
