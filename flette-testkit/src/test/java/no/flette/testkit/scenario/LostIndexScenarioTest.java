package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild together with a second fault: an interrupted install, or unreadable files. */
class LostIndexScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void displacedSaveBecomesAConflict(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeAndSync(alpha, "d/f", "original");
    crashAfterSwap(Operation.REPLACE, true);
    alpha.writeText("d/f", "remote");
    restartAfterIndexLoss();
    assertConflictEverywhere("d/f", "remote", "racing save");
    assertNoOrphans();
  }

  @ParameterizedTest
  @EnumSource(FileSystemProfile.class)
  void replayedIntentPublishesItsDisplacedSave(FileSystemProfile profile) throws IOException {
    startCluster(1, SERVER_COUNT, profile);
    writeAndSync(alpha, "d/f", "original");
    crashAfterSwap(Operation.REPLACE, true);
    alpha.writeText("d/f", "remote");
    waitUntil(() -> !beta.isRunning());

    beta.getNode().wipeStores();
    beta.startProcess();

    assertConflictEverywhere("d/f", "remote", "racing save");
    assertNoOrphans();
  }

  @Test
  void displacedSaveIsQueuedBehindAChangeOfItsPath() throws IOException {
    writeAndSync(alpha, "d/f", "original");
    crashAfterSwap(Operation.REPLACE, true);
    alpha.writeText("d/f", "remote");
    waitUntil(() -> !beta.isRunning());
    beta.writeText("d/f", "later save");
    // The slow network keeps the later save in flight while the orphans are examined.
    cluster
        .getWorld()
        .getNetwork()
        .setLatency(DelayRange.of(Duration.ofMillis(100), Duration.ofMillis(100)));
    beta.wipeIndexOfCopiedRoot();
    beta.startProcess();
    assertConflictEverywhere("d/f", "remote", "racing save", "later save");
  }

  @Test
  void displacedFileThatIsUnchangedIsNotPublished() throws IOException {
    writeAndSync(alpha, "d/f", "original");
    crashAfterSwap(Operation.REPLACE, false);
    alpha.writeText("d/f", "remote");
    restartAfterIndexLoss();
    assertEverywhere(Map.of("d/f", "remote"));
    assertNoOrphans();
  }

  /** Each seed undoes another subset of the directory operations that are not durable. */
  @ParameterizedTest
  @EnumSource(names = {"REPLACE", "RENAME"})
  void powerLossAfterAdoptingAnInterruptedInstallPublishesNothing(Operation swap)
      throws IOException {
    for (int seed = 1; seed <= 8; seed++) {
      startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
      writeAndSync(alpha, "d/f", "original");
      crashAfterSwap(swap, false);
      if (swap == Operation.REPLACE) {
        alpha.writeText("d/f", "remote");
      } else {
        alpha.getDisk().deleteFile("d/f");
      }
      restartAfterIndexLoss();
      beta.awaitSynced();

      beta.getNode().losePower();
      beta.startProcess();

      assertEverywhere(swap == Operation.REPLACE ? Map.of("d/f", "remote") : Map.of());
    }
  }

  @Test
  void displacedSaveOfADeletedPathIsPublished() throws IOException {
    writeAndSync(alpha, "d/f", "original");
    crashAfterSwap(Operation.RENAME, true);
    alpha.getDisk().deleteFile("d/f");
    restartAfterIndexLoss();
    assertEverywhere(Map.of("d/f", "racing save"));
    assertNoOrphans();
  }

  @Test
  void displacedSaveOfACollectedPathIsReportedUntilItIsRemoved() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, "d/f", "original");
    crashAfterSwap(Operation.RENAME, true);
    alpha.getDisk().deleteFile("d/f");
    runFor(120);
    restartAfterIndexLoss();
    cluster.awaitSynced();
    beta.restartProcess();
    beta.awaitSynced();
    String orphanPath = beta.listOrphanPaths().getFirst();
    String orphanRoot = orphanPath.substring(0, orphanPath.indexOf('/', ".flette/".length()));
    assertThat(beta.readText(orphanPath)).isEqualTo("racing save");
    assertThat(beta.getFolderStatus().problems()).anyMatch(problem -> problem.endsWith(orphanRoot));

    beta.getDisk().deleteRecursively(orphanRoot);
    waitUntil(() -> beta.getFolderStatus().problems().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"d, false", "d, true", "d/e, false", "d/e/stale, false", "d/deleted, true"})
  void pathThatIsUnreadableThroughoutTheAdoptionIsMatchedLater(String path, boolean restarts)
      throws IOException {
    for (String file : List.of("d/same", "d/e/stale", "d/deleted")) {
      writeAndSync(alpha, file, file);
    }
    beta.wipeIndexOfCopiedRoot();
    beta.getDisk().runDurably(() -> beta.writeText("d/e/new", "new"));
    beta.getDisk().makeUnreadable(path);
    alpha.writeText("d/e/stale", "updated");
    alpha.getDisk().deleteFile("d/deleted");
    alpha.awaitAcknowledged();
    finishAdoptionWithout(path);
    if (restarts) {
      beta.getNode().losePower();
      beta.startProcess();
    }
    beta.getDisk().makeAllReadable();
    assertEverywhere(Map.of("d/same", "d/same", "d/e/stale", "updated", "d/e/new", "new"));
  }

  @Test
  void fileThatStaysUnreadableDelaysNoOtherFile() throws IOException {
    alpha.writeText("d/locked", "original");
    writeAndSync(alpha, "d/stale", "stale");
    beta.wipeIndexOfCopiedRoot();
    beta.writeText("d/new", "new");
    beta.getDisk().makeUnreadable("d");
    alpha.writeText("d/locked", "updated");
    alpha.writeText("d/stale", "updated");
    alpha.awaitAcknowledged();
    finishAdoptionWithout("d");

    beta.getDisk().makeAllReadable();
    beta.getDisk().makeUnreadable("d/locked");
    waitUntil(() -> containsText(alpha, "new"));
    assertThat(alpha.readAllTexts()).containsOnlyKeys("d/locked", "d/stale", "d/new");
    beta.getDisk().makeAllReadable();
    assertEverywhere(Map.of("d/locked", "updated", "d/stale", "updated", "d/new", "new"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryThatIsIgnoredAndUnreadableIsMatchedLater(boolean isIgnoreFileDeleted)
      throws IOException {
    writeAndSync(alpha, "d/file", "first");
    beta.wipeIndexOfCopiedRoot();
    beta.getDisk().makeUnreadable("d");
    alpha.writeText("d/file", "second");
    alpha.awaitAcknowledged();
    alpha.writeText(".fletteignore", "/d\n");
    alpha.awaitAcknowledged();
    beta.getDisk().createDirectories("deep" + "/e".repeat(200));
    beta.startProcess();
    runFor(20);

    beta.getDisk().makeAllReadable();
    if (isIgnoreFileDeleted) {
      alpha.getDisk().deleteFile(".fletteignore");
      syncAfterDelay();
      // A delete of the rules uncovers nothing without the user's consent.
      assertThat(beta.getProgram().listWithheldPaths(SimulatedCluster.FOLDER))
          .singleElement()
          .isIn("d", "d/file");
      assertThat(alpha.readAllTexts()).isEqualTo(Map.of("d/file", "second"));
      beta.awaitResult(() -> beta.getProgram().releaseWithheldFiles(SimulatedCluster.FOLDER, true));
    } else {
      alpha.writeText(".fletteignore", "");
    }
    syncAfterDelay();

    assertEverywhere(
        isIgnoreFileDeleted
            ? Map.of("d/file", "second")
            : Map.of("d/file", "second", ".fletteignore", ""));
  }

  @Test
  void outdatedFilesAreHashedBeforeCurrentOnes() throws IOException {
    for (int index = 0; index < 400; index++) {
      alpha.writeText("a/" + index / 10 + "/" + index, "1");
    }
    writeFiles(alpha, Map.of("z/y/edited", "2", "z/y/x/deleted", "3"));
    runFor(5);
    beta.wipeIndexOfCopiedRoot();
    alpha.writeText("z/y/edited", "4");
    alpha.getDisk().deleteFile("z/y/x/deleted");
    runFor(200);
    Set<String> openedPaths = new LinkedHashSet<>();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == Operation.OPEN && path.matches("[az]/.*")) {
            openedPaths.add(path);
          }
        });
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(100), Duration.ofMillis(100)));
    beta.startProcess();
    beta.awaitSynced();

    assertThat(openedPaths).hasSize(402);
    assertThat(openedPaths.stream().limit(200)).contains("z/y/edited", "z/y/x/deleted");
    assertThat(beta.readAllTexts()).containsEntry("z/y/edited", "4").hasSize(401);
  }

  @Test
  void missedSaveIsInstalledBeforeAMissedImport() throws IOException {
    writeAndSync(alpha, "z/kept", "1");
    beta.wipeIndexOfCopiedRoot();
    for (int index = 0; index < 3000; index++) {
      alpha.writeText("a/" + index, "2");
    }
    alpha.awaitAcknowledged();
    runFor(200);
    alpha.writeText("z/saved", "3");
    runFor(200);
    Set<String> probedPaths = new LinkedHashSet<>();
    beta.getNode()
        .setOperationHook((_, _, path) -> {
          if (path.equals("a/1000") || path.endsWith("saved")) {
            probedPaths.add(path);
          }
        });
    beta.startProcess();
    beta.awaitSynced();

    assertThat(probedPaths).containsExactly("z/saved", "a/1000");
  }

  private void finishAdoptionWithout(String unreadablePath) throws IOException {
    beta.startProcess();
    waitUntil(beta::isAdopting);
    assertThatThrownBy(beta::awaitAcknowledged).hasMessageContaining("'" + unreadablePath + "'");
    assertThat(beta.isAdopting()).isFalse();
  }

  /** Crashes {@code beta} after its next swap of {@code d/f}, which a save may just precede. */
  private void crashAfterSwap(Operation swap, boolean hasRacingSave) {
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == swap && path.equals("d/f")) {
            beta.getNode().setOperationHook(OperationHook.NONE);
            if (hasRacingSave) {
              beta.writeText(path, "racing save");
            }
            crashBefore(beta, Operation.SYNC, "d"::equals);
          }
        });
  }

  private void restartAfterIndexLoss() throws IOException {
    waitUntil(() -> !beta.isRunning());
    beta.wipeIndexOfCopiedRoot();
    beta.startProcess();
  }

  private void assertNoOrphans() {
    waitUntil(() -> beta.listOrphanPaths().isEmpty());
    assertThat(beta.getFolderStatus().problems()).isEmpty();
  }
}
