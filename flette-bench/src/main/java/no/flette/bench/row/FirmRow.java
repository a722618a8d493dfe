package no.flette.bench.row;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.bench.workload.FileStamp;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;

/** M3F: M3, S6, S7 and the cost of a save, on devices with 2 million small files in 15 folders. */
final class FirmRow {
  static final List<String> FOLDERS =
      Stream.concat(Stream.of(MAIN_FOLDER), IntStream.range(1, 15).mapToObj(index -> "f" + index))
          .toList();

  private static final int FILE_COUNT = 2_000_000;
  private static final int FILE_BYTES = 64;
  private static final int SMALL_FILE_COUNT = 2000;
  private static final int WARM_UP_SAVE_COUNT = 1500;
  private static final int SAVE_COUNT = 500;
  private static final int CHANGED_FOLDER_COUNT = 3;
  private static final Duration IDLE_TIME = Duration.ofSeconds(20);

  private final Trial trial;
  private final Options options;
  private final Figures figures = new Figures();
  private final Map<String, List<FileStamp>> filesByFolder = new LinkedHashMap<>();
  private long fileCount;

  private FirmRow(Trial trial, Options options) {
    this.trial = trial;
    this.options = options;
  }

  static Figures measureFirm(Trial trial, Options options)
      throws IOException, InterruptedException {
    FirmRow row = new FirmRow(trial, options);
    trial.setMaxFileBytes(FILE_BYTES);
    StagedTree small =
        trial.stageImportTree(MAIN_FOLDER, "small", options.scaleCount(SMALL_FILE_COUNT));
    trial.importTree(MAIN_FOLDER, small);
    row.fileCount = small.files().size();
    row.measureSaves("small", small.files());
    row.populateFolders();
    row.figures.addAll(FootprintRow.measureIdleDevices(trial, row.fileCount));
    row.measureIdleReads();
    row.measureSaves("large", Objects.requireNonNull(row.filesByFolder.get(MAIN_FOLDER)));
    row.figures.addAll(
        RestartRows.measureRestart(
            trial, Objects.requireNonNull(row.filesByFolder.get(MAIN_FOLDER))));
    row.measureReturn();
    return row.figures;
  }

  private void populateFolders() throws IOException {
    Map<String, StagedTree> trees = new LinkedHashMap<>();
    for (String folder : FOLDERS) {
      int count = options.scaleCount(Math.ceilDiv(FILE_COUNT, FOLDERS.size()));
      trees.put(folder, trial.stageImportTree(folder, "base", count));
      fileCount += count;
    }
    Stopwatch stopwatch = new Stopwatch();
    for (Map.Entry<String, StagedTree> tree : trees.entrySet()) {
      tree.getValue().moveInto(trial.getSystem().getRoot(Trial.WRITER, tree.getKey()));
      filesByFolder.put(tree.getKey(), tree.getValue().files());
    }
    trial.waitUntilSynced(trial.listDevices());
    figures.addFigure("import_s", stopwatch.getSeconds());
  }

  /** Saves one file at a time, so that no batching hides a cost. */
  private void measureSaves(String prefix, List<FileStamp> files) throws IOException {
    saveFiles(files, options.scaleCount(WARM_UP_SAVE_COUNT));
    CpuMeter meter = new CpuMeter(trial);
    List<Double> latencies = saveFiles(files, options.scaleCount(SAVE_COUNT));
    double millisPerSave = 1000.0 / latencies.size();
    int reader = trial.listReaders().getLast();
    figures
        .addFigure(prefix + "_save_p50_ms", Figures.computePercentile(latencies, 50))
        .addFigure(
            prefix + "_save_writer_cpu_ms", meter.getDeviceSeconds(Trial.WRITER) * millisPerSave)
        .addFigure(prefix + "_save_reader_cpu_ms", meter.getDeviceSeconds(reader) * millisPerSave);
  }

  private List<Double> saveFiles(List<FileStamp> files, int count) throws IOException {
    List<Double> latencies = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      String path = files.get(trial.getRandom().nextInt(files.size())).path();
      Stopwatch stopwatch = new Stopwatch();
      FileStamp saved = trial.saveRandomFile(Trial.WRITER, MAIN_FOLDER, path);
      trial.waitForFiles(trial.listReaders(), MAIN_FOLDER, List.of(saved));
      latencies.add(1000 * stopwatch.getSeconds());
    }
    return latencies;
  }

  /** Counts reads from files and sockets. A rescan of any log would be megabytes. */
  private void measureIdleReads() throws IOException, InterruptedException {
    long startBytes = sumReadBytes();
    Thread.sleep(IDLE_TIME);
    figures.addFigure(
        "idle_read_bytes_per_s", (double) (sumReadBytes() - startBytes) / IDLE_TIME.toSeconds());
  }

  private long sumReadBytes() throws IOException {
    List<Long> processIds = new ArrayList<>(trial.getSystem().listServerProcessIds());
    trial
        .listDevices()
        .forEach(device -> processIds.add(trial.getSystem().getDeviceProcessId(device)));
    long byteCount = 0;
    for (long processId : processIds) {
      byteCount += FootprintRow.readProcessField(processId, "io", "rchar");
    }
    return byteCount;
  }

  /** Changes every file of 3 folders, which is the worst case for the time and for the index. */
  private void measureReturn() throws IOException, InterruptedException {
    Map<String, List<FileStamp>> changed = new LinkedHashMap<>();
    FOLDERS
        .subList(1, 1 + CHANGED_FOLDER_COUNT)
        .forEach(folder -> changed.put(folder, filesByFolder.get(folder)));
    figures.addAll(RestartRows.measureReturn(trial, options, changed, this::changeAllFiles));
    trial.waitUntilSynced(trial.listDevices());
    Thread.sleep(IDLE_TIME);
    int reader = trial.listReaders().getLast();
    figures.addKeyFigure(
        "changed_index_bytes_per_file",
        FootprintRow.measureLargestIndex(trial, reader)
            / Objects.requireNonNull(filesByFolder.get(FOLDERS.getLast())).size());
  }

  private List<FileStamp> changeAllFiles(String folder, List<FileStamp> files, int changeCount)
      throws IOException {
    List<FileStamp> stamps = new ArrayList<>(files);
    for (int change = 0; change < changeCount; change++) {
      int index = change % files.size();
      stamps.set(index, trial.saveRandomFile(Trial.WRITER, folder, files.get(index).path()));
      if (index == files.size() - 1 || change == changeCount - 1) {
        trial.waitUntilSynced(List.of(Trial.WRITER));
      }
    }
    return stamps;
  }
}
