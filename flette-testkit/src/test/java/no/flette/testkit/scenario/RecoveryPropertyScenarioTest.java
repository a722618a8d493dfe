package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import no.flette.core.PathKeys;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.FileBackup;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queued operations are published exactly once. A history with recoveries of {@code gamma} ends
 * with the same entries, permissions and versions as without them.
 *
 * <p>{@code gamma} is offline until the step {@code publish}, which first takes its backup. The
 * other steps are those of {@link #runCommand} and, in upper case, the recoveries.
 */
class RecoveryPropertyScenarioTest extends BaseSpoolScenarioTest {
  private static final int QUEUED_ACTION_COUNT = 5;
  private static final int LATER_ACTION_COUNT = 3;
  private static final int CHECKPOINT_CHANGE_COUNT = 4200;
  private static final String FILLER_PATH = "filler";
  private static final String COPY_MARKER_PATTERN = "\\.conflict-[^./]*";
  private static final String COPY_ALIAS = ".copy";

  /** These keep the present state of the working copy. */
  private static final List<String> MIGRATIONS =
      List.of("RESTART", "LOSE_INDEX", "COPY_ROOT", "COPY_HOME", "COPY_ROOT_ONLY");

  /** These restore the backup, whose queue is published by then. */
  private static final List<String> ROLLBACKS =
      List.of(
          "RESTORE_IMAGE",
          "RESTORE_HOME",
          "RESTORE_ROOT",
          "RESTORE_ROOT_ONLY",
          "RESTORE_INDEX",
          "RESTORE_ROOT_ON_BETA");

  private static final List<String> ACTIONS =
      List.of(
          "create",
          "write",
          "write",
          "rm",
          "mv",
          "mv",
          "convert",
          "replace",
          "restrict",
          "mkdir",
          "link");

  private record Backup(FileBackup files, SimulatedNode.Snapshot image) {}

  private record Outcome(List<String> entries, List<String> versions) {}

  private final List<String> steps = new ArrayList<>();
  private @Nullable Backup backup;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("flette.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("flette.seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomRecoveriesChangeNothing(long seed) throws IOException {
    assertRecoveriesChangeNothing(seed, generateHistory(seed));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "write n.dwg new; write z.dwg first; write z.dwg second; publish; rm n.dwg; CHECKPOINT; RESTORE_HOME",
        "write n.dwg new; mv z.dwg m.dwg; publish; rm n.dwg; rm m.dwg; CHECKPOINT; RESTORE_IMAGE",
        "write A/y.dwg edit; publish; alpha rm A/y.dwg; RESTORE_ROOT_ONLY",
        "COPY_ROOT; write n.dwg new; publish; alpha rm n.dwg; RESTORE_IMAGE",
        "COPY_ROOT; COPY_ROOT_ONLY; rm B; publish",
        "publish; alpha mv B C; alpha restrict C/y.dwg; RESTORE_ROOT_ON_BETA"
      })
  void recoveriesChangeNothing(String history) throws IOException {
    assertRecoveriesChangeNothing(1, List.of(history.split("; ", -1)));
  }

  @Test
  @ExpectedFailure(messagePart = "(owner-only)")
  void restrictionThatTheBackupHadQueuedIsLifted() throws IOException {
    recoveriesChangeNothing("restrict z.dwg; publish; alpha replace B/y.dwg z.dwg; RESTORE_HOME");
  }

  private void assertRecoveriesChangeNothing(long seed, List<String> history) throws IOException {
    Outcome expected =
        runHistory(seed, history.stream().filter(step -> !isRecovery(step)).toList());
    Outcome actual = runHistory(seed, history);

    assertThat(actual.entries())
        .as("entries after %s", steps)
        .containsExactlyInAnyOrderElementsOf(expected.entries());
    // An offline rebuild publishes a new entry that was renamed only under its last name.
    List<String> repeated = new ArrayList<>(actual.versions());
    expected.versions().forEach(repeated::remove);
    assertThat(repeated).as("additional versions after %s", steps).isEmpty();
    assertThat(actual.versions())
        .as("saves after %s", steps)
        .containsAll(
            expected.versions().stream().filter(version -> version.startsWith("file ")).toList());
  }

  private List<String> generateHistory(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    createInitialTree(seed);
    for (int index = 0; index < QUEUED_ACTION_COUNT; index++) {
      runRandomAction(gamma, random);
      if (random.nextInt(4) == 0) {
        runRandomAction(alpha, random);
      }
      if (random.nextInt(4) == 0) {
        steps.add(chooseElement(MIGRATIONS, random));
      }
    }
    runStep("publish");
    for (int index = 0; index < LATER_ACTION_COUNT; index++) {
      runRandomAction(random.nextBoolean() ? alpha : gamma, random);
    }
    if (random.nextInt(8) == 0) {
      steps.add("CHECKPOINT");
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      steps.add(chooseElement(ROLLBACKS, random));
    }
    return List.copyOf(steps);
  }

  private Outcome runHistory(long seed, List<String> history) throws IOException {
    createInitialTree(seed);
    for (String step : history) {
      runStep(step);
    }
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.getProgram().listWithheldPaths(SimulatedCluster.FOLDER))
          .as("withheld paths after %s", steps)
          .isEmpty();
    }
    syncAfterDelay();
    for (SimulatedDevice device : List.of(beta, gamma)) {
      assertThat(describeEntries(device))
          .as("entries on %s after %s", device, steps)
          .containsExactlyInAnyOrderElementsOf(describeEntries(alpha));
    }
    List<String> versions = new ArrayList<>();
    for (HistoryEntry version : listVersions(alpha, "")) {
      if (version.kind().equals("file")) {
        versions.add("file " + new String(readVersion(alpha, version), UTF_8));
      } else if (!version.path().startsWith(FILLER_PATH)) {
        versions.add(version.kind());
      }
    }
    return new Outcome(describeEntries(alpha), versions);
  }

  private void createInitialTree(long seed) throws IOException {
    steps.clear();
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    for (String path : List.of("A/x.dwg", "A/y.dwg", "A/S/x.dwg", "B/x.dwg", "B/y.dwg", "z.dwg")) {
      alpha.writeText(path, path);
    }
    createConflict("B/c.dwg");
    syncAfterDelay();
    gamma.setIsolated(true);
  }

  private void runRandomAction(SimulatedDevice device, SplittableRandom random) throws IOException {
    String command = null;
    while (command == null) {
      command = chooseCommand(device, random);
    }
    runStep(
        (device == alpha ? "alpha " : "") + command.replaceAll(COPY_MARKER_PATTERN, COPY_ALIAS));
  }

  /** Returns null if the chosen action is impossible. */
  private @Nullable String chooseCommand(SimulatedDevice device, SplittableRandom random) {
    List<String> directories = new ArrayList<>(List.of(""));
    directories.addAll(listPaths(device, FileStat.Type.DIRECTORY));
    List<String> files = listPaths(device, FileStat.Type.FILE);
    String directory = chooseElement(directories, random);
    String newPath = PathKeys.joinPath(directory, "n" + steps.size());
    boolean isFile = !files.isEmpty() && random.nextInt(3) > 0;
    String path = chooseElement(isFile ? files : directories, random);
    String action = chooseElement(ACTIONS, random);
    return switch (action) {
      case "create" -> "write " + newPath + ".dwg text" + steps.size();
      case "mkdir", "link" -> action + " " + newPath;
      case "write" -> isFile ? "write " + path + " text" + steps.size() : null;
      case "convert" -> isFile ? "mv " + path + " " + newPath + ".bak" : null;
      case "mv" ->
          PathKeys.isWithin(directory, path)
              ? null
              : "mv " + path + " " + newPath + (isFile ? ".dwg" : "");
      case "replace" ->
          isFile && files.size() > 1
              ? "replace " + path + " " + files.get((files.indexOf(path) + 1) % files.size())
              : null;
      default -> path.isEmpty() ? null : action + " " + path;
    };
  }

  private void runStep(String step) throws IOException {
    steps.add(step);
    if (step.equals("publish")) {
      backup = new Backup(new FileBackup(gamma.getDisk()), gamma.getNode().takeSnapshot());
      gamma.setIsolated(false);
    } else if (step.equals("CHECKPOINT")) {
      causeCheckpoint();
    } else if (isRecovery(step)) {
      runRecovery(step);
    } else {
      String command = step;
      for (String path : (step.startsWith("alpha ") ? alpha : gamma).listEntries().keySet()) {
        command = command.replace(path.replaceAll(COPY_MARKER_PATTERN, COPY_ALIAS), path);
      }
      runCommand(command);
    }
    runFor(isRecovery(step) ? 120 : 35);
  }

  private void runRecovery(String step) throws IOException {
    SimulatedDevice device = step.endsWith("_ON_BETA") ? beta : gamma;
    SimulatedNode node = device.getNode();
    node.crashNode();
    Backup source =
        ROLLBACKS.contains(step)
            ? Objects.requireNonNull(backup)
            : new Backup(new FileBackup(device.getDisk()), node.takeSnapshot());
    runFor(1);
    switch (step) {
      case "RESTORE_IMAGE" -> node.restoreSnapshot(source.image());
      case "COPY_HOME", "RESTORE_HOME", "RESTORE_INDEX" -> node.restoreStores(source.image());
      case "LOSE_INDEX", "COPY_ROOT_ONLY", "RESTORE_ROOT_ONLY", "RESTORE_ROOT_ON_BETA" ->
          node.wipeStores();
      default -> {}
    }
    if (step.contains("_ROOT") || step.endsWith("_HOME")) {
      source.files().replaceRoot(device.getDisk());
    }
    runFor(SETTLE_SECONDS);
    device.startProcess();
  }

  private void causeCheckpoint() throws IOException {
    for (int index = 0; index < CHECKPOINT_CHANGE_COUNT / 2; index++) {
      alpha.getDisk().createDirectories(FILLER_PATH + "/" + index);
    }
    cluster.awaitSynced();
    alpha.getDisk().deleteRecursively(FILLER_PATH);
    syncAfterDelay();
  }

  private static boolean isRecovery(String step) {
    return step.equals(step.toUpperCase(Locale.ROOT));
  }

  /** Each device can show another version of a conflict under the plain name. */
  private static List<String> describeEntries(SimulatedDevice device) throws IOException {
    Map<String, String> texts = device.readAllTexts();
    return device.listEntries().entrySet().stream()
        .map(entry ->
            entry.getKey().replaceAll(COPY_MARKER_PATTERN, "")
                + "="
                + texts.getOrDefault(entry.getKey(), entry.getValue().type().name())
                + (entry.getValue().permissions().isOwnerOnly() ? " (owner-only)" : ""))
        .toList();
  }

  private static List<String> listPaths(SimulatedDevice device, FileStat.Type type) {
    return device.listEntries().entrySet().stream()
        .filter(entry -> entry.getValue().type() == type)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String chooseElement(List<String> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
