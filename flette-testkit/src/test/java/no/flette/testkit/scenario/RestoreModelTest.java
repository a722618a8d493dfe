package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.device.history.UndoStatus;
import no.flette.platform.fs.FileStat;
import no.flette.server.config.ServerConfig;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores a recorded tree after random work that reuses few names. The seeds are those of {@link
 * UndoModelTest}.
 */
class RestoreModelTest extends BaseMilestoneScenarioTest {
  private static final List<String> NAMES = List.of("a.dwg", "b.dwg", "c.dwg", "a.bak", "D", "E");

  private final List<String> commands = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startGrid(1, SERVER_COUNT, Duration.ofDays(30), ServerConfig.DEFAULT);
  }

  @ParameterizedTest
  @MethodSource("no.flette.testkit.scenario.UndoModelTest#listSeeds")
  void restoreGivesTheRecordedTreeOrNamesEachDifference(long seed) throws IOException {
    writeFirstTree(seed);

    createMilestone(alpha, "", "issued", YEAR);
    long timeMillis = markTime().timeMillis();
    Map<String, String> recorded = alpha.readAllTexts();
    Map<String, FileStat> recordedEntries = alpha.listEntries();
    commands.add("MARK");
    runActions(14, true);
    Set<String> survivors = new TreeSet<>(alpha.readAllTexts().values());
    survivors.retainAll(recorded.values());
    if (random.nextInt(3) == 0) {
      commands.add("alpha opens a.dwg");
      alpha.writeText("a.dwl", "lock");
    }
    boolean isMilestone = random.nextBoolean();
    Function<Boolean, HistoryApi.Source> createSource =
        isDryRun ->
            isMilestone
                ? new HistoryApi.MilestoneName("issued", false, true, isDryRun)
                : new HistoryApi.Time(timeMillis, false, false, true, isDryRun);

    RestoreStatus preview = restorePath(alpha, "", createSource.apply(true));
    RestoreStatus status = restorePath(alpha, "", createSource.apply(false));

    cluster.awaitSynced();
    String description =
        "%s\nmilestone %s\n%s\n%s"
            .formatted(String.join("; ", commands), isMilestone, preview, status);
    Map<String, String> actual = beta.readAllTexts();
    Map<String, FileStat> entries = beta.listEntries();
    List<String> skipped = listSkippedPaths(status);
    assertThat(status.error()).as("%s", description).isNull();
    assertThat(actual.values()).as("%s", description).containsAll(survivors);
    assertThat(listSkippedPaths(preview)).as("%s", description).isEqualTo(skipped);
    assertThat(List.of(preview.restoredCount(), preview.removedCount()))
        .as("%s", description)
        .containsExactly(status.restoredCount(), status.removedCount());
    for (String path :
        Stream.concat(entries.keySet().stream(), recordedEntries.keySet().stream()).toList()) {
      FileStat former = recordedEntries.get(path);
      FileStat present = entries.get(path);
      boolean isRestored =
          former != null
              && present != null
              && Objects.equals(recorded.get(path), actual.get(path))
              && (present.permissions().isOwnerOnly() || !former.permissions().isOwnerOnly());
      boolean isNamed = skipped.contains(path) || (!skipped.isEmpty() && CopyNames.hasMarker(path));
      assertThat(isRestored || isNamed).as("%s after %s", path, description).isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("no.flette.testkit.scenario.UndoModelTest#listSeeds")
  void undoLosesNoTextOfOthersAndRevertsASingleWriter(long seed) throws IOException {
    writeFirstTree(seed);
    long timeMillis = markTime().timeMillis();
    Map<String, String> recorded = alpha.readAllTexts();
    commands.add("MARK");
    boolean hasColleague = random.nextBoolean();
    runActions(14, hasColleague);
    Set<String> survivors = new TreeSet<>(alpha.readAllTexts().values());
    survivors.removeIf(text ->
        !recorded.containsValue(text)
            && commands.stream()
                .noneMatch(
                    command -> command.startsWith("beta write") && command.endsWith(" " + text)));

    UndoStatus preview = undoGamma(alpha, timeMillis, true);
    UndoStatus status = undoGamma(alpha, timeMillis, false);

    cluster.awaitSynced();
    String description =
        "%s\n%s\n%s".formatted(String.join("; ", commands), preview.paths(), status.paths());
    assertThat(beta.readAllTexts().values()).as("%s", description).containsAll(survivors);
    if (!hasColleague) {
      assertThat(preview.counts().skipped() > 0)
          .as("%s", description)
          .isEqualTo(status.counts().skipped() > 0);
      assertThat(status.counts().skipped() > 0 || beta.readAllTexts().equals(recorded))
          .as("%s in %s", description, beta.readAllTexts())
          .isTrue();
    }
  }

  private void writeFirstTree(long seed) throws IOException {
    random = new SplittableRandom(seed);
    writeFiles(
        alpha,
        Map.of("a.dwg", "a", "b.dwg", "b", "D/a.dwg", "da", "D/b.dwg", "db", "E/a.dwg", "ea"));
    runActions(6, true);
  }

  private static List<String> listSkippedPaths(RestoreStatus status) {
    return status.skipped().stream().map(HistoryApi.SkippedPath::path).sorted().toList();
  }

  private void runActions(int count, boolean hasColleague) throws IOException {
    for (int index = 0; index < count; index++) {
      Map<String, FileStat> entries = alpha.listEntries();
      List<String> paths = List.copyOf(entries.keySet());
      Set<String> files = alpha.readAllTexts().keySet();
      String source = pickElement(paths);
      String parent =
          pickElement(
              Stream.concat(Stream.of(""), paths.stream().filter(path -> !files.contains(path)))
                  .toList());
      String target = PathKeys.joinPath(parent, pickElement(NAMES));
      boolean isRelated = PathKeys.isWithin(target, source) || PathKeys.isWithin(source, target);
      String command =
          switch (random.nextInt(7)) {
            case 0 ->
                paths.stream().filter(path -> !PathKeys.isWithin(path, source)).count() > 2
                    ? "rm " + source
                    : "";
            case 1 -> "restrict " + source;
            case 2 ->
                files.contains(target) || !entries.containsKey(target)
                    ? "write %s text%d".formatted(target, commands.size())
                    : "";
            case 3 ->
                entries.containsKey(target)
                    ? ""
                    : "write %s/a.dwg text%d".formatted(target, commands.size());
            default ->
                isRelated ? "" : createMove(source, target, entries.containsKey(target), files);
          };
      if (!command.isEmpty()) {
        commands.add(
            !hasColleague || random.nextBoolean()
                ? command
                : "beta " + command.replace("; ", "; beta "));
        runCommands(commands.getLast());
      }
    }
  }

  private String createMove(String source, String target, boolean isTaken, Set<String> files) {
    if (!isTaken) {
      return "mv %s %s".formatted(source, target);
    }
    return files.contains(source) && files.contains(target) && random.nextBoolean()
        ? "replace %s %s".formatted(source, target)
        : "mv %s t.dwg; mv %s %s; mv t.dwg %s".formatted(source, target, source, target);
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
