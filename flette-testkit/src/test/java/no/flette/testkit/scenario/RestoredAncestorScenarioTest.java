package no.flette.testkit.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import no.flette.device.history.BackupRestore;
import no.flette.device.history.HistoryApi;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.backup.BackupWriter;
import no.flette.platform.fs.FileStat;
import no.flette.server.config.ServerConfig;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore of a path exposes nothing that an owner-only directory above that path protected. */
class RestoredAncestorScenarioTest extends BaseMilestoneScenarioTest {
  private static final String FILE_PATH = "P/S/s";
  private static final HistoryApi.MilestoneName MILESTONE = new HistoryApi.MilestoneName("issued");

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startGrid(1, SERVER_COUNT, Duration.ofDays(30), ServerConfig.DEFAULT);
    writeFiles(alpha, Map.of(FILE_PATH, "secret", "P/f", "fees", "N/f", "open"));
    cluster.awaitSynced();
  }

  /** The last column has the owner-only paths after the restore. */
  @ParameterizedTest
  @CsvSource({
    "time,      P/S/s, restrict P,               rm P && mv N P,                   P/S/s",
    "time,      P/S,   restrict P,               rm P && mv N P,                   P/S P/S/s",
    "time,      P/S/s, unrestrict P,             restrict P; rm P && mv N P,       P/S/s",
    "time,      P/S/s, restrict P,               rm P && mv N P; mv P D,           P",
    "time,      P/S/s, restrict P,               rm P/S/s; mv P O; mv N P,         O P/S/s",
    "time,      R/S/s, restrict P,               mv P R; rm R && mv N R,           R/S/s",
    "version,   P/S/s, restrict P,               rm P && mv N P,                   P/S/s",
    "removing,  P/S,   restrict P,               rm P; mv N P,                     P/S P/S/s",
    "removing,  P/S,   restrict P,               mv P O; mv N P,                   O P/S P/S/s",
    "milestone, P/S/s, restrict P,               rm P; mv N P,                     P/S P/S/s",
    "time,      P/S/s, restrict P,               rm P/S/s,                         P",
    "time,      P/S/s, restrict P,               rm P/S/s; unrestrict P,           ''",
    "time,      P/S/s, restrict P; unrestrict P, rm P && mv N P,                   ''",
    "time,      P/S/s, unrestrict P,             rm P && mv N P,                   ''",
    "time,      s,     restrict P,               mv P/S/s s; write s edit; rm P,   ''",
    "version,   s,     restrict P,               mv P/S/s s; write s edit; rm P,   ''"
  })
  void restoreIntoTheWorkingCopyKeepsTheRestriction(
      String kind, String root, String earlierCommands, String laterCommands, String expectedPaths)
      throws IOException {
    runCommands(earlierCommands);
    HistoryApi.Source source = markSource(kind, "");
    runCommands(laterCommands);

    HistoryApi.RestoreStatus status = restorePath(alpha, root, source);

    assertThat(status.error()).isNull();
    assertThat(status.skipped()).isEmpty();
    syncAfterDelay();
    assertThat(beta.readAllTexts()).containsValue("secret");
    assertThat(describeOwnerOnlyPaths(beta.listEntries())).isEqualTo(expectedPaths);
  }

  @Test
  void undoOfAMassDeleteKeepsTheRestrictionOfAQuicklyReplacedDirectory() throws IOException {
    writeFiles(
        alpha,
        IntStream.range(0, 120)
            .boxed()
            .collect(Collectors.toMap(index -> "P/" + index, index -> "text" + index)));
    cluster.awaitSynced();
    runCommands("restrict P; rm P && mv N P");
    long timeMillis = alpha.getProgram().listMassDeletes().getFirst().restoreTimeMillis();

    HistoryApi.Restore undo =
        alpha.awaitResult(() -> completedFuture(getHistory(alpha).startUndo(timeMillis, Set.of())));
    alpha.awaitResult(undo::awaitCompletion);

    syncAfterDelay();
    assertThat(describeOwnerOnlyPaths(beta.listEntries()).split(" ", -1))
        .contains("P/0", "P/119", FILE_PATH);
  }

  @ParameterizedTest
  @CsvSource({
    "time,      P/S/s, restrict P,   write P/S/s edit, out",
    "time,      P/S,   restrict P,   rm P,             out",
    "time,      P/S/s, restrict P,   rm P && mv N P,   out",
    "time,      P/S/s, restrict P,   mv P O,           out",
    "version,   P/S/s, restrict P,   rm P,             out",
    "milestone, P/S/s, restrict P,   rm P,             out",
    "milestone, P/S,   restrict P,   rm P,             out",
    "time,      P/S,   restrict N,   rm P,             ''",
    "milestone, P/S,   restrict N,   rm P,             ''"
  })
  void outputFromAnOwnerOnlyDirectoryIsOwnerOnly(
      String kind, String root, String earlierCommands, String laterCommands, String expectedPaths)
      throws IOException {
    runCommands(earlierCommands);
    HistoryApi.Source source = markSource(kind, "");
    runCommands(laterCommands);

    assertOutputs(root, source, expectedPaths);
  }

  @ParameterizedTest
  @CsvSource({
    "P/S, P/S, out",
    "P/S, '', out",
    "P/S, P, out",
    "P/S/s, P/S/s, out",
    "N, N, ''",
    "N, '', ''"
  })
  void outputOfAMilestoneBelowAnOwnerOnlyDirectoryIsOwnerOnly(
      String milestoneRoot, String root, String expectedPaths) throws IOException {
    runCommands("restrict P");

    assertOutputs(root, markSource("milestone", milestoneRoot), expectedPaths);
  }

  /** Restores {@code root} from the grid and, unless {@code source} is a version, from a backup. */
  private void assertOutputs(String root, HistoryApi.Source source, String expectedPaths)
      throws IOException {
    HistoryApi.Output output =
        new HistoryApi.Output(alpha.getNode().getFileSystem(OUTPUT_DISK), "out");
    alpha.awaitResult(() ->
        (source.equals(MILESTONE)
                ? getMilestones(alpha).startRestore(root, MILESTONE, output)
                : getHistory(alpha).startRestore(root, source, output))
            .awaitCompletion());
    assertOutput(alpha, expectedPaths);
    if (source instanceof HistoryApi.VersionId) {
      return;
    }
    BackupWriter.Settings settings = new BackupWriter.Settings(false, 100_000, 3, _ -> {});
    cluster.getWorld().awaitResult(SimulatedBackups.startBackup(gamma, settings));
    BackupCatalog catalog = SimulatedBackups.loadCatalog(gamma);
    HistoryApi.Output backupOutput =
        new HistoryApi.Output(gamma.getNode().getFileSystem(OUTPUT_DISK), "out");
    gamma.awaitResult(() ->
        (source instanceof HistoryApi.Time time
                ? BackupRestore.startRestore(
                    gamma.getEnvironment(), catalog, root, time, backupOutput, 1)
                : BackupRestore.startRestore(
                    gamma.getEnvironment(), catalog, root, MILESTONE, backupOutput))
            .awaitCompletion());
    assertOutput(gamma, expectedPaths);
  }

  private static void assertOutput(SimulatedDevice device, String expectedPaths)
      throws IOException {
    Map<String, FileStat> entries = device.getNode().getDisk(OUTPUT_DISK).listRecursively();
    assertThat(entries).containsKey("out");
    assertThat(describeOwnerOnlyPaths(entries))
        .as("owner-only paths on %s", device.getDeviceName())
        .isEqualTo(expectedPaths);
  }

  private HistoryApi.Source markSource(String kind, String milestoneRoot) throws IOException {
    createMilestone(alpha, milestoneRoot, MILESTONE.selector(), YEAR);
    HistoryApi.Time time = markTime();
    return switch (kind) {
      case "time" -> time;
      case "removing" -> new HistoryApi.Time(time.timeMillis(), false, false, true, false);
      case "version" -> toSource(listVersions(alpha, FILE_PATH).getFirst());
      case "milestone" -> MILESTONE;
      default -> throw new IllegalArgumentException("unknown kind: " + kind);
    };
  }

  private static String describeOwnerOnlyPaths(Map<String, FileStat> entries) {
    return entries.entrySet().stream()
        .filter(entry -> entry.getValue().permissions().isOwnerOnly())
        .map(Map.Entry::getKey)
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
