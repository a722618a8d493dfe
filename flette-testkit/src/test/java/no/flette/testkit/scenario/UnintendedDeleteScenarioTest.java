package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files can vanish from a working copy without their user meaning to delete them for everyone. */
class UnintendedDeleteScenarioTest extends BaseScenarioTest {
  private static final int FILE_COUNT = 120;

  @ParameterizedTest
  @ValueSource(ints = {10, 40, 100})
  void removalOfTheRootDeletesNothing(int intervalMillis) throws IOException {
    Map<String, String> files = createProjects();
    deleteFiles(files, intervalMillis);
    beta.getDisk().deleteRecursively(".flette");
    runFor(60);
    assertThat(alpha.readAllTexts()).hasSize(FILE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 5000})
  void slowRemovalOfTheRootKeepsTheFilesOfItsLast30Seconds(int intervalMillis) throws IOException {
    Map<String, String> files = createProjects();
    deleteFiles(files, intervalMillis);
    beta.getDisk().deleteRecursively(".flette");
    runFor(60);

    int keptCount = 29_999 / intervalMillis;
    assertThat(alpha.readAllTexts().keySet())
        .containsAll(List.copyOf(files.keySet()).subList(FILE_COUNT - keptCount, FILE_COUNT));
  }

  @Test
  void filesThatAreCreatedAndRemovedInTurnDelayNoDelete() throws IOException {
    for (String path : createProjects().keySet()) {
      beta.writeText(path + ".new", "new");
      deleteFiles(Map.of(path, ""), 500);
    }
    assertThat(alpha.readAllTexts()).hasSizeLessThan(FILE_COUNT + 5);
  }

  @Test
  void deletesAmongSavesAreNotHeld() throws IOException {
    Map<String, String> files = createProjects();
    for (String path : files.keySet()) {
      beta.writeText("notes.txt", path);
      deleteFiles(Map.of(path, ""), 2000);
    }
    assertThat(alpha.readAllTexts()).hasSizeLessThan(5);
  }

  @Test
  void restartDuringTheRemovalOfTheRootDeletesNothing() throws IOException {
    Map<String, String> files = createProjects();
    beta.getDisk().deleteRecursively("project0");
    files.keySet().removeIf(path -> path.startsWith("project0/"));
    beta.restartProcess();
    deleteFiles(files, 40);
    beta.getDisk().replaceRoot();
    runFor(60);
    assertThat(alpha.readAllTexts()).hasSize(FILE_COUNT);
  }

  @Test
  void savesAndRenamesDoNotWaitForABurstOfDeletes() throws IOException {
    Map<String, String> files = createProjects();
    writeAndSync(alpha, "source", "renamed");
    int deletedCount = 0;
    for (String path : files.keySet()) {
      beta.getDisk().deleteFile(path);
      cluster.getWorld().runFor(Duration.ofMillis(40));
      if (++deletedCount == 40) {
        beta.writeText("save", "saved");
        beta.getDisk().renamePath("source", "target");
      }
    }
    assertThat(alpha.readAllTexts())
        .containsKeys("save", "target")
        .doesNotContainKey("source")
        .hasSize(FILE_COUNT + 2);
    runFor(10);
    assertThat(alpha.readAllTexts()).containsOnlyKeys("save", "target");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void filesRemovedWithoutWriteAccessAreDownloadedAgain(boolean isUnshared, boolean isRestarted)
      throws IOException {
    Map<String, String> files = Map.of("top", "top", "P/a", "a", "P/Q/b", "b");
    writeFiles(alpha, files);
    if (isUnshared) {
      changeMembership(edit -> edit.revokeAccess(beta.getDeviceName(), getFolderId()));
    } else {
      grantBetaAccess(false);
    }
    runFor(5);
    beta.getDisk().deleteRecursively("P");
    beta.getDisk().deleteFile("top");
    if (isRestarted) {
      beta.restartProcess();
    }
    runFor(30);
    grantBetaAccess(true);
    syncAfterDelay();
    assertEverywhere(files);
  }

  @Test
  void editWithoutWriteAccessIsPublishedLaterButADeleteIsNot() throws IOException {
    writeFiles(alpha, Map.of("edited", "first", "removed", "kept", "later", "later"));
    grantBetaAccess(false);
    setPaused(beta, true);
    beta.writeText("edited", "second");
    beta.getDisk().deleteFile("removed");
    runFor(30);
    beta.restartProcess();
    grantBetaAccess(true);
    setPaused(beta, false);
    syncAfterDelay();
    beta.getDisk().deleteFile("later");
    assertEverywhere(Map.of("edited", "second", "removed", "kept"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mutualDeletesOfConflictCopiesKeepBothVersions(boolean isStopped) throws IOException {
    createConflict("plan.dwg");
    setPaused(beta, true);
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    alpha.awaitAcknowledged();
    cluster.startAll();
    setPaused(beta, false);
    assertConflictEverywhere("plan.dwg", "from alpha", "from beta");
  }

  @Test
  void oppositeResolutionSupersedesTheDeleteOfAConflictCopy() throws IOException {
    createConflict("plan.dwg");
    setPaused(beta, true);
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    runFor(5);
    resolveConflict(alpha, "plan.dwg", "plan.dwg");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    assertEverywhere(Map.of("plan.dwg", "from alpha"));
  }

  @Test
  void threeAuthorsWhoEachDeleteBothCopiesKeepAllVersions() throws IOException {
    setAllPaused(true);
    for (SimulatedDevice device : cluster.getDevices()) {
      device.writeText("plan.dwg", device.toString());
    }
    runFor(5);
    setAllPaused(false);
    cluster.awaitSynced();
    setAllPaused(true);
    for (SimulatedDevice device : cluster.getDevices()) {
      for (String path : device.readAllTexts().keySet()) {
        if (!path.equals("plan.dwg")) {
          device.getDisk().deleteFile(path);
        }
      }
    }
    runFor(5);
    setAllPaused(false);
    assertConflictEverywhere("plan.dwg", alpha.toString(), beta.toString(), gamma.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesRemovedWhileIgnoredAreDownloadedAgain(boolean isStopped) throws IOException {
    Map<String, String> files = createProjects();
    writeAndSync(alpha, ".fletteignore", "project0/\n/project1/1");
    if (isStopped) {
      beta.getNode().crashNode();
    }
    beta.getDisk().deleteRecursively("project0");
    beta.getDisk().deleteFile("project1/1");
    cluster.getWorld().runFor(Duration.ofMillis(200));
    alpha.writeText(".fletteignore", "");
    alpha.awaitAcknowledged();
    cluster.startAll();
    syncAfterDelay();
    files.put(".fletteignore", "");
    assertEverywhere(files);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesRemovedJustBeforeTheRestartThatSyncsThemAreDownloadedAgain(boolean isIgnored)
      throws IOException {
    Map<String, String> files = createProjects();
    writeAndSync(beta, ".fletteignore", isIgnored ? "project*/" : "");
    restartWithSelection(beta, isIgnored ? List.of() : List.of("mistyped"), List.of());
    syncAfterDelay();
    beta.getNode().crashNode();
    beta.getDisk().deleteRecursively("project0");
    beta.getDisk().deleteFile("project1/1");
    beta.writeText(".fletteignore", "");
    restartWithSelection(beta, List.of(), List.of());
    files.put(".fletteignore", "");
    assertEverywhere(files);
    for (String path : List.of("project0/0", "project1/5")) {
      beta.getDisk().deleteFile(path);
      files.remove(path);
    }
    assertEverywhere(files);
  }

  private Map<String, String> createProjects() throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (int index = 0; index < FILE_COUNT; index++) {
      files.put("project" + index % 4 + "/" + index, "drawing " + index);
    }
    writeFiles(alpha, files);
    runFor(10);
    return files;
  }

  private void deleteFiles(Map<String, String> files, int intervalMillis) throws IOException {
    for (String path : files.keySet()) {
      beta.getDisk().deleteFile(path);
      cluster.getWorld().runFor(Duration.ofMillis(intervalMillis));
    }
  }

  private void grantBetaAccess(boolean canWrite) throws IOException {
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), canWrite));
  }

  private void setAllPaused(boolean isPaused) throws IOException {
    for (SimulatedDevice device : cluster.getDevices()) {
      setPaused(device, isPaused);
    }
  }

  @Test
  void occasionalTouchesDoNotDelayADeleteIndefinitely() throws IOException {
    for (int index = 0; index < 10; index++) {
      alpha.writeText("file" + index, "text");
    }
    writeFiles(alpha, Map.of("plan", "first", "deleted", "deleted"));
    writeAndSync(alpha, "plan", "second");
    runFor(60);
    alpha.writeText("file0", "text");
    alpha.writeText("file1", "text");
    alpha.writeText("plan", "first");
    alpha.getDisk().deleteFile("deleted");

    for (int index = 2; index < 7; index++) {
      runFor(11);
      alpha.writeText("file" + index, "text");
    }

    assertThat(beta.readAllTexts()).doesNotContainKey("deleted");
  }
}
