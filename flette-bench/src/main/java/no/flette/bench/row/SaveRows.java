package no.flette.bench.row;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import no.flette.bench.workload.SaveLoad;
import no.flette.bench.workload.SaveLoad.Sample;
import no.flette.bench.workload.SaveLoad.Target;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.TestFiles;

/** S1 and S2: the latency of ordinary saves. */
final class SaveRows {
  static final int LARGE_FOLDER_FILE_COUNT = 133_000;
  static final int PEAK_SAMPLE_COUNT = 1000;
  static final double OFFICE_SAVES_PER_SECOND = 14;

  private static final int SMALL_FOLDER_FILE_COUNT = 25;
  private static final int WORKING_SET_FILES_PER_FOLDER = 1000;
  private static final int MIN_WORKING_SET_FILES_PER_FOLDER = 100;
  private static final double PEAK_SAVES_PER_SECOND = 70;
  private static final int OFFICE_SAMPLE_COUNT = 500;
  private static final int FAILED_SERVER_COUNT = 7;

  private SaveRows() {}

  /** Saves only while an import is in progress, and repeats imports until p99 has its samples. */
  static Figures measureDuringImport(Trial trial, Options options, List<ServerFault> faults)
      throws IOException {
    List<Target> targets = populateWorkingSet(trial, options);
    List<Sample> samples = List.of();
    int importCount = 0;
    double importSeconds = 0;
    try (SaveLoad load = createPeakLoad(trial, targets, options)) {
      for (; samples.size() < options.scaleCount(PEAK_SAMPLE_COUNT); importCount++) {
        StagedTree tree =
            trial.stageImportTree(
                MAIN_FOLDER,
                "import-" + importCount,
                options.scaleCount(TestFiles.IMPORT_FILE_COUNT));
        trial.waitUntilIdle(trial.listDevices());
        Stopwatch stopwatch = new Stopwatch();
        load.startSaving(Integer.MAX_VALUE);
        tree.copyInto(trial.getSystem().getRoot(Trial.WRITER, MAIN_FOLDER));
        Map<ClusterNode, ServerFault> faultsByServer =
            ServerFault.failServers(trial, FAILED_SERVER_COUNT, faults);
        trial.waitForFiles(trial.listReaders(), MAIN_FOLDER, tree.files());
        load.stopSaving();
        importSeconds += stopwatch.getSeconds();
        samples = load.collectSamples();
        // Each import meets a new fault, since detecting one is the expensive part.
        ServerFault.restoreServers(trial, faultsByServer);
      }
    }
    return SaveFigures.summarizeSamplesByOrigin(samples)
        .addFigure("import_count", importCount)
        .addFigure("mean_import_s", importSeconds / importCount);
  }

  static Figures measureInLargeFolder(Trial trial, Options options) throws IOException {
    return measureSaves(trial, options, options.scaleCount(LARGE_FOLDER_FILE_COUNT));
  }

  static Figures measureInSmallFolder(Trial trial, Options options) throws IOException {
    return measureSaves(trial, options, SMALL_FOLDER_FILE_COUNT);
  }

  /** The minimum keeps a small scale from turning the load into rewrites of a few files. */
  static List<Target> populateWorkingSet(Trial trial, Options options) throws IOException {
    int fileCount =
        Math.max(
            MIN_WORKING_SET_FILES_PER_FOLDER, options.scaleCount(WORKING_SET_FILES_PER_FOLDER));
    List<Target> targets = new ArrayList<>();
    for (String folder : trial.getTopology().folders()) {
      targets.addAll(populateFolder(trial, folder, fileCount));
    }
    return targets;
  }

  static SaveLoad createPeakLoad(Trial trial, List<Target> targets, Options options) {
    return new SaveLoad(trial, targets, options.getSaveRate(PEAK_SAVES_PER_SECOND));
  }

  static SaveLoad createOfficeLoad(Trial trial, List<Target> targets, Options options) {
    return new SaveLoad(trial, targets, options.getSaveRate(OFFICE_SAVES_PER_SECOND));
  }

  private static Figures measureSaves(Trial trial, Options options, int fileCount)
      throws IOException {
    List<Target> targets = populateFolder(trial, MAIN_FOLDER, fileCount);
    trial.waitUntilIdle(trial.listDevices());
    CpuMeter cpuMeter = new CpuMeter(trial);
    try (SaveLoad load = createOfficeLoad(trial, targets, options)) {
      load.startSaving(options.scaleCount(OFFICE_SAMPLE_COUNT));
      return cpuMeter.addCpuFigures(SaveFigures.summarizeSamples(load.collectSamples()));
    }
  }

  private static List<Target> populateFolder(Trial trial, String folder, int fileCount)
      throws IOException {
    return trial.populateFolder(folder, fileCount).files().stream()
        .map(file -> new Target(folder, file.path()))
        .toList();
  }
}
