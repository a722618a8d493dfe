package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.device.filter.PathWarning;
import no.flette.simulation.WatcherFaults;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilterScenarioTest extends BaseScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("top", "top", "P/plan", "plan", "P/Scans/s1", "s1", "Q/q", "q");

  @BeforeEach
  void createFiles() throws IOException {
    writeFiles(alpha, FILES);
  }

  @Test
  void newRuleAppliesInARootWithoutAWatch() throws IOException {
    alpha.getDisk().setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 0, 0));
    alpha.restartProcess();
    runFor(15);
    alpha.writeText(".fletteignore", "secret");
    alpha.writeText("secret", "secret");
    runFor(30);
    assertThat(beta.listEntries()).containsKey(".fletteignore").doesNotContainKey("secret");
    assertThat(beta.getFolderStatus().fileCount()).isEqualTo(FILES.size() + 1);
  }

  @Test
  void newRuleAppliesWhenAScanPrecedesItsEvent() throws IOException {
    // The root is watched and every event is dropped, so only the wait scans.
    alpha.getDisk().setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 1, 100));
    alpha.restartProcess();
    runFor(15);
    alpha.writeText(".fletteignore", "secret");
    alpha.writeText("secret", "secret");
    writeAndSync(alpha, "public", "text");
    assertThat(beta.getFolderStatus().fileCount()).isEqualTo(FILES.size() + 2);
  }

  @Test
  void smallerSelectionFreesSpaceAndDeletesNothingElsewhere() throws IOException {
    selectPaths(List.of("p/SCANS"), List.of());
    assertThat(beta.listEntries()).containsOnlyKeys("top", "P", "P/plan", "P/Scans", "P/Scans/s1");
    selectPaths(List.of(), List.of("P"));
    assertThat(beta.listEntries()).containsOnlyKeys("top", "Q", "Q/q");
    assertThat(beta.getFolderStatus().downloadCount()).isZero();
    selectPaths(List.of(), List.of());
    assertEverywhere(FILES);
  }

  @Test
  void deletingAnExcludedDirectoryByHandDeletesNothingElsewhere() throws IOException {
    beta.getNode().crashNode();
    beta.getDisk().deleteRecursively("P");
    selectPaths(List.of(), List.of("P"));
    assertThat(alpha.readAllTexts()).isEqualTo(FILES);
  }

  @Test
  void renameOfAParentMovesTheExcludedFiles() throws IOException {
    selectPaths(List.of(), List.of("P/Scans"));
    beta.getDisk().renamePath("P", "R");
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts())
        .isEqualTo(Map.of("top", "top", "R/plan", "plan", "R/Scans/s1", "s1", "Q/q", "q"));
  }

  @Test
  void queuedDeleteOfASpooledSaveSurvivesAnExclusion() throws IOException {
    setPaused(beta, true);
    beta.writeText("Q/q", "edited");
    runFor(5);
    beta.getDisk().deleteRecursively("Q");
    runFor(5);
    restartWithSelection(beta, List.of(), List.of("Q"));
    setPaused(beta, false);
    syncAfterDelay();
    assertThat(alpha.listEntries()).doesNotContainKeys("Q", "Q/q");
  }

  @Test
  void editIsPublishedBeforeItsDirectoryIsDropped() throws IOException {
    beta.getNode().crashNode();
    beta.writeText("Q/q", "edited");
    beta.writeText("Q/new", "never synced");
    selectPaths(List.of(), List.of("Q"));
    assertThat(alpha.readText("Q/q")).isEqualTo("edited");
    assertThat(alpha.readText("Q/new")).isEqualTo("never synced");
    assertThat(beta.readAllTexts()).doesNotContainKeys("Q/new", "Q/q");
    assertThat(beta.getFolderStatus().blocked()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*.log\n!keep.log\nm\u00e5l/\n",
        "\ufeff*.LOG\r\n# note\r\n\r\n!Keep.log \r\nMa\u030al/",
        "*.log\u00a0\n!keep.log\nm\u00e5l/"
      })
  void sharedIgnoreFileAppliesOnEveryDevice(String rules) throws IOException {
    alpha.writeText(".fletteignore", rules);
    writeAndSync(alpha, "Q/a.log", "ignored");
    beta.writeText("Q/M\u00e5l/x", "ignored");
    writeAndSync(beta, "keep.log", "kept");
    assertThat(gamma.readAllTexts()).containsKey("keep.log").doesNotContainValue("ignored");
    assertThat(beta.getFolderStatus().blockedCount()).isZero();
    alpha.writeText(".fletteignore", "");
    cluster.awaitSynced();
    cluster.awaitSynced();
    assertThat(gamma.readAllTexts()).containsKeys("Q/a.log", "Q/M\u00e5l/x");
  }

  @Test
  void newRulePublishesNoDelete() throws IOException {
    writeAndSync(alpha, ".fletteignore", "P/\n");
    alpha.getDisk().deleteRecursively("P");
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsAllEntriesOf(FILES);
    writeAndSync(alpha, ".fletteignore", "");
    assertThat(alpha.readAllTexts()).containsAllEntriesOf(FILES);
  }

  @Test
  void saveOfTheIgnoreFileByRenameLeaksNothing() throws IOException {
    alpha.writeText(".fletteignore", "secret\n");
    writeAndSync(alpha, "secret", "secret");
    alpha.getDisk().renamePath(".fletteignore", "old.tmp");
    cluster.getWorld().runFor(Duration.ofMillis(300));
    writeAndSync(alpha, ".fletteignore", "secret\nother\n");
    assertThat(beta.readAllTexts()).doesNotContainKey("secret");
  }

  @Test
  void joiningDeviceWaitsForTheRules() throws IOException {
    writeAndSync(alpha, ".fletteignore", "cache/\n");
    gamma.getNode().wipeDisks();
    gamma.writeText("cache/x", "ignored");
    gamma.startProcess();
    cluster.awaitSynced();
    assertThat(alpha.listEntries()).doesNotContainKey("cache");
    assertThat(gamma.readAllTexts()).containsKey("cache/x");
    assertThat(gamma.getFolderStatus().queuedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"P\\Scans", "P\\*", "s\0e\0", "*a*a*a*a*a*a*a", "*a*a*a*b"})
  void invalidIgnoreFileIsReportedAndHoldsBackNewFiles(String rules) throws IOException {
    alpha.writeText(".fletteignore", rules);
    alpha.writeText("top", "edited");
    alpha.writeText("new", "new");
    assertThatThrownBy(alpha::awaitAcknowledged).hasMessageContainingAll("'new'", ".fletteignore");
    beta.awaitSynced();
    assertThat(alpha.getFolderStatus().problems())
        .anyMatch(problem -> problem.contains(".fletteignore"));
    assertThat(beta.readAllTexts()).containsEntry("top", "edited").doesNotContainKey("new");
    writeAndSync(alpha, ".fletteignore", "");
    assertThat(beta.readAllTexts()).containsKey("new");
  }

  @Test
  void everyConcurrentVersionOfTheIgnoreFileApplies() throws IOException {
    createIgnoreFileConflict("*.log\n", "Private/\n");
    for (SimulatedDevice device : cluster.getDevices()) {
      device.writeText("Private/" + device, "private");
      device.writeText(device + ".log", "log");
    }
    gamma.restartProcess();
    cluster.awaitSynced();
    assertThat(alpha.getFolderStatus().fileCount()).isEqualTo(FILES.size() + 1);

    resolveConflict(beta, ".fletteignore", ".fletteignore");
    cluster.awaitSynced();
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts())
        .containsKey(gamma + ".log")
        .doesNotContainKey("Private/" + gamma);
  }

  @Test
  void deviceThatStartsOfflineReadsTheConflictCopiesOfTheIgnoreFile() throws IOException {
    createIgnoreFileConflict("*.log\n", "Private/\n");
    gamma.setIsolated(true);
    gamma.restartProcess();
    gamma.writeText("Private/x", "private");
    gamma.writeText("a.log", "log");
    runFor(60);
    assertThat(gamma.getFolderStatus().queuedCount()).isZero();
  }

  @Test
  void newFilesWaitForTheDownloadOfAMergedIgnoreFile() throws IOException {
    mergeRuleOnFullDisk();
    beta.setIsolated(true);
    beta.restartProcess();
    beta.getDisk().setUsableBytes(1L << 40);
    beta.writeText("secret", "secret");
    beta.writeText("public", "public");
    runFor(120);
    beta.setIsolated(false);
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts()).containsKey("public");
    assertThat(alpha.getFolderStatus().fileCount()).isEqualTo(FILES.size() + 2);
  }

  @Test
  void versionOfTheIgnoreFileAppliesWhileItCannotBeInstalled() throws IOException {
    mergeRuleOnFullDisk();
    beta.getDisk().runWithUnlimitedSpace(() -> beta.writeText("secret", "secret"));
    beta.getDisk().runWithUnlimitedSpace(() -> beta.writeText("public", "public"));
    waitUntil(() -> containsText(alpha, "public"));
    runFor(10);
    assertThat(beta.readText(".fletteignore")).isEqualTo("*.log\n");
    assertThat(alpha.getFolderStatus().fileCount()).isEqualTo(FILES.size() + 2);
  }

  @Test
  void invalidConcurrentVersionOfTheIgnoreFileIsReportedWithItsAuthor() throws IOException {
    createIgnoreFileConflict("*.log\n", "Payroll\\*\n");
    alpha.writeText("Payroll/2027", "salaries");
    assertThatThrownBy(alpha::awaitAcknowledged)
        .hasMessageContainingAll("version by " + beta, "line 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/P", "P, Q", "P/Scan"})
  void unmatchedIncludeIsReportedAndRemovesNothing(String path) throws IOException {
    selectPaths(List.of(path, "p/scans"), List.of());
    assertThat(beta.getFolderStatus().problems())
        .singleElement()
        .asString()
        .contains("'" + path + "'")
        .doesNotContain("p/scans");
    assertThat(beta.readAllTexts()).isEqualTo(FILES);

    beta.getDisk().deleteRecursively("Q");
    writeAndSync(alpha, "R/new", "new");
    assertThat(alpha.readAllTexts()).containsAllEntriesOf(FILES);
    assertThat(beta.listEntries()).doesNotContainKey("R");
  }

  @Test
  void includeTakesEffectOnceItsDirectoryExists() throws IOException {
    selectPaths(List.of("r"), List.of("Q", "Typo"));
    assertThat(beta.readAllTexts()).containsOnlyKeys("top", "P/plan", "P/Scans/s1");
    writeAndSync(alpha, "R/new", "new");
    assertThat(beta.readAllTexts()).containsOnlyKeys("top", "R/new");
    assertThat(beta.getFolderStatus().problems()).isEmpty();
    assertThat(beta.getFolderStatus().warnings())
        .extracting(PathWarning::path)
        .containsExactly("Typo");
  }

  /** Makes {@code beta} merge a rule for "secret" that it cannot install. */
  private void mergeRuleOnFullDisk() throws IOException {
    writeAndSync(alpha, ".fletteignore", "*.log\n");
    beta.getDisk().setUsableBytes(0);
    alpha.writeText(".fletteignore", "*.log\nsecret\n");
    alpha.awaitAcknowledged();
    runFor(5);
  }

  private void createIgnoreFileConflict(String alphaRules, String betaRules) throws IOException {
    writeAndSync(alpha, ".fletteignore", "");
    setPaused(beta, true);
    beta.writeText(".fletteignore", betaRules);
    alpha.writeText(".fletteignore", alphaRules);
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    cluster.awaitSynced();
  }

  @Test
  void unselectedDirectoryInConflictWithAFileStaysEvicted() throws IOException {
    selectPaths(List.of("Q"), List.of());
    setPaused(gamma, true);
    gamma.getDisk().createDirectory("both");
    alpha.writeText("both", "file");
    alpha.awaitAcknowledged();
    setPaused(gamma, false);
    runFor(10);

    assertThat(beta.getFolderStatus().downloadCount()).isZero();
    assertThat(beta.listEntries()).doesNotContainKey("both");
  }

  private void selectPaths(List<String> included, List<String> excluded) throws IOException {
    restartWithSelection(beta, included, excluded);
    cluster.awaitSynced();
  }
}
