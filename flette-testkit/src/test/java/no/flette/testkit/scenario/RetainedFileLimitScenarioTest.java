package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A save through a handle that the operating system does not reveal, after many installs. */
class RetainedFileLimitScenarioTest extends BaseScenarioTest {
  private static final int REPLACED_FILE_COUNT = 1100;

  /** What finds the late save. */
  enum Trigger {
    POLL,
    POLL_AFTER_RESTART,
    POLL_AFTER_RENAME,
    POLL_AFTER_OWN_RENAME,
    POLL_AFTER_OWN_DIRECTORY_RENAME,
    WAIT
  }

  @ParameterizedTest
  @EnumSource
  void saveToAReplacedFileSurvivesManyLaterInstalls(Trigger trigger) throws IOException {
    String documentPath = "Draft/plan";
    writeAndSync(alpha, documentPath, "first");
    writeFiles(alpha, createFrames("1"));
    runFor(5);
    beta.getDisk().setWritersUnknown(true);
    try (FileHandle file = beta.getDisk().openFile(documentPath, FileSystem.OpenMode.READ_WRITE)) {
      writeAndSync(alpha, documentPath, "second");
      runFor(60);
      // The files that a mass change replaces are dropped first, so these are single saves.
      for (String path : createFrames("2").keySet()) {
        alpha.writeText(path, "2");
        cluster.getWorld().runFor(Duration.ofMillis(50));
      }
      runFor(120);
      if (trigger == Trigger.POLL_AFTER_RESTART) {
        beta.restartProcess();
        runFor(60);
      } else if (trigger == Trigger.POLL_AFTER_RENAME || trigger == Trigger.POLL_AFTER_OWN_RENAME) {
        (trigger == Trigger.POLL_AFTER_RENAME ? alpha : beta)
            .getDisk()
            .renamePath(documentPath, "final");
        documentPath = "final";
        runFor(60);
      } else if (trigger == Trigger.POLL_AFTER_OWN_DIRECTORY_RENAME) {
        beta.getDisk().renamePath("Draft", "Final");
        documentPath = "Final/plan";
        runFor(5);
        beta.writeText("Draft/notes", "new");
        runFor(60);
      }
      writeLateSave(file);
    }
    if (trigger == Trigger.WAIT) {
      beta.awaitAcknowledged();
      beta.getNode().wipeDisks();
      alpha.awaitSynced();
    } else {
      runFor(60);
    }

    assertLateSaveIsPublished();
    assertThat(alpha.listConflicts())
        .extracting(conflict -> conflict.path())
        .containsExactly(documentPath);
  }

  @Test
  void macKeepsClosedFilesOnlyWithinTheBudget() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    beta.getDisk().setUsableBytes(80 << 20);
    for (int index = 0; index < 24; index++) {
      writeAndSync(alpha, "plan", "x".repeat(1_000_000) + index);
      runFor(10);
    }
    alpha.getDisk().deleteFile("plan");
    writeAndSync(alpha, "notes", "new");

    assertEverywhere(Map.of("notes", "new"));
    assertThat(beta.getDisk().getUsableBytes()).isGreaterThan(70 << 20);
    assertThat(beta.getFolderStatus().warnings()).isEmpty();
  }

  @Test
  void saveToAReplacedFileSurvivesLowDiskSpace() throws IOException {
    writeAndSync(alpha, "plan", "x".repeat(500_000));
    runFor(5);
    beta.getDisk().setWritersUnknown(true);
    try (FileHandle file = beta.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE)) {
      writeAndSync(alpha, "plan", "second");
      beta.getDisk().setUsableBytes(1_000_000);
      runFor(60);
      beta.getDisk().setUsableBytes(1L << 40);
      file.truncateFile(0);
      writeLateSave(file);
    }
    syncAfterDelay();

    assertLateSaveIsPublished();
  }

  @Test
  void saveThroughAHandleThatOnlyALaterListingShowsSurvivesLowDiskSpace() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    writeAndSync(alpha, "plan", "x".repeat(500_000));
    runFor(5);
    beta.getDisk().setWritersUnknown(true);
    try (FileHandle file = beta.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE)) {
      writeAndSync(alpha, "plan", "second");
      beta.getDisk().setWritersUnknown(false);
      beta.getDisk().setUsableBytes(1_000_000);
      runFor(60);
      beta.getDisk().setUsableBytes(1L << 40);
      file.truncateFile(0);
      writeLateSave(file);
    }
    syncAfterDelay();

    assertLateSaveIsPublished();
  }

  @Test
  void macKeepsAFileWithAnUnlistedHandleUntilItsClose() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    writeAndSync(alpha, "plan", "x".repeat(500_000));
    runFor(5);
    beta.getDisk().setWritersUnlisted(true);

    try (FileHandle file = beta.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE)) {
      writeAndSync(alpha, "plan", "second");
      beta.getDisk().setUsableBytes(3_000_000);
      runFor(60);
      writeLateSave(file);
    }
    runFor(60);

    assertThat(alpha.readAllTexts().values())
        .contains("second")
        .anyMatch(text -> text.startsWith("from beta"));
    assertThat(beta.getDisk().listRecursively().entrySet())
        .noneMatch(
            entry -> entry.getKey().startsWith(".flette") && entry.getValue().size() == 500_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void macKeepsASaveThatIsClosedJustBeforeADelete(boolean crashesInProbe) throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    writeAndSync(alpha, "plan", "x".repeat(500_000));
    runFor(5);
    beta.getDisk().setWritersUnlisted(true);
    Deque<FileHandle> handles =
        new ArrayDeque<>(List.of(beta.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE)));
    writeAndSync(alpha, "plan", "second");
    beta.getDisk().setUsableBytes(3_000_000);

    beta.getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.DELETE && !handles.isEmpty()) {
            try (FileHandle file = handles.remove()) {
              writeLateSave(file);
            }
          } else if (crashesInProbe && operation == Operation.RENAME && hasProbeLink()) {
            beta.getNode().crashNode();
          }
        });
    runFor(60);
    assertThat(beta.isRunning()).isEqualTo(!crashesInProbe);
    beta.getNode().setOperationHook(OperationHook.NONE);
    beta.restartProcess();
    runFor(60);

    assertThat(alpha.readAllTexts().values())
        .contains("second")
        .anyMatch(text -> text.startsWith("from beta"));
  }

  private boolean hasProbeLink() {
    return beta.getDisk().listRecursively().keySet().stream()
        .anyMatch(path -> path.endsWith(".link"));
  }

  /** The versions exceed the disk, and none of them is known to be closed. */
  @Test
  void handleOfAnotherMachineOutlastsAFullDiskAndAReboot() throws IOException {
    writeAndSync(alpha, "plan", "x".repeat(1_000_000));
    runFor(5);
    beta.getDisk().shareOverNetwork();
    beta.getDisk().setUsableBytes(80_000_000);
    writeAndSync(alpha, "plan", "second");
    String replacedPath = listReplacedPaths().getFirst();
    for (int index = 0; index <= 80; index++) {
      alpha.writeText("plan", "x".repeat(1_000_000) + index);
      runFor(10);
    }
    beta.getNode().losePower();
    beta.startProcess();
    runFor(60);
    assertThat(beta.readText("plan")).as("the installs wait").doesNotEndWith("x80");
    assertThat(beta.getFolderStatus().warnings())
        .singleElement()
        .asString()
        .contains("network drive");

    // A handle refers to the inode, which now has this name.
    beta.writeText(replacedPath, "from beta");
    runFor(60);
    for (String path : listReplacedPaths()) {
      beta.getDisk().deleteFile(path);
    }
    runFor(120);

    assertThat(beta.readAllTexts().values())
        .contains("from beta")
        .anyMatch(text -> text.endsWith("x80"));
    assertThat(beta.getFolderStatus().warnings()).isEmpty();
  }

  private List<String> listReplacedPaths() {
    return beta.getDisk().listRecursively().keySet().stream()
        .filter(path -> path.startsWith(".flette/files/") && path.endsWith(".old"))
        .toList();
  }

  @Test
  void rebootFreesTheReplacedFilesBeyondTheBudget() throws IOException {
    writeAndSync(alpha, "plan", "x".repeat(500_000));
    runFor(5);
    beta.getDisk().setWritersUnknown(true);
    writeAndSync(alpha, "plan", "second");
    beta.getDisk().setUsableBytes(1_000_000);
    beta.restartProcess();
    runFor(60);
    assertThat(beta.getFolderStatus().warnings())
        .singleElement()
        .asString()
        .contains("restart the computer");

    // The commit makes the recorded uptime durable.
    writeAndSync(beta, "notes", "text");
    beta.getNode().losePower();
    beta.startProcess();
    runFor(60);

    assertThat(beta.getFolderStatus().warnings()).isEmpty();
    assertThat(beta.getDisk().listRecursively().values()).noneMatch(stat -> stat.size() == 500_000);
  }

  private static void writeLateSave(FileHandle file) throws IOException {
    file.writeBytes(0, ByteBuffer.wrap("from beta".getBytes(StandardCharsets.UTF_8)));
  }

  private void assertLateSaveIsPublished() throws IOException {
    assertThat(Set.copyOf(alpha.readAllTexts().values()))
        .as("contents after the late save")
        .contains("second", "from beta");
  }

  private static Map<String, String> createFrames(String text) {
    Map<String, String> textsByPath = new TreeMap<>();
    for (int index = 0; index < REPLACED_FILE_COUNT; index++) {
      textsByPath.put("frames/" + index, text);
    }
    return textsByPath;
  }
}
