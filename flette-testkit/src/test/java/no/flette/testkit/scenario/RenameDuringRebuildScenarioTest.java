package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.BooleanSupplier;
import no.flette.core.PathKeys;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A renamed file always has one of its names, also if its writer or reader rebuilds its index. */
class RenameDuringRebuildScenarioTest extends BaseScenarioTest {
  /** A scan lists one level per work delay, so the depth sets the duration of the rebuild. */
  private static final String DEEP_PATH = "d/".repeat(200) + "deep";

  private static final Duration WORK_DELAY = Duration.ofMillis(200);

  @ParameterizedTest
  @ValueSource(strings = {"E", "F"})
  void replacedSaveThatFollowedADirectoryRenameIsMatched(String finalName) throws IOException {
    writeAndSync(alpha, "D/a", "a");
    runFor(5);
    setPaused(beta, true);
    beta.writeText("D/sub/new", "first");
    alpha.getDisk().renamePath("D", "E");
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();
    gamma.wipeIndexAndJournal();
    alpha.writeText("E/sub/new", "second");
    runFor(5);
    if (!finalName.equals("E")) {
      alpha.getDisk().renamePath("E", finalName);
    }
    runFor(5);

    gamma.startProcess();

    syncAfterDelay();
    assertEverywhere(Map.of(finalName + "/a", "a", finalName + "/sub/new", "second"));
  }

  @Test
  void writerPublishesADirectoryRenameAsAMove() throws IOException {
    createConflict("old/plan.dwg");
    startSlowRebuild();

    gamma.getDisk().renamePath("old", "new");
    runWhileShowing(
        alpha, () -> alpha.listConflicts().getFirst().path().equals("new/plan.dwg"), "from alpha");

    assertThat(gamma.isAdopting()).isTrue();
    gamma.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    assertConflictEverywhere("new/plan.dwg", "from alpha", "from beta", "deep");
  }

  @Test
  void writerPublishesNoDeleteBeforeTheNewNameOfItsFile() throws IOException {
    writeAndSync(alpha, "plan.dwg", "text");
    startSlowRebuild();

    gamma.getDisk().renamePath("plan.dwg", "plan.dxf");
    runWhileShowing(alpha, () -> !gamma.isAdopting(), "text");

    gamma.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    assertEverywhere(Map.of("plan.dxf", "text", DEEP_PATH, "deep"));
  }

  /** Until the listing ends, the file may be in a directory that has no watch. */
  @Test
  void deleteThatWaitsForTheListingOfARebuildIsReported() throws IOException {
    writeAndSync(alpha, "plan.dwg", "text");
    startSlowRebuild();
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofSeconds(1), Duration.ofSeconds(1)));

    gamma.getDisk().deleteFile("plan.dwg");
    waitUntil(() -> !gamma.getFolderStatus().blocked().isEmpty());

    assertThat(gamma.getFolderStatus().blocked().getFirst().path()).isEqualTo("plan.dwg");
    assertThat(gamma.isAdopting()).isTrue();
    gamma.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    waitUntil(() -> !containsText(alpha, "text"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerKeepsTheOldNameUntilItHasTheNewOne(boolean hasCheckpoint) throws IOException {
    String text = HexFormat.of().formatHex(createRandomBytes(100_000, 1));
    writeAndSync(alpha, "plan.dwg", text);
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    String target = "e/".repeat(100) + "plan.dwg";
    alpha.getDisk().createDirectories(PathKeys.getParent(target));
    alpha.awaitAcknowledged();
    alpha.getDisk().renamePath("plan.dwg", target);
    alpha.awaitAcknowledged();
    for (int index = 0; hasCheckpoint && index < 2000; index++) {
      alpha.getDisk().createDirectories("import/" + index);
    }
    runFor(200);

    gamma.getNode().setWorkDelay(DelayRange.of(WORK_DELAY, WORK_DELAY));
    gamma.startProcess();
    waitUntil(gamma::isAdopting);
    runFor(45);

    assertThat(gamma.readAllTexts()).containsOnlyKeys("plan.dwg");
    gamma.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    assertEverywhere(Map.of(target, text));
  }

  @Test
  void renamedFileWhoseOldNameIsReusedDoesNotWaitForTheRebuild() throws IOException {
    writeAndSync(alpha, "old/deleted", "1");
    setPaused(beta, true);
    beta.writeText("old/plan", "text");
    alpha.getDisk().deleteRecursively("old");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    startSlowRebuild();

    gamma.getDisk().renamePath("old", "new");
    gamma.writeText("old/plan", "other");
    runFor(10);

    assertThat(alpha.readAllTexts()).containsEntry("new/plan", "text");
    assertThat(gamma.isAdopting()).isTrue();
  }

  @Test
  void renameDoesNotReviveAFileThatTheHashingHadNotReached() throws IOException {
    String deletedPath = "old/" + DEEP_PATH;
    writeFiles(alpha, Map.of("old/plan", "text", deletedPath, "deleted"));
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    alpha.getDisk().deleteFile(deletedPath);
    alpha.writeText("old/plan", "edited");
    alpha.awaitAcknowledged();
    gamma.getNode().setWorkDelay(DelayRange.of(WORK_DELAY, WORK_DELAY));
    gamma.startProcess();
    runFor(15);

    gamma.getDisk().renamePath("old", "new");

    assertEverywhere(Map.of("new/plan", "edited"));
  }

  private void startSlowRebuild() throws IOException {
    writeAndSync(alpha, DEEP_PATH, "deep");
    runFor(5);
    gamma.wipeIndexOfCopiedRoot();
    gamma.getNode().setWorkDelay(DelayRange.of(WORK_DELAY, WORK_DELAY));
    gamma.startProcess();
    runFor(15);
  }

  private void runWhileShowing(SimulatedDevice device, BooleanSupplier isDone, String text) {
    for (int seconds = 0; !isDone.getAsBoolean(); seconds++) {
      assertThat(seconds).isLessThan(300);
      assertThat(containsText(device, text)).as("%s shows '%s'", device, text).isTrue();
      runFor(1);
    }
  }
}
