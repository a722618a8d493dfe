package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.device.history.HistoryApi.HistoryEntry;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races in which a device must not publish a version that no user has saved at that path. */
class RedundantVersionScenarioTest extends BaseHistoryScenarioTest {
  private static final String PATH = "plan.dwg";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyChangeDuringAnInstallDoesNotChooseTheInstalledVersion(boolean isEdit)
      throws IOException {
    createConflict(PATH);
    runFor(5);
    boolean isAlphaMain = gamma.readText(PATH).equals("from alpha");
    String copyPath = findPath(gamma, isAlphaMain ? "from beta" : "from alpha");
    runBefore(
        gamma,
        Operation.REPLACE,
        PATH,
        () -> {
          if (isEdit) {
            gamma.writeText(copyPath, "notes");
          } else {
            gamma.getDisk().deleteFile(copyPath);
          }
        });

    (isAlphaMain ? alpha : beta).writeText(PATH, "second");
    syncAfterDelay();

    assertEverywhere(isEdit ? Map.of(PATH, "second", copyPath, "notes") : Map.of(PATH, "second"));
    assertThat(listSaves(PATH)).hasSize(4);
  }

  @Test
  void interruptedMoveWithoutInodesIsRecognizedBesideANewFileAtItsSource() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeAndSync(alpha, PATH, "first");
    runFor(5);
    crashAfter(beta, Operation.RENAME, PATH);
    alpha.getDisk().renamePath(PATH, "site.dwg");
    waitUntil(() -> !beta.isRunning());
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("site.dwg", "first"));

    beta.writeText(PATH, "an unrelated file");
    beta.startProcess();
    syncAfterDelay();

    assertEverywhere(Map.of("site.dwg", "first", PATH, "an unrelated file"));
    assertThat(listSaves("site.dwg")).hasSize(1);
  }

  @Test
  void publishedDisplacedSaveIsNotPublishedAgainAtItsOldPathAfterALostIndex() throws IOException {
    writeAndSync(alpha, PATH, "first");
    runFor(5);
    beta.getDisk().setWritersUnknown(true);
    runBefore(beta, Operation.REPLACE, PATH, () -> beta.writeText(PATH, "racing save"));
    alpha.writeText(PATH, "second");
    syncAfterDelay();
    alpha.getDisk().renamePath(PATH, "site.dwg");
    syncAfterDelay();
    writeAndSync(alpha, PATH, "an unrelated file");

    beta.getNode().wipeStores();
    beta.startProcess();
    syncAfterDelay();

    assertThat(alpha.readAllTexts().values())
        .containsExactlyInAnyOrder("second", "racing save", "an unrelated file");
  }

  @Test
  void replacedDisplacedSaveIsNotPublishedAgainAfterALostIndexAndJournal() throws IOException {
    writeAndSync(alpha, PATH, "first");
    runFor(5);
    beta.getDisk().setWritersUnknown(true);
    runBefore(beta, Operation.REPLACE, PATH, () -> beta.writeText(PATH, "racing save"));
    alpha.writeText(PATH, "second");
    syncAfterDelay();
    writeAndSync(beta, PATH, "its successor");

    beta.wipeIndexAndJournal();
    beta.startProcess();
    syncAfterDelay();

    assertThat(alpha.readAllTexts().values()).containsExactlyInAnyOrder("second", "its successor");
  }

  @Test
  void renamedMainFileSurvivesTheDeleteOfItsWholeConflict() throws IOException {
    setPaused(beta, true);
    beta.writeText(PATH, "from beta");
    alpha.writeText(PATH, "from alpha");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    syncAfterDelay();

    setPaused(alpha, true);
    alpha.getDisk().renamePath(PATH, "site.dwg");
    runFor(5);
    String copyPath = findPath(beta, "from alpha");
    beta.getDisk().deleteFile(PATH);
    // The copy's delete is published after the rename has arrived.
    runBefore(beta, Operation.OPEN, copyPath, () -> beta.getDisk().deleteFile(copyPath));
    waitUntil(() -> !beta.listEntries().containsKey(copyPath));
    setPaused(alpha, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).containsValue("from alpha");
    assertThat(listVersions(gamma, "site.dwg"))
        .filteredOn(entry -> entry.kind().equals("delete"))
        .extracting(HistoryEntry::device)
        .containsExactly("d001", "d001");
  }

  @Test
  void replacedCopyWithTheBytesOfARemovedFileIsRecognizedAfterALostIndex() throws IOException {
    createConflict(PATH);
    runFor(5);
    String copyPath = findPath(beta, "from alpha");
    resolveConflict(alpha, PATH, PATH);
    syncAfterDelay();
    setPaused(beta, true);
    beta.getDisk().deleteFile(PATH);
    runFor(5);
    beta.wipeIndexAndJournal();
    // An interrupted rebuild leaves such a copy.
    beta.writeText(copyPath, "from alpha");

    beta.startProcess();
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).doesNotContainKey(copyPath);
  }

  @Test
  void copyEditBeforeASaveDoesNotPublishThatSaveTwice() throws IOException {
    createConflict(PATH);
    runFor(5);
    alpha.getNode().crashNode();
    alpha.getDisk().writeFile(findPath(alpha, "from beta"), createRandomBytes(3 << 20, 1));
    alpha.writeText(PATH, "second");
    runFor(5);

    alpha.startProcess();
    syncAfterDelay();

    assertThat(gamma.listConflicts()).isEmpty();
    assertThat(listSaves(PATH)).as("four saves and at most one choice").hasSizeLessThanOrEqualTo(5);
    assertThat(listSaves(PATH)).filteredOn(entry -> entry.originalDevice() == null).hasSize(4);
    assertThat(listSaves(PATH)).filteredOn(entry -> entry.size() == "second".length()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveAtTheOldPathOfARenameDuringAStalledUploadStaysThere(boolean isDirectory)
      throws IOException {
    String oldPath = "draft/plan.dwg";
    String newPath = isDirectory ? "final/plan.dwg" : "draft/site.dwg";
    writeAndSync(alpha, oldPath, "first");
    runFor(5);
    alpha.setIsolated(true);
    alpha.writeText(oldPath, "second");
    runFor(2);
    alpha.getDisk().renamePath(isDirectory ? "draft" : oldPath, isDirectory ? "final" : newPath);
    runFor(2);
    alpha.writeText(oldPath, "an unrelated file");
    runFor(30);
    alpha.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(Map.of(newPath, "second", oldPath, "an unrelated file"));
    assertThat(listSaves(newPath))
        .extracting(HistoryEntry::size)
        .doesNotContain((long) "an unrelated file".length());
  }

  private List<HistoryEntry> listSaves(String path) throws IOException {
    return listVersions(gamma, path).stream().filter(entry -> entry.kind().equals("file")).toList();
  }

  /** Runs {@code action} once, just before {@code trigger} on {@code triggerPath}. */
  private static void runBefore(
      SimulatedDevice device, Operation trigger, String triggerPath, SimulatedDisk.Action action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    device
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == trigger && path.equals(triggerPath) && !hasRun.getAndSet(true)) {
            action.run();
          }
        });
  }

  /** Crashes {@code device} before the operation that follows {@code trigger} on that path. */
  private static void crashAfter(SimulatedDevice device, Operation trigger, String triggerPath) {
    runBefore(device, trigger, triggerPath, () -> crashBefore(device, Operation.SYNC, _ -> true));
  }
}
