package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.core.PathKeys;
import no.flette.device.DeviceApi;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that are made while the daemon is stopped end as they would on a paused device. */
class StoppedDeviceScenarioTest extends BaseScenarioTest {
  @Test
  void keptVersionSurvivesAConcurrentDeleteHoweverLateItsChoiceIsCaptured() throws IOException {
    createConflict("model.ifc");
    // A series of 20 removals per second holds back every delete until it ends.
    for (int fileIndex = 0; fileIndex < 200; fileIndex++) {
      alpha.writeText("old/" + fileIndex, "old");
    }
    stopBeta();
    beta.getDisk().deleteFile("model.ifc");
    alpha.getDisk().deleteFile("model.ifc");
    runFor(5);
    beta.startProcess();
    for (int fileIndex = 0; fileIndex < 200; fileIndex++) {
      beta.getDisk().deleteFile("old/" + fileIndex);
      cluster.getWorld().runFor(Duration.ofMillis(200));
    }
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values()).containsExactlyInAnyOrder("from alpha", "from beta");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void movedConflictSurvivesAConcurrentDeleteOfItsDirectory(int seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    createConflict("Draft/plan.dwg");
    stopBeta();
    beta.getDisk().renamePath("Draft/plan.dwg", "final.dwg");
    alpha.getDisk().deleteRecursively("Draft");
    startBeta();

    assertConflictEverywhere("final.dwg", "from alpha", "from beta");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Inbox/plan.dwg", "Inbox"})
  void movedSaveKeepsItsTime(String movedPath) throws IOException {
    writeFiles(alpha, Map.of("Inbox/plan.dwg", "base", "Issued/index.txt", "index"));
    stopBeta();
    beta.writeText("Inbox/plan.dwg", "older");
    runFor(1);
    beta.getDisk().renamePath(movedPath, "Issued/" + PathKeys.getName(movedPath));
    runFor(5);
    alpha.writeText("Inbox/plan.dwg", "newer");
    startBeta();

    assertThat(
            gamma.listConflicts().getFirst().versions().stream()
                .sorted(Comparator.comparingLong(version -> version.timeMillis())))
        .extracting(version -> version.device())
        .containsExactly(beta.getDeviceName(), alpha.getDeviceName());
  }

  @Test
  void moveIntoADirectoryFollowsItsConcurrentRename() throws IOException {
    writeFiles(alpha, Map.of("Draft/plan.dwg", "plan", "Photos/site.jpg", "site"));
    stopBeta();
    beta.getDisk().renamePath("Photos", "Draft/Photos");
    alpha.getDisk().renamePath("Draft", "Final");
    // The first scan then reaches both directories after the merge.
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(100), Duration.ofMillis(400)));
    startBeta();

    assertEverywhere(Map.of("Final/plan.dwg", "plan", "Final/Photos/site.jpg", "site"));
  }

  @Test
  void editFollowsAFileWhoseNameIsUsedAgainLater() throws IOException {
    writeAndSync(alpha, "plan.dwg", "base");
    stopBeta();
    beta.getDisk().renamePath("plan.dwg", "issued.dwg");
    runFor(4);
    beta.writeText("plan.dwg", "new drawing");
    alpha.writeText("plan.dwg", "edit");
    startBeta();

    assertEverywhere(Map.of("issued.dwg", "edit", "plan.dwg", "new drawing"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void editsFollowARotationOfDirectories(int gapSeconds) throws IOException {
    writeFiles(alpha, Map.of("Current/plan.dwg", "current", "Next/plan.dwg", "next"));
    stopBeta();
    beta.getDisk().renamePath("Current", "Issued");
    runFor(gapSeconds);
    beta.getDisk().renamePath("Next", "Current");
    alpha.writeText("Current/plan.dwg", "edited current");
    alpha.writeText("Next/plan.dwg", "edited next");
    startBeta();

    assertEverywhere(
        Map.of("Issued/plan.dwg", "edited current", "Current/plan.dwg", "edited next"));
  }

  @Test
  void newFileStaysInTheSuccessorOfARenamedDirectory() throws IOException {
    writeFiles(alpha, Map.of("Current/plan.dwg", "plan", "Current/notes.txt", "notes"));
    stopBeta();
    beta.getDisk().renamePath("Current", "Archive");
    runFor(4);
    beta.writeText("Current/plan.dwg", "new plan");
    runFor(4);
    beta.getDisk().deleteFile("Archive/plan.dwg");
    startBeta();

    assertEverywhere(Map.of("Current/plan.dwg", "new plan", "Archive/notes.txt", "notes"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void editFollowsAFileOutOfARenamedDirectory(int seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    Map<String, String> files = new TreeMap<>();
    for (int root = 0; root < 4; root++) {
      for (String path : List.of("/M/a.dat", "/M/other", "/A/other", "/Z/other")) {
        files.put(root + path, root + path);
      }
    }
    writeFiles(alpha, files);
    stopBeta();
    // The names give the scan each order of the two renames.
    for (int root = 0; root < 4; root++) {
      beta.getDisk().renamePath(root + "/M/a.dat", root + (root < 2 ? "/A" : "/Z") + "/b.dat");
      beta.getDisk().renamePath(root + "/M", root + (root % 2 == 0 ? "/B" : "/Y"));
      alpha.writeText(root + "/M/a.dat", "edit");
    }
    startBeta();

    assertThat(gamma.readAllTexts())
        .hasSameSizeAs(files)
        .allSatisfy(
            (path, text) -> assertThat(text.equals("edit")).isEqualTo(path.endsWith("b.dat")));
  }

  @Test
  void twoSavesThatKeepBackupsConflictWithAConcurrentEdit() throws IOException {
    writeFiles(alpha, Map.of("plan.dwg", "base", "Backup/index.txt", "index"));
    stopBeta();
    for (String backupPath : List.of("Backup/plan.dwg", "Backup/plan 2.dwg")) {
      beta.getDisk().renamePath("plan.dwg", backupPath);
      beta.writeText("plan.dwg", "after " + backupPath);
      runFor(3);
    }
    alpha.writeText("plan.dwg", "edit");
    startBeta();

    assertThat(gamma.listConflicts())
        .extracting(DeviceApi.Conflict::path)
        .containsExactly("plan.dwg");
    assertThat(gamma.readText("Backup/plan.dwg")).isEqualTo("base");
  }

  private void stopBeta() throws IOException {
    cluster.awaitSynced();
    runFor(5);
    beta.getNode().crashNode();
  }

  private void startBeta() throws IOException {
    runFor(5);
    beta.startProcess();
    syncAfterDelay();
  }
}
