package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import no.flette.device.history.HistoryApi;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code alpha} renames a file over one that {@code beta} changes concurrently. */
class OverwritingRenameScenarioTest extends BaseSpoolScenarioTest {
  private static final Map<String, String> INITIAL_TEXTS =
      Map.of("k", "bytes of k", "x", "bytes of x");
  private static final Map<String, String> RENAMED_TEXTS =
      Map.of("x", "bytes of k", "z", "bytes of x");

  @ParameterizedTest
  @EnumSource
  void renamedFileSurvivesARenameOverItsOldName(Schedule schedule) throws IOException {
    writeFiles(alpha, INITIAL_TEXTS);
    disconnectDevices(schedule);
    alpha.getDisk().deleteFile("x");
    alpha.getDisk().renamePath("k", "x");
    beta.getDisk().renamePath("x", "z");

    assertAfterReconnect(schedule, RENAMED_TEXTS);
  }

  @Test
  void renamedFileSurvivesWhileBothDevicesAreOnline() throws IOException {
    writeFiles(alpha, INITIAL_TEXTS);
    runFor(SETTLE_SECONDS);
    renameConcurrently();
    syncAfterDelay();

    assertEverywhere(RENAMED_TEXTS);
  }

  @ParameterizedTest
  @EnumSource
  void renamedFileSurvivesARestartOfBothDevices(Schedule schedule) throws IOException {
    writeFiles(alpha, INITIAL_TEXTS);
    disconnectDevices(schedule);
    renameConcurrently();
    runFor(SETTLE_SECONDS);
    alpha.restartProcess();
    beta.restartProcess();

    assertAfterReconnect(schedule, RENAMED_TEXTS);
  }

  @ParameterizedTest
  @EnumSource
  void fileSurvivesThatWasRenamedBefore(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("k", "bytes of k", "w", "bytes of x"));
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("w", "x");
    syncAfterDelay();
    disconnectDevices(schedule);
    renameConcurrently();

    assertAfterReconnect(schedule, RENAMED_TEXTS);
  }

  @ParameterizedTest
  @EnumSource
  void renamedFileSurvivesWithoutInodeNumbers(Schedule schedule) throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeAndSync(alpha, "k", "bytes of k");
    runFor(SETTLE_SECONDS);
    writeAndSync(alpha, "x", "bytes of x");
    disconnectDevices(schedule);
    beta.getDisk().renameReplacing("k", "x");
    alpha.getDisk().renamePath("x", "z");

    assertAfterReconnect(schedule, RENAMED_TEXTS);
  }

  @ParameterizedTest
  @EnumSource
  void editOfTheOverwritingFileStaysAtItsPath(Schedule schedule) throws IOException {
    writeFiles(alpha, INITIAL_TEXTS);
    disconnectDevices(schedule);
    renameConcurrently();
    runFor(SETTLE_SECONDS);
    alpha.writeText("x", "edit of k");

    assertAfterReconnect(schedule, Map.of("x", "edit of k", "z", "bytes of x"));
  }

  @ParameterizedTest
  @EnumSource
  void editedFileOverwritesNoRenamedFile(Schedule schedule) throws IOException {
    writeFiles(alpha, INITIAL_TEXTS);
    disconnectDevices(schedule);
    alpha.writeText("k", "edit of k");
    runFor(SETTLE_SECONDS);
    renameConcurrently();

    assertAfterReconnect(schedule, Map.of("x", "edit of k", "z", "bytes of x"));
  }

  @ParameterizedTest
  @EnumSource
  void overwritingFileFollowsTheRenameOfItsDirectory(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("Draft/k", "bytes of k", "Draft/x", "bytes of x"));
    disconnectDevices(schedule);
    alpha.getDisk().renameReplacing("Draft/k", "Draft/x");
    beta.getDisk().renamePath("Draft", "Final");

    assertAfterReconnect(schedule, Map.of("Final/x", "bytes of k"));
  }

  @ParameterizedTest
  @EnumSource
  void overwritingFileFollowsADirectoryWhoseNameIsReused(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("Draft/k", "bytes of k", "Draft/w", "bytes of x"));
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("Draft/w", "Draft/x");
    syncAfterDelay();
    disconnectDevices(schedule);
    alpha.getDisk().renameReplacing("Draft/k", "Draft/x");
    beta.getDisk().renamePath("Draft", "Final");
    runFor(SETTLE_SECONDS);
    alpha.writeText("Draft/x", "edit of k");
    beta.writeText("Draft/x", "new file");

    assertAfterReconnect(schedule, Map.of("Final/x", "edit of k", "Draft/x", "new file"));
  }

  @Test
  void overwritingFileFollowsADirectoryThatWasRenamedWithoutADaemon() throws IOException {
    writeFiles(alpha, Map.of("Draft/k", "bytes of k", "Draft/x", "bytes of x"));
    runFor(SETTLE_SECONDS);
    beta.getNode().crashNode();
    alpha.getDisk().renameReplacing("Draft/k", "Draft/x");
    beta.getDisk().renamePath("Draft", "Final");
    runFor(SETTLE_SECONDS);
    beta.writeText("Draft/notes", "new file");
    beta.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("Final/x", "bytes of k", "Draft/notes", "new file"));
  }

  @ParameterizedTest
  @EnumSource
  void overwritingFileConflictsWithAnEdit(Schedule schedule) throws IOException {
    writeFiles(alpha, INITIAL_TEXTS);
    disconnectDevices(schedule);
    alpha.getDisk().renameReplacing("k", "x");
    beta.writeText("x", "edit of x");
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertConflictEverywhere("x", "bytes of k", "edit of x");
  }

  @ParameterizedTest
  @EnumSource
  void saveThroughAPublishedTemporaryFileFollowsTheRename(Schedule schedule) throws IOException {
    writeAndSync(alpha, "x", "bytes of x");
    disconnectDevices(schedule);
    alpha.writeText("x.new", "save of x");
    cluster.getWorld().runFor(Duration.ofMillis(900));
    alpha.getDisk().renameReplacing("x.new", "x");
    beta.getDisk().renamePath("x", "z");

    assertAfterReconnect(schedule, Map.of("z", "save of x"));
  }

  @ParameterizedTest
  @EnumSource
  void ownFileWithAnotherExtensionReplacesNoRenamedFile(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("x.new", "other file", "x", "bytes of x"));
    disconnectDevices(schedule);
    alpha.getDisk().renameReplacing("x.new", "x");
    beta.getDisk().renamePath("x", "z");

    assertAfterReconnect(schedule, Map.of("x", "other file", "z", "bytes of x"));
  }

  @ParameterizedTest
  @EnumSource
  void ownFileWithAnotherExtensionConflictsWithAnEdit(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("x.new", "other file", "x", "bytes of x"));
    disconnectDevices(schedule);
    alpha.getDisk().renameReplacing("x.new", "x");
    beta.writeText("x", "edit");
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertConflictEverywhere("x", "other file", "edit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowSaveOfAConflictIsNoChoice(boolean isBundle) throws IOException {
    createConflict("D/plan.txt");
    runFor(SETTLE_SECONDS);
    setPaused(alpha, true);
    alpha.getDisk().deleteFile("D/plan.txt");
    if (isBundle) {
      String copyPath = findPath(beta, "from alpha");
      beta.getDisk().deleteRecursively("D");
      beta.writeText(copyPath, "from alpha");
      beta.writeText("D/plan.txt", "second save");
    } else {
      beta.writeText("D/plan.new", "second save");
      runFor(3);
      beta.getDisk().renameReplacing("D/plan.new", "D/plan.txt");
    }

    assertAfterReconnect(Schedule.ALPHA_OFFLINE, Map.of("D/plan.txt", "second save"));
  }

  @Test
  void saveOfALargeBundleWithAConflictIsNoChoice() throws IOException {
    createConflict("D/plan.txt");
    Map<String, String> files = new TreeMap<>();
    for (int index = 0; index < 40; index++) {
      files.put("D/" + index, "first");
    }
    writeFiles(alpha, files);
    runFor(SETTLE_SECONDS);
    setPaused(alpha, true);
    alpha.getDisk().deleteFile("D/plan.txt");
    String copyPath = findPath(beta, "from alpha");
    beta.getDisk().deleteRecursively("D");
    beta.writeText(copyPath, "from alpha");
    files.put("D/plan.txt", "second save");
    for (Map.Entry<String, String> file : files.entrySet()) {
      beta.writeText(file.getKey(), file.getValue());
    }

    assertAfterReconnect(Schedule.ALPHA_OFFLINE, files);
  }

  @Test
  void overwrittenFileCanBeRestored() throws IOException {
    writeFiles(alpha, Map.of("k", "bytes of k", "w", "bytes of x"));
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("w", "x");
    syncAfterDelay();
    HistoryApi.Time time = markTime();
    alpha.getDisk().renameReplacing("k", "x");
    syncAfterDelay();
    assertThat(readHistoryTexts("x")).containsExactly("bytes of x", "bytes of k");

    restorePath(gamma, "", time);

    assertEverywhere(INITIAL_TEXTS);
  }

  private void renameConcurrently() throws IOException {
    alpha.getDisk().renameReplacing("k", "x");
    beta.getDisk().renamePath("x", "z");
  }

  private void assertAfterReconnect(Schedule schedule, Map<String, String> expected)
      throws IOException {
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);
    assertEverywhere(expected);
  }
}
