package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.WatcherFaults;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code beta} deletes {@code D} and creates it again, while the paused {@code alpha} renames it.
 * The outcome must not depend on the order of {@code beta}'s events, scans and reads.
 */
class RecreationTimingScenarioTest extends BaseScenarioTest {
  private static final List<Integer> MAX_DELAY_MILLIS = List.of(1, 10, 100, 1000);

  /** All gaps together are shorter than the settle delay of a delete. */
  private static final Duration MAX_GAP = Duration.ofMillis(50);

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("flette.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("flette.seedCount", 20));
  }

  /** The event of the first delete leads to the new file, and the directory's event is late. */
  @ParameterizedTest
  @CsvSource({
    "LINUX, plan, new plan",
    "LINUX, plan, old plan",
    "LINUX, sub/plan, new plan",
    "MACOS, plan, new plan",
    "WINDOWS, plan, new plan"
  })
  void readThatOvertakesTheScanOfItsDirectoryIsNoSave(
      FileSystemProfile profile, String name, String text) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    renameOnPausedDevice(Map.of("D/" + name, "old plan", "D/notes", "old notes"));
    beta.getDisk().deleteFile("D/" + name);
    recreateBeforeStat("D/" + name, Map.of("D/" + name, text, "D/notes", "the new notes"));

    assertAfterResume(
        Map.of(
            "E/" + name,
            "old plan",
            "E/notes",
            "old notes",
            "D/" + name,
            text,
            "D/notes",
            "the new notes"));
  }

  /** The event of a lock file leads to a listing of the new directory. */
  @ParameterizedTest
  @ValueSource(strings = {"D/added", "D/sub/added"})
  void newEntryThatOvertakesTheScanOfItsDirectoryStaysInIt(String path) throws IOException {
    renameOnPausedDevice(Map.of("D/plan", "old plan"));
    beta.writeText("D/~$other", "lock");
    recreateBeforeStat("D", Map.of(path, "added"));
    cluster.getWorld().runFor(Duration.ofMillis(200));
    beta.writeText("D/plan", "the new plan");

    assertAfterResume(Map.of("E/plan", "old plan", "D/plan", "the new plan", path, "added"));
  }

  /** The result of a listing of the old directory arrives after the scans of the new one. */
  @Test
  void staleListingShowsNoSurvivor() throws IOException {
    renameOnPausedDevice(Map.of("D/plan", "old plan", "D/notes", "old notes"));
    Duration resultDelay = Duration.ofMillis(300);
    AtomicBoolean isListed = new AtomicBoolean();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.LIST
              && path.equals("D")
              && !isListed.getAndSet(true)) {
            beta.getNode().setWorkDelay(DelayRange.of(resultDelay, resultDelay));
          }
        });
    beta.writeText("D/~$other", "lock");
    waitUntil(isListed::get);
    beta.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    beta.getDisk().deleteRecursively("D");
    beta.writeText("D/plan", "a draft");
    // This save is then captured before the delete of D/notes, which the listing has delayed.
    cluster.getWorld().runFor(Duration.ofMillis(550));
    beta.writeText("D/plan", "the new plan");

    assertAfterResume(
        Map.of("E/plan", "old plan", "E/notes", "old notes", "D/plan", "the new plan"));
  }

  /** The delete of D/notes captures the new directory, while D/plan is still open for writing. */
  @Test
  @ExpectedFailure(messagePart = "\"E/plan\"=\"the new plan\"")
  void crashAfterTheCaptureOfTheDirectoryMakesNoFileASave() throws IOException {
    recreateWithAnOpenFile(/* hasCrash= */ true);
  }

  @Test
  void fileThatIsCapturedAfterItsDirectoryIsNoSave() throws IOException {
    recreateWithAnOpenFile(/* hasCrash= */ false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recreatedDirectoryReplacesNoRenamedFile(long seed) throws IOException {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<FileSystemProfile> profiles = List.of(FileSystemProfile.values());
    startCluster(seed, SERVER_COUNT, profiles.get(random.nextInt(profiles.size())));
    SimulatedDisk disk = beta.getDisk();
    if (random.nextBoolean()) {
      disk.enableInodeReuse();
    }
    String planPath = random.nextBoolean() ? "D/plan" : "D/sub/plan";
    Map<String, String> oldTexts = Map.of(planPath, "old plan", "D/notes", "old notes");
    boolean hasConflict = random.nextBoolean();
    if (hasConflict) {
      createConflict("D/conflict");
    }
    renameOnPausedDevice(oldTexts);
    beta.getNode().setWorkDelay(drawDelayRange(random));
    setEventDelay(drawDelayRange(random));

    Map<String, String> expected = new TreeMap<>();
    expected.put(planPath, random.nextInt(4) == 0 ? "old plan" : "the new plan");
    expected.put("D/notes", "the new notes");
    if (random.nextBoolean()) {
      expected.put("D/added", "an added file");
    }
    if (hasConflict) {
      expected.put("D/conflict", "no conflict");
    }
    List<SimulatedDisk.Action> actions = new ArrayList<>();
    actions.add(() -> disk.deleteFile(planPath));
    if (random.nextBoolean()) {
      // The event of a lock file leads to a listing of its directory.
      actions.add(() -> beta.writeText("D/~$other", "lock"));
      actions.add(() -> disk.deleteFile("D/~$other"));
    }
    actions.add(() -> disk.deleteFile("D/notes"));
    actions.add(() -> disk.deleteRecursively("D"));
    actions.add(() -> disk.createDirectory("D"));
    expected.forEach((path, text) -> actions.add(() -> beta.writeText(path, text)));
    for (SimulatedDisk.Action action : actions) {
      action.run();
      if (random.nextBoolean()) {
        long maxGapNanos = Math.min(drawDelayRange(random).maxNanos() / 5, MAX_GAP.toNanos());
        cluster.getWorld().runFor(Duration.ofNanos(random.nextLong(maxGapNanos)));
      }
    }

    oldTexts.forEach((path, text) -> expected.put(PathKeys.replacePrefix(path, "D", "E"), text));
    if (hasConflict) {
      resumeDevice();
      assertThat(alpha.readAllTexts()).containsValues("from alpha", "from beta");
      alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
      expected.put("E/conflict", "from alpha");
    }
    assertAfterResume(expected);
  }

  private void recreateWithAnOpenFile(boolean hasCrash) throws IOException {
    renameOnPausedDevice(Map.of("D/plan", "old plan", "D/notes", "old notes"));
    beta.getDisk().deleteRecursively("D");
    beta.writeText("D/plan", "the new plan");
    FileHandle file = beta.getDisk().openFile("D/plan", OpenMode.READ_WRITE);
    runFor(4);
    if (hasCrash) {
      beta.getNode().crashNode();
    }
    file.close();
    cluster.startAll();

    assertAfterResume(
        Map.of("E/plan", "old plan", "E/notes", "old notes", "D/plan", "the new plan"));
  }

  private void renameOnPausedDevice(Map<String, String> textsByPath) throws IOException {
    writeFiles(alpha, textsByPath);
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("D", "E");
    runFor(3);
  }

  /** Replaces {@code D} when {@code beta} next stats {@code statPath}, and delays those events. */
  private void recreateBeforeStat(String statPath, Map<String, String> textsByPath) {
    Duration eventDelay = Duration.ofMillis(400);
    setEventDelay(DelayRange.of(eventDelay, eventDelay));
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.STAT && path.equals(statPath)) {
            beta.getNode().setOperationHook(OperationHook.NONE);
            beta.getDisk().deleteRecursively("D");
            for (Map.Entry<String, String> file : new TreeMap<>(textsByPath).entrySet()) {
              beta.writeText(file.getKey(), file.getValue());
            }
          }
        });
  }

  private void setEventDelay(DelayRange delay) {
    beta.getDisk().setWatcherFaults(new WatcherFaults(delay, 0, 0, Integer.MAX_VALUE));
  }

  private void assertAfterResume(Map<String, String> expected) throws IOException {
    resumeDevice();
    assertEverywhere(expected);
  }

  private void resumeDevice() throws IOException {
    runFor(20);
    setPaused(alpha, false);
    syncAfterDelay();
  }

  private static DelayRange drawDelayRange(Random random) {
    int maxMillis = MAX_DELAY_MILLIS.get(random.nextInt(MAX_DELAY_MILLIS.size()));
    return DelayRange.of(Duration.ofNanos(10_000), Duration.ofMillis(maxMillis));
  }
}
