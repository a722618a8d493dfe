package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.device.history.BackupRestore;
import no.flette.device.history.FolderHistory;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.device.history.UndoStatus;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.backup.BackupWriter;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedDevice;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores a recorded tree after random work that reuses few names, also offline. The seeds are
 * those of {@link UndoModelTest}.
 */
class RestoreModelTest extends BaseMilestoneScenarioTest {
  private static final List<String> NAMES = List.of("a.dwg", "b.dwg", "c.dwg", "a.bak", "D", "E");
  private static final String LOCK_PATH = "a.dwl";

  private final List<String> commands = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);

  /** The paths that {@code beta} changes during a command, and the texts that must survive that. */
  private final List<String> touchedPaths = new ArrayList<>();

  private final Set<String> concurrentTexts = new TreeSet<>();
  private final Set<String> overwrittenTexts = new TreeSet<>();

  /**
   * What {@code beta} removed while or after {@code gamma} renamed it offline. Without that rename
   * the delete stands, and the undo must list that file as changed.
   */
  private final Set<String> concurrentlyRemovedTexts = new TreeSet<>();

  private final Set<String> textsMovedOffline = new TreeSet<>();

  private final Map<String, Set<String>> namesByText = new TreeMap<>();

  private int pagePathCount;

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startGrid(1, SERVER_COUNT, Duration.ofDays(30), ServerConfig.DEFAULT);
  }

  @ParameterizedTest
  @MethodSource("no.flette.testkit.scenario.UndoModelTest#listSeeds")
  @ValueSource(longs = {7180, 8196}) // The recorded conflict copy's version has the plain name now.
  void restoreGivesTheRecordedTreeOrNamesEachDifference(long seed) throws IOException {
    writeFirstTree(seed);

    createMilestone(alpha, "", "issued", YEAR);
    long timeMillis = markTime().timeMillis();
    Map<String, String> recorded = alpha.readAllTexts();
    Map<String, FileStat> recordedEntries = alpha.listEntries();
    commands.add("MARK");
    runActions(14, true);
    Map<String, String> before = alpha.readAllTexts();
    Set<String> survivors = new TreeSet<>(before.values());
    survivors.retainAll(recorded.values());
    if (random.nextInt(3) == 0) {
      commands.add("alpha opens a.dwg");
      alpha.writeText(LOCK_PATH, "lock");
    }
    boolean isMilestone = random.nextBoolean();
    Function<Boolean, HistoryApi.Source> createSource =
        isDryRun ->
            isMilestone
                ? new HistoryApi.MilestoneName("issued", false, true, isDryRun)
                : new HistoryApi.Time(timeMillis, false, false, true, isDryRun);

    RestoreStatus preview = restorePath(alpha, "", createSource.apply(true));
    HistoryApi.Restore restore = startRestore(alpha, "", createSource.apply(false));
    workConcurrently();
    RestoreStatus status = alpha.awaitResult(restore::awaitCompletion);

    if (alpha.listEntries().containsKey(LOCK_PATH)) {
      alpha.getDisk().deleteFile(LOCK_PATH);
      runFor(40);
    }
    cluster.awaitSynced();
    String description =
        "%s\nmilestone %s\n%s\n%s"
            .formatted(String.join("; ", commands), isMilestone, preview.skipped(), status);
    Map<String, String> actual = alpha.readAllTexts();
    Map<String, FileStat> entries = alpha.listEntries();
    assertThat(describeEntries(beta.getDisk(), ""))
        .as("%s", description)
        .isEqualTo(describeEntries(alpha.getDisk(), ""));
    List<String> skipped = listSkippedPaths(status);
    assertThat(status.error()).as("%s", description).isNull();
    survivors.removeAll(overwrittenTexts);
    survivors.addAll(concurrentTexts);
    assertThat(actual.values()).as("%s", description).containsAll(survivors);
    if (touchedPaths.isEmpty()) {
      assertThat(listSkippedPaths(preview)).as("%s", description).isEqualTo(skipped);
      assertThat(List.of(preview.restoredCount(), preview.removedCount()))
          .as("%s", description)
          .containsExactly(status.restoredCount(), status.removedCount());
    }
    for (String path :
        Stream.concat(entries.keySet().stream(), recordedEntries.keySet().stream()).toList()) {
      FileStat former = recordedEntries.get(path);
      FileStat present = entries.get(path);
      boolean isRestored =
          former != null
              && present != null
              && (Objects.equals(recorded.get(path), actual.get(path))
                  || hasKeptItsName(recorded, path, actual, before))
              && (present.permissions().isOwnerOnly() || !former.permissions().isOwnerOnly());
      // The copy of the other version has another name than the recorded copy.
      isRestored |=
          CopyNames.hasMarker(path)
              && hasKeptItsName(recorded, CopyNames.removeMarker(path), actual, before);
      boolean isNamed = skipped.contains(path) || (!skipped.isEmpty() && CopyNames.hasMarker(path));
      boolean isConcurrent =
          concurrentTexts.contains(actual.getOrDefault(path, ""))
              || touchedPaths.stream()
                  .anyMatch(touched -> PathKeys.isWithin(touched, CopyNames.removeMarker(path)));
      // A save below a directory explains that it exists, but not that it is open.
      isConcurrent &=
          former == null
              || present == null
              || former.type() != FileStat.Type.DIRECTORY
              || present.type() != FileStat.Type.DIRECTORY;
      assertThat(isRestored || isNamed || isConcurrent)
          .as("%s in %s after %s", path, actual, description)
          .isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("no.flette.testkit.scenario.UndoModelTest#listSeeds")
  @ValueSource(
      longs = 2105) // A deleted owner-only directory is on another page than its successor.
  void outputsOfTheGridAndOfABackupEqualTheRecordedTree(long seed) throws IOException {
    writeFirstTree(seed);
    runActions(8, true);
    createMilestone(alpha, "", "issued", YEAR);
    HistoryApi.Time time = markTime();
    List<String> recorded = describeEntries(alpha.getDisk(), "");
    List<String> recordedCopies = listConflictCopies(alpha.getDisk(), "");
    commands.add("MARK");
    runActions(8, true);
    HistoryApi.MilestoneName milestone = new HistoryApi.MilestoneName("issued");

    BackupWriter.Settings settings = new BackupWriter.Settings(false, 100_000, 3, _ -> {});
    cluster.getWorld().awaitResult(SimulatedBackups.startBackup(gamma, settings));
    restoreToOutput(alpha, "", time, "time");
    restoreToOutput(alpha, "", milestone, "milestone");
    FileSystem disk = gamma.getNode().getFileSystem(OUTPUT_DISK);
    BackupCatalog catalog = SimulatedBackups.loadCatalog(gamma);
    gamma.awaitResult(() ->
        BackupRestore.startRestore(
                gamma.getEnvironment(),
                catalog,
                "",
                time,
                new HistoryApi.Output(disk, "time"),
                pagePathCount)
            .awaitCompletion());
    gamma.awaitResult(() ->
        BackupRestore.startRestore(
                gamma.getEnvironment(),
                catalog,
                "",
                milestone,
                new HistoryApi.Output(disk, "milestone"))
            .awaitCompletion());

    for (SimulatedDevice device : List.of(alpha, gamma)) {
      for (String prefix : List.of("time/", "milestone/")) {
        SimulatedDisk output = device.getNode().getDisk(OUTPUT_DISK);
        assertThat(List.of(describeEntries(output, prefix), listConflictCopies(output, prefix)))
            .as("%s of %s after %s", prefix, device.getDeviceName(), String.join("; ", commands))
            .containsExactly(recorded, recordedCopies);
      }
    }
  }

  /** Returns the path of the main file once for each conflict copy. */
  private static List<String> listConflictCopies(SimulatedDisk disk, String prefix)
      throws IOException {
    return disk.listRecursively().keySet().stream()
        .filter(path -> path.startsWith(prefix) && !PathKeys.isWithin(path, ".flette"))
        .filter(CopyNames::hasMarker)
        .map(path -> CopyNames.removeMarker(path.substring(prefix.length())))
        .sorted()
        .toList();
  }

  /** Which version of a conflict has the plain name depends on the device. */
  private static List<String> describeEntries(SimulatedDisk disk, String prefix)
      throws IOException {
    List<String> descriptions = new ArrayList<>();
    for (Map.Entry<String, FileStat> entry : disk.listRecursively().entrySet()) {
      String path = entry.getKey();
      if (path.startsWith(prefix) && !PathKeys.isWithin(path, ".flette")) {
        descriptions.add(
            "%s%s %s"
                .formatted(
                    CopyNames.removeMarker(path.substring(prefix.length())),
                    entry.getValue().permissions().isOwnerOnly() ? "!" : "",
                    entry.getValue().type() == FileStat.Type.FILE
                        ? new String(disk.readFile(path), StandardCharsets.UTF_8)
                        : "directory"));
      }
    }
    return descriptions.stream().sorted().toList();
  }

  /** In half of the runs, lets {@code beta} save two files while a command is running. */
  private void workConcurrently() throws IOException {
    for (int count = 2 * random.nextInt(2); count > 0; count--) {
      int delayMillis = random.nextInt(1 << random.nextInt(4, 13));
      cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
      List<String> files = List.copyOf(beta.readAllTexts().keySet());
      String path = files.isEmpty() ? "a.dwg" : pickElement(files);
      if (random.nextInt(3) == 0
          || concurrentTexts.contains(beta.readAllTexts().getOrDefault(path, ""))) {
        path = PathKeys.joinPath(PathKeys.getParent(path), "new%d.dwg".formatted(count));
      }
      commands.add("after %d ms beta write %s concurrent%d".formatted(delayMillis, path, count));
      overwrittenTexts.add(beta.readAllTexts().getOrDefault(path, ""));
      beta.writeText(path, "concurrent" + count);
      touchedPaths.add(path);
      concurrentTexts.add("concurrent" + count);
    }
  }

  @ParameterizedTest
  @MethodSource("no.flette.testkit.scenario.UndoModelTest#listSeeds")
  @ValueSource(longs = 8141) // The colleague deletes its file after the race of two renames.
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
                .noneMatch(command -> command.matches(".*beta write \\S+ " + text + "(;.*)?")));

    UndoStatus preview = undoGamma(alpha, timeMillis, true);
    UndoStatus status = undoGamma(alpha, timeMillis, false);

    cluster.awaitSynced();
    String description =
        "%s\n%s\n%s".formatted(String.join("; ", commands), preview.paths(), status.paths());
    survivors.removeIf(
        text -> concurrentlyRemovedTexts.contains(text) && isListedAsChanged(text, status));
    assertThat(beta.readAllTexts().values()).as("%s", description).containsAll(survivors);
    assertThat(describeEntries(beta.getDisk(), ""))
        .as("%s", description)
        .isEqualTo(describeEntries(alpha.getDisk(), ""));
    assertThat(preview.counts()).as("%s", description).isEqualTo(status.counts());
    if (!hasColleague) {
      assertThat(status.counts().skipped() > 0 || alpha.readAllTexts().equals(recorded))
          .as("%s in %s instead of %s", description, alpha.readAllTexts(), recorded)
          .isTrue();
    }
  }

  /** A directory above a deleted file may have moved since, so this compares the file's names. */
  private boolean isListedAsChanged(String text, UndoStatus status) {
    return status.paths().stream()
        .filter(outcome -> outcome.outcome() == UndoStatus.Outcome.CHANGED_SINCE)
        .map(outcome -> PathKeys.getName(outcome.path()))
        .anyMatch(namesByText.getOrDefault(text, Set.of())::contains);
  }

  private void recordNames() throws IOException {
    for (SimulatedDevice device : List.of(beta, gamma)) {
      device
          .readAllTexts()
          .forEach((path, text) ->
              namesByText
                  .computeIfAbsent(text, _ -> new TreeSet<>())
                  .add(PathKeys.getName(CopyNames.removeMarker(path))));
    }
  }

  private void writeFirstTree(long seed) throws IOException {
    random = new SplittableRandom(seed);
    pagePathCount = random.nextInt(3) == 0 ? 1000 : random.nextInt(1, 5);
    ((FolderHistory) getHistory(alpha)).setMaxPagePathCount(pagePathCount);
    commands.add("PAGE " + pagePathCount);
    writeFiles(
        alpha,
        Map.of("a.dwg", "a", "b.dwg", "b", "D/a.dwg", "da", "D/b.dwg", "db", "E/a.dwg", "ea"));
    runActions(6, true);
  }

  /**
   * Returns whether {@code path} had the text of one of its recorded conflict copies {@code before}
   * the restore and still has it, while its own recorded text is in a copy.
   */
  private boolean hasKeptItsName(
      Map<String, String> recorded,
      String path,
      Map<String, String> actual,
      Map<String, String> before) {
    return Objects.equals(before.get(path), actual.get(path))
        && hasCopy(recorded, path, actual.get(path))
        && (hasCopy(actual, path, recorded.get(path))
            || overwrittenTexts.contains(recorded.getOrDefault(path, "directory")));
  }

  private static boolean hasCopy(Map<String, String> texts, String path, @Nullable String text) {
    return texts.entrySet().stream()
        .anyMatch(entry ->
            CopyNames.hasMarker(entry.getKey())
                && CopyNames.removeMarker(entry.getKey()).equals(path)
                && entry.getValue().equals(text));
  }

  private static List<String> listSkippedPaths(RestoreStatus status) {
    return status.skipped().stream().map(HistoryApi.SkippedPath::path).sorted().toList();
  }

  private void runActions(int count, boolean hasColleague) throws IOException {
    for (int index = 0; index < count; index++) {
      recordNames();
      boolean isOffline = hasColleague && random.nextInt(4) == 0;
      SimulatedDevice device = isOffline || !hasColleague || random.nextBoolean() ? gamma : beta;
      String command = drawCommand(device, "text");
      String concurrentCommand = isOffline ? drawCommand(beta, "other") : "";
      List<String> removedTexts = new ArrayList<>(beta.readAllTexts().values());
      if (!command.isEmpty() && !concurrentCommand.isEmpty()) {
        commands.add("pause; %s; %s; resume".formatted(command, concurrentCommand));
        Map<String, String> before = gamma.readAllTexts();
        runCommandsWithoutSync("pause; %s; %s".formatted(command, concurrentCommand));
        Map<String, String> moved = gamma.readAllTexts();
        moved.entrySet().removeAll(before.entrySet());
        textsMovedOffline.addAll(moved.values());
        recordNames();
        addRemovedTexts(removedTexts);
        runCommands("resume");
      } else if (!command.isEmpty()) {
        commands.add(command);
        runCommands(command);
        if (device.equals(beta)) {
          addRemovedTexts(removedTexts);
        }
      }
    }
  }

  /** Racing renames that change the extension leave a text in two files, so this counts them. */
  private void addRemovedTexts(List<String> formerTexts) throws IOException {
    beta.readAllTexts().values().forEach(formerTexts::remove);
    formerTexts.retainAll(textsMovedOffline);
    concurrentlyRemovedTexts.addAll(formerTexts);
  }

  /** Returns a command that is valid on {@code device}, or an empty one. */
  private String drawCommand(SimulatedDevice device, String textPrefix) throws IOException {
    Map<String, FileStat> entries = device.listEntries();
    if (entries.isEmpty()) {
      return "";
    }
    String text = textPrefix + commands.size();
    List<String> paths = List.copyOf(entries.keySet());
    Set<String> files = device.readAllTexts().keySet();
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
                  ? "write %s %s".formatted(target, text)
                  : "";
          case 3 -> entries.containsKey(target) ? "" : "write %s/a.dwg %s".formatted(target, text);
          default ->
              isRelated ? "" : createMove(source, target, entries.containsKey(target), files);
        };
    return command.isEmpty() || device.equals(gamma)
        ? command
        : "beta " + command.replace("; ", "; beta ");
  }

  private String createMove(String source, String target, boolean isTaken, Set<String> files) {
    if (!isTaken) {
      return "mv %s %s".formatted(source, target);
    }
    // A conflict copy would take the name that an exchange vacates.
    if (files.stream()
        .filter(CopyNames::hasMarker)
        .map(CopyNames::removeMarker)
        .anyMatch(List.of(source, target)::contains)) {
      return "";
    }
    return files.contains(source) && files.contains(target) && random.nextBoolean()
        ? "replace %s %s".formatted(source, target)
        : "mv %s t.dwg; mv %s %s; mv t.dwg %s".formatted(source, target, source, target);
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
