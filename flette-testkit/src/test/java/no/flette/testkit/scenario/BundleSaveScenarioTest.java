package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import no.flette.core.Permissions;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code beta} replaces the directory {@code D}, while the paused {@code alpha} changes it. */
class BundleSaveScenarioTest extends BaseSpoolScenarioTest {
  private static final Map<String, String> OLD_TEXTS =
      Map.of("data/index", "first", "data/a", "bytes of a", "b", "bytes of b", "c", "bytes of c");
  private static final Map<String, String> SAVED_TEXTS =
      Map.of("data/index", "second", "data/a", "bytes of a", "b", "bytes of b", "c", "bytes of c");

  @BeforeEach
  void createBundle() throws IOException {
    writeFiles(alpha, prependDirectory("D", OLD_TEXTS));
    runFor(SETTLE_SECONDS);
  }

  /** With a running daemon, the write and the rename have one timestamp. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ExpectedFailure(messagePart = "D/data/a")
  void saveUndoesNoChangeOfAnUnchangedFile(boolean isStopped) throws IOException {
    setPaused(alpha, true);
    Permissions readOnly = Permissions.of(Permissions.READ_ONLY);
    alpha.getDisk().deleteFile("D/data/a");
    alpha.getDisk().renamePath("D/b", "D/renamed");
    alpha.getDisk().setPermissions("D/c", readOnly);
    if (isStopped) {
      beta.getNode().crashNode();
    }
    swapDirectory(SAVED_TEXTS, Duration.ofMillis(isStopped ? 20 : 0));

    resumeDevices();
    assertEverywhere(
        Map.of("D/data/index", "second", "D/renamed", "bytes of b", "D/c", "bytes of c"));
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.getDisk().statPath("D/c").permissions()).isEqualTo(readOnly);
    }
  }

  @Test
  @ExpectedFailure(messagePart = "D/data/a")
  void saveWithoutAFormerFileDoesNotConflictWithAnEditOfAnUnchangedOne() throws IOException {
    setPaused(alpha, true);
    alpha.writeText("D/data/a", "edit");
    swapDirectory(
        Map.of("data/index", "second", "data/a", "bytes of a", "b", "bytes of b"), Duration.ZERO);

    resumeDevices();
    assertEverywhere(Map.of("D/data/index", "second", "D/data/a", "edit", "D/b", "bytes of b"));
  }

  @Test
  void saveReplacesNoRenamedFile() throws IOException {
    renameOnPausedDevice();
    swapDirectory(SAVED_TEXTS, Duration.ZERO);

    assertBothDirectories(SAVED_TEXTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfATemplateInPlaceReplacesNoRenamedFile(boolean isStopped) throws IOException {
    renameOnPausedDevice();
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().deleteRecursively("D");
    writeDirectory("D", SAVED_TEXTS);
    // As after cp -r under umask 002, the directory's change time exceeds its modification time.
    cluster.getWorld().runFor(Duration.ofMillis(20));
    beta.getDisk().setPermissions("D", Permissions.DEFAULT);

    assertBothDirectories(SAVED_TEXTS);
  }

  @Test
  void directoryThatWasCompleteEarlierReplacesNoRenamedFile() throws IOException {
    renameOnPausedDevice();
    swapDirectory(SAVED_TEXTS, Duration.ofSeconds(2));

    assertBothDirectories(SAVED_TEXTS);
  }

  @Test
  void directoryWithMostlyOtherBytesReplacesNoRenamedFile() throws IOException {
    Map<String, String> texts =
        Map.of("data/index", "second", "data/a", "new a", "b", "new b", "c", "bytes of c");
    renameOnPausedDevice();
    swapDirectory(texts, Duration.ZERO);

    assertBothDirectories(texts);
  }

  @Test
  @ExpectedFailure(messagePart = "D/data/a")
  void saveInPlaceUndoesNoDeleteOfAnUnchangedFile() throws IOException {
    setPaused(alpha, true);
    alpha.getDisk().deleteFile("D/data/a");
    beta.getDisk().deleteRecursively("D");
    writeDirectory("D", SAVED_TEXTS);

    resumeDevices();
    assertEverywhere(Map.of("D/data/index", "second", "D/b", "bytes of b", "D/c", "bytes of c"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictLetsNoOtherFileReplaceARenamedOne(boolean isCopyWritten) throws IOException {
    createConflict("D/notes");
    runFor(SETTLE_SECONDS);
    String copyPath = findPath(beta, "from alpha");
    renameOnPausedDevice();
    beta.getDisk().deleteRecursively("D");
    writeDirectory("D", SAVED_TEXTS);
    beta.writeText("D/notes", "new notes");
    if (isCopyWritten) {
      beta.writeText(copyPath, "from alpha");
    }

    resumeDevices();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts())
          .containsAllEntriesOf(prependDirectory("E", OLD_TEXTS))
          .containsAllEntriesOf(prependDirectory("D", SAVED_TEXTS))
          .containsValues("new notes", "from alpha");
      if (!isCopyWritten) {
        assertThat(device.readAllTexts())
            .containsEntry("D/notes", "new notes")
            .containsValue("from beta");
      }
    }
  }

  @Test
  @ExpectedFailure(messagePart = "from beta")
  void fileWhoseConflictCopyIsWrittenAgainReplacesNoRenamedVersion() throws IOException {
    conflictLetsNoOtherFileReplaceARenamedOne(true);
    assertThat(alpha.readAllTexts()).containsValue("from beta");
  }

  private void renameOnPausedDevice() throws IOException {
    setPaused(alpha, true);
    alpha.getDisk().renamePath("D", "E");
  }

  /** Writes {@code texts} in a temporary directory, and renames that after {@code renameDelay}. */
  private void swapDirectory(Map<String, String> texts, Duration renameDelay) throws IOException {
    writeDirectory("new.tmp", texts);
    if (renameDelay.isPositive()) {
      cluster.getWorld().runFor(renameDelay);
    }
    beta.getDisk().renamePath("D", "old.tmp");
    beta.getDisk().renamePath("new.tmp", "D");
    beta.getDisk().deleteRecursively("old.tmp");
  }

  private void writeDirectory(String directory, Map<String, String> texts) throws IOException {
    for (Map.Entry<String, String> file : prependDirectory(directory, texts).entrySet()) {
      beta.writeText(file.getKey(), file.getValue());
    }
  }

  private void assertBothDirectories(Map<String, String> newTexts) throws IOException {
    resumeDevices();
    Map<String, String> expected = prependDirectory("E", OLD_TEXTS);
    expected.putAll(prependDirectory("D", newTexts));
    assertEverywhere(expected);
  }

  private void resumeDevices() throws IOException {
    runFor(SETTLE_SECONDS);
    cluster.startAll();
    reconnectDevices(Schedule.ALPHA_OFFLINE);
  }

  private static Map<String, String> prependDirectory(String directory, Map<String, String> texts) {
    Map<String, String> textsByPath = new TreeMap<>();
    texts.forEach((path, text) -> textsByPath.put(directory + "/" + path, text));
    return textsByPath;
  }
}
