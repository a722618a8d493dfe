package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CrashScenarioTest extends BaseScenarioTest {
  @Test
  void downloadThatDoesNotFitWritesNothingUntilSpaceIsFree() throws IOException {
    byte[] content = createRandomBytes(8 << 20, 1);
    beta.getDisk().setUsableBytes(6 << 20);
    alpha.getDisk().writeFile("large", content);

    waitUntil(() -> {
      assertThat(beta.getDisk().getUsableBytes()).isGreaterThan(5 << 20);
      return beta.getFolderStatus().blockedCount() == 1;
    });
    assertThat(beta.getFolderStatus().blocked().getFirst().reason()).contains("needs 72 MiB");

    beta.getDisk().setUsableBytes(80 << 20);
    cluster.awaitSynced();
    assertThat(beta.getDisk().readFile("large")).isEqualTo(content);
  }

  @Test
  void fullDiskKeepsOldBytesAndPublishesNothing() throws IOException {
    writeAndSync(alpha, "f", "old");
    beta.getDisk().setUsableBytes(0);
    assertThatThrownBy(() -> writeAndSync(alpha, "f", "new")).hasMessageContaining("No space left");
    beta.restartProcess();
    runFor(30);
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("f", "old"));
    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("f", "new"));
    beta.getDisk().setUsableBytes(Long.MAX_VALUE);
    assertEverywhere(Map.of("f", "new"));
  }

  @Test
  void fullStateDiskKeepsOldBytesAndPublishesNothing() throws IOException {
    writeAndSync(alpha, "f", "old");
    beta.getNode().setExpectedExit(error -> error instanceof UncheckedIOException);
    beta.getNode()
        .setOperationHook((operation, _, _) -> {
          if (operation == Operation.STORE_COMMIT) {
            throw new IOException("No space left on device");
          }
        });
    alpha.writeText("f", "new");
    waitUntil(() -> !beta.isRunning());
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("f", "old"));
    beta.getNode().setOperationHook(OperationHook.NONE);
    beta.startProcess();
    assertEverywhere(Map.of("f", "new"));
  }

  /** A second edit follows, so an install that is taken for an edit shows as a conflict. */
  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void powerLossAtEveryInstallStepIsNeverAnEdit(FileSystemProfile profile) throws IOException {
    boolean hasCrashed = true;
    for (int step = 1; hasCrashed; step++) {
      startCluster(step, 10, profile);
      alpha.writeText("deleted", "deleted");
      writeAndSync(alpha, "f", "first");
      losePowerAtStep(beta, step);
      alpha.writeText("f", "second");
      alpha.writeText("d/new", "new");
      alpha.getDisk().deleteFile("deleted");
      runFor(5);
      hasCrashed = !beta.isRunning();
      beta.getNode().setOperationHook(OperationHook.NONE);
      alpha.writeText("f", "third");
      alpha.getDisk().deleteRecursively("d");
      alpha.awaitAcknowledged();
      cluster.startAll();
      assertEverywhere(Map.of("f", "third"));
      assertThat(gamma.listEntries()).containsOnlyKeys("f");
    }
  }

  @Test
  void powerLossOfTheWriterNeverRevertsAnAcknowledgedSave() throws IOException {
    for (int seed = 0; seed < 10; seed++) {
      startCluster(seed, 10, FileSystemProfile.LINUX);
      writeAndSync(alpha, "f", "first");
      alpha.writeText("f", "second");
      alpha.writeText("d/e/new", "new");
      alpha.awaitAcknowledged();
      alpha.getNode().losePower();
      alpha.startProcess();
      assertEverywhere(Map.of("f", "second", "d/e/new", "new"));
    }
  }

  @ParameterizedTest
  @EnumSource(
      value = Operation.class,
      names = {"REPLACE", "RENAME"})
  void saveBetweenCheckAndSwapSurvives(Operation swap) throws IOException {
    writeAndSync(alpha, "f", "original");
    AtomicBoolean hasSaved = new AtomicBoolean();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == swap && path.equals("f") && !hasSaved.getAndSet(true)) {
            beta.writeText("f", "racing save");
          }
        });
    if (swap == Operation.REPLACE) {
      writeAndSync(alpha, "f", "remote");
      assertConflictEverywhere("f", "remote", "racing save");
    } else {
      alpha.getDisk().deleteFile("f");
      cluster.awaitSynced();
      assertEverywhere(Map.of("f", "racing save"));
    }
  }

  @Test
  void offlineSavesSurviveARestart() throws IOException {
    setPaused(alpha, true);
    for (String text : List.of("first", "second")) {
      alpha.writeText("f", text);
      runFor(2);
    }
    alpha.restartProcess();
    runFor(2);
    assertThat(alpha.getFolderStatus().queuedCount()).isOne();
    assertThat(beta.readAllTexts()).isEmpty();
    setPaused(alpha, false);
    assertEverywhere(Map.of("f", "second"));
  }

  /** A discarded index would make the edit concurrent with the version that it replaced. */
  @Test
  void twoInterruptedStartsAndAPowerLossKeepTheIndex() throws IOException {
    for (int attempt = 0; attempt < 10; attempt++) {
      writeAndSync(alpha, "f", "original " + attempt);
      beta.getNode().crashNode();
      beta.writeText("f", "edit " + attempt);
      beta.getDisk().syncAll();
      startAndCrashAtMarker(Operation.SYNC);
      startAndCrashAtMarker(Operation.RENAME);
      beta.getNode().losePower();
      beta.startProcess();
      assertEverywhere(Map.of("f", "edit " + attempt));
    }
  }

  @Test
  void installThatAPowerLossUndoesBelowARenamedDirectoryIsKept() throws IOException {
    for (int attempt = 0; attempt < 10; attempt++) {
      String directory = "d" + attempt;
      String text = "text " + attempt;
      beta.getDisk().createDirectory(directory);
      cluster.awaitSynced();
      crashBefore(beta, Operation.SYNC, directory::equals);
      alpha.writeText(directory + "/f", text);
      waitUntil(() -> !beta.isRunning());
      beta.getDisk().runDurably(() -> beta.getDisk().renamePath(directory, "renamed-" + directory));
      beta.getNode().losePower();

      beta.startProcess();
      cluster.awaitSynced();
      assertThat(gamma.readAllTexts())
          .hasSize(attempt + 1)
          .containsEntry("renamed-" + directory + "/f", text);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void displacedSaveSurvivesADeleteWithoutWriteAccess(boolean isDeleteQueued) throws IOException {
    writeAndSync(alpha, "f", "original");
    if (!isDeleteQueued) {
      changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), false));
    }
    displaceSaveAndDeleteFile();
    if (isDeleteQueued) {
      changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), false));
    }
    beta.setIsolated(false);
    runFor(20);

    beta.getNode().setOperationHook(OperationHook.NONE);
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), true));
    runFor(30);

    assertConflictEverywhere("f", "remote", "racing save");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteKeepsNoCopyThatIsInstalledBeforeItsDetection(boolean createsDirectory)
      throws IOException {
    writeAndSync(alpha, "f", "original");
    setPaused(alpha, true);
    alpha.writeText("f", "from alpha");
    beta.writeText("f", "from beta");
    runFor(3);
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.RENAME && path.startsWith(".flette/files/")) {
            beta.getNode().setOperationHook(OperationHook.NONE);
            beta.setIsolated(true);
            beta.getDisk().deleteFile("f");
            if (createsDirectory) {
              beta.getDisk().createDirectory("f");
            }
          }
        });
    setPaused(alpha, false);
    runFor(5);
    assertThat(beta.readAllTexts().values()).containsExactly("from alpha");
    for (String path : alpha.readAllTexts().keySet()) {
      alpha.getDisk().deleteFile(path);
    }
    runFor(5);

    beta.setIsolated(false);

    assertEverywhere(Map.of());
  }

  @Test
  void displacedSaveSurvivesADeleteOnFullServers() throws IOException {
    writeAndSync(alpha, "f", "original");
    displaceSaveAndDeleteFile();
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(1 << 20));
    beta.setIsolated(false);
    runFor(30);
    assertThat(containsText(alpha, "racing save")).isFalse();

    beta.getNode().setOperationHook(OperationHook.NONE);
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(1L << 40));
    runFor(60);

    assertEverywhere(Map.of("f", "racing save"));
  }

  private void startAndCrashAtMarker(Operation operation) throws IOException {
    crashBefore(beta, operation, path -> path.startsWith(".flette/root-"));
    beta.startProcess();
    waitUntil(() -> !beta.isRunning());
  }

  /** Leaves {@code beta} isolated, with a displaced save that it cannot install. */
  private void displaceSaveAndDeleteFile() throws IOException {
    AtomicBoolean hasSaved = new AtomicBoolean();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.REPLACE && path.equals("f") && !hasSaved.getAndSet(true)) {
            beta.writeText("f", "racing save");
            beta.setIsolated(true);
          } else if (operation == Operation.REPLACE && path.equals("f")) {
            throw new IOException("injected error in the install of the displaced save");
          }
        });
    alpha.writeText("f", "remote");
    runFor(3);
    assertThat(beta.readAllTexts().values()).containsOnly("remote");
    for (String path : beta.readAllTexts().keySet()) {
      beta.getDisk().deleteFile(path);
    }
    runFor(5);
  }
}
