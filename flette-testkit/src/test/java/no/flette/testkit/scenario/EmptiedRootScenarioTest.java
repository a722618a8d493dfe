package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The user of {@code gamma} removes its index together with files of its working copy. */
class EmptiedRootScenarioTest extends BaseSpoolScenarioTest {
  @ParameterizedTest
  @CsvSource({"2,false", "150,false", "150,true"})
  void emptiedRootIsDownloadedAgain(int fileCount, boolean keepsOneFile) throws IOException {
    Map<String, String> files = writeTree(fileCount);
    setPaused(gamma, true);
    saveTexts(gamma, "d/0", List.of("queued"));
    files.put("d/0", "queued");
    gamma.getNode().wipeStores();
    gamma.getDisk().deleteRecursively("d");
    if (!keepsOneFile) {
      gamma.getDisk().deleteFile("top");
    }
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(files);

    gamma.getDisk().deleteFile("top");
    files.remove("top");
    assertEverywhere(files);
  }

  @ParameterizedTest
  @ValueSource(strings = {"write new new", "mkdir New", "write d/0 0", "write kept edited"})
  void resetThatLeavesOrAddsAnEntryDeletesNoFile(String command) throws IOException {
    writeFiles(alpha, Map.of("e/a", "a", "kept", "kept"));
    Map<String, String> files = writeTree(2);
    gamma.getNode().wipeStores();
    for (String path : List.of("d", "e", "top", "kept")) {
      gamma.getDisk().deleteRecursively(path);
    }
    runCommand(command);
    gamma.startProcess();
    syncAfterDelay();
    assertThat(alpha.readAllTexts())
        .containsKeys("e/a", "kept")
        .containsKeys(files.keySet().toArray(String[]::new));
  }

  /** The two histories leave the same disk, so the one outcome that loses no file serves both. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteOfEveryEntryEqualsAResetAndIsReported(boolean isReset) throws IOException {
    Map<String, String> files = writeTree(2);
    gamma.getNode().crashNode();
    if (isReset) {
      gamma.getNode().wipeStores();
    }
    gamma.getDisk().deleteRecursively("d");
    gamma.getDisk().deleteFile("top");
    if (!isReset) {
      gamma.getNode().wipeStores();
    }
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(files);
    assertThat(gamma.getFolderStatus().warnings())
        .anyMatch(warning -> warning.toString().contains("4 of 4 entries vanished"));

    gamma.getDisk().deleteRecursively("d");
    gamma.getDisk().deleteFile("top");
    assertEverywhere(Map.of(".hidden", "hidden"));
  }

  @Test
  @ExpectedFailure(messagePart = "entries after the deletes")
  void deletesOfMostTopLevelEntriesArePublished() throws IOException {
    runCommands("write brief a && write notes b && write plan c");
    gamma.getNode().wipeStores();
    runCommandsWithoutSync("rm brief && rm notes");
    gamma.startProcess();
    syncAfterDelay();
    assertThat(alpha.listEntries()).as("entries after the deletes").containsOnlyKeys("plan");
  }

  @Test
  void resetBesideADamagedIndexDeletesNoFile() throws IOException {
    Map<String, String> files = writeTree(2);
    gamma.getNode().damageStores();
    gamma.getNode().crashNode();
    gamma.getDisk().deleteRecursively("d");
    gamma.getDisk().deleteFile("top");
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(files);
  }

  @ParameterizedTest
  @CsvSource({"rm Plans, Plans", "mv Plans Drawings, Drawings"})
  void treeWithoutFilesSurvivesAResetAndFollowsARename(String command, String expectedRoot)
      throws IOException {
    runCommands("mkdir Plans && mkdir Plans/Issued");
    gamma.getNode().wipeStores();
    runCommand(command);
    gamma.startProcess();
    syncAfterDelay();
    assertThat(alpha.listEntries()).containsOnlyKeys(expectedRoot, expectedRoot + "/Issued");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesBesideARenameOrAnOlderIndexArePublished(boolean hasOlderIndex) throws IOException {
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    runCommands("write brief a && write notes b && write Plans/site c");
    if (hasOlderIndex) {
      gamma.getNode().restoreStores(state);
    } else {
      gamma.getNode().wipeStores();
      runCommand("mv Plans Drawings");
    }
    runCommandsWithoutSync("rm brief && rm notes");
    gamma.startProcess();
    syncAfterDelay();
    assertThat(alpha.readAllTexts().values()).containsExactly("c");
  }

  @Test
  void fileWithAnInterruptedInstallCountsAsRemaining() throws IOException {
    writeTree(2);
    crashBefore(gamma, Operation.REPLACE, "top"::equals);
    alpha.writeText("top", "edit");
    waitUntil(() -> !gamma.isRunning());
    gamma.getNode().wipeStores();
    gamma.getDisk().deleteRecursively("d");
    gamma.startProcess();
    syncAfterDelay();
    assertEverywhere(Map.of("top", "edit", ".hidden", "hidden"));
  }

  @Test
  void ignoredFilesDoNotCountAsRemaining() throws IOException {
    writeAndSync(alpha, ".fletteignore", "Render/\n");
    for (int index = 0; index < 5; index++) {
      gamma.writeText("Render/" + index, "frame");
    }
    Map<String, String> files = writeTree(2);
    gamma.getNode().wipeStores();
    gamma.getDisk().deleteRecursively("d");
    gamma.getDisk().deleteFile("top");
    gamma.startProcess();
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).containsAllEntriesOf(files);
  }

  @Test
  void renameOfEverythingIsPublished() throws IOException {
    Map<String, String> files = writeTree(150);
    gamma.getNode().wipeStores();
    gamma.getDisk().renamePath("d", "e");
    gamma.getDisk().deleteFile("top");
    gamma.startProcess();
    syncAfterDelay();
    files.remove("top");
    assertEverywhere(
        files.entrySet().stream()
            .collect(
                Collectors.toMap(file -> file.getKey().replace("d/", "e/"), Map.Entry::getValue)));
  }

  private Map<String, String> writeTree(int fileCount) throws IOException {
    Map<String, String> files = new TreeMap<>(Map.of("top", "top", ".hidden", "hidden"));
    for (int index = 0; index < fileCount; index++) {
      files.put("d/" + index, "text " + index);
    }
    writeFiles(alpha, files);
    runFor(SETTLE_SECONDS);
    return files;
  }
}
