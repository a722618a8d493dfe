package no.flette.bench.office;

import static no.flette.bench.row.Row.MAIN_FOLDER;
import static no.flette.bench.workload.Trial.WRITER;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.bench.row.Figures;
import no.flette.bench.row.ServerFault;
import no.flette.bench.row.Stopwatch;
import no.flette.bench.workload.SaveLoad;
import no.flette.bench.workload.SaveLoad.Sample;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.ClusterNode;

/** R1, R1f, R3i, R4 and R9i: the office import, and the saves beside it. */
final class ImportRows {
  private static final int MAX_FAILED_SERVER_COUNT = 7;

  /** Faults and large saves begin when the importer has sent this part of the import's size. */
  private static final double STARTED_FRACTION = 0.1;

  private ImportRows() {}

  static void measureImport(
      Office office, String saveRow, String importRow, List<ServerFault> faults)
      throws IOException, InterruptedException {
    Trial trial = office.trial;
    int failedCount =
        Math.min(MAX_FAILED_SERVER_COUNT, office.size.getServerCount() - OfficeSize.HOLDER_COUNT);
    try (SaveLoad load = office.files.createOrdinaryLoad(office.size.getSavesPerSecond())) {
      StagedTree tree = office.files.stageImport();
      office.waitUntilIdle();
      Office.Meter meter = office.startMeter(WRITER);
      Stopwatch stopwatch = new Stopwatch();
      ImportProfiler profiler = office.startProfiler(tree);
      load.startSaving(Integer.MAX_VALUE);
      startImport(office, tree);
      Map<ClusterNode, ServerFault> failed = ServerFault.failServers(trial, failedCount, faults);
      trial.waitForFiles(trial.listReaders(), MAIN_FOLDER, tree.files());
      load.stopSaving();
      List<Double> seconds = List.of(stopwatch.getSeconds());
      Figures costs = meter.readCosts();
      List<Sample> samples = load.collectSamples();
      long byteCount = tree.getByteCount();
      long savedByteCount =
          byteCount
              + samples.stream()
                  .filter(sample -> sample.writer() == WRITER)
                  .mapToLong(Sample::byteCount)
                  .sum();
      office.recordTransfers(importRow + " import", seconds, byteCount, savedByteCount, costs);
      office.recordSaves(saveRow + " p99", samples, OfficeFiles.MAX_SAVE_BYTES, new Figures());
      long maxNanos = samples.stream().mapToLong(Sample::latencyNanos).max().orElseThrow();
      office.measurements.add(new Measurement(saveRow + " max_ms", maxNanos / 1e6));
      if (profiler != null) {
        office.profile.addAll(profiler.awaitMeasurements());
      }
      ServerFault.restoreServers(trial, failed);
    }
  }

  /** Saves each size once on the importer, whose link the save must share. */
  static void measureLargeSavesDuringImport(Office office)
      throws IOException, InterruptedException {
    StagedTree tree = office.files.stageImport();
    office.waitUntilIdle();
    startImport(office, tree);
    for (int byteCount : SingleSaveRows.LARGE_SAVE_BYTES) {
      SingleSaveRows.measureRewrites(office, "R3i", WRITER, office.size.scaleCount(byteCount), 1);
    }
    office.trial.waitForFiles(office.trial.listReaders(), MAIN_FOLDER, tree.files());
  }

  private static void startImport(Office office, StagedTree tree) throws IOException {
    Office.Meter meter = office.startMeter(WRITER);
    double startedByteCount = STARTED_FRACTION * tree.getByteCount();
    tree.copyInto(office.getRoot(WRITER));
    office.trial.waitUntil(
        () -> "the start of the upload", () -> meter.readSentByteCount() >= startedByteCount);
  }
}
