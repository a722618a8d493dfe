package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The same random actions give the same tree on a stopped, a slow and a paused device. A stopped
 * daemon sees only their net effect, so a user renames or deletes each entry at most once.
 */
class StoppedDevicePropertyScenarioTest extends BaseScenarioTest {
  private static final List<String> DIRECTORIES = List.of("A", "A/S", "B", "B/T", "C");
  private static final List<String> CONFLICT_PATHS = List.of("A/x.dwg", "B/T/x.dwg", "C/x.dwg");
  private static final int ACTION_COUNT = 4;

  /** Exceeds the delay of a series of deletes, so that each action settles before the next. */
  private static final int ACTION_INTERVAL_SECONDS = 35;

  /** A save of {@code path}, its rename to {@code targetPath}, or its delete. */
  private record Action(int deviceIndex, String kind, String path, String targetPath) {
    @Override
    public String toString() {
      return "d%d %s %s %s".formatted(deviceIndex, kind, path, targetPath).strip();
    }
  }

  private final List<Action> actions = new ArrayList<>();

  /** The entries that the acting user has changed, with the other files of their conflicts. */
  private final Set<Long> changedInodes = new HashSet<>();

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("flette.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("flette.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void stoppedDeviceEndsLikeAPausedOne(long seed) throws IOException {
    createInitialTree(seed);
    beta.getNode().crashNode();
    runRandomActions(seed);
    beta.startProcess();

    assertEqualsPausedRun(seed, readSyncedTree());
  }

  /** The daemon meets its user's actions and the colleague's at once, with slow workers. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void slowDeviceEndsLikeAFastOne(long seed) throws IOException {
    createInitialTree(seed);
    beta.getNode().setPaused(true);
    runRandomActions(seed);
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ZERO, Duration.ofMillis(8L << (seed % 8))));
    beta.getNode().setPaused(false);
    runFor(120);
    beta.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);

    assertEqualsPausedRun(seed, readSyncedTree());
  }

  private void runRandomActions(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int deviceIndex = 0; deviceIndex < 2; deviceIndex++) {
      changedInodes.clear();
      for (int endCount = actions.size() + ACTION_COUNT; actions.size() < endCount; ) {
        tryRandomAction(deviceIndex, random);
      }
    }
  }

  private void assertEqualsPausedRun(long seed, Map<String, List<String>> actual)
      throws IOException {
    createInitialTree(seed);
    setPaused(beta, true);
    for (Action action : actions) {
      runAction(action);
    }
    setPaused(beta, false);

    assertThat(actual).as("%s", actions).isEqualTo(readSyncedTree());
  }

  @Test
  void conflictThatLeavesARenamedDirectorySurvivesAConcurrentDelete() throws IOException {
    stoppedDeviceEndsLikeAPausedOne(1003);
  }

  @Test
  void reusedFileNameInARenamedDirectoryIsNoSave() throws IOException {
    stoppedDeviceEndsLikeAPausedOne(1084);
  }

  @Test
  void editOfAConflictCopyInARenamedDirectoryKeepsTheMainFile() throws IOException {
    stoppedDeviceEndsLikeAPausedOne(1115);
  }

  @Test
  void deleteOfAFileDoesNotReviveItsDeletedDirectory() throws IOException {
    stoppedDeviceEndsLikeAPausedOne(2098);
    actions.clear();
    slowDeviceEndsLikeAFastOne(2082);
  }

  @Test
  void reusedFileNameThatIsFoundLateIsNoSave() throws IOException {
    slowDeviceEndsLikeAFastOne(2055);
  }

  @Test
  void fileThatLeavesARenamedDirectoryKeepsItsConflict() throws IOException {
    slowDeviceEndsLikeAFastOne(3025);
    actions.clear();
    stoppedDeviceEndsLikeAPausedOne(3102);
  }

  /** Fails with the first of these seeds that shows the bug, because each depends on timing. */
  @Test
  @ExpectedFailure(messagePart = "n0.dwg")
  void arrivingMoveFollowsARenamedDirectoryWhoseNameIsReused() throws IOException {
    for (long seed : List.of(5435L, 5210L, 5300L, 5361L)) {
      actions.clear();
      slowDeviceEndsLikeAFastOne(seed);
    }
  }

  @Test
  @ExpectedFailure(messagePart = "n3/n5/n6")
  void nestedRenamesWithAReusedNameEndAlikeOnASlowDevice() throws IOException {
    slowDeviceEndsLikeAFastOne(5170);
  }

  private void createInitialTree(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    for (String directory : DIRECTORIES) {
      for (String path : List.of(directory + "/x.dwg", directory + "/y.dwg")) {
        alpha.writeText(path, path);
      }
    }
    cluster.awaitSynced();
    setPaused(beta, true);
    for (String path : CONFLICT_PATHS) {
      alpha.writeText(path, "alpha " + path);
      beta.writeText(path, "beta " + path);
    }
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();
  }

  private void tryRandomAction(int deviceIndex, SplittableRandom random) throws IOException {
    SimulatedDevice device = cluster.getDevice(deviceIndex);
    Map<String, FileStat> entries = device.listEntries();
    List<String> directories = new ArrayList<>(List.of(""));
    entries.keySet().stream().filter(path -> isDirectory(entries, path)).forEach(directories::add);
    String directory = chooseElement(directories, random);
    String path =
        chooseElement(random.nextInt(4) == 0 ? directories : List.copyOf(entries.keySet()), random);
    if (path.isEmpty() || changedInodes.contains(getInode(device, path))) {
      return;
    }
    boolean isDirectory = isDirectory(entries, path);
    String newPath =
        PathKeys.joinPath(directory, "n" + actions.size() + (isDirectory ? "" : ".dwg"));
    boolean hasChangedDescendant =
        entries.entrySet().stream()
            .filter(entry -> PathKeys.isWithin(entry.getKey(), path))
            .anyMatch(entry -> changedInodes.contains(entry.getValue().inode()));
    int kind = random.nextInt(8);
    if (kind < 2 && !isDirectory) {
      addAction(deviceIndex, "save", kind == 0 ? newPath : path, "");
    } else if (kind >= 2 && kind < 4 && !hasChangedDescendant && entries.size() > 8) {
      addAction(deviceIndex, "rm", path, "");
    } else if (kind >= 4 && !PathKeys.isWithin(directory, path)) {
      addAction(deviceIndex, "mv", path, newPath);
      if (kind == 7 && path.equals(removeCopyMarker(path))) {
        addAction(deviceIndex, "save", isDirectory ? path + "/x.dwg" : path, "");
      }
    }
  }

  private void addAction(int deviceIndex, String kind, String path, String targetPath)
      throws IOException {
    markChanged(cluster.getDevice(deviceIndex), path);
    actions.add(new Action(deviceIndex, kind, path, targetPath));
    runAction(actions.getLast());
    markChanged(cluster.getDevice(deviceIndex), path);
  }

  private void markChanged(SimulatedDevice device, String path) {
    device.listEntries().entrySet().stream()
        .filter(entry -> removeCopyMarker(entry.getKey()).equals(removeCopyMarker(path)))
        .forEach(entry -> changedInodes.add(entry.getValue().inode()));
  }

  private void runAction(Action action) throws IOException {
    SimulatedDevice device = cluster.getDevice(action.deviceIndex());
    switch (action.kind()) {
      case "save" -> device.writeText(action.path(), "save " + actions.indexOf(action));
      case "mv" -> device.getDisk().renamePath(action.path(), action.targetPath());
      default -> device.getDisk().deleteRecursively(action.path());
    }
    runFor(ACTION_INTERVAL_SECONDS);
  }

  private Map<String, List<String>> readSyncedTree() throws IOException {
    syncAfterDelay();
    assertThat(readTree(beta)).as("%s", actions).isEqualTo(readTree(alpha));
    return readTree(alpha);
  }

  private static String chooseElement(List<String> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns the sorted texts at each path and in its conflict copies; none for a directory. */
  private static Map<String, List<String>> readTree(SimulatedDevice device) throws IOException {
    Map<String, List<String>> textsByPath = new TreeMap<>();
    Map<String, String> texts = device.readAllTexts();
    for (String path : device.listEntries().keySet()) {
      List<String> shown =
          textsByPath.computeIfAbsent(removeCopyMarker(path), _ -> new ArrayList<>());
      if (texts.containsKey(path)) {
        shown.add(texts.get(path));
        shown.sort(null);
      }
    }
    return textsByPath;
  }

  private static String removeCopyMarker(String path) {
    return path.replaceAll("\\.conflict-[^./]*", "");
  }

  private static boolean isDirectory(Map<String, FileStat> entries, String path) {
    FileStat stat = entries.get(path);
    return stat != null && stat.type() == FileStat.Type.DIRECTORY;
  }

  private static long getInode(SimulatedDevice device, String path) throws IOException {
    return Objects.requireNonNull(device.getDisk().statPath(path)).inode();
  }
}
