package no.flette.bench.row;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import no.flette.bench.system.FletteSystem;
import no.flette.bench.workload.SaveLoad;
import no.flette.bench.workload.SaveLoad.Target;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.cli.api.Deadline;
import no.flette.testkit.process.ClusterNode;
import no.flette.testkit.process.TestFiles;

/** S1G: saves while checkpoints, garbage collection and volume compaction run. */
final class CompactionRow {
  static final Duration RETENTION = Duration.ofSeconds(20);

  /** A server stops compacting when little garbage is left, so some volumes remain. */
  private static final double COMPACTED_FRACTION = 0.8;

  private CompactionRow() {}

  /**
   * Deletes every second file of an import, which leaves each of its volumes half live. Saves from
   * the end of the retention period until the servers have copied and deleted those volumes.
   */
  static Figures measureDuringCompaction(Trial trial, Options options)
      throws IOException, InterruptedException {
    List<Target> targets = SaveRows.populateWorkingSet(trial, options);
    StagedTree tree =
        trial.stageImportTree(
            MAIN_FOLDER, "import", options.scaleCount(TestFiles.IMPORT_FILE_COUNT));
    trial.importTree(MAIN_FOLDER, tree);
    trial.waitUntilIdle(trial.listDevices());
    Deadline retentionEnd = new Deadline(RETENTION);
    for (int index = 0; index < tree.files().size(); index += 2) {
      trial.deleteFile(Trial.WRITER, MAIN_FOLDER, tree.files().get(index).path());
    }
    trial.waitUntilIdle(trial.listDevices());
    Thread.sleep(retentionEnd.getRemaining());

    Map<Path, Long> sizesByVolume = readVolumeSizes(trial);
    long storedBytes = sizesByVolume.values().stream().mapToLong(Long::longValue).sum();
    long requiredBytes =
        (long) (COMPACTED_FRACTION * FletteSystem.EXPANSION_FACTOR * tree.getByteCount());
    if (storedBytes < requiredBytes) {
      throw new IOException(
          "compaction preceded the saves: the volumes have %d bytes, expected at least %d"
              .formatted(storedBytes, requiredBytes));
    }
    try (SaveLoad load = SaveRows.createPeakLoad(trial, targets, options)) {
      Stopwatch stopwatch = new Stopwatch();
      load.startSaving(Integer.MAX_VALUE);
      trial.waitUntil(
          () -> "the compaction of " + requiredBytes + " bytes",
          () -> sumDeletedBytes(sizesByVolume) >= requiredBytes);
      load.stopSaving();
      double seconds = stopwatch.getSeconds();
      long compactedBytes = sumDeletedBytes(sizesByVolume);
      return SaveFigures.summarizeSamples(load.collectSamples())
          .addFigure("compacted_mb", compactedBytes / 1e6)
          .addFigure("collection_s", seconds);
    }
  }

  private static Map<Path, Long> readVolumeSizes(Trial trial) throws IOException {
    Map<Path, Long> sizesByVolume = new HashMap<>();
    for (ClusterNode server : ((FletteSystem) trial.getSystem()).getServers()) {
      try (Stream<Path> volumes = Files.list(server.getStorageDirectory().resolve("volumes"))) {
        volumes.forEach(volume -> sizesByVolume.put(volume, volume.toFile().length()));
      }
    }
    return sizesByVolume;
  }

  private static long sumDeletedBytes(Map<Path, Long> sizesByVolume) {
    return sizesByVolume.entrySet().stream()
        .filter(entry -> Files.notExists(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
