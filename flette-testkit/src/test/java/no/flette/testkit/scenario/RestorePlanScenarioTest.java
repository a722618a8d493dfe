package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.device.history.FolderHistory;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.platform.fs.FileStat;
import no.flette.server.config.ServerConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore by {@code alpha} loses no moved file, and changes only what it has planned. */
class RestorePlanScenarioTest extends BaseMilestoneScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("A/a.dwg", "a", "A/b.dwg", "b", "A/c.dwg", "c", "B/d.dwg", "d");
  private static final HistoryApi.Source MILESTONE =
      new HistoryApi.MilestoneName("issued", false, true, false);

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startGrid(1, SERVER_COUNT, Duration.ofDays(30), ServerConfig.DEFAULT);
  }

  /** The former path A/a.dwg is open, and its file has gone to another one. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm A/b.dwg; mv A/a.dwg A/b.dwg; write A/a.dwg new",
        "replace A/a.dwg A/b.dwg; write A/a.dwg new",
        "mv A/a.dwg A/a.bak; write A/a.dwg new",
        "mv A/a.dwg A/t.dwg; mv A/b.dwg A/a.dwg; mv A/t.dwg A/b.dwg",
        "mv A/a.dwg A/t.dwg; mv A/b.dwg A/a.dwg; mv A/c.dwg A/b.dwg; mv A/t.dwg A/c.dwg",
        "rm A/c.dwg; write A/c.dwg/n.dwg new; mv A/a.dwg A/c.dwg/a.dwg; write A/a.dwg new"
      })
  void movedFileSurvivesTheSkipOfItsFormerPath(String commands) throws IOException {
    HistoryApi.Source time = markFormerTree();
    runCommands(commands);
    alpha.writeText("A/a.dwl", "lock");

    for (HistoryApi.Source source : List.of(time, MILESTONE)) {
      assertThat(restorePath(alpha, "", source).skippedCount()).isPositive();
      cluster.awaitSynced();
      assertThat(beta.readAllTexts().values()).as("after %s", source).contains("a");
    }

    alpha.getDisk().deleteFile("A/a.dwl");
    runFor(40);
    assertThat(restorePath(alpha, "", time).skipped()).isEmpty();
    assertEverywhere(FILES);
  }

  @Test
  void movedFileSurvivesADirectoryThatKeepsItsFormerPath() throws IOException {
    HistoryApi.Source time = markFormerTree();
    runCommands("rm A/b.dwg; mv A/a.dwg A/b.dwg; write A/a.dwg/n.dwg new");
    alpha.writeText("A/a.dwg/n.dwl", "lock");

    restorePath(alpha, "", time);

    cluster.awaitSynced();
    assertThat(beta.readAllTexts().values()).containsExactlyInAnyOrder("a", "b", "c", "d", "new");
  }

  @Test
  void copyOfAFileInAnOwnerOnlyDirectoryIsOwnerOnly() throws IOException {
    HistoryApi.Source time = markFormerTree();
    runCommands(
        "restrict A; mv A/a.dwg t.dwg; mv B/d.dwg A/a.dwg; mv t.dwg B/d.dwg; write A/a.dwg secret");
    alpha.writeText("B/d.dwl", "lock");

    restorePath(alpha, "", time);

    cluster.awaitSynced();
    String path = findPath(beta, "secret");
    assertOwnerOnly(beta.listEntries(), path.startsWith("A/") ? "A" : path);
  }

  @Test
  void conflictAcrossPagesKeepsItsRestriction() throws IOException {
    runCommands("write a a; write z z; restrict z; pause; mv a c; beta mv z c; resume");
    HistoryApi.Source time = markTime();
    ((FolderHistory) getHistory(alpha)).setMaxPagePathCount(1);

    restoreToOutput(alpha, "", time, "tree");

    Map<String, FileStat> entries = alpha.getNode().getDisk(OUTPUT_DISK).listRecursively();
    assertThat(entries.keySet().stream().filter(path -> path.startsWith("tree/")))
        .hasSize(2)
        .allSatisfy(path -> assertOwnerOnly(entries, path));
  }

  @Test
  void equalFilesAcrossPagesAreOneFile() throws IOException {
    runCommands("write a same; write z same; pause; mv a c; beta mv z c; resume");
    HistoryApi.Source time = markTime();
    ((FolderHistory) getHistory(alpha)).setMaxPagePathCount(1);

    restoreToOutput(alpha, "", time, "tree");

    assertThat(alpha.getNode().getDisk(OUTPUT_DISK).listRecursively().keySet())
        .containsExactly("tree", "tree/c");
  }

  @Test
  void outputKeepsARestrictionThatIsInheritedFromOutsideItsPath() throws IOException {
    writeFiles(alpha, FILES);
    runCommands("pause; restrict B/d.dwg; beta mv B/d.dwg A/d.bak; resume");

    restoreToOutput(alpha, "A", markTime(), "tree");

    assertOwnerOnly(beta.listEntries(), "A/d.bak");
    assertOwnerOnly(alpha.getNode().getDisk(OUTPUT_DISK).listRecursively(), "tree/d.bak");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void fileFromOutsideTheRootStays(boolean isMilestone, boolean isExpired) throws IOException {
    if (isExpired) {
      startGrid(1, SERVER_COUNT, RETENTION, ServerConfig.DEFAULT);
    }
    HistoryApi.Source time = markFormerTree();
    runCommands(
        "mv B/d.dwg A/d.dwg; write A/d.dwg edited; mv A/a.dwg A/z.dwg; write A/z.dwg x; write A/n.dwg x");
    runFor(COLLECTION_SECONDS);

    RestoreStatus status = restorePath(alpha, "A", isMilestone ? MILESTONE : time);

    assertThat(status.skipped())
        .extracting(HistoryApi.SkippedPath::path)
        .containsExactly("A/d.dwg");
    assertEverywhere(Map.of("A/a.dwg", "a", "A/b.dwg", "b", "A/c.dwg", "c", "A/d.dwg", "edited"));
  }

  @Test
  void ownWriteIsNoRenameSinceTheRequest() throws IOException {
    HistoryApi.Source time = markFormerTree();
    runCommands("mv A/a.dwg A/t.dwg; mv B/d.dwg A/a.dwg; mv A/t.dwg B/d.dwg");

    assertThat(restorePath(alpha, "", time).skipped()).isEmpty();

    assertEverywhere(FILES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 20, 50, 100, 300})
  void directoryThatIsRenamedMeanwhileSurvives(int delayMillis) throws IOException {
    alpha.getDisk().writeFile("A/large.dwg", createRandomBytes(8_000_000, 1));
    HistoryApi.Source time = markFormerTree();
    runCommands("write A/large.dwg x");
    HistoryApi.Restore restore = startRestore(alpha, "", time);
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));

    alpha.getDisk().renamePath("B", "C");

    alpha.awaitResult(restore::awaitCompletion);
    cluster.awaitSynced();
    assertThat(beta.listEntries().keySet()).containsAnyOf("B/d.dwg", "C/d.dwg");
  }

  @Test
  void laterConflictIsReported() throws IOException {
    HistoryApi.Source time = markFormerTree();
    runCommands("pause; beta write A/a.dwg y; write A/a.dwg x; resume");
    String copyText = alpha.readText("A/a.dwg").equals("x") ? "y" : "x";

    assertThat(restorePath(alpha, "", time).skipped())
        .extracting(HistoryApi.SkippedPath::path)
        .containsExactly("A/a.dwg");

    assertThat(alpha.readText("A/a.dwg")).isEqualTo("a");
    cluster.awaitSynced();
    assertThat(beta.readAllTexts().values())
        .containsExactlyInAnyOrder("a", "b", "c", "d", copyText);
  }

  @Test
  void dryRunListsAPathThatChangesAndIsReported() throws IOException {
    long timeMillis = markFormerTree().timeMillis();
    runCommands("pause; beta write A/a.dwg y; write A/a.dwg x; resume");

    RestoreStatus preview =
        restorePath(alpha, "", new HistoryApi.Time(timeMillis, false, false, true, true));

    assertThat(preview.planned()).containsExactly(new HistoryApi.PlannedChange("A/a.dwg", false));
    assertThat(preview.skippedCount()).isOne();
  }

  @Test
  void skippedPathGetsNoConflictCopy() throws IOException {
    runCommands("write D/d d; pause; beta write D/a.dwg y; write D/a.dwg x; resume");
    HistoryApi.Source time = markTime();
    runCommands("reject y; rm D/a.dwg; write D/b.dwg b; mv D/b.dwg D/a.dwg");

    assertThat(restorePath(alpha, "", time).skippedCount()).isOne();

    assertEverywhere(Map.of("D/d", "d", "D/a.dwg", "b"));
  }

  @Test
  void fileInPlaceOfADirectoryIsReported() throws IOException {
    HistoryApi.Source time = markFormerTree();
    runCommands("rm B; write B x");
    Map<String, String> before = beta.readAllTexts();

    RestoreStatus status = restorePath(alpha, "", time);

    assertThat(status.skipped()).extracting(HistoryApi.SkippedPath::path).contains("B");
    assertThat(status.restoredCount()).isZero();
    assertEverywhere(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmedPreviewChangesOnlyWhatItListed(boolean isMilestone) throws IOException {
    long timeMillis = markFormerTree().timeMillis();
    runCommands("write A/a.dwg x; write A/b.dwg x");
    HistoryApi.Source dryRun =
        isMilestone
            ? new HistoryApi.MilestoneName("issued", false, false, true)
            : new HistoryApi.Time(timeMillis, false, false, false, true);
    String previewId = restorePath(alpha, "", dryRun).id();
    runCommands("beta write A/b.dwg y; beta write A/c.dwg y; beta rm B");

    RestoreStatus status =
        alpha.awaitResult(() -> getHistory(alpha).confirmRestore(previewId).awaitCompletion());

    assertThat(status.restoredCount()).isOne();
    assertThat(status.skipped())
        .extracting(HistoryApi.SkippedPath::path)
        .containsExactlyInAnyOrder("A/b.dwg", "A/c.dwg", "B", "B/d.dwg");
    assertEverywhere(Map.of("A/a.dwg", "a", "A/b.dwg", "y", "A/c.dwg", "y"));
  }

  @ParameterizedTest
  @CsvSource({
    "restrict A/a.dwg; rm A/a.dwg, version, A/a.dwg",
    "restrict A/a.dwg; rm A/a.dwg, time, A/a.dwg",
    "restrict A/a.dwg; mv A/a.dwg A/z.dwg, time, A/a.dwg",
    "restrict A/a.dwg; mv A/a.dwg A/z.dwg, milestone, A/a.dwg",
    "restrict B; mv B C, time, B",
    "restrict A/a.dwg; rm A/a.dwg, milestone, A/a.dwg",
    "restrict B; rm B, milestone, B",
    "mv A/a.dwg A/a.old; restrict A/a.old, time, A/a.dwg",
    "mv A/a.dwg A/a.old && restrict A/a.old, time, A/a.dwg",
    "mv A/a.dwg A/a.old; write A/a.old a; restrict A/a.old, time, A/a.dwg",
    "mv A/a.dwg A/a.old && write A/a.old a; restrict A/a.old, time, A/a.dwg",
    "mv A/a.dwg A/a.old; restrict A/a.old, milestone, A/a.dwg"
  })
  void restoredEntryKeepsALaterRestriction(String commands, String kind, String path)
      throws IOException {
    HistoryApi.Source time = markFormerTree();
    HistoryApi.Source version = toSource(listVersions(alpha, "A/a.dwg").getFirst());
    runCommands(commands);

    restorePath(
        alpha,
        kind.equals("version") ? path : "",
        kind.equals("version") ? version : kind.equals("time") ? time : MILESTONE);

    assertEverywhere(FILES);
    assertOwnerOnly(beta.listEntries(), path);
  }

  @Test
  void newerPrivateCopyRestrictsNoRestoredFile() throws IOException {
    runCommands("write public same");
    HistoryApi.Source time = markTime();
    runCommands("write private same && restrict private; rm public");

    restorePath(alpha, "", time);

    assertThat(alpha.listEntries())
        .hasEntrySatisfying(
            "public",
            stat ->
                assertThat(stat.permissions().isOwnerOnly())
                    .as("owner-only flag of the restored file")
                    .isFalse());
  }

  @Test
  void directoryRestoreReportsADamagedFile() throws IOException {
    HistoryApi.Source time = markFormerTree();
    runCommands("write A/a.dwg x");
    alpha.getDisk().corruptFile("A/b.dwg");

    RestoreStatus status = restorePath(alpha, "A", time);

    assertThat(status.skipped()).singleElement().asString().contains("A/b.dwg", "other content");
    assertThat(alpha.readText("A/a.dwg")).isEqualTo("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatTheMilestoneLacksIsNotNew(boolean isExpired) throws IOException {
    if (isExpired) {
      startGrid(1, SERVER_COUNT, RETENTION, ServerConfig.DEFAULT);
    }
    runCommands("write A/a.dwg a; write A/fees.xlsx fees; write .fletteignore *.xlsx");
    createMilestone(gamma, "A", "issued", YEAR);
    runCommands("write .fletteignore *.log; write A/n.dwg new");
    runFor(COLLECTION_SECONDS);

    restorePath(alpha, "A", MILESTONE);

    assertEverywhere(Map.of(".fletteignore", "*.log", "A/a.dwg", "a", "A/fees.xlsx", "fees"));
  }

  @Test
  void impliedDirectoryKeepsItsRestriction() throws IOException {
    writeFiles(alpha, FILES);
    runCommands("restrict B; pause; rm B; beta write B/n.dwg n; resume");
    HistoryApi.Source time = markTime();
    createMilestone(alpha, "", "issued", YEAR);

    restoreToOutput(alpha, "", time, "time");
    restoreToOutput(alpha, "B", new HistoryApi.MilestoneName("issued"), "milestone");

    Map<String, FileStat> entries = alpha.getNode().getDisk(OUTPUT_DISK).listRecursively();
    assertOwnerOnly(entries, "time/B");
    assertOwnerOnly(entries, "milestone");
  }

  @Test
  void expiredDirectoryAboveAMilestoneReturnsOwnerOnly() throws IOException {
    startGrid(1, SERVER_COUNT, RETENTION, ServerConfig.DEFAULT);
    runCommands("write P/S/s.dwg s; restrict P");
    createMilestone(alpha, "P/S", "issued", YEAR);
    runCommands("rm P");
    runFor(COLLECTION_SECONDS);

    RestoreStatus status = restorePath(alpha, "P/S", new HistoryApi.MilestoneName("issued"));

    assertThat(status.warnings()).singleElement().asString().contains("'P'");
    assertEverywhere(Map.of("P/S/s.dwg", "s"));
    assertOwnerOnly(beta.listEntries(), "P");
  }

  private static void assertOwnerOnly(Map<String, FileStat> entries, String path) {
    assertThat(entries)
        .hasEntrySatisfying(
            path, stat -> assertThat(stat.permissions().isOwnerOnly()).as(path).isTrue());
  }

  /** Writes {@link #FILES}, and creates their milestone. */
  private HistoryApi.Time markFormerTree() throws IOException {
    writeFiles(alpha, FILES);
    createMilestone(alpha, "", "issued", YEAR);
    return new HistoryApi.Time(markTime().timeMillis(), false, false, true, false);
  }
}
