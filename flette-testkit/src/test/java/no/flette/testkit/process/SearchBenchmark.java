package no.flette.testkit.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import no.flette.core.DotSet;

/**
 * Times searches and directory sizes on a paused device with a generated index, from which 10% more
 * files were deleted. The arguments are a new directory, the file count (a multiple of 20,000), the
 * files per directory, and the seconds between the start and the first query.
 */
public final class SearchBenchmark {
  private static final List<String> WORDS =
      List.of(
          "Plan Snitt Fasade Detalj etasje øst nord revidert Møtereferat tilbud kjøkken trapp"
              .split(" "));
  private static final List<String> EXTENSIONS = List.of("dwg", "pdf", "docx", "jpg", "ifc");

  /** No name matches, so a search reads all of them. */
  private static final Map<String, String> ROOT_QUERY =
      Map.of("folder", "a", "path", "", "after", "", "query", "plan vest");

  private SearchBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int fileCount = Integer.parseInt(arguments[1]);
    int createCount = fileCount / 10 * 11;
    int directoryFileCount = Integer.parseInt(arguments[2]) * 11 / 10;
    IntFunction<String> formatPath = index -> formatPath(index / directoryFileCount, index);
    try (ProcessCluster cluster = ProcessCluster.createCluster(Path.of(arguments[0]), 10, 1, "a")) {
      PageBenchmark.generateIndex(
          cluster,
          List.of(
              new PageBenchmark.Writer(createCount, formatPath, DotSet.EMPTY),
              new PageBenchmark.Writer(
                  createCount - fileCount,
                  index -> formatPath.apply(11 * index),
                  DotSet.ofRange(createCount, 1, createCount))));
      ClusterDevice device = cluster.getDevice(0);
      device
          .runFlette("folder", "selection", "add", "a", "--include", "project-0/phase-1")
          .requireSuccess();
      device.startDaemon();
      waitForSweep(cluster, directoryFileCount);
      Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[3])));
      printFootprint(device, fileCount);
      PageBenchmark.timeRequest(device, "folder/search", ROOT_QUERY);
      PageBenchmark.timeRequest(device, "folder/search-indexed-deletes", ROOT_QUERY);
      printFootprint(device, fileCount);

      device.stopDaemon();
      device.startDaemon();
      waitForSweep(cluster, directoryFileCount);
      System.out.println("after a restart:");
      PageBenchmark.timeRequest(device, "folder/sizes", ROOT_QUERY);
      PageBenchmark.timeRequest(device, "folder/search", ROOT_QUERY);
    }
  }

  private static String formatPath(int directoryIndex, int fileIndex) {
    SplittableRandom random = new SplittableRandom(fileIndex);
    return "project-%d/phase-%d/%s %d.%s"
        .formatted(
            directoryIndex / 100,
            directoryIndex % 100,
            random.ints(2, 0, WORDS.size()).mapToObj(WORDS::get).collect(Collectors.joining(" ")),
            fileIndex,
            EXTENSIONS.get(random.nextInt(EXTENSIONS.size())));
  }

  private static void waitForSweep(ProcessCluster cluster, int selectedCount) throws IOException {
    cluster.waitUntil(
        "the sweep at the start has ended",
        Duration.ofMinutes(3),
        () ->
            cluster.getDevice(0).getClient().getStatus().folders().get("a").downloadCount()
                < 2L * selectedCount);
  }

  private static void printFootprint(ClusterDevice device, int fileCount) throws IOException {
    System.out.printf(
        "%d index bytes per file, %s%n",
        DirectorySize.sumFileSizes(device.getStorageDirectory()) / fileCount,
        Files.readAllLines(Path.of("/proc/" + device.getProcessId() + "/status")).stream()
            .filter(line -> line.startsWith("VmHWM") || line.startsWith("VmRSS"))
            .toList());
  }
}
