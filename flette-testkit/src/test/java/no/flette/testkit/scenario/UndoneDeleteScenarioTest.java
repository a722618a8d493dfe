package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes that a concurrent or earlier rename must not undo. */
class UndoneDeleteScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void republishedFileWithEqualVersionsStaysDeleted(boolean isOneFile, boolean isIsolated)
      throws IOException {
    writeAndSync(alpha, isOneFile ? "D/p.dwg" : "D/other", "original");
    alpha.writeText("D/p.dwg", "equal");
    beta.writeText("D/p.dwg", "equal");
    syncAfterDelay();
    setPaused(alpha, true);
    alpha.getDisk().renamePath("D", "F");
    beta.getDisk().deleteRecursively("D");
    runFor(6);
    setPaused(alpha, false);
    waitUntil(() -> gamma.listEntries().containsKey("F/p.dwg"));
    cluster.getWorld().runFor(Duration.ofMillis(100));

    gamma.setIsolated(isIsolated);
    gamma.getDisk().deleteFile("F/p.dwg");
    runFor(40);
    gamma.setIsolated(false);

    assertEverywhere(isOneFile ? Map.of() : Map.of("F/other", "original"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesOfBothVersionsAfterARenameAreOppositeChoices(boolean isOffline) throws IOException {
    createConflict("plan.dwg");
    runFor(5);
    gamma.getDisk().renamePath("plan.dwg", "final.dwg");
    syncAfterDelay();

    setPaused(beta, isOffline);
    alpha.getDisk().deleteFile("final.dwg");
    cluster.getWorld().runFor(Duration.ofMillis(500));
    beta.getDisk().deleteFile("final.dwg");
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();

    assertConflictEverywhere("final.dwg", "from alpha", "from beta");
  }

  @Test
  void deleteIsNotUndoneByAConflictCopyAtTheNewPath() throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "deleted", "Draft/other", "other"));
    runFor(5);
    beta.getNode().crashNode();
    gamma.setIsolated(true);
    gamma.writeText("Final/plan", "new");
    runFor(5);
    alpha.getDisk().renamePath("Draft", "Final");
    alpha.awaitAcknowledged();
    gamma.setIsolated(false);
    gamma.awaitAcknowledged();
    beta.getDisk().deleteFile("Draft/plan");

    beta.startProcess();

    assertEverywhere(Map.of("Final/plan", "new", "Final/other", "other"));
  }

  @Test
  void deleteFollowsTheRenameOfADirectoryThatSurvivedADelete() throws IOException {
    writeAndSync(alpha, "D/old", "old");
    runFor(3);
    setPaused(beta, true);
    beta.writeText("D/kept", "kept");
    gamma.getDisk().deleteRecursively("D");
    runFor(6);
    setPaused(beta, false);
    syncAfterDelay();
    writeAndSync(gamma, "D/deleted", "deleted");
    runFor(60);

    setPaused(alpha, true);
    alpha.getDisk().renamePath("D", "F");
    beta.getDisk().deleteFile("D/deleted");
    runFor(6);
    setPaused(alpha, false);

    assertEverywhere(Map.of("F/kept", "kept"));
  }

  @Test
  @ExpectedFailure(messagePart = "F/deleted")
  void deleteFollowsTheRenameOfAnImpliedDirectory() throws IOException {
    writeAndSync(alpha, "D/old", "old");
    runFor(3);
    setPaused(beta, true);
    beta.writeText("D/kept", "kept");
    beta.writeText("D/deleted", "deleted");
    gamma.getDisk().deleteRecursively("D");
    runFor(6);
    setPaused(beta, false);
    syncAfterDelay();

    setPaused(alpha, true);
    alpha.getDisk().renamePath("D", "F");
    beta.getDisk().deleteFile("D/deleted");
    runFor(6);
    setPaused(alpha, false);

    assertEverywhere(Map.of("F/kept", "kept"));
  }

  /** The KEEP of a version names its dot, so it is published after that version's SAVE. */
  @Test
  @ExpectedFailure(messagePart = "the deleted version has returned")
  void deleteOfAPartlyPublishedRenameIsNotUndoneByItsRemainder() throws IOException {
    writeFiles(alpha, Map.of("D/a", "first", "D/b", "other"));
    runFor(5);
    setPaused(alpha, true);
    alpha.writeText("D/a", "second");
    runFor(5);
    alpha.getDisk().renamePath("D", "F");
    beta.getDisk().deleteRecursively("D");
    runFor(5);
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 20_000);
    setPaused(alpha, false);
    waitUntil(() -> beta.listEntries().containsKey("F/a") && containsText(beta, "second"));
    alpha.getNode().crashNode();
    runFor(5);
    beta.getDisk().deleteRecursively("F");
    runFor(10);

    alpha.startProcess();
    syncAfterDelay();

    assertThat(containsText(gamma, "second")).as("the deleted version has returned").isFalse();
  }

  @Test
  void editBelowAnEarlierSubdirectorySurvivesADeleteUnderTheNewName() throws IOException {
    writeAndSync(alpha, "D/old", "old");
    runFor(3);
    setPaused(beta, true);
    beta.writeText("D/new/file", "first");
    alpha.getDisk().renamePath("D", "F");
    runFor(6);
    setPaused(gamma, true);
    gamma.getDisk().deleteRecursively("F");
    setPaused(beta, false);
    runFor(6);
    beta.writeText("F/new/file", "second");
    runFor(6);
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(Map.of("F/new/file", "second"));
  }

  @Test
  void renameThatExceedsThePathDepthBlocksNoOtherChange() throws IOException {
    String levels = "d/".repeat(130);
    alpha.writeText("A/" + levels + "deep", "deep");
    alpha.writeText("A/shallow", "shallow");
    writeAndSync(alpha, "B/" + levels + "other", "other");

    alpha.getDisk().renamePath("A", "B/" + levels + "A");
    runFor(5);
    alpha.writeText("later", "later");
    runFor(30);

    assertThat(beta.readAllTexts()).containsKeys("later", "B/" + levels + "A/shallow");
    alpha.getDisk().renamePath("B/" + levels + "A", "C");
    assertEverywhere(
        Map.of(
            "later",
            "later",
            "C/shallow",
            "shallow",
            "C/" + levels + "deep",
            "deep",
            "B/" + levels + "other",
            "other"));
  }
}
