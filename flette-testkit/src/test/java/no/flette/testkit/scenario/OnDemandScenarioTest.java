package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.device.history.HistoryApi;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.platform.Futures;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Beta fetches its files on demand. */
class OnDemandScenarioTest extends BaseOnDemandScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("top.txt", "top", "d/a.dwg", "a", "d/b.dwg", "b", "d/e/c.dwg", "c");

  @BeforeEach
  void joinOnDemand() throws IOException {
    restartWithCache(1000);
    for (Map.Entry<String, String> file : new TreeMap<>(FILES).entrySet()) {
      alpha.writeText(file.getKey(), file.getValue());
    }
    syncAfterDelay();
  }

  @Test
  void openFetchesOnlyTheFileAndKeepsItCurrent() throws IOException {
    assertThat(beta.listEntries()).isEmpty();
    assertThat(beta.getFolderStatus().fileCount()).isEqualTo(FILES.size());

    fetchPath("d/e/c.dwg");
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("d/e/c.dwg", "c"));

    alpha.writeText("d/e/new.dwg", "new");
    writeAndSync(alpha, "d/e/c.dwg", "edited");
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("d/e/c.dwg", "edited"));
  }

  @ParameterizedTest
  @CsvSource({"d/a.dwg, d/e/a.dwg, d/e/a.dwg", "d/a.dwg, d/e/a.pdf, d/e/a.pdf", "d, r, r/a.dwg"})
  void cachedFileFollowsAColleaguesRename(String source, String target, String expectedPath)
      throws IOException {
    fetchPath("d/a.dwg");
    alpha.getDisk().renamePath(source, target);
    syncAfterDelay();

    assertThat(beta.readAllTexts()).isEqualTo(Map.of(expectedPath, "a"));
  }

  @Test
  void renameOfAPartlyFetchedDirectoryMovesAllItsFiles() throws IOException {
    fetchPath("d/a.dwg");
    beta.getDisk().renamePath("d", "r");
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).containsOnlyKeys("top.txt", "r/a.dwg", "r/b.dwg", "r/e/c.dwg");
    assertThat(beta.listEntries()).containsOnlyKeys("r", "r/a.dwg");
  }

  @Test
  void deleteOfAPartlyFetchedDirectoryRemovesOnlyItsLocalFiles() throws IOException {
    fetchPath("d/a.dwg");
    beta.getDisk().deleteRecursively("d");
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).containsOnlyKeys("top.txt", "d/b.dwg", "d/e/c.dwg");
    assertThat(beta.listEntries()).isEmpty();
  }

  @Test
  void saveOverAnUnfetchedFileConflicts() throws IOException {
    writeAndSync(beta, "top.txt", "unseen");

    assertThat(alpha.listConflicts()).hasSize(1);
    assertThat(beta.readAllTexts().values()).containsExactlyInAnyOrder("top", "unseen");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveAfterAnEvictionReplacesOnlyTheEvictedVersion(boolean hasLaterVersion)
      throws IOException {
    fetchPath("d/a.dwg");
    runCommand(files -> files.freePath(""));
    assertThat(beta.listEntries()).isEmpty();
    if (hasLaterVersion) {
      writeAndSync(alpha, "d/a.dwg", "later");
    }
    restartWithCache(1000);
    writeAndSync(beta, "d/a.dwg", "saved");

    assertThat(alpha.readAllTexts()).containsValue("saved").doesNotContainValue("a");
    assertThat(alpha.listConflicts()).hasSize(hasLaterVersion ? 1 : 0);
  }

  @Test
  void openFetchesAllVersionsOfAConflict() throws IOException {
    alpha.writeText("d/a.dwg", "first");
    gamma.writeText("d/a.dwg", "second");
    syncAfterDelay();
    assertThat(beta.listConflicts()).hasSize(1);
    assertThat(beta.listEntries()).isEmpty();

    fetchPath("d/a.dwg");

    assertThat(beta.readAllTexts().values()).containsExactlyInAnyOrder("first", "second");
    assertThat(runCommand(files -> files.freePath("d")).keptPaths()).hasSize(2);
  }

  @Test
  void offlineOpenFailsAtOnceUnlessTheFileIsCached() throws IOException {
    fetchPath("top.txt");
    setPaused(beta, true);
    long startNanos = cluster.getWorld().getNanos();

    fetchPath("top.txt");
    assertThatThrownBy(() -> fetchPath("d/a.dwg")).hasMessageContaining("offline");
    assertThatThrownBy(() -> fetchPath("missing")).hasMessageContaining("no such path");

    assertThat(Duration.ofNanos(cluster.getWorld().getNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
    setPaused(beta, false);
    syncAfterDelay();
    assertThat(beta.listEntries()).containsOnlyKeys("top.txt");
  }

  @Test
  void pinFollowsRenamesAndOutlivesALostIndex() throws IOException {
    assertThat(runCommand(files -> files.pinPath("d/e")).missingCount()).isEqualTo(1);
    syncAfterDelay();
    alpha.getDisk().renamePath("d", "r");
    syncAfterDelay();
    beta.getNode().wipeStores();
    alpha.writeText("d/e/other.dwg", "other");
    alpha.writeText("r/e/new.dwg", "new");
    beta.startProcess();
    syncAfterDelay();

    assertThat(beta.readAllTexts()).containsOnlyKeys("r/e/c.dwg", "r/e/new.dwg");
    OnDemandFiles.Usage usage = runCommand(files -> files.computeUsage("r"));
    assertThat(usage).isEqualTo(new OnDemandFiles.Usage(4, 6, 2, 2, 0));
    assertThatThrownBy(() -> runCommand(files -> files.freePath("r/e/c.dwg")))
        .hasMessageContaining("pinned directory 'a/r/e'");
  }

  @Test
  void pinAppliesToAFileThatIsDeletedAndExportedAgain() throws IOException {
    runCommand(files -> files.pinPath("d/a.dwg"));
    alpha.getDisk().deleteFile("d/a.dwg");
    syncAfterDelay();
    writeAndSync(alpha, "d/a.dwg", "exported");
    runFor(5);
    alpha.getDisk().renamePath("d/a.dwg", "final.dwg");
    syncAfterDelay();

    assertThat(beta.readAllTexts()).isEqualTo(Map.of("final.dwg", "exported"));
    assertThat(beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER).listPins())
        .containsExactly("final.dwg");
  }

  @Test
  void freeReportsNoSpaceForARetainedFile() throws IOException {
    beta.getDisk().shareOverNetwork();
    runCommand(files -> files.pinPath(""));
    syncAfterDelay();

    OnDemandFiles.FreeResult result = runCommand(files -> files.freePath(""));

    assertThat(result.fileCount()).isEqualTo(4);
    assertThat(result.bytes()).isZero();
    assertThat(result.warning()).contains("4 replaced file(s)", "delete .flette/files/");
  }

  @Test
  void secondFreeOnANetworkDriveRetainsNoFurtherCopy() throws IOException {
    beta.getDisk().shareOverNetwork();
    fetchPath("d/a.dwg");
    runCommand(files -> files.freePath("d/a.dwg"));
    fetchPath("d/a.dwg");

    OnDemandFiles.FreeResult result = runCommand(files -> files.freePath("d/a.dwg"));

    assertThat(listRetainedPaths()).hasSize(1);
    assertThat(result.keptPaths()).containsExactly("d/a.dwg");
    assertThat(result.warning()).contains("1 file(s) stay", "delete .flette/files/");
    beta.getDisk().deleteFile(listRetainedPaths().getFirst());
    assertThat(runCommand(files -> files.freePath("d/a.dwg")).fileCount()).isOne();
  }

  private List<String> listRetainedPaths() {
    return beta.getDisk().listRecursively().keySet().stream()
        .filter(path -> path.endsWith(".old"))
        .toList();
  }

  @Test
  void freeKeepsOpenAndUnacknowledgedFiles() throws IOException {
    runCommand(files -> files.pinPath(""));
    syncAfterDelay();
    setPaused(beta, true);
    beta.writeText("d/a.dwg", "offline");
    beta.writeText("d/.~lock.b.dwg#", "lock");

    OnDemandFiles.FreeResult result = runCommand(files -> files.freePath(""));

    assertThat(result).isEqualTo(new OnDemandFiles.FreeResult(2, 4, List.of("d/a.dwg", "d/b.dwg")));
    runFor(1);
    beta.getDisk().deleteFile("d/.~lock.b.dwg#");
    beta.getDisk().deleteFile("d/b.dwg");
    setPaused(beta, false);
    syncAfterDelay();
    assertThat(alpha.readAllTexts())
        .isEqualTo(Map.of("top.txt", "top", "d/a.dwg", "offline", "d/e/c.dwg", "c"));
    assertThat(beta.listEntries()).containsOnlyKeys("d", "d/a.dwg");
  }

  @Test
  void cacheEvictsTheLeastRecentlyUsedUnpinnedFile() throws IOException {
    for (String path : List.of("pinned", "first", "second", "third")) {
      writeAndSync(alpha, path, path.substring(0, 1).repeat(400));
    }
    runCommand(files -> files.pinPath("pinned"));
    for (String path : List.of("first", "second", "first", "third")) {
      runFor(120);
      fetchPath(path);
    }
    syncAfterDelay();

    assertThat(beta.listEntries()).containsOnlyKeys("pinned", "first", "third");
    assertThat(alpha.listEntries()).containsKey("second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "index", "index and journal"})
  void powerLossAtAnyStepOfAnEvictionDeletesNothing(String lostState) throws IOException {
    for (int step = 1; step <= 60; step++) {
      fetchPath("d/e/c.dwg");
      runFor(5);
      losePowerAtStep(beta, step);
      OnDemandFiles files = beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);
      beta.getEnvironment()
          .scheduler()
          .execute(() -> {
            var _ = Futures.startOperation(() -> files.freePath(""));
          });
      runFor(1);
      beta.getNode().setOperationHook((_, _, _) -> {});
      beta.getNode().losePower();
      switch (lostState) {
        case "index" -> beta.getNode().wipeStores();
        case "index and journal" -> beta.wipeIndexAndJournal();
        default -> {}
      }
      beta.startProcess();
      syncAfterDelay();

      assertThat(alpha.readAllTexts()).as("files after step %d", step).isEqualTo(FILES);
    }
    assertThat(listVersions(alpha, ""))
        .allMatch(version -> version.device().equals(alpha.getDeviceName()));
  }

  @Test
  void switchOfAJoinedFolderEvictsAndRestoresItsFiles() throws IOException {
    restartWithSelection(beta, List.of(), List.of());
    syncAfterDelay();
    assertEverywhere(FILES);

    restartWithCache(0);
    runFor(130);

    assertThat(beta.readAllTexts()).isEmpty();
    assertThat(alpha.readAllTexts()).isEqualTo(FILES);
  }

  @ParameterizedTest
  @CsvSource({
    "d/a.dwg, x/x.dwg",
    "d/b.dwg, x/b.dwg",
    "d/a.dwg, x/b.dwg",
    "d/e/c.dwg, x/x.dwg",
    "d/e/c.dwg, x/e/y.dwg",
    "d/a.dwg, x"
  })
  void exchangeOfPartlyFetchedDirectoriesMovesAllTheirFiles(String firstPath, String secondPath)
      throws IOException {
    writeFiles(alpha, Map.of("x/x.dwg", "x", "x/b.dwg", "other b", "x/e/y.dwg", "y"));
    fetchPath(firstPath);
    fetchPath(secondPath);
    runFor(5);
    exchangeDirectories(beta);

    syncAfterDelay();

    assertThat(alpha.readAllTexts())
        .isEqualTo(
            Map.of(
                "top.txt",
                "top",
                "x/a.dwg",
                "a",
                "x/b.dwg",
                "b",
                "x/e/c.dwg",
                "c",
                "d/x.dwg",
                "x",
                "d/b.dwg",
                "other b",
                "d/e/y.dwg",
                "y"));
  }

  @Test
  void exchangeOfAbsentFilesWithOneNameFlagsNoConflict() throws IOException {
    writeFiles(alpha, Map.of("x/x.dwg", "x", "x/b.dwg", "other b"));
    fetchPath("d/a.dwg");
    fetchPath("x/x.dwg");
    runFor(5);
    exchangeDirectories(beta);

    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> !gamma.listConflicts().isEmpty(), Duration.ofSeconds(60)))
        .as("a conflict is flagged")
        .isFalse();
  }

  @Test
  void renameOverADeletedDirectoryMovesAllItsFiles() throws IOException {
    writeAndSync(alpha, "x/x.dwg", "x");
    fetchPath("d/a.dwg");
    fetchPath("x/x.dwg");
    runFor(5);
    beta.getDisk().deleteRecursively("x");
    beta.getDisk().renamePath("d", "x");
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).containsOnlyKeys("top.txt", "x/a.dwg", "x/b.dwg", "x/e/c.dwg");
    assertThat(alpha.listEntries()).doesNotContainKey("d");
  }

  @Test
  void pinFollowsAColleaguesExchange() throws IOException {
    writeAndSync(alpha, "x/x.dwg", "x");
    runCommand(files -> files.pinPath("d"));
    syncAfterDelay();
    exchangeDirectories(alpha);
    syncAfterDelay();
    writeFiles(alpha, Map.of("x/later.dwg", "pinned", "d/later.dwg", "not pinned"));

    assertThat(beta.readAllTexts()).containsValue("pinned").doesNotContainValue("not pinned");
  }

  @Test
  void newDirectoryWithTheFetchedNamesIsNoSaveOfTheRenamedOne() throws IOException {
    fetchPath("d/a.dwg");
    runFor(5);
    beta.getDisk().renamePath("d", "r");
    beta.writeText("d/a.dwg", "template");
    syncAfterDelay();

    assertThat(alpha.readAllTexts())
        .containsOnlyKeys("top.txt", "d/a.dwg", "r/a.dwg", "r/b.dwg", "r/e/c.dwg");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAndUndoDownloadOnlyWhatTheyChange(boolean isUndo) throws IOException {
    long timeMillis = markTime().timeMillis();
    gamma.getDisk().deleteFile("d/b.dwg");
    gamma.getDisk().renamePath("d/e", "d/f");
    writeFiles(gamma, Map.of("d/a.dwg", "damaged", "d/new/n.dwg", "new"));
    syncAfterDelay();

    if (isUndo) {
      beta.awaitResult(() ->
          getHistory(beta)
              .startDeviceUndo(gamma.getDeviceName(), timeMillis, false)
              .awaitCompletion());
    } else {
      assertThat(
              restorePath(beta, "", new HistoryApi.Time(timeMillis, false, false, true, false))
                  .skipped())
          .isEmpty();
    }
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).isEqualTo(FILES);
    assertThat(alpha.listEntries()).doesNotContainKeys("d/new", "d/f");
    assertThat(beta.listEntries()).doesNotContainKey("top.txt");
  }

  @Test
  void restoreFollowsTheOwnDeleteOfAPartlyFetchedDirectory() throws IOException {
    HistoryApi.Source version = toSource(listVersions(alpha, "d/a.dwg").getFirst());
    fetchPath("d/a.dwg");
    beta.getDisk().deleteRecursively("d");
    syncAfterDelay();

    assertThat(restorePath(beta, "d/a.dwg", version).restoredCount()).isOne();
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).isEqualTo(FILES);
  }

  @Test
  void directoryThatIsRenamedJustAfterItsFetchTakesItsFiles() throws IOException {
    fetchPath("d/e");
    beta.getDisk().renamePath("d/e", "d/r");
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).containsOnlyKeys("top.txt", "d/a.dwg", "d/b.dwg", "d/r/c.dwg");
  }

  private static void exchangeDirectories(SimulatedDevice device) throws IOException {
    device.getDisk().renamePath("d", "t");
    device.getDisk().renamePath("x", "d");
    device.getDisk().renamePath("t", "x");
  }
}
