package no.flette.bench.row;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import no.flette.bench.system.FletteSystem;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.cli.api.ApiMessages.ConflictList;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.home.Json;
import no.flette.device.history.HistoryApi.History;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.TestFiles;

/**
 * C1: the commands of a device's user, timed from the start of the process to its exit. Each result
 * is checked.
 */
final class CommandRow {
  private static final int SAVE_COUNT = 2000;
  private static final int SAVES_PER_HOT_SAVE = 10;
  private static final int CONFLICT_COUNT = 10_000;
  private static final String HOT_PATH = "hot.bin";
  private static final String CONFLICT_DIRECTORY = "conflicts";
  private static final Duration SAVE_TIMEOUT = Duration.ofMinutes(1);

  private final Trial trial;
  private final Options options;
  private final ClusterDevice writer;
  private final ClusterDevice reader;
  private final Figures figures = new Figures();

  private CommandRow(Trial trial, Options options) {
    this.trial = trial;
    this.options = options;
    FletteSystem system = (FletteSystem) trial.getSystem();
    writer = system.getDevice(Trial.WRITER);
    reader = system.getDevice(trial.listReaders().getLast());
  }

  static Figures measureCommands(Trial trial, Options options) throws IOException {
    StagedTree tree = populateGrid(trial, options);
    CommandRow row = new CommandRow(trial, options);
    row.measureStatus(tree);
    row.measureHistory(tree);
    row.measureConflicts();
    return row.figures;
  }

  /** Imports a tree, and then makes saves that are each acknowledged alone, as in a working day. */
  static StagedTree populateGrid(Trial trial, Options options) throws IOException {
    StagedTree tree =
        trial.populateFolder(MAIN_FOLDER, options.scaleCount(TestFiles.IMPORT_FILE_COUNT));
    ClusterDevice writer = ((FletteSystem) trial.getSystem()).getDevice(Trial.WRITER);
    for (int index = 0; index < options.scaleCount(SAVE_COUNT); index++) {
      String path = index % SAVES_PER_HOT_SAVE == 0 ? HOT_PATH : "save-" + index + ".bin";
      trial.saveRandomFile(Trial.WRITER, MAIN_FOLDER, path);
      writer.waitUntil(WaitCondition.ACKNOWLEDGED, SAVE_TIMEOUT);
    }
    trial.waitUntilIdle(trial.listDevices());
    return tree;
  }

  private void measureStatus(StagedTree tree) throws IOException {
    addMedian("status_ms", output -> output.contains("queued 0"), "status");
    addMedian("wait_acknowledged_ms", _ -> true, "wait", "--until=acknowledged");
    addMedian("wait_synced_ms", _ -> true, "wait", "--until=synced");
    figures.addFigure("file_count", tree.files().size());
  }

  private void measureHistory(StagedTree tree) throws IOException {
    String hotPath = MAIN_FOLDER + "/" + HOT_PATH;
    String importedPath = MAIN_FOLDER + "/" + tree.files().getLast().path();
    History history =
        Json.parseValue(
            reader.runFlette("history", hotPath, "--json").requireSuccess(), History.class);
    int versionCount = Math.ceilDiv(options.scaleCount(SAVE_COUNT), SAVES_PER_HOT_SAVE);
    addMedian("history_file_ms", output -> output.lines().count() == 1, "history", importedPath);
    addMedian(
        "history_hot_file_ms",
        output -> output.lines().count() >= versionCount,
        "history",
        hotPath);
    addMedian("history_folder_ms", output -> output.contains(HOT_PATH), "history", MAIN_FOLDER);

    Path output = trial.getDirectory().resolve("restored");
    String version = "--version=" + history.versions().getFirst().version();
    addMedian(
        "restore_file_ms",
        () -> {
          Files.deleteIfExists(output);
          return reader.runFlette("restore", hotPath, version, "--output=" + output);
        },
        _ -> true);
    if (Files.mismatch(output, writer.getRoot(MAIN_FOLDER).resolve(HOT_PATH)) >= 0) {
      throw new IOException(output + " differs from the newest version of " + hotPath);
    }

    Path parent = Files.createDirectory(trial.getDirectory().resolve("restored-tree"));
    Stopwatch stopwatch = new Stopwatch();
    reader
        .runFlette(
            "restore",
            MAIN_FOLDER + "/" + tree.name(),
            "--at=now",
            "--output=" + parent.resolve(tree.name()))
        .requireSuccess();
    figures.addKeyFigure("restore_tree_s", stopwatch.getSeconds());
    tree.snapshot().verifyTree(parent);
  }

  private void measureConflicts() throws IOException {
    int conflictCount = Math.max(CommandTimer.REPETITION_COUNT, options.scaleCount(CONFLICT_COUNT));
    reader.runFlette("pause").requireSuccess();
    for (ClusterDevice device : List.of(writer, reader)) {
      Path directory =
          Files.createDirectory(device.getRoot(MAIN_FOLDER).resolve(CONFLICT_DIRECTORY));
      for (int index = 0; index < conflictCount; index++) {
        Files.writeString(directory.resolve(index + ".txt"), device.getName() + index);
      }
    }
    trial.waitUntilSynced(List.of(Trial.WRITER));
    reader.runFlette("resume").requireSuccess();
    trial.waitUntilSynced(trial.listDevices().reversed());
    trial.waitUntilIdle(trial.listDevices());

    addMedian("conflicts_ms", output -> output.lines().count() == 3L * conflictCount, "conflicts");
    List<String> paths = new ArrayList<>();
    addMedian(
        "resolve_ms",
        () -> {
          paths.add("%s/%s/%d.txt".formatted(MAIN_FOLDER, CONFLICT_DIRECTORY, paths.size()));
          return reader.runFlette("resolve", paths.getLast(), "--keep=" + paths.getLast());
        },
        _ -> true);
    trial.waitUntilSynced(trial.listDevices().reversed());
    int remainingCount =
        Json.parseValue(
                writer.runFlette("conflicts", "--json").requireSuccess(), ConflictList.class)
            .conflicts()
            .size();
    if (remainingCount != conflictCount - paths.size()) {
      throw new IOException(
          "%d of %d conflicts remain after %d were resolved"
              .formatted(remainingCount, conflictCount, paths.size()));
    }
    figures.addFigure("conflict_count", conflictCount);
    // In a recursive delete, conflict copies would take the names of the files deleted first.
    Files.move(
        writer.getRoot(MAIN_FOLDER).resolve(CONFLICT_DIRECTORY),
        trial.getDirectory().resolve(CONFLICT_DIRECTORY));
    trial.waitUntilSynced(trial.listDevices());
  }

  private void addMedian(String name, Predicate<String> isExpectedOutput, String... arguments)
      throws IOException {
    addMedian(name, () -> reader.runFlette(arguments), isExpectedOutput);
  }

  private void addMedian(
      String name, CommandTimer.Command command, Predicate<String> isExpectedOutput)
      throws IOException {
    figures.addKeyFigure(name, CommandTimer.measureMedianMillis(command, isExpectedOutput));
  }
}
