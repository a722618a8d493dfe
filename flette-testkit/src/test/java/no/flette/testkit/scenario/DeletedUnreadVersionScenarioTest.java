package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Beta has loaded a.psd, and removes its unread successor before it saves. */
class DeletedUnreadVersionScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @CsvSource({
    "delete wait save:a.psd, unread saved",
    "delete wait save:a.psd wait save:a.psd, unread saved",
    "stop rename replace start, unread saved",
    "rename wait save:a.psd, unread saved",
    "stop rename start, unread",
    "read delete wait save:a.psd, saved",
    "delete wait save:b.psd, saved",
    "stop delete save:b.blend start, saved",
    "stop delete save:other/b.psd start, unread saved",
    "pause delete wait save:a.psd wait resume, unread saved",
    "pause remote-save delete wait save:a.psd wait resume, saved later",
    "pause remote-delete delete wait save:a.psd wait resume, saved",
    "delete remote-delete wait save:a.psd, saved",
    "stop delete start wait save:b.psd, saved",
    "delete wait stop start save:a.psd, unread saved",
    "delete wait stop save:a.psd start, unread saved",
    "delete wait stop save:a.psd reboot start, unread saved",
    "delete wait stop reboot start save:a.psd, saved",
    "delete wait stop start wait, ''",
    "stop delete save:x/y/z/a.psd start, unread saved",
    "pause delete wait save:a.psd wait stop start resume, unread saved",
    "pause remote-save delete wait stop start save:a.psd wait resume, saved later",
    "stop delete save:other/a.psd start stop start, unread saved",
    "stop start stop delete save:other/a.psd reboot start, unread saved",
    "delete wait, ''"
  })
  void unreadVersionReturnsOnlyForAStaleSave(String script, String expectedTexts)
      throws IOException {
    for (FileSystemProfile profile : List.of(FileSystemProfile.LINUX, FileSystemProfile.MACOS)) {
      startCluster(1, SERVER_COUNT, profile);
      writeAndSync(alpha, "a.psd", "loaded");
      runAction("read");
      writeAndSync(alpha, "a.psd", "unread");
      runActions(script);
      runFor(60);
      syncAfterDelay();

      assertThat(
              String.join(" ", gamma.readAllTexts().values().stream().sorted().toList().reversed()))
          .as("%s", profile)
          .isEqualTo(expectedTexts);
      if (script.endsWith("save:a.psd")) {
        assertThat(beta.readText("a.psd")).isEqualTo("saved");
      }
    }
  }

  @Test
  void anyOfSeveralDeletesDuringAStopMayBeASave() throws IOException {
    writeFiles(alpha, Map.of("a.psd", "loaded", "c.psd", "loaded"));
    runAction("stop");
    runAction("start");
    writeFiles(alpha, Map.of("a.psd", "unread", "c.psd", "unread"));
    runAction("stop");
    beta.getDisk().deleteFile("a.psd");
    beta.getDisk().deleteFile("c.psd");
    runAction("save:b.psd");
    runAction("start");
    runAction("wait");

    assertEverywhere(Map.of("a.psd", "unread", "b.psd", "saved", "c.psd", "unread"));
  }

  @Test
  void documentWhoseFirstLockFileVanishedDuringAStopIsProtected() throws IOException {
    writeAndSync(alpha, "a.dwg", "loaded");
    runAction("stop");
    beta.writeText("a.dwl", "lock");
    beta.getDisk().deleteFile("a.dwl");
    runAction("start");
    writeAndSync(alpha, "a.dwg", "unread");
    writeAndSync(beta, "a.dwl", "lock");
    writeAndSync(beta, "a.dwg", "saved");

    assertThat(gamma.readAllTexts().values())
        .as("versions after the stale save")
        .containsExactlyInAnyOrder("unread", "saved");
  }

  @ParameterizedTest
  @CsvSource({
    "save:a.dwl save:a.dwg, unread saved",
    "stop start wait save:a.dwl save:a.dwg, unread saved",
    "save:a.dwg, saved",
    "stop save:a.dwg start, saved",
    "save:a.dwl read:a.dwg save:a.dwg, saved",
    "stop save:a.dwl read:a.dwg save:a.dwg start, saved",
    "stop reboot start wait save:a.dwl save:a.dwg, saved"
  })
  void possibleLockFileDuringAStopFlagsOnlyAnUnreadSaveUnderALockFile(
      String script, String expectedTexts) throws IOException {
    for (FileSystemProfile profile : List.of(FileSystemProfile.LINUX, FileSystemProfile.MACOS)) {
      startCluster(1, SERVER_COUNT, profile);
      writeAndSync(alpha, "a.dwg", "loaded");
      runActions("stop save:a.dwl read:a.dwg");
      beta.getDisk().deleteFile("a.dwl");
      runAction("start");
      writeAndSync(alpha, "a.dwg", "unread");
      runActions(script + " wait");

      assertThat(gamma.readAllTexts().values())
          .as("%s", profile)
          .containsExactlyInAnyOrder(expectedTexts.split(" ", -1));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "save:a.dwl save:a.dwg, unread saved",
    "save:a.dwl replace:a.dwg, unread saved",
    "save:a.dwl save:a.dwg read:a.dwg, unread saved",
    "save:a.dwg wait save:a.dwl read:a.dwg, saved",
    "save:a.dwg save:other.txt, saved saved",
    "replace:a.dwg, saved"
  })
  void staleSaveDuringASecondStopIsAConflict(String script, String expectedTexts)
      throws IOException {
    for (FileSystemProfile profile : List.of(FileSystemProfile.LINUX, FileSystemProfile.MACOS)) {
      startCluster(1, SERVER_COUNT, profile);
      installAfterALockFileInAStop();
      runActions("stop " + script + " start wait");

      assertThat(gamma.readAllTexts().values())
          .as("%s", profile)
          .containsExactlyInAnyOrder(expectedTexts.split(" ", -1));
    }
  }

  @Test
  @ExpectedFailure(messagePart = "versions after the reloaded save")
  void reloadedSaveDuringASecondStopIsNoConflict() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.LINUX);
    installAfterALockFileInAStop();
    runActions("stop save:a.dwl read:a.dwg wait replace:a.dwg start wait");

    assertThat(gamma.readAllTexts().values())
        .as("versions after the reloaded save")
        .containsExactly("saved");
  }

  @ParameterizedTest
  @CsvSource({
    "a.dwg, save:a.dwg, unread saved",
    "a.dwg, replace:a.dwg, unread saved",
    "a.dwg, save:a.dwg unlock, unread saved",
    "a.dwg, stop start wait save:a.dwg, unread saved",
    "a.dwg, read:a.dwg save:a.dwg, saved",
    "b.dwg, save:b.dwg, saved"
  })
  void firstSaveUnderALockFileConflictsWithAnUnreadNewFile(
      String path, String script, String expectedTexts) throws IOException {
    for (FileSystemProfile profile : List.of(FileSystemProfile.LINUX, FileSystemProfile.MACOS)) {
      startCluster(1, SERVER_COUNT, profile);
      runActions("save:a.dwl wait");
      writeAndSync(alpha, path, "unread");
      runActions("wait " + script + " wait");

      assertThat(gamma.readAllTexts().values())
          .as("%s", profile)
          .containsExactlyInAnyOrder(expectedTexts.split(" ", -1));
    }
  }

  @Test
  void firstSaveUnderALockFileConflictsWithAFileThatWasRenamedThere() throws IOException {
    saveOverARenamedFile(FileSystemProfile.LINUX);
  }

  @Test
  void firstSaveWithoutReadEventsConflictsWithAFileThatWasRenamedThere() throws IOException {
    saveOverARenamedFile(FileSystemProfile.MACOS);
  }

  private void saveOverARenamedFile(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeAndSync(alpha, "draft.dwg", "unread");
    runActions("save:a.dwl wait");
    alpha.getDisk().renamePath("draft.dwg", "a.dwg");
    assertBothVersions("wait save:a.dwg wait");
  }

  /** Beta has written and read the file under its former name, which is no load of a.dwg. */
  @ParameterizedTest
  @CsvSource({
    "draft.dwg,   save:a.dwg,                  unread saved",
    "draft.dwg,   replace:a.dwg,               unread saved",
    "Other/a.dwg, save:a.dwg unlock,           unread saved",
    "draft.dwg,   stop start wait save:a.dwg,  unread saved",
    "draft.dwg,   read:a.dwg save:a.dwg,       saved",
    "draft.dwg,   unlock wait save:a.dwg,      saved",
    "draft.dwg,   unlock,                      unread"
  })
  void renameToALockedNameFlagsOnlyAnUnreadSaveUnderThatLock(
      String sourcePath, String script, String expectedTexts) throws IOException {
    for (FileSystemProfile profile : List.of(FileSystemProfile.MACOS, FileSystemProfile.WINDOWS)) {
      startCluster(1, SERVER_COUNT, profile);
      writeAndSync(beta, sourcePath, "unread");
      readFirstByte(sourcePath);
      runActions("save:a.dwl wait");
      alpha.getDisk().renamePath(sourcePath, "a.dwg");
      syncAfterDelay();
      assertThat(beta.listEntries()).containsKey("a.dwg").doesNotContainKey(sourcePath);
      runActions(script + " wait");

      assertThat(gamma.readAllTexts().values())
          .as("%s", profile)
          .containsExactlyInAnyOrder(expectedTexts.split(" ", -1));
    }
  }

  @Test
  @ExpectedFailure(messagePart = "versions after the stale save")
  void staleSaveWhoseLockFilesNoDaemonHasSeenIsAConflict() throws IOException {
    installAfterALockFileInAStop();
    assertBothVersions("stop save:a.dwl save:a.dwg unlock start wait");
  }

  @Test
  @ExpectedFailure(messagePart = "versions after Save As")
  void saveAsOverADocumentThatWasNeverOpenReplacesIt() throws IOException {
    writeAndSync(alpha, "a.dwg", "never loaded");
    runActions("stop save:other.txt start");
    writeAndSync(alpha, "a.dwg", "unread");
    runActions("save:a.dwl save:a.dwg wait");

    assertThat(gamma.readAllTexts()).as("versions after Save As").hasSize(2);
  }

  /** The power loss takes the event of the reload, and the save has removed its access time. */
  @Test
  @ExpectedFailure(messagePart = "versions after the power loss")
  void saveAfterAReloadJustBeforeAPowerLossReplacesTheReadVersion() throws IOException {
    writeAndSync(alpha, "a.psd", "loaded");
    runAction("read");
    writeAndSync(alpha, "a.psd", "reloaded");
    runFor(10);
    readFirstByte("a.psd");
    beta.writeText("new.tmp", "saved");
    beta.getDisk().renameReplacing("new.tmp", "a.psd");
    beta.getDisk().syncAll();
    beta.getNode().losePower();
    runActions("start wait");

    assertThat(gamma.readAllTexts().values())
        .as("versions after the power loss")
        .containsExactly("saved");
  }

  private void readFirstByte(String path) throws IOException {
    try (FileHandle file = beta.getDisk().openFile(path, FileSystem.OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
  }

  private void installAfterALockFileInAStop() throws IOException {
    writeAndSync(alpha, "a.dwg", "loaded");
    runActions("stop save:a.dwl read:a.dwg unlock start");
    writeAndSync(alpha, "a.dwg", "unread");
  }

  @Test
  void documentThatIsMovedInAfterTheStartIsNoSave() throws IOException {
    beta.writeText(".flette/outside/b.psd", "other");
    writeAndSync(alpha, "a.psd", "loaded");
    runAction("read");
    writeAndSync(alpha, "a.psd", "unread");
    runActions("stop delete start wait");
    beta.getDisk().renamePath(".flette/outside", "Textures");
    runAction("wait");

    assertEverywhere(Map.of("Textures/b.psd", "other"));
  }

  /** A claim's protection also sets the change time. */
  @Test
  void chmodAfterTheStartKeepsAPossibleLockFile() throws IOException {
    writeAndSync(alpha, "a.dwg", "loaded");
    runActions("stop save:a.dwl read:a.dwg");
    beta.getDisk().deleteFile("a.dwl");
    runActions("start wait");
    beta.getDisk().setPermissions("a.dwg", Permissions.of(Permissions.EXECUTABLE));
    syncAfterDelay();
    writeAndSync(alpha, "a.dwg", "unread");
    runActions("save:a.dwl save:a.dwg wait");

    assertThat(gamma.readAllTexts().values()).containsExactlyInAnyOrder("unread", "saved");
  }

  @Test
  void documentThatWasMovedDuringAStopIsProtectedAcrossAReboot() throws IOException {
    assertBothVersionsAfter("stop delete save:other/a.psd reboot start wait");
  }

  @Test
  void movedDocumentWithoutReadEventsIsProtectedAcrossAReboot() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    assertBothVersionsAfter("stop delete save:other/a.psd reboot start wait");
  }

  /** The crash precedes the index's record of the install. */
  @ParameterizedTest
  @CsvSource({
    "delete save:other/a.psd start,                  unread saved",
    "delete save:other/a.psd reboot start,           unread saved",
    "rename replace reboot start,                    unread saved",
    "delete start wait save:a.psd,                   unread saved",
    "rename reboot start,                            unread",
    "delete reboot start,                            ''",
    "delete save:b.blend reboot start,               saved",
    "delete reboot start wait save:b.psd,            saved",
    "save:b.psd reboot start wait delete,            saved"
  })
  void recoveredInstallReturnsOnlyForAStaleSave(String script, String expectedTexts)
      throws IOException {
    for (FileSystemProfile profile :
        List.of(FileSystemProfile.LINUX, FileSystemProfile.MACOS, FileSystemProfile.WINDOWS)) {
      assertVersionsAfterCrashInInstall(profile, script, expectedTexts);
    }
  }

  @Test
  void rebootEndsTheProtectionOfARecoveredInstall() throws IOException {
    for (FileSystemProfile profile : List.of(FileSystemProfile.LINUX, FileSystemProfile.MACOS)) {
      assertVersionsAfterCrashInInstall(profile, "reboot start wait save:a.psd", "saved");
    }
  }

  /** The simulated Windows volume has no change times, like FAT. */
  @Test
  @ExpectedFailure(messagePart = "versions on WINDOWS")
  void rebootWithoutChangeTimesEndsTheProtectionOfARecoveredInstall() throws IOException {
    assertVersionsAfterCrashInInstall(
        FileSystemProfile.WINDOWS, "reboot start wait save:a.psd", "saved");
  }

  private void assertVersionsAfterCrashInInstall(
      FileSystemProfile profile, String script, String expectedTexts) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeAndSync(alpha, "a.psd", "loaded");
    runActions("read wait");
    AtomicBoolean hasCrashed = new AtomicBoolean();
    beta.getNode()
        .setOperationHook((_, _, _) -> {
          if (hasSize(beta, "a.psd", "unread version".length()) && !hasCrashed.getAndSet(true)) {
            beta.getNode().crashNode();
          }
        });
    alpha.writeText("a.psd", "unread version");
    waitUntil(hasCrashed::get);
    beta.getNode().setOperationHook(OperationHook.NONE);
    runFor(5);
    runActions(script + " wait");
    syncAfterDelay();

    assertThat(
            String.join(" ", gamma.readAllTexts().values().stream().sorted().toList().reversed()))
        .as("versions on %s", profile)
        .isEqualTo(expectedTexts.replace("unread", "unread version"));
  }

  private static boolean hasSize(SimulatedDevice device, String path, long size)
      throws IOException {
    FileStat stat = device.getDisk().statPath(path);
    return stat != null && stat.size() == size;
  }

  @Test
  void documentThatWasMovedDuringAStopIsProtected() throws IOException {
    assertBothVersionsAfter("stop delete save:other/a.psd start wait");
  }

  @Test
  void restartDuringALongVacancyKeepsTheUnreadVersion() throws IOException {
    assertBothVersionsAfter("delete wait stop start save:a.psd wait");
  }

  private void assertBothVersionsAfter(String script) throws IOException {
    writeAndSync(alpha, "a.psd", "loaded");
    runAction("read");
    writeAndSync(alpha, "a.psd", "unread");
    assertBothVersions(script);
  }

  private void assertBothVersions(String script) throws IOException {
    runActions(script);

    assertThat(gamma.readAllTexts().values())
        .as("versions after the stale save")
        .containsExactlyInAnyOrder("unread", "saved");
  }

  private void runActions(String script) throws IOException {
    for (String action : script.split(" ", -1)) {
      runAction(action);
    }
  }

  private void runAction(String action) throws IOException {
    switch (action) {
      case "read", "read:a.dwg" -> {
        readFirstByte(action.equals("read") ? "a.psd" : "a.dwg");
        runFor(1);
      }
      case "delete" -> beta.getDisk().deleteFile("a.psd");
      case "rename" -> beta.getDisk().renamePath("a.psd", "b.psd");
      case "replace", "replace:a.dwg" -> {
        beta.writeText("new.tmp", "saved");
        beta.getDisk().renameReplacing("new.tmp", action.equals("replace") ? "b.psd" : "a.dwg");
      }
      case "unlock" -> beta.getDisk().deleteFile("a.dwl");
      case "pause", "resume" -> setPaused(beta, action.equals("pause"));
      case "remote-save" -> alpha.writeText("a.psd", "later");
      case "remote-delete" -> alpha.getDisk().deleteFile("a.psd");
      case "wait" -> runFor(90);
      case "stop" -> {
        runFor(10);
        beta.getNode().crashNode();
      }
      case "reboot" -> {
        runFor(60);
        beta.getDisk().syncAll();
        beta.getNode().losePower();
      }
      case "start" -> {
        runFor(5);
        beta.startProcess();
      }
      default -> beta.writeText(action.substring("save:".length()), "saved");
    }
  }
}
