package no.flette.bench.row;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import no.flette.bench.system.SyncSystem;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.DirectorySize;

/** M3: the footprint of the worst device, in the processes that did the import. */
final class FootprintRow {
  private static final int FILE_COUNT = 400_000;

  /** Includes the checkpoint that an import causes, which starts up to 2 minutes later. */
  private static final Duration COOL_DOWN_TIME = Duration.ofMinutes(3);

  private static final Duration IDLE_TIME = Duration.ofSeconds(30);

  private FootprintRow() {}

  static Figures measureFootprint(Trial trial, Options options)
      throws IOException, InterruptedException {
    int fileCount = options.scaleCount(FILE_COUNT);
    trial.populateFolder(Row.MAIN_FOLDER, fileCount);
    return measureIdleDevices(trial, fileCount);
  }

  static Figures measureIdleDevices(Trial trial, long fileCount)
      throws IOException, InterruptedException {
    SyncSystem system = trial.getSystem();
    trial.waitUntilIdle(trial.listDevices());
    Thread.sleep(COOL_DOWN_TIME);
    CpuMeter cpuMeter = new CpuMeter(trial);
    Thread.sleep(IDLE_TIME);
    double cpuSeconds = 0;
    double indexBytes = 0;
    double residentMib = 0;
    double peakMib = 0;
    for (int device : trial.listDevices()) {
      cpuSeconds = Math.max(cpuSeconds, cpuMeter.getDeviceSeconds(device));
      indexBytes =
          Math.max(
              indexBytes,
              sumFileSizes(system.getIndexDirectory(device))
                  + streamPrivateSizes(trial, device).sum());
      long processId = system.getDeviceProcessId(device);
      residentMib = Math.max(residentMib, readMemoryMib(processId, "VmRSS"));
      peakMib = Math.max(peakMib, readMemoryMib(processId, "VmHWM"));
    }
    return new Figures()
        .addKeyFigure("index_bytes_per_file", indexBytes / fileCount)
        .addKeyFigure("idle_rss_mib", residentMib)
        .addKeyFigure("peak_rss_mib", peakMib)
        .addKeyFigure("idle_cpu_percent", 100 * cpuSeconds / IDLE_TIME.toSeconds())
        .addFigure("file_count", (double) fileCount);
  }

  /** Returns the bytes of the largest folder's index, with its logs and its private directory. */
  static double measureLargestIndex(Trial trial, int device) throws IOException {
    try (Stream<Path> paths = Files.list(trial.getSystem().getIndexDirectory(device))) {
      Map<String, Long> bytesByStore =
          paths.collect(
              Collectors.groupingBy(
                  path -> path.toString().replaceFirst("[.]db[^/]*$", ""),
                  Collectors.summingLong(path -> path.toFile().length())));
      return Collections.max(bytesByStore.values())
          + streamPrivateSizes(trial, device).max().orElseThrow();
    }
  }

  /** Reads a number from a file in the process's directory of {@code /proc}. */
  static long readProcessField(long processId, String fileName, String field) throws IOException {
    Path file = Path.of("/proc", Long.toString(processId), fileName);
    Matcher line = Pattern.compile(field + ":\\s+([0-9]+)").matcher(Files.readString(file));
    if (!line.find()) {
      throw new IOException(file + " has no field " + field);
    }
    return Long.parseLong(line.group(1));
  }

  private static DoubleStream streamPrivateSizes(Trial trial, int device) throws IOException {
    SyncSystem system = trial.getSystem();
    DoubleStream.Builder sizes = DoubleStream.builder();
    for (String folder : trial.getTopology().folders()) {
      sizes.add(
          sumFileSizes(system.getRoot(device, folder).resolve(system.getPrivateDirectoryName())));
    }
    return sizes.build();
  }

  /** Fails if {@code directory} is missing, which would otherwise count as a size of 0. */
  private static double sumFileSizes(Path directory) throws IOException {
    return (double) DirectorySize.sumFileSizes(directory.toRealPath());
  }

  private static double readMemoryMib(long processId, String field) throws IOException {
    return readProcessField(processId, "status", field) / 1024.0;
  }
}
