package no.flette.bench.row;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import no.flette.bench.system.SyncSystem;
import no.flette.bench.workload.FileStamp;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.bench.workload.ZipfSampler;

/** S6 and S7: the last reader starts and catches up. The page cache stays warm. */
final class RestartRows {
  private static final int RESTART_FILE_COUNT = 200_000;
  private static final int WEEK_CHANGE_COUNT = 560_000;
  private static final int CHANGES_PER_ROUND = 2000;

  /** Makes {@code changeCount} changes on the writer, and returns the versions to wait for. */
  interface Changer {
    List<FileStamp> changeFiles(String folder, List<FileStamp> files, int changeCount)
        throws IOException;
  }

  private RestartRows() {}

  static Figures measureRestart(Trial trial, Options options) throws IOException {
    return measureRestart(
        trial, trial.populateFolder(MAIN_FOLDER, options.scaleCount(RESTART_FILE_COUNT)).files());
  }

  /** A change in each direction proves that the device has both scanned and caught up. */
  static Figures measureRestart(Trial trial, List<FileStamp> files) throws IOException {
    int device = stopLastReader(trial);
    String editedPath = files.get(trial.getRandom().nextInt(files.size())).path();
    List<FileStamp> changes =
        List.of(
            trial.saveRandomFile(device, MAIN_FOLDER, editedPath),
            trial.saveRandomFile(Trial.WRITER, MAIN_FOLDER, "created.bin"));
    trial.waitUntilIdle(listOtherDevices(trial));

    Stopwatch stopwatch = new Stopwatch();
    trial.getSystem().spawnDevice(device);
    trial.waitUntilSynced(List.of(device));
    trial.waitForFiles(trial.listDevices(), MAIN_FOLDER, changes);
    return new Figures().addKeyFigure("restart_s", stopwatch.getSeconds());
  }

  static Figures measureReturn(Trial trial, Options options) throws IOException {
    List<String> folders = trial.getTopology().folders();
    int fileCount = options.scaleCount(SaveRows.LARGE_FOLDER_FILE_COUNT);
    Map<String, List<FileStamp>> filesByFolder = new LinkedHashMap<>();
    for (String folder : folders) {
      filesByFolder.put(folder, trial.populateFolder(folder, fileCount).files());
    }
    return measureReturn(
        trial,
        options,
        filesByFolder,
        (folder, files, changeCount) -> changeFiles(trial, folder, files, changeCount));
  }

  /**
   * The folders have equal file counts. The last change of each is its only new file, and is last
   * in the order of a checkpoint too, so the file count shows when a device has listed all changes.
   */
  static Figures measureReturn(
      Trial trial, Options options, Map<String, List<FileStamp>> filesByFolder, Changer changer)
      throws IOException {
    List<String> folders = List.copyOf(filesByFolder.keySet());
    int fileCount = Objects.requireNonNull(filesByFolder.get(folders.getFirst())).size();
    int device = stopLastReader(trial);
    int changeCount = options.scaleCount(WEEK_CHANGE_COUNT / folders.size());
    for (Map.Entry<String, List<FileStamp>> entry : filesByFolder.entrySet()) {
      List<FileStamp> stamps =
          new ArrayList<>(changer.changeFiles(entry.getKey(), entry.getValue(), changeCount));
      stamps.add(
          trial.saveRandomFile(
              Trial.WRITER, entry.getKey(), entry.getValue().getLast().path() + ".created"));
      entry.setValue(stamps);
      waitForListing(trial, Trial.WRITER, entry.getKey(), fileCount + 1);
    }
    trial.waitUntilIdle(listOtherDevices(trial));

    Stopwatch stopwatch = new Stopwatch();
    trial.getSystem().spawnDevice(device);
    for (String folder : folders) {
      waitForListing(trial, device, folder, fileCount + 1);
    }
    Figures figures = new Figures().addKeyFigure("listed_s", stopwatch.getSeconds());
    for (Map.Entry<String, List<FileStamp>> entry : filesByFolder.entrySet()) {
      trial.waitForFiles(List.of(device), entry.getKey(), entry.getValue());
    }
    return figures
        .addKeyFigure("on_disk_s", stopwatch.getSeconds())
        .addFigure("change_count", (double) changeCount * folders.size())
        .addFigure(
            "changed_file_count", filesByFolder.values().stream().mapToInt(List::size).sum());
  }

  /** The last reader has never run. */
  static Figures measureFirstListing(Trial trial, Options options) throws IOException {
    SyncSystem system = trial.getSystem();
    int device = trial.listReaders().getLast();
    int fileCount = options.scaleCount(SaveRows.LARGE_FOLDER_FILE_COUNT);
    StagedTree tree = trial.stageImportTree(MAIN_FOLDER, "base", fileCount);
    tree.moveInto(system.getRoot(Trial.WRITER, MAIN_FOLDER));
    waitForListing(trial, Trial.WRITER, MAIN_FOLDER, fileCount);
    trial.waitUntilIdle(listOtherDevices(trial));

    Stopwatch stopwatch = new Stopwatch();
    system.spawnDevice(device);
    waitForListing(trial, device, MAIN_FOLDER, fileCount);
    Figures figures = new Figures().addKeyFigure("listed_s", stopwatch.getSeconds());
    trial.waitForFiles(List.of(device), MAIN_FOLDER, tree.files());
    return figures.addKeyFigure("on_disk_s", stopwatch.getSeconds());
  }

  /**
   * Overwrites files in rounds and returns their last versions. A round has distinct files and is
   * synced before the next, so no changes coalesce.
   */
  private static List<FileStamp> changeFiles(
      Trial trial, String folder, List<FileStamp> files, int changeCount) throws IOException {
    ZipfSampler<FileStamp> sampler = new ZipfSampler<>(files, trial.getRandom());
    int roundLength = Math.min(CHANGES_PER_ROUND, Math.ceilDiv(files.size(), 4));
    Map<String, FileStamp> stampsByPath = new LinkedHashMap<>();
    for (int remaining = changeCount; remaining > 0; remaining -= roundLength) {
      Set<String> paths = new LinkedHashSet<>();
      while (paths.size() < Math.min(remaining, roundLength)) {
        paths.add(sampler.drawItem().path());
      }
      for (String path : paths) {
        stampsByPath.put(path, trial.saveRandomFile(Trial.WRITER, folder, path));
      }
      trial.waitUntilSynced(List.of(Trial.WRITER));
    }
    return List.copyOf(stampsByPath.values());
  }

  private static int stopLastReader(Trial trial) throws IOException {
    int device = trial.listReaders().getLast();
    trial.waitUntilSynced(trial.listDevices());
    trial.getSystem().stopDevice(device);
    return device;
  }

  private static List<Integer> listOtherDevices(Trial trial) {
    return trial.listDevices().subList(0, trial.listDevices().size() - 1);
  }

  private static void waitForListing(Trial trial, int device, String folder, int fileCount)
      throws IOException {
    trial.waitUntil(
        () -> "device %d to list %d files in folder '%s'".formatted(device, fileCount, folder),
        () -> trial.getSystem().countListedFiles(device, folder) == fileCount);
  }
}
