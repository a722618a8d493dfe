package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.FileBackup;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The queued changes of {@code gamma} have the same outcome with and without its index. */
class LostQueueScenarioTest extends BaseSpoolScenarioTest {
  private static final List<String> LOCAL_SCRIPTS =
      List.of(
          "save D/a.txt",
          "save D/a.txt; save D/a.txt; save D/a.txt",
          "save D/a.txt; revert D/a.txt",
          "save D/new.txt; save D/new.txt",
          "save D/new.txt; save D/new.txt; rm D/new.txt",
          "save D/a.txt; save D/a.txt; rm D/a.txt",
          "save D/a.txt; rm D/a.txt; save D/a.txt; save D/a.txt",
          "save D/a.txt; mv D/a.txt D/c.txt; save D/c.txt",
          "save D/a.txt; mv D E; save E/a.txt",
          "mv D/a.txt D/c.txt; save D/c.txt",
          "rm D/a.txt",
          "mv D/b.txt D/a.txt",
          "rm D/a.txt; mv D/b.txt D/a.txt",
          "rm D; mv G D",
          "truncate D/a.txt",
          "mv D/a.txt D/c.txt; rm D/c.txt; mv D/b.txt D/a.txt",
          "rm D/a.txt; revert D/a.txt",
          "mv D/b.txt D/a.txt; mv D/a.txt D/b.txt",
          "mv D/b.txt D/a.txt; save D/b.txt",
          "mv D E",
          "mv D E; save E/a.txt",
          "mv D E; save D/a.txt",
          "rm D",
          "chmod D/a.txt",
          "chmod D",
          "chmod D/a.txt; save D/a.txt",
          "mv D/a.txt D/c.txt; chmod D/c.txt");

  private static final List<String> REMOTE_SCRIPTS =
      List.of("save other.txt", "save D/a.txt", "rm D/a.txt", "mv D/a.txt D/z.txt", "mv D F");

  /** Further pairs of a local and a remote script. */
  private static final List<String> SCRIPT_PAIRS =
      List.of(
          "mv D E, mv D/a.txt G/z.txt",
          "mv D E, mv D/a.txt D/y.txt; mv D/y.txt D/z.txt",
          "mv D E, mv D/a.txt D/z.txt; save D/z.txt",
          "mv D E, mv D/a.txt D/z.txt; save D/a.txt",
          "mv D E; save E/a.txt, mv D/a.txt G/z.txt",
          "mv D E, mv D/S D/T",
          "mv D E; save E/S/s.txt, mv D/S G/S",
          "save D/a.txt, chmod D/a.txt",
          "save D/a.txt; save D/a.txt, chmod D/a.txt",
          "save D/a.txt, chmod D/a.txt; mv D/a.txt D/z.txt",
          "save D/a.txt, chmod D/a.txt; save D/a.txt",
          "mv D/a.txt D/c.txt; save D/c.txt, chmod D/a.txt");

  private static final String RENAME_OVER_AND_BACK = "mv D/b.txt D/a.txt; mv D/a.txt D/b.txt";

  enum Fault {
    NONE,
    LOST_INDEX,
    DAMAGED_INDEX,
    /** The journal is no longer that of the root, so the index is rebuilt. */
    COPIED_ROOT,
    OFFLINE_RECOVERY
  }

  private int saveCount;

  static Stream<Arguments> streamCases() {
    Stream<Arguments> pairs =
        SCRIPT_PAIRS.stream()
            .map(pair -> pair.split(", ", -1))
            .flatMap(scripts ->
                Stream.of(Fault.LOST_INDEX, Fault.COPIED_ROOT)
                    .map(fault -> Arguments.of(scripts[0], scripts[1], fault)));
    return Stream.concat(
        pairs,
        LOCAL_SCRIPTS.stream()
            .flatMap(local ->
                Stream.concat(
                    Stream.of(Fault.DAMAGED_INDEX, Fault.COPIED_ROOT, Fault.OFFLINE_RECOVERY)
                        .map(fault -> Arguments.of(local, REMOTE_SCRIPTS.getFirst(), fault)),
                    REMOTE_SCRIPTS.stream()
                        .map(remote -> Arguments.of(local, remote, Fault.LOST_INDEX)))));
  }

  @ParameterizedTest
  @MethodSource("streamCases")
  void indexLossDoesNotChangeTheOutcome(String localScript, String remoteScript, Fault fault)
      throws IOException {
    List<String> expected = runCase(localScript, remoteScript, Fault.NONE);
    startCluster(1, SERVER_COUNT, FileSystemProfile.LINUX);

    assertThat(runCase(localScript, remoteScript, fault))
        .as("'%s' against '%s' with %s", localScript, remoteScript, fault)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void fileThatIsRenamedOverAnotherAndBackStays() throws IOException {
    assertThat(runCase(RENAME_OVER_AND_BACK, "save other.txt", Fault.LOST_INDEX))
        .contains("d000 D/b.txt=b mode 0", "d002 D/b.txt=b mode 0");
  }

  @ParameterizedTest
  @CsvSource({
    "rm D/a.txt, save other.txt, false, D/b.txt other.txt",
    "rm D/a.txt, save other.txt, true, D/b.txt other.txt",
    "rm D/a.txt, save D/a.txt, false, D/a.txt D/b.txt",
    "rm D/a.txt, mv D/a.txt D/z.txt, false, D/b.txt D/z.txt",
    "save D/a.txt; rm D/a.txt, save other.txt, false, D/b.txt other.txt",
    "rm D/a.txt; save D/a.txt, save other.txt, false, D/a.txt D/b.txt other.txt",
    "mv D/a.txt D/c.txt, save other.txt, false, D/b.txt D/c.txt other.txt",
    "mv D E, rm D/a.txt, false, E/b.txt",
    "mv D E, save D/a.txt, true, E/a.txt E/b.txt"
  })
  void changeAfterAnOfflineRecoveryIsPublished(
      String localScript, String remoteScript, boolean restartsDevice, String expectedPaths)
      throws IOException {
    for (boolean isRebuild : List.of(false, true)) {
      startDefaultCluster();
      writeFiles(alpha, Map.of("D/a.txt", "a", "D/b.txt", "b"));
      runFor(SETTLE_SECONDS);
      if (isRebuild) {
        gamma.wipeIndexOfCopiedRoot();
      }
      recoverOffline();
      assertThat(gamma.isAdopting()).as("a rebuild is running").isEqualTo(isRebuild);
      runScript(gamma, localScript);
      runScript(alpha, remoteScript);
      if (restartsDevice) {
        gamma.restartProcess();
      }

      gamma.setIsolated(false);
      syncAfterDelay();

      assertThat(gamma.readAllTexts())
          .as("files after '%s' against '%s', rebuild: %b", localScript, remoteScript, isRebuild)
          .isEqualTo(alpha.readAllTexts())
          .containsOnlyKeys(expectedPaths.split(" ", -1));
    }
  }

  @Test
  void directoryDeleteAfterAnOfflineRecoveryIsPublished() throws IOException {
    changeAfterAnOfflineRecoveryIsPublished("rm D", "save other.txt", false, "other.txt");
  }

  @Test
  void recoveredRenameOfAChildToItsFormerNameIsPublished() throws IOException {
    writeAndSync(alpha, "D/a.txt", "a");
    runScript(alpha, "mv D/a.txt D/z.txt");
    setPaused(gamma, true);
    runScript(gamma, "mv D/z.txt D/a.txt; mv D E");
    gamma.getNode().wipeStores();

    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("E/a.txt", "a"));
  }

  @Test
  void queuedSavesSurviveAChmodOfTheVersionThatWasCopiedBack() throws IOException {
    writeAndSync(gamma, "plan", "first");
    runFor(SETTLE_SECONDS);
    long modifiedNanos = Objects.requireNonNull(gamma.listEntries().get("plan")).modifiedNanos();
    setPaused(gamma, true);
    saveTexts(gamma, "plan", List.of("second"));
    writeBackdatedText("plan", "first", modifiedNanos);
    runScript(alpha, "chmod plan");
    gamma.getNode().wipeStores();

    gamma.startProcess();
    syncAfterDelay();

    assertThat(readHistoryTexts("plan")).contains("second");
  }

  @Test
  void immediateCopyOfAPublishedSaveSurvivesALostIndex() throws IOException {
    assertQueuedCopyIsPublished(0);
  }

  @Test
  void laterCopyOfAPublishedSaveSurvivesALostIndex() throws IOException {
    assertQueuedCopyIsPublished(SETTLE_SECONDS);
  }

  private void writeBackdatedText(String path, String text, long modifiedNanos) throws IOException {
    gamma.writeText(path, text);
    try (FileHandle file = gamma.getDisk().openFile(path, OpenMode.READ_WRITE)) {
      file.setAttributes(modifiedNanos, file.getStat().permissions());
    }
    runFor(SETTLE_SECONDS);
  }

  /** The first image publishes only the source. The second has its {@code cp -p} in the spool. */
  private void assertQueuedCopyIsPublished(int copyDelaySeconds) throws IOException {
    writeAndSync(alpha, "other", "other");
    setPaused(gamma, true);
    gamma.writeText("source", "first");
    runFor(copyDelaySeconds);
    SimulatedNode.Snapshot sourceImage = gamma.getNode().takeSnapshot();
    long modifiedNanos = Objects.requireNonNull(gamma.listEntries().get("source")).modifiedNanos();
    writeBackdatedText("copy", "first", modifiedNanos);
    saveTexts(gamma, "copy", List.of("second"));
    SimulatedNode.Snapshot copyImage = gamma.getNode().takeSnapshot();

    for (SimulatedNode.Snapshot image : List.of(sourceImage, copyImage)) {
      gamma.getNode().restoreSnapshot(image);
      gamma.getNode().wipeStores();
      gamma.startProcess();
      setPaused(gamma, false);
      syncAfterDelay();
    }

    assertThat(readHistoryTexts("copy")).as("history of copy").containsExactly("first", "second");
  }

  @ParameterizedTest
  @CsvSource({
    "save D/a.txt; save D/a.txt, mv D/a.txt D/z.txt, rm D/z.txt",
    "save D/a.txt; save D/a.txt, mv D F, save F/a.txt",
    "save D/a.txt, mv D F, save other.txt",
    "mv D/b.txt D/a.txt, save other.txt, save D/a.txt",
    "mv D/a.txt D/a.bak, save other.txt, rm D/a.bak"
  })
  void restoredImageRepeatsNoPublishedChange(
      String localScript, String concurrentScript, String laterScript) throws IOException {
    writeFiles(alpha, Map.of("D/a.txt", "a", "D/b.txt", "b"));
    runFor(SETTLE_SECONDS);
    setPaused(gamma, true);
    runScript(gamma, localScript);
    runScript(alpha, concurrentScript);

    assertImageChangesNothing(laterScript);
  }

  @ParameterizedTest
  @CsvSource({
    "save D/a.txt; save G/new.txt; save D/a.txt; chmod G; mv D/b.txt D/c.txt, rm G; save D/c.txt",
    "save G/new.txt; chmod G, rm G",
    "mv D/b.txt D/c.txt, save D/c.txt",
    "save D/a.txt; save D/a.txt, save other"
  })
  void restoredHomeRepeatsNoPublishedChange(String queuedScript, String laterScript)
      throws IOException {
    writeFiles(alpha, Map.of("D/a.txt", "a", "D/b.txt", "b", "D/c.txt", "c", "G/g.txt", "g"));
    runFor(SETTLE_SECONDS);
    setPaused(gamma, true);
    runScript(gamma, queuedScript);
    FileBackup files = new FileBackup(gamma.getDisk());
    SimulatedNode.Snapshot state = gamma.getNode().takeSnapshot();
    gamma.restartProcess();
    runScript(gamma, laterScript);
    setPaused(gamma, false);
    syncAfterDelay();
    Map<String, String> expected = alpha.readAllTexts();

    gamma.getNode().restoreStores(state);
    gamma.getDisk().replaceRoot();
    files.restoreFiles(true);
    gamma.startProcess();
    runFor(10);
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"save plan.dwg", "rm plan.dwg"})
  void restoredImageRepeatsNoPublishedResolution(String laterScript) throws IOException {
    createConflict("plan.dwg");
    setPaused(gamma, true);
    resolveConflict(gamma, "plan.dwg", "plan.dwg");
    runFor(SETTLE_SECONDS);

    assertImageChangesNothing(laterScript);
  }

  @ParameterizedTest
  @CsvSource({"plan, plan/file", "plan/file, plan"})
  void changeOfAnEntryTypeSurvivesALostIndex(String oldPath, String newPath) throws IOException {
    writeAndSync(alpha, oldPath, "old");
    runFor(SETTLE_SECONDS);
    setPaused(gamma, true);
    gamma.getDisk().deleteRecursively("plan");
    saveTexts(gamma, newPath, List.of("new"));
    gamma.getNode().wipeStores();

    gamma.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of(newPath, "new"));
  }

  @Test
  void changeThatWaitsForAnUnverifiedDeleteDoesNotBlockTheRebuild() throws IOException {
    writeAndSync(alpha, "q", "q");
    gamma.setIsolated(true);
    runScript(gamma, "save p; save p; rm p");
    gamma.wipeIndexOfCopiedRoot();
    gamma.startProcess();
    runFor(SETTLE_SECONDS);
    gamma.writeText("p/x", "child");
    runFor(SETTLE_SECONDS);
    gamma.getDisk().deleteRecursively("p");
    saveTexts(gamma, "p", List.of("last"));
    gamma.restartProcess();

    gamma.setIsolated(false);
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).containsEntry("p", "last");
  }

  /**
   * Takes an image of {@code gamma}, publishes its queue, runs {@code laterScript}, and restores
   * the image.
   */
  private void assertImageChangesNothing(String laterScript) throws IOException {
    SimulatedNode.Snapshot image = gamma.getNode().takeSnapshot();
    setPaused(gamma, false);
    syncAfterDelay();
    runScript(alpha, laterScript);
    syncAfterDelay();
    Map<String, String> expected = alpha.readAllTexts();

    gamma.getNode().restoreSnapshot(image);
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(expected);
  }

  /** Returns the entries of each device, the problems of {@code gamma} and the history. */
  private List<String> runCase(String localScript, String remoteScript, Fault fault)
      throws IOException {
    saveCount = 0;
    writeFiles(
        alpha, Map.of("D/b.txt", "b", "D/kept.txt", "kept", "D/S/s.txt", "s", "G/a.txt", "g"));
    runFor(SETTLE_SECONDS);
    writeAndSync(alpha, "D/a.txt", "a");
    runFor(SETTLE_SECONDS);
    setPaused(gamma, true);
    runScript(gamma, localScript);
    runScript(alpha, remoteScript);
    switch (fault) {
      case NONE -> {}
      case LOST_INDEX -> gamma.getNode().wipeStores();
      case DAMAGED_INDEX -> gamma.getNode().damageStores();
      case COPIED_ROOT -> gamma.copyRootWithoutIndex();
      case OFFLINE_RECOVERY -> recoverOffline();
    }
    gamma.getNode().crashNode();
    runFor(SETTLE_SECONDS);
    gamma.setIsolated(false);
    gamma.startProcess();
    setPaused(gamma, false);
    syncAfterDelay();

    List<String> outcome = new ArrayList<>();
    outcome.addAll(describeEntries(alpha));
    outcome.addAll(describeEntries(gamma));
    outcome.add("history " + readHistoryTexts("").stream().distinct().sorted().toList());
    outcome.addAll(gamma.getFolderStatus().problems());
    return outcome;
  }

  private void recoverOffline() throws IOException {
    gamma.getNode().wipeStores();
    gamma.setIsolated(true);
    gamma.startProcess();
    runFor(45);
  }

  private static List<String> describeEntries(SimulatedDevice device) throws IOException {
    Map<String, String> textsByPath = device.readAllTexts();
    return device.listEntries().entrySet().stream()
        .map(entry ->
            "%s %s/%s=%s mode %d"
                .formatted(
                    device,
                    PathKeys.getParent(entry.getKey()),
                    CopyNames.removeMarker(PathKeys.getName(entry.getKey())),
                    textsByPath.get(entry.getKey()),
                    entry.getValue().permissions().bits()))
        .toList();
  }

  private void runScript(SimulatedDevice device, String script) throws IOException {
    for (String command : script.split("; ", -1)) {
      String[] words = command.split(" ", -1);
      switch (words[0]) {
        case "save" -> device.writeText(words[1], "save " + ++saveCount);
        case "revert" -> device.writeText(words[1], "a");
        case "truncate" -> device.writeText(words[1], "");
        case "rm" -> device.getDisk().deleteRecursively(words[1]);
        case "chmod" ->
            device.getDisk().setPermissions(words[1], Permissions.of(Permissions.OWNER_ONLY));
        case "mv" -> {
          if (device.listEntries().containsKey(words[2])) {
            device.getDisk().deleteFile(words[2]);
          }
          device.getDisk().renamePath(words[1], words[2]);
        }
        default -> throw new IllegalArgumentException("unknown command: " + command);
      }
      runFor(SETTLE_SECONDS);
    }
  }
}
