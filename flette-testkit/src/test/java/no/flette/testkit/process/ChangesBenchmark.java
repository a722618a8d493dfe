package no.flette.testkit.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import no.flette.cli.api.WaitCondition;

/**
 * Times {@code flette changes} in a folder of 133,000 files with 500,000 changes, on 12 servers.
 * The argument is a directory. If it exists, the folder that an earlier run left there is reused.
 * journal/change-listing.md has the results.
 */
public final class ChangesBenchmark {
  private static final int SERVER_COUNT = 12;
  private static final int DEVICE_COUNT = 2;
  private static final int FILE_COUNT = 133_000;
  private static final int CHANGE_COUNT = 500_000;

  /** The last changes are single saves, which are the slowest to read. */
  private static final int SINGLE_SAVE_COUNT = 5000;

  private static final int ROUND_FILE_COUNT = 20_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  private ChangesBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    boolean isNew = !Files.exists(directory);
    try (ProcessCluster cluster =
        isNew
            ? ProcessCluster.createCluster(directory, SERVER_COUNT, DEVICE_COUNT, "a")
            : ProcessCluster.openCluster(directory, SERVER_COUNT, DEVICE_COUNT)) {
      cluster.startAll();
      if (isNew) {
        writeBulkChanges(cluster);
        writeSingleSaves(cluster);
      }
      cluster.syncDevices(cluster.getDevices(), TIMEOUT);
      for (String options :
          List.of(
              "a --since=7d",
              "a --since=7d --device=d000",
              "a --since=7d --limit=1000",
              "a --since=7d --search=plan-1*.dwg",
              "a/site-7 --since=7d",
              "a --since=1s",
              "a --since=7d --search=absent")) {
        timeCommand(cluster.getDevice(1), options);
      }
    }
  }

  private static void writeBulkChanges(ProcessCluster cluster) throws IOException {
    ClusterDevice device = cluster.getDevice(0);
    for (int change = 0; change < CHANGE_COUNT - SINGLE_SAVE_COUNT; change++) {
      writeFile(device, change % FILE_COUNT, change);
      if (change % ROUND_FILE_COUNT == 0) {
        device.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
        System.out.println(change + " changes");
      }
    }
    cluster.syncDevices(cluster.getDevices(), TIMEOUT);
  }

  /** A few files get most saves. Each device has its own files, so there is no conflict. */
  private static void writeSingleSaves(ProcessCluster cluster) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int save = 0; save < SINGLE_SAVE_COUNT; save++) {
      int deviceIndex = save % DEVICE_COUNT;
      int rank = (int) Math.pow((double) FILE_COUNT / DEVICE_COUNT, random.nextDouble()) - 1;
      ClusterDevice device = cluster.getDevice(deviceIndex);
      writeFile(device, rank * DEVICE_COUNT + deviceIndex, CHANGE_COUNT + save);
      device.waitUntil(WaitCondition.ACKNOWLEDGED, TIMEOUT);
    }
  }

  private static void writeFile(ClusterDevice device, int fileIndex, int changeIndex)
      throws IOException {
    String path =
        "site-%d/part-%d/plan-%d.dwg".formatted(fileIndex / 7000, fileIndex / 100, fileIndex);
    Path file = device.getRoot("a").resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, "change " + changeIndex);
  }

  /** The times include the start of the command's JVM. */
  private static void timeCommand(ClusterDevice device, String options) throws IOException {
    List<String> results = new ArrayList<>();
    for (int run = 0; run < 4; run++) {
      long startNanos = System.nanoTime();
      String output = device.runFlette(("changes " + options).split(" ", -1)).requireSuccess();
      results.add(
          "%.2f s (%d lines)"
              .formatted((System.nanoTime() - startNanos) / 1e9, output.lines().count()));
    }
    System.out.println("changes " + options + ": " + String.join(", ", results));
  }
}
