package no.flette.testkit.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import no.flette.core.DotSet;

/**
 * Times searches and directory sizes on a paused device with a generated index, from which 10% more
 * files were deleted. The arguments are a new directory, the file count (a multiple of 20,000) and
 * the files per directory.
 */
public final class SearchBenchmark {
  private SearchBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int deleteCount = Integer.parseInt(arguments[1]) / 10;
    int createCount = 11 * deleteCount;
    int directoryFileCount = Integer.parseInt(arguments[2]) * 11 / 10;
    IntFunction<String> formatPath =
        index ->
            "project-%d/phase-%d/Plan 2. etasje øst %d.dwg"
                .formatted(
                    index / directoryFileCount / 100, index / directoryFileCount % 100, index);
    try (ProcessCluster cluster = ProcessCluster.createCluster(Path.of(arguments[0]), 10, 1, "a")) {
      PageBenchmark.generateIndex(
          cluster,
          List.of(
              new PageBenchmark.Writer(createCount, formatPath, DotSet.EMPTY),
              new PageBenchmark.Writer(
                  deleteCount,
                  index -> formatPath.apply(11 * index),
                  DotSet.ofRange(createCount, 1, createCount))));
      ClusterDevice device = cluster.getDevice(0);
      device
          .runFlette("folder", "selection", "add", "a", "--include", "project-0/phase-1")
          .requireSuccess();
      // A query without a match reads every name.
      Map<String, String> root =
          Map.of("folder", "a", "path", "", "after", "", "query", "plan vest");
      for (String phase : List.of("without a catalog", "after a restart")) {
        try (Stream<Path> files = Files.walk(device.getStorageDirectory())) {
          System.out.printf(
              "%s: %d bytes of state%n",
              phase, files.mapToLong(file -> file.toFile().length()).sum());
        }
        device.startDaemon();
        cluster.waitUntil(
            "the sweep at the start has ended",
            Duration.ofMinutes(3),
            () ->
                device.getClient().getStatus().folders().get("a").downloadCount()
                    < 2L * directoryFileCount);
        for (String route : List.of("folder/sizes", "folder/search", "folder/search-deleted")) {
          PageBenchmark.timeRequest(device, route, root);
        }
        PageBenchmark.timeRequest(
            device,
            "folder/directory",
            Map.of("folder", "a", "path", "project-0/phase-0", "after", ""));
        device.stopDaemon();
      }
    }
  }
}
