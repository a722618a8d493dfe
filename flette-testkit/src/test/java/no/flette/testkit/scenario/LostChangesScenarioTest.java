package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.device.DeviceConfig;
import no.flette.device.disk.RootMarker;
import no.flette.device.filter.Selection;
import no.flette.simulation.DelayRange;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code gamma} loses its index while its user's renames and deletes are not published. */
class LostChangesScenarioTest extends BaseScenarioTest {
  @Test
  void renamedDirectoryKeepsItsConflict() throws IOException {
    createConflict("old/plan.dwg");
    setPaused(gamma, true);
    gamma.getDisk().renamePath("old", "new");
    loseIndex();
    startGamma();

    assertConflictEverywhere("new/plan.dwg", "from alpha", "from beta");
    assertThat(alpha.listEntries()).doesNotContainKey("old");
  }

  @ParameterizedTest
  @CsvSource({
    "old/plan.dwg, moved.dwg, false",
    "old/plan.dwg, moved.dwg, true",
    "old, new, false",
    "old, new, true"
  })
  void renameToAFormerPathIsRecovered(String formerPath, String path, boolean isDeleted)
      throws IOException {
    writeAndSync(alpha, "old/plan.dwg", "text");
    runFor(3);
    alpha.getDisk().renamePath(formerPath, path);
    syncAfterDelay();
    setPaused(gamma, true);
    gamma.getDisk().renamePath(path, formerPath);
    loseIndex();
    if (isDeleted) {
      alpha.getDisk().deleteRecursively(path);
      alpha.awaitAcknowledged();
    }
    startGamma();

    assertEverywhere(Map.of("old/plan.dwg", "text"));
  }

  @Test
  void concurrentResolutionEditAndDeleteFollowTheRename() throws IOException {
    createConflict("old/plan.dwg");
    writeFiles(alpha, Map.of("old/d/edited", "1", "old/d/deleted", "2"));
    setPaused(gamma, true);
    gamma.getDisk().renamePath("old", "new");
    loseIndex();
    resolveConflict(alpha, "old/plan.dwg", "old/plan.dwg");
    alpha.writeText("old/d/edited", "3");
    alpha.getDisk().deleteFile("old/d/deleted");
    alpha.awaitAcknowledged();
    startGamma();

    assertEverywhere(Map.of("new/plan.dwg", "from alpha", "new/d/edited", "3"));
  }

  @Test
  void deletesArePublishedAndLoseToConcurrentEdits() throws IOException {
    createConflict("d/plan.dwg");
    writeFiles(alpha, Map.of("d/e/file", "1", "edited", "2", "put back", "3"));
    setPaused(gamma, true);
    gamma.getDisk().deleteRecursively("d");
    gamma.getDisk().deleteFile("edited");
    gamma.getDisk().deleteFile("put back");
    loseIndex();
    gamma.writeText("put back", "3");
    alpha.writeText("edited", "4");
    alpha.awaitAcknowledged();
    startGamma();

    assertEverywhere(Map.of("edited", "4", "put back", "3"));
    assertThat(alpha.listEntries()).doesNotContainKey("d");
  }

  @Test
  void deletesBeforeAndAfterTheLossArePublished() throws IOException {
    writeFiles(alpha, Map.of("deleted", "1", "missing", "2"));
    setPaused(gamma, true);
    gamma.getDisk().deleteFile("deleted");
    loseIndex();
    gamma.getDisk().deleteFile("missing");
    startGamma();

    assertEverywhere(Map.of());
  }

  @Test
  void joinWithoutTheRootMarkerAdoptsNoDelete() throws IOException {
    writeAndSync(alpha, "file", "text");
    setPaused(gamma, true);
    gamma.getDisk().deleteFile("file");
    loseIndex();
    RootMarker.removeMarkers(gamma.getDisk(), getFolderId());
    startGamma();

    assertEverywhere(Map.of("file", "text"));
  }

  @Test
  void joinAfterAnUnpublishedRenamePublishesNoConflictCopy() throws IOException {
    createConflict("old/plan.dwg");
    setPaused(gamma, true);
    gamma.getDisk().renamePath("old", "new");
    loseIndex();
    RootMarker.removeMarkers(gamma.getDisk(), getFolderId());
    startGamma();

    assertThat(alpha.readAllTexts().keySet())
        .hasSize(3)
        .filteredOn(path -> path.startsWith("new/"))
        .containsExactly("new/plan.dwg");
  }

  @Test
  void editBeforeTheHashingReachesItsFileIsNoConflict() throws IOException {
    String path = "d/".repeat(100) + "plan";
    writeAndSync(alpha, path, "1");
    loseIndex();
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(200), Duration.ofMillis(200)));
    gamma.startProcess();
    runFor(5);
    gamma.writeText(path, "2");

    assertEverywhere(Map.of(path, "2"));
  }

  @Test
  void deleteIsNotRecoveredBesideAnUnreadableFile() throws IOException {
    writeAndSync(alpha, "plan.dwg", "text");
    setPaused(gamma, true);
    gamma.getDisk().renamePath("plan.dwg", "plan.dxf");
    loseIndex();
    gamma.getDisk().makeUnreadable("plan.dxf");
    gamma.startProcess();
    runFor(60);

    assertThat(alpha.readAllTexts()).containsValue("text");
  }

  @Test
  void publishedResolutionLeavesNoRecordOfARemoval() throws IOException {
    createConflict("plan.dwg");
    String keptText = gamma.readText("plan.dwg");
    resolveConflict(gamma, "plan.dwg", "plan.dwg");
    syncAfterDelay();
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    // This version arrives after the journal was copied.

    alpha.writeText("plan.bak", keptText);
    alpha.awaitAcknowledged();
    gamma.writeText("plan.bak", keptText);
    alpha.writeText("plan.bak", "successor");
    alpha.awaitAcknowledged();

    startGamma();

    assertEverywhere(Map.of("plan.dwg", keptText, "plan.bak", "successor"));
  }

  @Test
  void resolutionPublishesNoLaterVersionOfTheMainFile() throws IOException {
    createConflict("plan.dwg");
    SimulatedDevice author = gamma.readText("plan.dwg").equals("from beta") ? beta : alpha;
    setPaused(gamma, true);
    resolveConflict(gamma, "plan.dwg", "plan.dwg");
    loseIndex();
    author.writeText("plan.dwg", "later");
    author.awaitAcknowledged();
    gamma.getDisk().createDirectories("e/".repeat(100) + "e");
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(200), Duration.ofMillis(200)));

    startGamma();

    assertThat(alpha.readAllTexts()).hasSize(2).containsValue("later");
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "rename", "recreate"})
  void changeOfAFileWithAQueuedSaveIsRecovered(String change) throws IOException {
    writeAndSync(alpha, "draft.txt", "first");
    setPaused(gamma, true);
    if (change.equals("rename")) {
      gamma.getDisk().renamePath("draft.txt", "final.txt");
    } else {
      gamma.writeText("draft.txt", "second");
      runFor(5);
      gamma.getDisk().deleteFile("draft.txt");
    }
    runFor(5);
    String path = change.equals("rename") ? "final.txt" : "draft.txt";
    if (!change.equals("delete")) {
      gamma.writeText(path, "third");
    }
    loseIndex();

    startGamma();

    assertEverywhere(change.equals("delete") ? Map.of() : Map.of(path, "third"));
  }

  @Test
  void emptyDirectoryAtTheOldNameOfARenamedOneStays() throws IOException {
    writeAndSync(alpha, "Inbox/letter", "letter");
    setPaused(gamma, true);
    gamma.getDisk().renamePath("Inbox", "Archive");
    gamma.getDisk().createDirectories("Inbox");
    loseIndex();

    startGamma();

    assertThat(alpha.listEntries()).containsOnlyKeys("Archive", "Archive/letter", "Inbox");
  }

  @Test
  void newFileAtAnEvictedPathReplacesNothing() throws IOException {
    writeAndSync(alpha, "d/plan", "first");
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    // The eviction follows the copy of the journal.

    gamma.setConfig(
        new DeviceConfig(Map.of(SimulatedCluster.FOLDER, new Selection(List.of(), List.of("d")))));
    gamma.writeText("d/plan", "unrelated");

    startGamma();

    assertThat(alpha.readAllTexts().values()).containsExactlyInAnyOrder("first", "unrelated");
  }

  private void loseIndex() {
    runFor(5);
    gamma.getNode().wipeStores();
  }

  private void startGamma() throws IOException {
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();
  }
}
