package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.device.filter.PathWarning;
import no.flette.grid.FolderId;
import no.flette.grid.proto.Frame;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device removes or replaces bytes that the grid may not have. */
class LastCopyScenarioTest extends BaseHistoryScenarioTest {
  private static final Duration RETENTION = Duration.ofSeconds(8);
  private static final int COLLECTION_SECONDS = 45;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void collectedVersionsMoveToTheDiscardedFiles(boolean isStopped) throws IOException {
    startShortRetentionCluster();
    writeFiles(alpha, Map.of("d/deleted", "deleted", "replaced", "old", "kept", "kept"));
    runFor(5);
    setPaused(gamma, true);
    if (isStopped) {
      gamma.getNode().crashNode();
    }
    alpha.getDisk().deleteRecursively("d");
    alpha.writeText("replaced", "new");
    runFor(COLLECTION_SECONDS);
    cluster.startAll();
    setPaused(gamma, false);

    assertEverywhere(Map.of("replaced", "new", "kept", "kept"));
    runFor(2);
    assertThat(readDiscardedTexts(gamma)).containsExactlyInAnyOrder("deleted", "old");
    assertThat(gamma.getFolderStatus().warnings())
        .extracting(PathWarning::path)
        .containsExactly(".flette/discarded");

    gamma.getDisk().deleteRecursively(".flette/discarded");
    runFor(15);
    assertThat(gamma.getFolderStatus().warningCount()).isZero();
  }

  @Test
  void collectedVersionIsKeptAlthoughTheClockWasSetBack() throws IOException {
    startShortRetentionCluster();
    writeAndSync(alpha, "plan", "only copy");
    runFor(5);
    gamma.getNode().crashNode();
    alpha.getDisk().deleteFile("plan");
    runFor(COLLECTION_SECONDS);
    gamma.getNode().shiftWallClock(Duration.ofSeconds(-COLLECTION_SECONDS));
    gamma.startProcess();

    assertEverywhere(Map.of());
    runFor(2);
    assertThat(readDiscardedTexts(gamma)).containsExactly("only copy");
  }

  @Test
  void versionThatATemporaryRetentionCollectedDuringAnAbsenceIsKept() throws IOException {
    writeAndSync(alpha, "plan", "only copy");
    runFor(5);
    gamma.getNode().crashNode();
    alpha.getDisk().deleteFile("plan");
    collectWithTemporaryRetention();
    gamma.startProcess();

    assertEverywhere(Map.of());
    runFor(2);
    assertThat(readDiscardedTexts(gamma)).containsExactly("only copy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openDocumentIsKeptAfterAChangeOfTheClockOrTheRetention(boolean isClockSetBack)
      throws IOException {
    if (isClockSetBack) {
      startShortRetentionCluster();
    }
    writeAndSync(alpha, "plan.odt", "old");
    gamma.writeText(".~lock.plan.odt#", "lock");
    runFor(2);
    alpha.writeText("plan.odt", "new");
    if (isClockSetBack) {
      runFor(COLLECTION_SECONDS);
      gamma.getNode().shiftWallClock(Duration.ofSeconds(-COLLECTION_SECONDS));
      runFor(2);
    } else {
      collectWithTemporaryRetention();
    }
    gamma.getDisk().deleteFile(".~lock.plan.odt#");
    runFor(2);

    assertEverywhere(Map.of("plan.odt", "new"));
    runFor(2);
    assertThat(readDiscardedTexts(gamma)).containsExactly("old");
  }

  @Test
  void collectedVersionIsKeptAfterACopyWithoutTimestamps() throws IOException {
    startShortRetentionCluster();
    writeFiles(alpha, Map.of("plan", "only copy", "kept", "kept"));
    runFor(5);
    gamma.getNode().wipeStores();
    alpha.getDisk().deleteFile("plan");
    runFor(COLLECTION_SECONDS);
    gamma.writeText("plan", "only copy");
    runFor(1);
    gamma.startProcess();

    assertEverywhere(Map.of("kept", "kept"));
    runFor(2);
    assertThat(readDiscardedTexts(gamma)).containsExactly("only copy");
  }

  @Test
  void oldVersionThatWasJustReplacedIsNotKept() throws IOException {
    startShortRetentionCluster();
    writeAndSync(alpha, "plan", "old");
    runFor(COLLECTION_SECONDS);
    writeAndSync(alpha, "plan", "new");
    runFor(15);

    assertThat(gamma.readText("plan")).isEqualTo("new");
    assertThat(readDiscardedTexts(gamma)).isEmpty();
  }

  @Test
  void documentThatStaysOpenBeyondTheRetentionIsKept() throws IOException {
    startShortRetentionCluster();
    writeAndSync(alpha, "plan.odt", "old");
    gamma.writeText(".~lock.plan.odt#", "lock");
    runFor(2);
    alpha.writeText("plan.odt", "new");
    runFor(COLLECTION_SECONDS);
    gamma.getDisk().deleteFile(".~lock.plan.odt#");
    runFor(2);

    assertEverywhere(Map.of("plan.odt", "new"));
    runFor(2);
    assertThat(readDiscardedTexts(gamma)).containsExactly("old");
  }

  @Test
  void powerLossDuringTheRemovalKeepsTheCollectedVersion() throws IOException {
    boolean hasCrashed = true;
    for (int step = 1; hasCrashed; step += 2) {
      startShortRetentionCluster();
      writeAndSync(alpha, "plan", "only copy");
      runFor(5);
      setPaused(gamma, true);
      alpha.getDisk().deleteFile("plan");
      runFor(COLLECTION_SECONDS);
      setPaused(gamma, false);
      losePowerAtStep(gamma, step);
      runFor(1);
      hasCrashed = !gamma.isRunning();
      gamma.getNode().setOperationHook(OperationHook.NONE);
      cluster.startAll();

      assertEverywhere(Map.of());
      runFor(15);
      assertThat(readDiscardedTexts(gamma)).as("step %d", step).contains("only copy");
    }
  }

  @Test
  void conflictInARenamedDirectorySurvivesACollectedDelete() throws IOException {
    startShortRetentionCluster();
    createConflict("Draft/plan.dwg");
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("Draft", "Final");
    beta.getDisk().deleteRecursively("Draft");
    runFor(COLLECTION_SECONDS);
    setPaused(alpha, false);
    syncAfterDelay();

    assertConflictEverywhere("Final/plan.dwg", "from alpha", "from beta");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renamedVersionWithALiveSiblingYieldsToACollectedDelete(boolean isCopyDeleted)
      throws IOException {
    startShortRetentionCluster();
    createConflict("plan.dwg");
    runFor(3);
    boolean keepsAlpha = isCopyDeleted || gamma.readText("plan.dwg").equals("from beta");
    setPaused(alpha, true);
    alpha.getDisk().renamePath("plan.dwg", "site.dwg");
    runFor(3);
    if (isCopyDeleted) {
      beta.getDisk().deleteFile("plan.dwg");
    } else {
      SimulatedDevice renamer = gamma.readText("plan.dwg").equals("from alpha") ? alpha : beta;
      setPaused(alpha, false);
      cluster.awaitSynced();
      runFor(3);
      setPaused(renamer, true);
      renamer.getDisk().renamePath("site.dwg", "final.dwg");
      gamma.getDisk().deleteFile("site.dwg");
    }
    runFor(COLLECTION_SECONDS);
    setPaused(alpha, false);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(
        Map.of(isCopyDeleted ? "site.dwg" : "final.dwg", keepsAlpha ? "from alpha" : "from beta"));
  }

  @Test
  void folderWhoseStartIsRepeatedChecksNoRetentionBeforeIt() throws IOException {
    startShortRetentionCluster();
    writeAndSync(alpha, "plan", "text");
    gamma.getNode().crashNode();
    runFor(5);
    gamma
        .getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == OperationHook.Operation.WATCH) {
            throw new IOException("Too many open files");
          }
        });
    gamma.startProcess();
    runFor(5);
    gamma.getNode().setOperationHook(OperationHook.NONE);

    writeAndSync(alpha, "plan", "later");
    assertEverywhere(Map.of("plan", "later"));
  }

  @Test
  void retentionCheckOfAnIdleFolderCommitsNothing() throws IOException {
    startShortRetentionCluster();
    writeAndSync(alpha, "plan", "text");
    runFor(COLLECTION_SECONDS);
    List<OperationHook.Operation> operations = new ArrayList<>();
    gamma.getNode().setOperationHook((operation, _, _) -> operations.add(operation));

    runFor(10);

    assertThat(operations).doesNotContain(OperationHook.Operation.STORE_COMMIT);
  }

  @Test
  void discardKeepsEverySpooledSave() throws IOException {
    writeAndSync(alpha, "plan", "base");
    changeMembership(edit -> edit.grantAccess(gamma.getDeviceName(), getFolderId(), false));
    for (String text : List.of("first", "second")) {
      gamma.writeText("plan", text);
      runFor(3);
    }
    gamma.writeText("sketch", "removed");
    runFor(3);
    gamma.getDisk().deleteFile("sketch");
    runFor(3);

    gamma.awaitResult(() -> gamma.getProgram().discardChanges(SimulatedCluster.FOLDER, ""));
    runFor(5);

    assertEverywhere(Map.of("plan", "base"));
    assertThat(readDiscardedTexts(gamma)).contains("first", "second", "removed");
  }

  @Test
  void overwrittenSpooledSaveOfAnIgnoredFileIsKept() throws IOException {
    setPaused(gamma, true);
    for (String text : List.of("first", "second")) {
      gamma.writeText("plan.bak", text);
      runFor(3);
    }
    gamma.writeText(".fletteignore", "*.bak\n");
    runFor(3);
    setPaused(gamma, false);
    syncAfterDelay();

    assertThat(gamma.readText("plan.bak")).isEqualTo("second");
    assertThat(readDiscardedTexts(gamma)).containsExactly("first");
  }

  @Test
  void saveThroughAnUndetectedDescriptorSurvivesALostIndex() throws IOException {
    writeAndSync(alpha, "plan", "first");
    runFor(5);
    beta.getDisk().setWritersUnknown(true);
    try (FileHandle file = beta.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE)) {
      writeAndSync(alpha, "plan", "second");
      runFor(5);
      beta.getNode().wipeStores();
      beta.startProcess();
      cluster.awaitSynced();
      file.writeBytes(0, ByteBuffer.wrap("from beta".getBytes(StandardCharsets.UTF_8)));
    }

    assertConflictEverywhere("plan", "second", "from beta");
    assertThat(beta.listOrphanPaths()).isEmpty();
  }

  private void collectWithTemporaryRetention() throws IOException {
    FolderId folderId = cluster.getInitialMembership().listFolders().getFirst().id();
    changeMembership(edit -> edit.setRetention(folderId, RETENTION));
    runFor(4 * COLLECTION_SECONDS);
    changeMembership(edit -> edit.setRetention(folderId, SimulatedCluster.DEFAULT_RETENTION));
    runFor(15);
  }

  private void startShortRetentionCluster() throws IOException {
    startCluster(new SimulatedCluster(1, SERVER_COUNT, 3, RETENTION), FileSystemProfile.LINUX);
  }

  private static List<String> readDiscardedTexts(SimulatedDevice device) throws IOException {
    List<String> texts = new ArrayList<>();
    for (Map.Entry<String, FileStat> entry : device.getDisk().listRecursively().entrySet()) {
      if (entry.getKey().startsWith(".flette/discarded/")
          && entry.getValue().type() == FileStat.Type.FILE) {
        texts.add(device.readText(entry.getKey()));
      }
    }
    return texts;
  }

  @Test
  void queuedSaveStaysIfAFullDiskPreventsItsMove() throws IOException {
    writeAndSync(alpha, "Draft/plan", "plan");
    runFor(5);
    fillDiskAfterStartup(gamma);
    alpha.getDisk().renamePath("Draft", "Final");
    runFor(5);

    AtomicBoolean hasPrepared = new AtomicBoolean();
    gamma.getDisk().setUsableBytes(100);
    gamma.writeText("Draft/notes", "only copy");
    gamma.getDisk().setUsableBytes(0);
    // The upload has begun, and must be repeated from the file.
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> {
          if (((Frame) message).getRequest().hasPrepare() && !hasPrepared.getAndSet(true)) {
            gamma.setIsolated(true);
          }
        });
    runFor(30);
    gamma.getDisk().setUsableBytes(1L << 40);
    gamma.setIsolated(false);
    gamma.restartProcess();
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).containsValue("only copy");
  }
}
