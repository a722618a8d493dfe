package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Access times tell a save of {@code beta} over an unread version from an ordinary one. */
class StaleSaveScenarioTest extends BaseScenarioTest {
  private String installedText;

  @ParameterizedTest
  @CsvSource({
    "a.psd, read install save, true",
    "a.psd, read install replace, true",
    "a.psd, read install install save, true",
    "a.psd, read install read install replace, true",
    "a.psd, read install restart replace, true",
    "a.psd, read save install save, true",
    "a.psd, install save, false",
    "a.txt, read install save, false",
    "a.psd, read install read save, false",
    "a.psd, read install read replace, false",
    "a.psd, read install read restart replace, false",
    "a.psd, read install append, false",
    "a.psd, read install rewrite read save, false",
    "a.psd, read noatime install read save, false",
    "a.dwg, lock read install unlock lock replace unlock, true",
    "a.dwg, lock read install unlock lock read replace unlock, false",
    "a.dwg, lock read install unlock save, false"
  })
  void saveConflictsOnlyWithAnUnreadSuccessorOfALoadedVersion(
      String path, String script, boolean isConflict) throws IOException {
    for (FileSystemProfile profile : List.of(FileSystemProfile.MACOS, FileSystemProfile.WINDOWS)) {
      assertOutcome(profile, path, script, isConflict);
    }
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
      assertConflictEverywhere(path, installedText, "from beta");
    } else {
      assertEverywhere(Map.of(path, script.endsWith("append") ? installedText + "!" : "from beta"));
    }
  }

  private void runScript(FileSystemProfile profile, String path, String script) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    installedText = "from alpha";
    runAction("install", path);
    runFor(5);
    for (String action : script.split(" ", -1)) {
      runAction(action, path);
      runFor(action.equals("read") ? 0 : 10);
    }
  }

  private void runAction(String action, String path) throws IOException {
    switch (action) {
      case "install" -> {
        installedText += "+";
        // The daemon itself reads a file that it installs within a timestamp tick of the save.
        setPaused(beta, true);
        alpha.writeText(path, installedText);
        runFor(5);
        setPaused(beta, false);
        cluster.awaitSynced();
      }
      case "read" -> {
        try (FileHandle file = beta.getDisk().openFile(path, OpenMode.READ)) {
          file.readBytes(0, new byte[1], 0, 1);
        }
      }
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
