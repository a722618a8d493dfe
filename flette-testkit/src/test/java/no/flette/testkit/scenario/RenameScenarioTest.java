package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.SimulatedDisk;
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
  void saveThatRacesWithTheMoveStaysAtTheOldPath() throws IOException {
    writeAndSync(alpha, "old", "original");
    runBeforeRename(beta, "old", () -> beta.writeText("old", "racing save"));
    alpha.getDisk().renamePath("old", "new");
    runFor(10);
    assertEverywhere(Map.of("old", "racing save", "new", "original"));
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
    assertEverywhere(Map.of("old", "from beta", "new", "original"));
  }

  @Test
  void openDocumentKeepsItsPathUntilItIsClosed() throws IOException {
    writeAndSync(alpha, "old/plan.dwg", "original");
    beta.writeText("old/plan.dwl", "lock");
    alpha.getDisk().renamePath("old", "new");
    runFor(5);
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
