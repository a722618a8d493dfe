package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.text.Normalizer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed save that cannot be acknowledged reaches the history, whatever its path waits for. */
class QueuedSaveScenarioTest extends BaseSpoolScenarioTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final int BURST_FILE_COUNT = 90;

  @ParameterizedTest
  @ValueSource(strings = {"resolve", "delete copy", "edit copy", "rename copy", "replace by copy"})
  void savesAfterAConflictOperationAreKept(String operation) throws IOException {
    createConflict("plan.dwg");
    String copyPath = findPath(alpha, "from beta");
    setPaused(alpha, true);
    String path = "plan.dwg";
    switch (operation) {
      case "resolve" -> resolveConflict(alpha, path, path);
      case "delete copy" -> alpha.getDisk().deleteFile(copyPath);
      case "edit copy" -> path = copyPath;
      case "rename copy" -> {
        path = "beta.dwg";
        alpha.getDisk().renamePath(copyPath, path);
      }
      default -> alpha.getDisk().renameReplacing(copyPath, path);
    }
    runFor(SETTLE_SECONDS);
    saveTexts(alpha, path, SAVES);
    setPaused(alpha, false);
    syncAfterDelay();

    assertThat(readHistoryTexts("")).containsSubsequence(SAVES);
    assertThat(beta.readText(path)).isEqualTo("save 3");
    assertThat(beta.listConflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"plan.md", "plan.v2.txt", "other.txt"})
  void savesAfterARenameThatIsNoMoveAreKept(String path) throws IOException {
    writeFiles(alpha, Map.of("plan.txt", "plan", "other.txt", "other"));
    setPaused(alpha, true);
    alpha.getDisk().renameReplacing("plan.txt", path);
    runFor(SETTLE_SECONDS);
    saveTexts(alpha, path, SAVES);
    Map<String, String> expected = alpha.readAllTexts();
    setPaused(alpha, false);

    assertEverywhere(expected);
    assertThat(readHistoryTexts(path)).containsSubsequence(SAVES);
  }

  @Test
  void savesOfAFileThatReplacesADirectoryAreKept() throws IOException {
    writeAndSync(alpha, "plan/child", "child");
    setPaused(alpha, true);
    alpha.getDisk().deleteRecursively("plan");
    saveTexts(alpha, "plan", SAVES);
    setPaused(alpha, false);

    assertEverywhere(Map.of("plan", "save 3"));
    assertThat(readHistoryTexts("plan")).containsSubsequence(SAVES);
  }

  @Test
  void savesUnderInvalidIgnoreRulesAreKept() throws IOException {
    alpha.writeText(".fletteignore", "*.bak, *.skb\n");
    runFor(SETTLE_SECONDS);
    saveTexts(alpha, "plan", SAVES);
    alpha.writeText(".fletteignore", "*.bak\n");
    syncAfterDelay();

    assertThat(readHistoryTexts("plan")).isEqualTo(SAVES);
  }

  @Test
  void savesDuringAnOfflineRebuildAreKept() throws IOException {
    writeAndSync(alpha, "plan", "shared");
    runFor(SETTLE_SECONDS);
    alpha.setIsolated(true);
    alpha.getNode().crashNode();
    alpha.wipeIndexOfCopiedRoot();
    alpha.startProcess();
    runFor(30);
    saveTexts(alpha, "plan", SAVES);
    saveTexts(alpha, "new", List.of("new 1", "new 2"));
    alpha.setIsolated(false);
    runFor(60);

    assertEverywhere(Map.of("plan", "save 3", "new", "new 2"));
    assertThat(readHistoryTexts("plan")).containsSubsequence(SAVES);
    assertThat(readHistoryTexts("new")).containsExactly("new 1", "new 2");
  }

  @Test
  void savesThatFullServersRejectAreKept() throws IOException {
    writeAndSync(alpha, "plan", "shared");
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(MEBIBYTE));
    runFor(30);
    List<String> texts = List.of("1", "2", "3", "4", "5", "6", "7", "8");
    saveTexts(alpha, "plan", texts);
    assertThat(beta.readText("plan")).isEqualTo("shared");
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(1L << 40));
    runFor(60);

    assertEverywhere(Map.of("plan", "8"));
    assertThat(readHistoryTexts("plan")).endsWith("shared", texts.toArray(String[]::new));
  }

  @Test
  void rejectedSaveOfARemovedFileIsKeptLocallyAndDelaysNoDelete() throws IOException {
    writeAndSync(alpha, "plan", "shared");
    int reservedBytes = 4 * MEBIBYTE;
    for (SimulatedServer server : cluster.getServers()) {
      server.setConfig(ServerConfig.DEFAULT.withReservedBytes(reservedBytes));
      server.getDisk().setUsableBytes(reservedBytes * 3 / 4);
      server.restartProcess();
    }
    runFor(30);
    saveTexts(alpha, "plan", List.of("rejected"));
    alpha.getDisk().deleteFile("plan");
    alpha.awaitAcknowledged();

    waitUntil(() -> beta.listEntries().isEmpty());
    assertThat(alpha.getDisk().listRecursively().keySet())
        .filteredOn(path -> path.matches("\\.flette/discarded/.*/plan"))
        .map(alpha::readText)
        .containsExactly("rejected");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 2 * MEBIBYTE})
  void savesBeforeALostLinkIsDetectedAreKept(int size) throws IOException {
    alpha.setIsolated(true);
    for (int index = 0; index < 4; index++) {
      alpha.getDisk().writeFile("plan", createRandomBytes(size + index, index));
      runFor(SETTLE_SECONDS);
    }
    alpha.setIsolated(false);
    syncAfterDelay();

    assertThat(listVersions(beta, "plan"))
        .extracting(entry -> entry.size() - size)
        .containsExactly(3L, 2L, 1L, 0L);
  }

  @Test
  void burstsOfSavesBeforeALostLinkIsDetectedAreKept() throws IOException {
    for (int index = 0; index < BURST_FILE_COUNT; index++) {
      alpha.writeText("site/" + index, "shared");
    }
    syncAfterDelay();
    saveBurstsOnALostLink();

    assertThat(countSavedVersions()).isEqualTo(4 * BURST_FILE_COUNT);
  }

  @Test
  void burstsOfNewFilesBeforeALostLinkIsDetectedAreKept() throws IOException {
    alpha.getDisk().createDirectories("site");
    syncAfterDelay();
    saveBurstsOnALostLink();

    assertThat(countSavedVersions())
        .as("versions of the new files")
        .isEqualTo(3 * BURST_FILE_COUNT);
  }

  private long countSavedVersions() throws IOException {
    return listVersions(beta, "site").stream().filter(entry -> entry.kind().equals("file")).count();
  }

  private void saveBurstsOnALostLink() throws IOException {
    alpha.setIsolated(true);
    for (String text : SAVES) {
      for (int index = 0; index < BURST_FILE_COUNT; index++) {
        alpha.writeText("site/" + index, text);
        cluster.getWorld().runFor(Duration.ofMillis(2));
      }
      runFor(4);
    }
    runFor(30);
    alpha.setIsolated(false);
    syncAfterDelay();
  }

  @Test
  void spooledSavesSurviveAPowerLoss() throws IOException {
    for (int seed = 1; seed <= 4; seed++) {
      startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
      setPaused(alpha, true);
      saveTexts(alpha, "plan", SAVES);
      alpha.getNode().losePower();
      alpha.startProcess();
      setPaused(alpha, false);
      cluster.awaitSynced();

      assertThat(readHistoryTexts("plan")).as("seed %d", seed).isEqualTo(SAVES);
    }
  }

  @Test
  void overwrittenFilesOfAnImportAreKept() throws IOException {
    setPaused(alpha, true);
    for (int index = 0; index < 6; index++) {
      alpha.getDisk().writeFile("photos/" + index, createRandomBytes(MEBIBYTE, index));
    }
    runFor(15);
    for (int index = 0; index < 6; index++) {
      alpha.writeText("photos/" + index, "cropped");
    }
    runFor(SETTLE_SECONDS);
    setPaused(alpha, false);
    cluster.awaitSynced();

    assertThat(listVersions(beta, "photos"))
        .filteredOn(entry -> entry.size() == MEBIBYTE)
        .hasSize(6);
  }

  @Test
  void importLeavesTheDiskSpaceOfTheSpoolToSaves() throws IOException {
    setPaused(alpha, true);
    alpha.getDisk().setUsableBytes((1L << 30) + 16 * MEBIBYTE);
    for (int index = 0; index < 9; index++) {
      alpha.getDisk().writeFile("photos/" + index, createRandomBytes(MEBIBYTE, index));
    }
    runFor(15);
    for (int index = 0; index < 2; index++) {
      alpha.getDisk().writeFile("plan", createRandomBytes(MEBIBYTE / 2, index));
      runFor(SETTLE_SECONDS);
    }
    setPaused(alpha, false);
    cluster.awaitSynced();

    assertThat(listVersions(beta, "plan")).hasSize(2);
  }

  @Test
  void statusReportsAnExhaustedSpool() throws IOException {
    setPaused(alpha, true);
    alpha.getDisk().setUsableBytes(1L << 29);
    saveTexts(alpha, "plan", SAVES);
    assertThat(alpha.getFolderStatus().problems())
        .anyMatch(problem -> problem.contains("spool") && problem.contains("plan"));

    setPaused(alpha, false);
    assertEverywhere(Map.of("plan", "save 3"));
    assertThat(alpha.getFolderStatus().problems()).isEmpty();
  }

  @Test
  void removalOfEmptyPrivateDirectoriesStopsNeitherInstallsNorTheSpool() throws IOException {
    writeFiles(beta, Map.of("plan", "1", "obsolete", "obsolete"));
    removeEmptyPrivateDirectories();
    beta.getDisk().deleteFile("obsolete");
    assertEverywhere(Map.of("plan", "1"));
    removeEmptyPrivateDirectories();
    beta.writeText("plan", "2");
    assertEverywhere(Map.of("plan", "2"));

    removeEmptyPrivateDirectories();
    setPaused(alpha, true);
    saveTexts(alpha, "notes", SAVES);
    setPaused(alpha, false);
    cluster.awaitSynced();
    assertThat(readHistoryTexts("notes")).isEqualTo(SAVES);
  }

  @Test
  void decomposedDirectoryThatIsNoRenameIsPublished() throws IOException {
    String name = "Måling";
    writeAndSync(alpha, "current/survey", "2026");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("current", Normalizer.normalize(name, Normalizer.Form.NFD));
    alpha.writeText("current/survey", "2027");
    runFor(SETTLE_SECONDS);
    cluster.awaitSynced();

    assertThat(beta.readAllTexts())
        .isEqualTo(Map.of("current/survey", "2027", name + "/survey", "2026"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveAfterADelayedJoinIsNotWithheld(boolean isRestarted) throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(20)), FileSystemProfile.LINUX);
    writeAndSync(beta, "old", "1");
    alpha.getNode().wipeDisks();
    alpha.getDisk().setUsableBytes(0);
    alpha.startProcess();
    runFor(SETTLE_SECONDS);
    alpha.getDisk().runWithUnlimitedSpace(() -> alpha.writeText("plan", "saved after the join"));
    for (int index = 0; index < 6; index++) {
      runFor(50);
      beta.writeText("old", "later " + index);
    }
    runFor(100);
    if (isRestarted) {
      alpha.restartProcess();
    }
    alpha.getDisk().setUsableBytes(1L << 40);

    assertEverywhere(Map.of("old", "later 5", "plan", "saved after the join"));
  }

  private void removeEmptyPrivateDirectories() throws IOException {
    runFor(SETTLE_SECONDS);
    alpha.getDisk().deleteRecursively(".flette/files");
  }
}
