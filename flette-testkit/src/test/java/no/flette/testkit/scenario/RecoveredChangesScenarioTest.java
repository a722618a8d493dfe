package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import no.flette.device.disk.RootMarker;
import no.flette.simulation.SimulatedNode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery publishes the changes that its user made, and no others. */
class RecoveredChangesScenarioTest extends BaseScenarioTest {
  @Test
  void renameToAFormerNameWithAnotherExtensionSurvivesALostIndex() throws IOException {
    writeAndSync(alpha, "plan.dwg", "only copy");
    alpha.getDisk().renamePath("plan.dwg", "plan.dwg.old");
    syncAfterDelay();
    setPaused(gamma, true);
    gamma.getDisk().renamePath("plan.dwg.old", "plan.dwg");
    loseIndex();
    gamma.startProcess();

    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> !containsText(alpha, "only copy"), Duration.ofSeconds(60)))
        .isFalse();
    assertEverywhere(Map.of("plan.dwg", "only copy"));
  }

  @Test
  void changeOfExtensionSurvivesALostIndexWithoutAGap() throws IOException {
    String text = HexFormat.of().formatHex(createRandomBytes(400_000, 1));
    writeAndSync(alpha, "notes.txt", text);
    setPaused(gamma, true);
    gamma.getDisk().renamePath("notes.txt", "notes.md");
    loseIndex();
    cluster.getWorld().getNetwork().limitUplink(gamma.getNode(), 250_000);
    gamma.startProcess();

    assertThat(
            cluster.getWorld().runUntil(() -> !containsText(alpha, text), Duration.ofSeconds(60)))
        .isFalse();
    assertEverywhere(Map.of("notes.md", text));
  }

  @ParameterizedTest
  @CsvSource({
    "old/plan, old/site, old/site, old/notes",
    "old, new, new/plan, new/notes",
    "old, new, new,"
  })
  void deleteAfterARenameSurvivesALostIndex(
      String source, String target, String deletedPath, @Nullable String remainingPath)
      throws IOException {
    writeFiles(alpha, Map.of("old/plan", "plan", "old/notes", "notes"));
    setPaused(gamma, true);
    gamma.getDisk().renamePath(source, target);
    runFor(5);
    gamma.getDisk().deleteRecursively(deletedPath);
    loseIndex();
    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(remainingPath == null ? Map.of() : Map.of(remainingPath, "notes"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolutionSurvivesALostIndex(boolean isCommand) throws IOException {
    createConflict("plan.dwg");
    String keptText = gamma.readText("plan.dwg");
    setPaused(gamma, true);
    if (isCommand) {
      resolveConflict(gamma, "plan.dwg", "plan.dwg");
    } else {
      gamma
          .getDisk()
          .deleteFile(findPath(gamma, keptText.equals("from beta") ? "from alpha" : "from beta"));
    }
    loseIndex();
    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("plan.dwg", keptText));
  }

  @Test
  void queuedDeleteAndRenameSurviveAMoveToAnotherDisk() throws IOException {
    writeFiles(alpha, Map.of("obsolete", "obsolete", "Draft/plan", "plan"));
    setPaused(gamma, true);
    gamma.getDisk().deleteFile("obsolete");
    gamma.getDisk().renamePath("Draft", "Final");
    runFor(5);
    gamma.getNode().crashNode();
    Map<String, byte[]> files = BackupScenarioTest.readFiles(gamma);
    gamma.getDisk().replaceRoot();
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      gamma.getDisk().writeFile(file.getKey(), file.getValue());
    }
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(Map.of("Final/plan", "plan"));
  }

  @Test
  void restoredBackupPublishesNoRenameThatWasUndone() throws IOException {
    writeAndSync(alpha, "Project/plan", "plan");
    setPaused(gamma, true);
    gamma.getDisk().renamePath("Project", "Mistake");
    runFor(5);
    Map<String, byte[]> files = BackupScenarioTest.readFiles(gamma);
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    gamma.getDisk().renamePath("Mistake", "Project");
    runFor(5);
    setPaused(gamma, false);
    syncAfterDelay();

    gamma.getNode().restoreStores(state);
    gamma.getDisk().replaceRoot();
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      gamma.getDisk().writeFile(file.getKey(), file.getValue());
    }
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).containsEntry("Project/plan", "plan");
  }

  /** Such a tool leaves the unchanged identity file alone. */
  @Test
  void backupThatReadTheFilesBeforeTheStateIsRecognizedInPlace() throws IOException {
    writeAndSync(alpha, "plan", "old");
    writeFiles(alpha, Map.of("plan", "new", "report", "report"));
    runFor(10);
    Map<String, byte[]> backup = BackupScenarioTest.readFiles(gamma);
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    backup.put("plan", "old".getBytes(StandardCharsets.UTF_8));
    backup.remove("report");
    writeAndSync(alpha, "later", "later");
    runFor(10);

    gamma.getNode().restoreStores(state);
    for (String path : BackupScenarioTest.readFiles(gamma).keySet()) {
      if (!path.startsWith(".flette/identity-")) {
        gamma.getDisk().deleteFile(path);
        if (backup.containsKey(path)) {
          gamma.getDisk().writeFile(path, backup.get(path));
        }
      }
    }
    for (Map.Entry<String, byte[]> file : backup.entrySet()) {
      if (gamma.getDisk().statPath(file.getKey()) == null) {
        gamma.getDisk().writeFile(file.getKey(), file.getValue());
      }
    }
    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("plan", "new", "report", "report", "later", "later"));
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 5000})
  void removalOfARootWithAnIgnoredTreeDeletesNothing(int ignoredCount) throws IOException {
    alpha.writeText(".fletteignore", "Render/cache/\n");
    for (int index = 0; index < 200; index++) {
      alpha.writeText("Drawings/" + index, "plan " + index);
    }
    cluster.awaitSynced();
    for (int index = 0; index < ignoredCount; index++) {
      gamma.writeText(getCachePath(index), "frame");
    }
    syncAfterDelay();

    for (int index = 0; index < 200 + ignoredCount; index++) {
      gamma.getDisk().deleteFile(index < 200 ? "Drawings/" + index : getCachePath(index - 200));
      cluster.getWorld().runFor(Duration.ofMillis(10));
    }
    gamma.getDisk().deleteRecursively(".flette");
    runFor(60);

    assertThat(alpha.readAllTexts()).hasSize(201);
  }

  @Test
  void writerInAnIgnoredTreeDelaysNoDelete() throws IOException {
    writeFiles(alpha, Map.of(".fletteignore", "Render/cache/\n", "obsolete", "obsolete"));
    for (int index = 0; index < 100; index++) {
      gamma.writeText(getCachePath(index), "frame");
      if (index == 70) {
        gamma.getDisk().deleteFile("obsolete");
      }
      cluster.getWorld().runFor(Duration.ofMillis(100));
    }

    assertThat(alpha.readAllTexts()).doesNotContainKey("obsolete");
  }

  @Test
  void fileThatReturnsAfterARejoinIsANewFile() throws IOException {
    writeFiles(alpha, Map.of("contract", "signed", "plan", "plan"));
    loseIndex();
    RootMarker.removeMarkers(gamma.getDisk(), getFolderId());
    gamma.getDisk().deleteFile("contract");
    alpha.getDisk().deleteFile("contract");
    alpha.awaitAcknowledged();
    gamma.startProcess();
    cluster.awaitSynced();
    runFor(10);
    gamma.writeText("contract", "signed");
    syncAfterDelay();

    assertEverywhere(Map.of("contract", "signed", "plan", "plan"));
  }

  private static String getCachePath(int index) {
    return "Render/cache/" + index / 500 + "/" + index;
  }

  private void loseIndex() {
    runFor(5);
    gamma.getNode().wipeStores();
  }
}
