package no.flette.bench.row;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.bench.system.FletteSystem;
import no.flette.bench.workload.SaveLoad;
import no.flette.bench.workload.SaveLoad.Target;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.DirectorySize;
import no.flette.testkit.process.TestFiles;

/** S1U, S1S, S1R and S1C: saves under the conditions, other than an import, that delay them. */
final class TailLatencyRows {
  private static final int UPLOAD_MEGABYTES = 5000;
  private static final int SLOW_SERVER_COUNT = 3;
  private static final Duration SUSPENDED_DURATION = Duration.ofMillis(450);
  private static final Duration RUNNING_DURATION = Duration.ofMillis(50);
  private static final int WIPED_SERVER_COUNT = 3;
  private static final int REPAIRED_FILE_MIB = 1024;
  private static final int COLD_SAMPLE_COUNT = 200;

  /** A server also stores substitute copies, which a repair need not restore. */
  private static final double REPAIRED_FRACTION = 0.9;

  private TailLatencyRows() {}

  static Figures measureDuringUpload(Trial trial, Options options) throws IOException {
    List<Target> targets = SaveRows.populateWorkingSet(trial, options);
    StagedTree file =
        trial.stageFile(
            MAIN_FOLDER, "large.bin", options.scaleCount(UPLOAD_MEGABYTES) * 1_000_000L);
    trial.waitUntilIdle(trial.listDevices());
    try (SaveLoad load = SaveRows.createPeakLoad(trial, targets, options)) {
      Stopwatch stopwatch = new Stopwatch();
      load.startSaving(Integer.MAX_VALUE);
      trial.importTree(MAIN_FOLDER, file);
      load.stopSaving();
      double seconds = stopwatch.getSeconds();
      return SaveFigures.summarizeSamplesByOrigin(load.collectSamples())
          .addFigure("transfer_s", seconds);
    }
  }

  /** The servers answer within every timeout, so no device stops using them for a failure. */
  static Figures measureWithSlowServers(Trial trial, Options options)
      throws IOException, InterruptedException {
    List<Target> targets = SaveRows.populateWorkingSet(trial, options);
    List<ClusterNode> slowServers = ServerFault.drawServers(trial, SLOW_SERVER_COUNT);
    trial.waitUntilIdle(trial.listDevices());
    try (SaveLoad load = SaveRows.createPeakLoad(trial, targets, options)) {
      load.startSaving(options.scaleCount(SaveRows.PEAK_SAMPLE_COUNT));
      while (!load.areWritesDone()) {
        for (ClusterNode server : slowServers) {
          server.suspendProcess();
        }
        Thread.sleep(SUSPENDED_DURATION);
        for (ClusterNode server : slowServers) {
          server.continueProcess();
        }
        Thread.sleep(RUNNING_DURATION);
      }
      return SaveFigures.summarizeSamples(load.collectSamples());
    }
  }

  /** Saves from the restart of wiped servers until they have their former size. */
  static Figures measureDuringRepair(Trial trial, Options options)
      throws IOException, InterruptedException {
    List<Target> targets = SaveRows.populateWorkingSet(trial, options);
    trial.importTree(
        MAIN_FOLDER,
        trial.stageImportTree(
            MAIN_FOLDER, "import", options.scaleCount(TestFiles.IMPORT_FILE_COUNT)));
    trial.importTree(
        MAIN_FOLDER,
        trial.stageFile(
            MAIN_FOLDER, "large.bin", (long) options.scaleCount(REPAIRED_FILE_MIB) << 20));
    trial.waitUntilIdle(trial.listDevices());
    Map<ClusterNode, Long> byteCountsByServer = new HashMap<>();
    for (ClusterNode server : ServerFault.drawServers(trial, WIPED_SERVER_COUNT)) {
      server.killDaemon();
      byteCountsByServer.put(server, DirectorySize.sumFileSizes(server.getStorageDirectory()));
      server.wipeStorage();
    }
    try (SaveLoad load = SaveRows.createPeakLoad(trial, targets, options)) {
      Stopwatch stopwatch = new Stopwatch();
      load.startSaving(Integer.MAX_VALUE);
      for (ClusterNode server : byteCountsByServer.keySet()) {
        server.spawnProcess();
      }
      for (Map.Entry<ClusterNode, Long> entry : byteCountsByServer.entrySet()) {
        trial.waitUntil(
            () -> "the repair of " + entry.getKey(),
            () ->
                DirectorySize.sumFileSizes(entry.getKey().getStorageDirectory())
                    >= REPAIRED_FRACTION * entry.getValue());
      }
      load.stopSaving();
      double seconds = stopwatch.getSeconds();
      return SaveFigures.summarizeSamples(load.collectSamples()).addFigure("repair_s", seconds);
    }
  }

  /** Restarts every process, and saves as soon as all devices are connected. */
  static Figures measureAfterColdStart(Trial trial, Options options) throws IOException {
    List<Target> targets = SaveRows.populateWorkingSet(trial, options);
    trial.waitUntilIdle(trial.listDevices());
    for (int device : trial.listDevices()) {
      trial.getSystem().stopDevice(device);
    }
    if (trial.getSystem() instanceof FletteSystem system) {
      system.getServers().forEach(ClusterNode::stopDaemon);
    }
    Stopwatch stopwatch = new Stopwatch();
    trial.startDevices(trial.listDevices().size());
    double seconds = stopwatch.getSeconds();
    try (SaveLoad load = SaveRows.createOfficeLoad(trial, targets, options)) {
      load.startSaving(options.scaleCount(COLD_SAMPLE_COUNT));
      return SaveFigures.summarizeSamples(load.collectSamples()).addFigure("start_s", seconds);
    }
  }
}
