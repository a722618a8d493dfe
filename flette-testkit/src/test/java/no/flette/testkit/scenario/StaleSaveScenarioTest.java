package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Access times tell a save of {@code beta} over an unread version from an ordinary one. */
class StaleSaveScenarioTest extends BaseScenarioTest {
  private String installedText;
  private String currentPath;

  @ParameterizedTest
  @CsvSource({
    "a.psd, read install save, true",
    "a.psd, read install replace, true",
    "a.psd, read install install save, true",
    "a.psd, read install read install replace, true",
    "a.psd, read install restart replace, true",
    "a.psd, read save install save, true",
    "a.psd, read install stop save start, true",
    "a.psd, read install stop replace start, true",
    "a.psd, read install stop save read start, true",
    "a.psd, read install stop read save start, false",
    "a.psd, read install stop read replace start, false",
    "a.psd, read install-at-once replace, true",
    "a.psd, read install-at-once read replace, false",
    "a.psd, read install-and-crash replace, true",
    "a.psd, read install-empty install save, true",
    "a.psd, read install chmod save, true",
    "a.psd, read install delete save, true",
    "a.psd, read install reboot save, false",
    "a.psd, nolinks read install replace, true",
    "a.psd, nolinks read install read wait replace, false",
    "D/a.psd, read install rename:D/b.psd save, true",
    "D/a.psd, read install rename:D/a-final.psd replace, true",
    "D/a.psd, read install rename:E/a.psd replace, true",
    "D/a.psd, read install merge:D/b.psd replace, true",
    "D/a.psd, read install merge:E/a.psd save, true",
    "D/a.psd, read install stop rename:D/b.psd start replace, true",
    "D/a.psd, read install rename:D/b.psd read replace, false",
    "D/a.psd, read install merge:E/a.psd read save, false",
    "a.psd, install save, false",
    "a.txt, read install save, false",
    "a.psd, read install read save, false",
    "a.psd, read install read replace, false",
    "a.psd, read install read restart replace, false",
    "a.psd, read install append, false",
    "a.psd, read install rewrite read save, false",
    "a.psd, read noatime install read save, true",
    "a.psd, noatime read install save, true",
    "a.dwg, noatime lock read install unlock lock replace unlock, true",
    "a.dwg, noatime lock read install unlock save, false",
    "a.dwg, lock read install unlock lock replace unlock, true",
    "a.dwg, lock read install unlock lock read replace unlock, false",
    "a.dwg, lock read unlock wait wait wait wait restart clock-back install save, false",
    "a.dwg, lock read install unlock save, false"
  })
  void saveConflictsOnlyWithAnUnreadSuccessorOfALoadedVersion(
      String path, String script, boolean isConflict) throws IOException {
    for (FileSystemProfile profile : List.of(FileSystemProfile.MACOS, FileSystemProfile.WINDOWS)) {
      assertOutcome(profile, path, script, isConflict);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "lock read install unlock restart lock replace unlock, true",
    "lock read unlock restart install lock replace unlock, true",
    "lock read stop unlock start install lock save unlock, true",
    "lock read install unlock stop lock start replace unlock, true",
    "lock read install unlock stop lock replace unlock start, true",
    "lock read install unlock restart lock read replace unlock, false",
    "lock read install unlock stop touch start save, false",
    "lock read install unlock stop touch lock start save unlock, true",
    "lock read install unlock lock unlock install save, false",
    "lock read install unlock restart save, false"
  })
  void gapOfALockFileOutlastsARestart(String script, boolean isConflict) throws IOException {
    for (FileSystemProfile profile : FileSystemProfile.values()) {
      assertOutcome(profile, "a.dwg", script, isConflict);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "read install rename:a.psb replace, true",
    "read install rename:a.psb read replace, false"
  })
  void unreadVersionFollowsANewExtension(String script, boolean isConflict) throws IOException {
    for (FileSystemProfile profile : FileSystemProfile.values()) {
      assertOutcome(profile, "a.psd", script, isConflict);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a.psd, read install stop replace reboot, true",
    "a.psd, read install stop save reboot, true",
    "a.psd, read wait wait install stop power-cycle save start, false",
    "a.dwg, lock read install unlock stop lock replace unlock reboot, true"
  })
  void staleSaveOutlastsARebootBeforeItsCapture(String path, String script, boolean isConflict)
      throws IOException {
    for (FileSystemProfile profile : FileSystemProfile.values()) {
      assertOutcome(profile, path, script, isConflict);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "replace, true",
    "save, true",
    "replace read, true",
    "read replace, false",
    "read save, false"
  })
  void staleSaveConflictsWhileItsRenameSettles(String script, boolean isConflict)
      throws IOException {
    for (FileSystemProfile profile : FileSystemProfile.values()) {
      runScript(profile, "a.psd", "read install");
      renameDocument(beta.getDisk(), "b.psd");
      cluster.getWorld().runFor(Duration.ofMillis(500));
      for (String action : script.split(" ", -1)) {
        runAction(action, "b.psd");
      }
      runFor(60);

      if (isConflict) {
        assertConflictEverywhere("b.psd", installedText, "from beta");
      } else {
        assertEverywhere(Map.of("b.psd", "from beta"));
      }
    }
  }

  @Test
  void staleSaveConflictsIfItPrecedesTheScanOfItsRename() throws IOException {
    for (FileSystemProfile profile : FileSystemProfile.values()) {
      runScript(profile, "a.psd", "read install");
      renameDocument(beta.getDisk(), "b.psd");
      runAction("replace", "b.psd");
      runFor(60);

      assertConflictEverywhere("b.psd", installedText, "from beta");
    }
  }

  /** The save may as well be an export over the main file, which leaves the copy alone. */
  @ParameterizedTest
  @CsvSource({"LINUX", "MACOS", "WINDOWS"})
  void staleSaveKeepsALoadedVersionThatIsInAConflict(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeAndSync(alpha, "a.psd", "original");
    setPaused(gamma, true);
    alpha.writeText("a.psd", "first");
    runFor(5);
    gamma.writeText("a.psd", "second");
    runFor(5);
    readFile("a.psd");
    setPaused(gamma, false);
    runFor(10);
    assertThat(beta.readText("a.psd")).isEqualTo("second");

    beta.writeText("a.psd", "from beta");
    runFor(60);

    assertConflictEverywhere("a.psd", "first", "second", "from beta");
  }

  /** Without inode numbers, a copy has all the metadata of the unread file. */
  @Test
  void installedCopyOfAnUnreadVersionIsAnOrdinaryFile() throws IOException {
    runScript(FileSystemProfile.WINDOWS, "a.psd", "read install");
    alpha.writeText("b.psd", installedText);
    try (FileHandle file = alpha.getDisk().openFile("b.psd", OpenMode.READ_WRITE)) {
      file.setAttributes(alpha.getDisk().statPath("a.psd").modifiedNanos(), false);
    }
    syncAfterDelay();
    runAction("chmod", "b.psd");
    runFor(10);

    readFile("b.psd");
    runAction("save", "b.psd");
    syncAfterDelay();

    assertEverywhere(Map.of("a.psd", installedText, "b.psd", "from beta"));
  }

  @Test
  void newFileAfterTheDeleteOfAnUnreadVersionIsNoRename() throws IOException {
    runScript(FileSystemProfile.LINUX, "a.psd", "read install");
    runAction("delete", "a.psd");
    runAction("save", "b.psd");
    runFor(60);

    assertEverywhere(Map.of("b.psd", "from beta"));
  }

  @Test
  void eachOfManyUnreadVersionsIsProtectedUntilItIsRead() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    List<String> paths = IntStream.range(0, 600).mapToObj(index -> index + ".psd").toList();
    writeFiles(alpha, paths.stream().collect(toMap(name -> name, name -> "first " + name)));
    for (String name : paths) {
      readFile(name);
    }
    writeFiles(alpha, paths.stream().collect(toMap(name -> name, name -> "second " + name)));
    readFile(paths.getFirst());
    for (String name : paths.subList(1, paths.size())) {
      beta.writeText(name, "stale " + name);
    }
    runFor(60);

    assertThat(gamma.readAllTexts()).hasSize(2 * paths.size() - 1);
    for (String name : beta.readAllTexts().keySet()) {
      readFile(name);
    }
    runFor(60);
    assertThat(beta.getDisk().listNames(".flette/unread")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"read install", "read install restart"})
  void writeThatKeepsTheMetadataOfAnUnreadVersionIsPublished(String script) throws IOException {
    runScript(FileSystemProfile.WINDOWS, "a.psd", script);
    String text = "x".repeat(installedText.length());
    try (FileHandle file = beta.getDisk().openFile("a.psd", OpenMode.READ_WRITE)) {
      long modifiedNanos = file.getStat().modifiedNanos();
      file.writeBytes(0, ByteBuffer.wrap(text.getBytes(UTF_8)));
      file.setAttributes(modifiedNanos, false);
    }
    runFor(10);

    assertEverywhere(Map.of("a.psd", text));
  }

  private void assertOutcome(
      FileSystemProfile profile, String path, String script, boolean isConflict)
      throws IOException {
    runScript(profile, path, script);

    if (isConflict) {
      assertConflictEverywhere(currentPath, installedText, "from beta");
    } else {
      assertEverywhere(
          Map.of(currentPath, script.endsWith("append") ? installedText + "!" : "from beta"));
    }
  }

  private void runScript(FileSystemProfile profile, String path, String script) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    installedText = "from alpha";
    currentPath = path;
    runAction("install", path);
    runFor(5);
    for (String action : script.split(" ", -1)) {
      if (action.contains(":")) {
        renameDocument(
            (action.startsWith("merge") ? alpha : beta).getDisk(),
            action.substring(action.indexOf(':') + 1));
      } else {
        runAction(action, currentPath);
      }
      runFor(action.equals("read") ? 0 : 10);
    }
  }

  /** Renames the document's directory if {@code targetPath} has another one. */
  private void renameDocument(SimulatedDisk disk, String targetPath) throws IOException {
    if (PathKeys.getParent(targetPath).equals(PathKeys.getParent(currentPath))) {
      disk.renamePath(currentPath, targetPath);
    } else {
      disk.renamePath(PathKeys.getParent(currentPath), PathKeys.getParent(targetPath));
    }
    currentPath = targetPath;
  }

  private void readFile(String path) throws IOException {
    try (FileHandle file = beta.getDisk().openFile(path, OpenMode.READ)) {
      file.readBytes(0, new byte[1], 0, 1);
    }
  }

  private void runAction(String action, String path) throws IOException {
    switch (action) {
      case "install" -> {
        installedText += "+";
        setPaused(beta, true);
        alpha.writeText(path, installedText);
        runFor(5);
        setPaused(beta, false);
        cluster.awaitSynced();
      }
      case "install-at-once" -> {
        // The daemon itself reads a file that it installs within a timestamp tick of the save.
        alpha.getDisk().setTimestampTick(Duration.ofSeconds(1));
        beta.getDisk().setTimestampTick(Duration.ofSeconds(1));
        installedText += "+";
        writeAndSync(alpha, path, installedText);
      }
      case "install-and-crash" -> {
        crashBefore(beta, Operation.STAT, name -> name.endsWith(".old"));
        installedText += "+";
        alpha.writeText(path, installedText);
        runFor(5);
        beta.startProcess();
      }
      case "install-empty" -> writeAndSync(alpha, path, "");
      case "read" -> readFile(path);
      case "chmod" -> beta.getDisk().setPermissions(path, Permissions.of(true, false, false));
      case "delete" -> beta.getDisk().deleteFile(path);
      case "stop" -> beta.getNode().crashNode();
      case "start" -> beta.startProcess();
      case "power-cycle" -> {
        runFor(60);
        beta.getDisk().syncAll();
        beta.getNode().losePower();
      }
      case "reboot" -> {
        runAction("power-cycle", path);
        beta.startProcess();
      }
      case "clock-back" -> beta.getNode().shiftWallClock(Duration.ofSeconds(-50));
      case "touch" -> {
        try (FileHandle file = beta.getDisk().openFile(path, OpenMode.READ_WRITE)) {
          file.setAttributes(file.getStat().modifiedNanos() + Duration.ofDays(1).toNanos(), false);
        }
      }
      case "nolinks" -> beta.getDisk().disableHardLinks();
      case "wait" -> runFor(1);
      case "append" -> {
        try (FileHandle file = beta.getDisk().openFile(path, OpenMode.READ_WRITE)) {
          file.writeBytes(installedText.length(), ByteBuffer.wrap("!".getBytes(UTF_8)));
        }
      }
      case "replace" -> {
        beta.writeText("new.tmp", "from beta");
        beta.getDisk().renameReplacing("new.tmp", path);
      }
      case "save" -> beta.writeText(path, "from beta");
      case "rewrite" -> beta.writeText(path, installedText);
      case "lock" -> beta.writeText("a.dwl", "lock");
      case "unlock" -> beta.getDisk().deleteFile("a.dwl");
      case "restart" -> beta.restartProcess();
      case "noatime" -> beta.getDisk().disableAccessTimes();
      default -> throw new IllegalArgumentException("unknown action: " + action);
    }
  }
}
