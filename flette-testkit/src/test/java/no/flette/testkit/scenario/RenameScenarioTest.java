package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.device.DeviceConfig;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.filter.Selection;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Readers move renamed files, and lose no local work by doing so. */
class RenameScenarioTest extends BaseScenarioTest {
  @Test
  void readerMovesEveryFileOfARenamedDirectory() throws IOException {
    for (int index = 0; index < 200; index++) {
      alpha.writeText("old/d" + index / 10 + "/f" + index, "text " + index);
    }
    alpha.writeText("old/empty", "");
    alpha.getDisk().writeFile("old/large", createRandomBytes(3 << 20, 1));
    cluster.awaitSynced();
    List<Long> inodes = listFileInodes(beta);
    alpha.getDisk().renamePath("old", "new");
    assertEverywhere(alpha.readAllTexts());
    assertThat(listFileInodes(beta)).containsExactlyElementsOf(inodes);
  }

  @Test
  void readerMovesFilesWithEqualContent() throws IOException {
    for (String name : List.of("a", "b", "c")) {
      writeAndSync(alpha, "old/" + name, "same");
      runFor(1);
    }
    List<Long> inodes = listFileInodes(beta);
    alpha.getDisk().renamePath("old", "new");
    assertEverywhere(Map.of("new/a", "same", "new/b", "same", "new/c", "same"));
    assertThat(listFileInodes(beta)).containsExactlyElementsOf(inodes);
  }

  @Test
  void writerReadsNoFileOfARenamedDirectory() throws IOException {
    alpha.writeText("old/small", "text");
    alpha.getDisk().writeFile("old/large", createRandomBytes(3 << 20, 1));
    cluster.awaitSynced();
    runFor(5);
    List<String> readPaths = new ArrayList<>();
    alpha
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.READ && path.startsWith("new/")) {
            readPaths.add(path);
          }
        });
    alpha.getDisk().renamePath("old", "new");
    assertEverywhere(alpha.readAllTexts());
    assertThat(readPaths).isEmpty();
  }

  @Test
  void editJustBeforeTheRenameOfItsDirectoryIsPublished() throws IOException {
    writeAndSync(alpha, "old/f", "first");
    runFor(5);
    alpha.writeText("old/f", "other");
    alpha.getDisk().renamePath("old", "new");
    assertEverywhere(Map.of("new/f", "other"));
  }

  @Test
  void saveThatRacesWithTheMoveFollowsIt() throws IOException {
    writeAndSync(alpha, "old", "original");
    runBeforeRename(beta, "old", () -> beta.writeText("old", "racing save"));
    alpha.getDisk().renamePath("old", "new");
    runFor(10);
    assertEverywhere(Map.of("new", "racing save"));
  }

  @Test
  void saveThatStartsDuringTheMoveDoesNotDelayTheNewPath() throws IOException {
    writeAndSync(alpha, "old", "original");
    List<FileHandle> handles = new ArrayList<>();
    runBeforeRename(
        beta, "old", () -> handles.add(beta.getDisk().openFile("old", OpenMode.READ_WRITE)));
    alpha.getDisk().renamePath("old", "new");
    runFor(10);
    assertThat(beta.readText("new")).isEqualTo("original");
    try (FileHandle file = handles.getFirst()) {
      file.writeBytes(0, ByteBuffer.wrap("from beta".getBytes(UTF_8)));
    }
    runFor(20);
    assertEverywhere(Map.of("new", "from beta"));
  }

  @Test
  void openDocumentKeepsItsPathUntilItIsClosed() throws IOException {
    renameOpenDocument();
    assertThat(beta.readText("old/plan.dwg")).isEqualTo("original");
    assertThat(beta.readText("new/plan.dwg")).isEqualTo("original");
    beta.getDisk().deleteFile("old/plan.dwl");
    assertEverywhere(Map.of("new/plan.dwg", "original"));
  }

  @Test
  void fileCreatedAtTheNewPathDuringTheMoveBecomesAConflict() throws IOException {
    writeAndSync(alpha, "old", "original");
    runBeforeRename(beta, "old", () -> beta.writeText("new", "from beta"));
    alpha.getDisk().renamePath("old", "new");
    runFor(10);
    assertConflictEverywhere("new", "original", "from beta");
  }

  /** An edit follows, so a move that is taken for a local change shows as a conflict. */
  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void powerLossAtEveryStepOfAMoveIsNeverAnEdit(FileSystemProfile profile) throws IOException {
    boolean hasCrashed = true;
    for (int step = 1; hasCrashed; step++) {
      startCluster(step, 10, profile);
      alpha.writeText("old/kept", "kept");
      writeAndSync(alpha, "old/edited", "first");
      runFor(5);
      losePowerAtStep(beta, step);
      alpha.getDisk().renamePath("old", "new");
      runFor(8);
      hasCrashed = !beta.isRunning();
      beta.getNode().setOperationHook(OperationHook.NONE);
      alpha.writeText("new/edited", "second");
      alpha.awaitAcknowledged();
      cluster.startAll();
      assertEverywhere(Map.of("new/kept", "kept", "new/edited", "second"));
    }
  }

  @Test
  void saveOfAnOpenDocumentFollowsTheRename() throws IOException {
    renameOpenDocument();

    beta.writeText("old/plan.dwg", "saved");
    runFor(5);
    assertThat(alpha.readAllTexts()).isEqualTo(Map.of("new/plan.dwg", "saved"));
    beta.getDisk().deleteFile("old/plan.dwl");
    assertEverywhere(Map.of("new/plan.dwg", "saved"));
  }

  @Test
  void deleteOfADocumentThatRemainedAtItsOldPathDeletesNothing() throws IOException {
    renameOpenDocument();

    beta.getDisk().deleteFile("old/plan.dwg");
    beta.getDisk().deleteFile("old/plan.dwl");
    assertEverywhere(Map.of("new/plan.dwg", "original"));
  }

  @Test
  void interruptedRenameLeavesTheTreeUnderOneName() throws IOException {
    int fileCount = 2500;
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText("old/d" + index / 100 + "/f" + index, "");
    }
    cluster.awaitSynced();
    List<Long> inodes = listFileInodes(beta);

    alpha.getDisk().renamePath("old", "new");
    waitUntil(() -> beta.getFolderStatus().downloadCount() > 0);
    alpha.getNode().crashNode();
    runFor(28);
    assertThat(beta.listEntries()).containsKey("old").doesNotContainKey("new");
    assertThat(listFileInodes(beta)).isEqualTo(inodes);
    cluster.startAll();
    cluster.awaitSynced();
    assertThat(beta.listEntries()).doesNotContainKey("old");
    assertThat(listFileInodes(beta)).isEqualTo(inodes);
    assertEverywhere(beta.readAllTexts());
  }

  @Test
  void powerLossAtEveryStepOfTheWriterKeepsTheRenameAMove() throws IOException {
    boolean hasCrashed = true;
    for (int step = 1; hasCrashed; step++) {
      startCluster(step, 10, FileSystemProfile.LINUX);
      writeAndSync(alpha, "old/sub/f", "first");
      setPaused(beta, true);
      beta.writeText("old/sub/f", "second");
      runFor(5);
      alpha.getDisk().renamePath("old", "new");
      alpha.getDisk().syncPaths(List.of(""));
      losePowerAtStep(alpha, step);
      runFor(5);
      hasCrashed = !alpha.isRunning();
      alpha.getNode().setOperationHook(OperationHook.NONE);
      cluster.startAll();
      setPaused(beta, false);
      assertEverywhere(Map.of("new/sub/f", "second"));
    }
  }

  @Test
  void selectionFollowsRenames() throws IOException {
    alpha.writeText("other/f", "other");
    alpha.writeText("old/Scans/s", "scan");
    writeAndSync(alpha, "old/plan", "plan");
    List<Selection> written = new ArrayList<>();
    Selection selection = new Selection(List.of("OLD"), List.of("old/scans"));
    beta.getNode().crashNode();
    beta.setConfig(
        new DeviceConfig(
            Map.of(SimulatedCluster.FOLDER, selection),
            LocklessTypes.DEFAULT,
            (_, changed) -> written.add(changed)));
    cluster.startAll();
    cluster.awaitSynced();
    List<Long> inodes = listFileInodes(beta);

    alpha.getDisk().renamePath("old", "new");
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsOnlyKeys("new/plan");
    beta.getDisk().renamePath("new", "final");
    cluster.awaitSynced();

    assertThat(beta.readAllTexts()).containsOnlyKeys("final/plan");
    assertThat(listFileInodes(beta)).isEqualTo(inodes);
    assertThat(alpha.readAllTexts()).containsOnlyKeys("other/f", "final/plan", "final/Scans/s");
    assertThat(written.getLast())
        .isEqualTo(new Selection(List.of("final"), List.of("final/scans")));
  }

  @Test
  void deviceWithoutAnyStateMatchesAFileThatMovedTwice() throws IOException {
    writeAndSync(alpha, "a/f", "first");
    alpha.getDisk().renamePath("a", "b");
    cluster.awaitSynced();
    beta.getNode().crashNode();
    beta.getNode().wipeDisks();
    beta.writeText("b/f", "first");
    alpha.getDisk().renamePath("b", "c");
    alpha.writeText("c/f", "second");
    alpha.awaitAcknowledged();

    cluster.startAll();
    assertEverywhere(Map.of("c/f", "second"));
  }

  @Test
  void movesSurviveTheTruncationOfTheLog() throws IOException {
    startCluster(new SimulatedCluster(1, 10, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    alpha.writeText("old/deleted", "deleted");
    alpha.writeText("old/kept", "kept");
    writeAndSync(alpha, "old/edited", "first");
    setPaused(beta, true);
    beta.writeText("old/edited", "second");
    beta.writeText("old/created", "created");
    beta.getDisk().deleteFile("old/deleted");
    long inode = listFileInodes(beta).getLast();
    alpha.getDisk().renamePath("old", "new");
    runFor(90);
    assertThat(alpha.awaitResult(() -> alpha.createInspector().readStatus()).servers())
        .allMatch(server -> server.commitCount() == 0);

    setPaused(beta, false);
    runFor(90);
    assertEverywhere(Map.of("new/created", "created", "new/edited", "second", "new/kept", "kept"));
    assertThat(listFileInodes(beta)).endsWith(inode);
  }

  @Test
  void deleteThatRacesWithTheMoveIsPublished() throws IOException {
    writeAndSync(alpha, "old/f", "original");
    runBeforeRename(beta, "old/f", () -> beta.getDisk().deleteFile("old/f"));

    alpha.getDisk().renamePath("old", "new");
    runFor(10);
    assertEverywhere(Map.of());
  }

  @Test
  void fileThatIsOpenForWritingDelaysNoWaitAfterItsRename() throws IOException {
    writeAndSync(alpha, "old", "original");
    runFor(5);
    try (FileHandle _ = beta.getDisk().openFile("old", OpenMode.READ_WRITE)) {
      alpha.getDisk().renamePath("old", "new");
      runFor(2);
      assertThat(beta.readAllTexts()).containsOnlyKeys("old", "new");
      assertThat(beta.getFolderStatus().queuedCount()).isZero();
    }
    assertEverywhere(Map.of("new", "original"));
  }

  private void renameOpenDocument() throws IOException {
    writeAndSync(alpha, "old/plan.dwg", "original");
    beta.writeText("old/plan.dwl", "lock");
    alpha.getDisk().renamePath("old", "new");
    runFor(5);
  }

  /** Returns the inode numbers of the device's files, in the order of their paths. */
  private static List<Long> listFileInodes(SimulatedDevice device) {
    return device.listEntries().values().stream()
        .filter(stat -> stat.type() == FileStat.Type.FILE)
        .map(FileStat::inode)
        .toList();
  }

  private static void runBeforeRename(
      SimulatedDevice device, String sourcePath, SimulatedDisk.Action action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    device
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.RENAME && path.equals(sourcePath) && !hasRun.getAndSet(true)) {
            action.run();
          }
        });
  }
}
