package no.flette.bench.row;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import no.flette.bench.system.FletteSystem;
import no.flette.bench.system.SyncSystem;
import no.flette.bench.workload.FileStamp;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.TestFiles;

/** S5R, S5P, S5D and S5F: renames and deletes of many files. */
final class RenameRows {
  private static final int PLACEMENT_COUNT = 25;
  private static final int FLAT_FILE_COUNT = 100_000;
  private static final int FLAT_FILE_BYTES = 64;
  private static final int FLAT_RENAME_COUNT = 20_000;

  private RenameRows() {}

  static Figures measureTreeRename(Trial trial, Options options) throws IOException {
    return measureRename(
        trial, trial.populateFolder(MAIN_FOLDER, options.scaleCount(TestFiles.IMPORT_FILE_COUNT)));
  }

  static Figures measureWithManyPlacements(Trial trial, Options options) throws IOException {
    return measureRename(trial, importWithRestarts(trial, options));
  }

  static Figures measureWithServerDown(Trial trial, Options options) throws IOException {
    StagedTree tree = importWithRestarts(trial, options);
    ((FletteSystem) trial.getSystem()).getServers().getFirst().killDaemon();
    return measureRename(trial, tree);
  }

  /** Renames a random fifth of the files of one directory, and then deletes all. */
  static Figures measureFlatDirectory(Trial trial, Options options) throws IOException {
    StagedTree tree =
        trial.stageTree(
            MAIN_FOLDER,
            "flat",
            directory -> {
              Files.createDirectory(directory);
              for (int index = 0; index < options.scaleCount(FLAT_FILE_COUNT); index++) {
                TestFiles.writeRandomFile(
                    directory.resolve(index + ".bin"),
                    FLAT_FILE_BYTES,
                    trial.getRandom().nextLong());
              }
            });
    trial.importTree(MAIN_FOLDER, tree);
    List<FileStamp> files = new ArrayList<>(tree.files());
    Collections.shuffle(files, trial.getRandom());
    List<FileStamp> renamed = files.subList(0, options.scaleCount(FLAT_RENAME_COUNT));
    Figures figures = new Figures();
    trial.waitUntilIdle(trial.listDevices());
    CpuMeter cpuMeter = new CpuMeter(trial);
    figures.addKeyFigure("rename_s", renameFiles(trial, renamed));
    trial.verifyDevices();
    figures.addKeyFigure("delete_s", deleteFiles(trial, tree.name(), files));
    return cpuMeter.addCpuFigures(figures);
  }

  /** A writer draws a new placement at each start. */
  private static StagedTree importWithRestarts(Trial trial, Options options) throws IOException {
    SyncSystem system = trial.getSystem();
    int fileCount = options.scaleCount(TestFiles.IMPORT_FILE_COUNT);
    StagedTree tree = trial.stageImportTree(MAIN_FOLDER, "base", fileCount);
    int batchSize = Math.ceilDiv(fileCount, PLACEMENT_COUNT);
    for (int start = 0; start < fileCount; start += batchSize) {
      List<FileStamp> batch = tree.files().subList(start, Math.min(fileCount, start + batchSize));
      for (FileStamp file : batch) {
        Path target = system.getRoot(Trial.WRITER, MAIN_FOLDER).resolve(file.path());
        Files.createDirectories(target.getParent());
        Files.move(tree.directory().resolve(file.path()), target);
      }
      trial.waitForFiles(trial.listReaders(), MAIN_FOLDER, batch);
      system.stopDevice(Trial.WRITER);
      system.spawnDevice(Trial.WRITER);
      trial.waitUntilSynced(List.of(Trial.WRITER));
    }
    return tree;
  }

  private static Figures measureRename(Trial trial, StagedTree tree) throws IOException {
    trial.waitUntilSynced(trial.listDevices());
    CpuMeter cpuMeter = new CpuMeter(trial);
    Figures figures = new Figures();
    TransferRows.measureChange(trial, figures, "rename", () -> renameTree(trial, tree));
    return cpuMeter.addCpuFigures(figures);
  }

  private static double renameTree(Trial trial, StagedTree tree) throws IOException {
    List<FileStamp> files = trial.expectRename(MAIN_FOLDER, tree, "renamed");
    Path root = trial.getSystem().getRoot(Trial.WRITER, MAIN_FOLDER);
    Stopwatch stopwatch = new Stopwatch();
    Files.move(root.resolve(tree.name()), root.resolve("renamed"));
    trial.waitForFiles(trial.listReaders(), MAIN_FOLDER, files);
    for (int reader : trial.listReaders()) {
      Path oldPath = trial.getSystem().getRoot(reader, MAIN_FOLDER).resolve(tree.name());
      trial.waitUntil(() -> "the removal of " + oldPath, () -> Files.notExists(oldPath));
    }
    return stopwatch.getSeconds();
  }

  /** Replaces each element of {@code files} by its renamed file. */
  private static double renameFiles(Trial trial, List<FileStamp> files) throws IOException {
    Stopwatch stopwatch = new Stopwatch();
    for (int index = 0; index < files.size(); index++) {
      FileStamp file = files.get(index);
      String newPath = file.path().replace("/", "/renamed-");
      trial.renameFile(Trial.WRITER, MAIN_FOLDER, file.path(), newPath);
      files.set(index, new FileStamp(newPath, file.size(), file.modifiedTime()));
    }
    trial.waitForFiles(trial.listReaders(), MAIN_FOLDER, files);
    return stopwatch.getSeconds();
  }

  private static double deleteFiles(Trial trial, String directory, List<FileStamp> files)
      throws IOException {
    Stopwatch stopwatch = new Stopwatch();
    for (FileStamp file : files) {
      trial.deleteFile(Trial.WRITER, MAIN_FOLDER, file.path());
    }
    for (int reader : trial.listReaders()) {
      Path path = trial.getSystem().getRoot(reader, MAIN_FOLDER).resolve(directory);
      trial.waitUntil(() -> "the removal of the files in " + path, () -> isEmpty(path));
    }
    return stopwatch.getSeconds();
  }

  private static boolean isEmpty(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.findAny().isEmpty();
    }
  }
}
