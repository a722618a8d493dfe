package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.device.filter.PathWarning;
import no.flette.device.work.BlockedPath;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class NameScenarioTest extends BaseHistoryScenarioTest {
  private static final String COMPOSED = "M\u00e5lestokk";
  private static final String DECOMPOSED = "Ma\u030alestokk";

  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void caseOnlyRenameKeepsTheFile(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeAndSync(alpha, "PLAN.dwg", "drawing");
    alpha.getDisk().renamePath("PLAN.dwg", "plan.dwg");
    assertEverywhere(Map.of("plan.dwg", "drawing"));
    runFor(5);
    assertThat(listVersions(gamma, "")).hasSize(2).allMatch(entry -> entry.device().equals("d000"));

    beta.getDisk().renamePath("plan.dwg", "Plan.dwg");
    assertEverywhere(Map.of("Plan.dwg", "drawing"));
  }

  @Test
  void directoriesThatDifferByCaseAreReportedAndNotMerged() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    writeAndSync(alpha, "Test/a", "upper");
    writeAndSync(alpha, "test/b", "lower");
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("Test/a", "upper"));
    assertThat(beta.getFolderStatus().blocked())
        .singleElement()
        .satisfies(blocked -> assertThat(blocked.reason()).contains("letter case"));
    alpha.getDisk().deleteRecursively("Test");
    assertEverywhere(Map.of("test/b", "lower"));
    assertThat(beta.getFolderStatus().blockedCount()).isZero();
  }

  @Test
  void normalizationTwinIsReportedAndSyncsOnceAlone() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.MACOS);
    writeAndSync(alpha, COMPOSED + "/a", "composed");
    writeAndSync(alpha, DECOMPOSED + "/b", "decomposed");
    assertThat(beta.readAllTexts()).isEqualTo(Map.of(COMPOSED + "/a", "composed"));
    assertThat(alpha.getFolderStatus().blocked())
        .extracting(BlockedPath::path)
        .containsExactly(DECOMPOSED);
    alpha.getDisk().renamePath(DECOMPOSED, "other");
    assertEverywhere(Map.of(COMPOSED + "/a", "composed", "other/b", "decomposed"));
    assertThat(alpha.getFolderStatus().blockedCount()).isZero();
  }

  @Test
  void decomposedNameKeepsItsSpellingAndReceivesUpdates() throws IOException {
    writeAndSync(alpha, DECOMPOSED + "/" + DECOMPOSED, "first");
    beta.writeText(COMPOSED + "/" + COMPOSED, "second");
    writeAndSync(beta, COMPOSED + "/new", "new");
    assertThat(alpha.readAllTexts())
        .isEqualTo(Map.of(DECOMPOSED + "/" + DECOMPOSED, "second", DECOMPOSED + "/new", "new"));
    alpha.getDisk().deleteRecursively(DECOMPOSED);
    assertEverywhere(Map.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Tilbud /a", "Bygg A.S./a", "con.rev2.pdf", "Plan 1:100.pdf"})
  void illegalWindowsNameIsBlockedUntilRenamed(String path) throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    alpha.writeText("legal", "legal");
    writeAndSync(alpha, path, "illegal");
    String name = path.replace("/a", "");
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("legal", "legal"));
    assertThat(beta.getFolderStatus().blocked())
        .extracting(BlockedPath::path)
        .containsExactly(name);
    beta.restartProcess();
    cluster.awaitSynced();
    assertThat(gamma.readAllTexts()).containsEntry(path, "illegal");
    alpha.getDisk().renamePath(name, "renamed");
    assertEverywhere(Map.of("legal", "legal", path.replace(name, "renamed"), "illegal"));
    assertThat(beta.getFolderStatus().blockedCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void conflictOnLongestNameFitsAndLeavesNoPrivateFile(FileSystemProfile profile)
      throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    String path = "d".repeat(100) + "/" + "n".repeat(251) + ".dwg";
    createConflict(path);
    assertConflictEverywhere(path, "from alpha", "from beta");
    runFor(5);
    assertThat(beta.getDisk().listRecursively().keySet())
        .noneMatch(entry -> entry.matches("\\.flette/files/\\d+/.*"));
  }

  @Test
  void symbolicLinkIsSyncedAndNeverFollowed() throws IOException {
    writeAndSync(alpha, "target/file", "content");
    alpha.getDisk().createSymlink("link", "target");
    assertEverywhere(Map.of("target/file", "content"));
    assertThat(beta.getDisk().readSymlink("link")).isEqualTo("target");
  }

  @Test
  void linkSpellsItsTargetAsEachDeviceDoes() throws IOException {
    writeAndSync(alpha, DECOMPOSED + "/file", "content");
    alpha.getDisk().createSymlink("first", "./" + DECOMPOSED + "/file");
    alpha.getDisk().createSymlink("outside", "../" + DECOMPOSED);
    beta.getDisk().createSymlink(COMPOSED + "/second", "../" + COMPOSED + "/");
    syncAfterDelay();
    FileStat installed = beta.getDisk().statPath("first");
    beta.getNode().crashNode();
    beta.wipeIndexAndJournal();
    beta.startProcess();
    syncAfterDelay();

    assertThat(beta.getDisk().readSymlink("first")).isEqualTo("./" + COMPOSED + "/file");
    assertThat(beta.getDisk().statPath("first")).isEqualTo(installed);
    assertThat(beta.getDisk().readSymlink("outside")).isEqualTo("../" + DECOMPOSED);
    assertThat(alpha.getDisk().readSymlink("first")).isEqualTo("./" + DECOMPOSED + "/file");
    assertThat(alpha.getDisk().readSymlink(DECOMPOSED + "/second"))
        .isEqualTo("../" + DECOMPOSED + "/");
    assertThat(alpha.listEntries()).hasSize(5);
    assertThat(alpha.getFolderStatus().warnings())
        .extracting(PathWarning::path)
        .containsExactly("outside");
  }

  @Test
  void concurrentLinksThatDifferInSpellingAreOneLink() throws IOException {
    writeAndSync(alpha, DECOMPOSED, "content");
    setPaused(beta, true);
    alpha.getDisk().createSymlink("link", DECOMPOSED);
    beta.getDisk().createSymlink("link", COMPOSED);
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();

    assertThat(gamma.listConflicts()).isEmpty();
    assertThat(gamma.listEntries()).containsOnlyKeys(COMPOSED, "link");
  }

  @Test
  void crashWithinACaseOnlyRenamePublishesNothing() throws IOException {
    writeAndSync(alpha, "plan", "plan");
    crashBefore(beta, Operation.RENAME, "plan"::equals);
    alpha.getDisk().renamePath("plan", "Plan");
    runFor(10);
    beta.getDisk().renamePath("plan", "plan" + FileSystem.RESPELLING_SUFFIX);
    beta.startProcess();
    assertEverywhere(Map.of("Plan", "plan"));
  }
}
