package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Properties of random sequences of settled operations on devices that are offline. */
class OfflinePropertyScenarioTest extends BaseSpoolScenarioTest {
  private static final List<String> DIRECTORIES = List.of("A", "B", "C");
  private static final List<String> NAMES = List.of("x.dwg", "y.dwg", "x.bak");
  private static final Map<String, String> INITIAL_FILES =
      Map.of("A/x.dwg", "initial 1", "A/y.dwg", "initial 2", "B/x.dwg", "initial 3");

  /** Exceeds the delay of a series of deletes, so that each operation settles before the next. */
  private static final int OPERATION_INTERVAL_SECONDS = 35;

  private final List<String> operations = new ArrayList<>();
  private final List<String> savedTexts = new ArrayList<>();

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("flette.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("flette.seedCount", 25));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyOfflineSaveReachesTheHistory(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    writeFiles(alpha, INITIAL_FILES);
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    for (int index = 0; index < 24; index++) {
      runOperation(alpha, random);
      if (random.nextInt(8) == 0) {
        operations.add("restart");
        alpha.restartProcess();
        runFor(SETTLE_SECONDS);
      }
    }
    Map<String, String> expected = alpha.readAllTexts();
    reconnectDevices(Schedule.ALPHA_OFFLINE);

    assertThat(readHistoryTexts("")).as("history after %s", operations).containsAll(savedTexts);
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts()).as("%s after %s", device, operations).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivingContentsDoNotDependOnTheSchedule(long seed) throws IOException {
    Map<Schedule, Set<String>> contentsBySchedule = new EnumMap<>(Schedule.class);
    for (Schedule schedule : Schedule.values()) {
      SplittableRandom random = new SplittableRandom(seed);
      operations.clear();
      savedTexts.clear();
      startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
      writeFiles(alpha, INITIAL_FILES);
      disconnectDevices(schedule);
      for (SimulatedDevice device : List.of(alpha, alpha, alpha, alpha, beta, beta, beta)) {
        runOperation(device, random);
      }
      reconnectDevices(schedule);

      Set<String> contents = new TreeSet<>(gamma.readAllTexts().values());
      for (SimulatedDevice device : List.of(alpha, beta)) {
        assertThat(device.readAllTexts().values())
            .as("%s in %s after %s", device, schedule, operations)
            .hasSameElementsAs(contents);
      }
      contentsBySchedule.put(schedule, contents);
    }

    assertThat(Set.copyOf(contentsBySchedule.values()))
        .as("%s after %s", contentsBySchedule, operations)
        .hasSize(1);
  }

  private void runOperation(SimulatedDevice device, SplittableRandom random) throws IOException {
    String operation = "";
    while (operation.isEmpty()) {
      operation = tryOperation(device, random);
    }
    operations.add(device + " " + operation);
    runFor(OPERATION_INTERVAL_SECONDS);
  }

  /** Returns the description of the operation; empty if the chosen one is impossible. */
  private String tryOperation(SimulatedDevice device, SplittableRandom random) throws IOException {
    SimulatedDisk disk = device.getDisk();
    String directory = chooseElement(DIRECTORIES, random);
    String targetDirectory = chooseElement(DIRECTORIES, random);
    String path = directory + "/" + chooseElement(NAMES, random);
    String targetPath = targetDirectory + "/" + chooseElement(NAMES, random);
    boolean hasFile = disk.statPath(path) != null;
    boolean hasDirectory = disk.statPath(directory) != null;
    boolean hasTargetDirectory = disk.statPath(targetDirectory) != null;
    int kind = random.nextInt(16);
    if (kind < 3) {
      savedTexts.add("save " + (savedTexts.size() + 1));
      device.writeText(path, savedTexts.getLast());
      return "writes " + savedTexts.getLast() + " to " + path;
    } else if (kind < 7 && hasFile) {
      disk.deleteFile(path);
      return "deletes " + path;
    } else if (kind >= 7
        && kind < 12
        && hasFile
        && hasTargetDirectory
        && !path.equals(targetPath)) {
      disk.renameReplacing(path, targetPath);
      return "renames " + path + " to " + targetPath;
    } else if (kind == 12 && hasDirectory) {
      disk.deleteRecursively(directory);
      return "deletes " + directory;
    } else if (kind > 12 && hasDirectory && !hasTargetDirectory) {
      disk.renamePath(directory, targetDirectory);
      return "renames " + directory + " to " + targetDirectory;
    }
    return "";
  }

  private static String chooseElement(List<String> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
