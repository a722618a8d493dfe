package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A published move needs nothing more from its device, and is published only once. */
class RepublicationScenarioTest extends BaseScenarioTest {
  @Test
  void moveSurvivesADeleteWithoutItsDevice() throws IOException {
    Map<String, String> expected = Map.of("F/a", "first", "F/S/b", "second");
    boolean hasCrashed = true;
    for (int step = 1; hasCrashed; step++) {
      startCluster(step, 10, FileSystemProfile.LINUX);
      alpha.writeText("D/a", "first");
      writeAndSync(alpha, "D/S/b", "second");
      renameDuringDelete();
      losePowerAtStep(alpha, step);
      runFor(3);
      hasCrashed = !alpha.isRunning();
      boolean isPublished = gamma.listEntries().containsKey("F");
      gamma.awaitSynced();
      Map<String, String> synced = gamma.readAllTexts();
      runFor(30);

      assertThat(synced).as("step %d", step).isEqualTo(beta.readAllTexts());
      if (isPublished || !synced.isEmpty()) {
        assertThat(synced).as("step %d", step).isEqualTo(expected);
      }
      alpha.getNode().setOperationHook(OperationHook.NONE);
      cluster.startAll();
      assertEverywhere(expected);
    }
  }

  @Test
  void fileThatWasDeletedBeforeTheRenameOfItsDirectoryIsNotRepublished() throws IOException {
    writeFiles(alpha, Map.of("D/deleted", "deleted", "D/kept", "kept"));
    runFor(3);
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("D");
    alpha.getDisk().deleteFile("D/deleted");
    cluster.getWorld().runFor(Duration.ofMillis(200));
    alpha.getDisk().renamePath("D", "F");
    waitUntil(() -> gamma.listEntries().containsKey("F"));
    alpha.getNode().crashNode();
    setPaused(beta, false);
    runFor(60);

    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("F/kept", "kept"));
    alpha.startProcess();
    assertEverywhere(Map.of("F/kept", "kept"));
  }

  @Test
  void bothVersionsOfARenamedConflictSurviveAnEarlierDelete() throws IOException {
    createConflict("D/p.dwg");
    renameDuringDelete();

    assertConflictEverywhere("F/p.dwg", "from alpha", "from beta");
  }

  @Test
  void renamedVersionYieldsToADeleteBesideAConflictingCreation() throws IOException {
    writeAndSync(alpha, "D/other", "other");
    setPaused(gamma, true);
    gamma.writeText("D/p.dwg", "from gamma");
    alpha.writeText("D/p.dwg", "from alpha");
    runFor(3);
    setPaused(beta, true);
    beta.getDisk().deleteFile("D/p.dwg");
    setPaused(gamma, false);
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("D/p.dwg", "q.dwg");
    alpha.getDisk().deleteFile("D/other");
    setPaused(beta, false);
    runFor(6);
    setPaused(alpha, false);

    assertEverywhere(Map.of("q.dwg", "from gamma"));
  }

  @Test
  void resolutionFollowsARename() throws IOException {
    setPaused(beta, true);
    beta.writeText("p.dwg", "from beta");
    alpha.writeText("p.dwg", "from alpha");
    runFor(3);
    setPaused(beta, false);
    syncAfterDelay();
    setPaused(alpha, true);
    alpha.getDisk().renamePath("p.dwg", "q.dwg");
    resolveConflict(beta, "p.dwg", "p.dwg");
    runFor(6);
    setPaused(alpha, false);

    assertEverywhere(Map.of("q.dwg", "from beta"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void entriesThatTheirMoverDeletedStayDeleted(int fileCount) throws IOException {
    for (int index = 0; index < fileCount; index++) {
      alpha.writeText("A/" + index, "");
    }
    alpha.getDisk().createDirectory("D");
    writeAndSync(alpha, "Z/p.dwg", "text");
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("A", "B");
    alpha.getDisk().renamePath("D", "F");
    alpha.getDisk().renamePath("Z/p.dwg", "Z/q.dwg");
    beta.getDisk().deleteRecursively("D");
    runFor(6);
    alpha.getDisk().deleteRecursively("F");
    alpha.getDisk().deleteFile("Z/q.dwg");
    runFor(6);
    setPaused(alpha, false);
    runFor(30);
    cluster.awaitSynced();

    assertThat(gamma.listEntries()).containsKey("B").doesNotContainKeys("F", "Z/q.dwg");
  }

  @Test
  void fileThatWasAbsentBeforeTheRenameOfItsDirectorySurvivesADelete() throws IOException {
    writeAndSync(alpha, "D/p.dwg", "text");
    runFor(3);
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("D");
    alpha.getDisk().renamePath("D", ".Trash-1000");
    cluster.getWorld().runFor(Duration.ofMillis(200));
    alpha.getDisk().renamePath(".Trash-1000", "F");
    runFor(5);
    setPaused(beta, false);

    assertEverywhere(Map.of("F/p.dwg", "text"));
  }

  @Test
  void restartAfterAMoveDoesNotUndoALaterMove() throws IOException {
    writeAndSync(alpha, "a.dwg", "text");
    alpha.getDisk().renamePath("a.dwg", "b.dwg");
    alpha.getDisk().syncPaths(List.of(""));
    alpha.awaitAcknowledged();
    alpha.getNode().crashNode();
    runFor(3);
    beta.getDisk().renamePath("b.dwg", "c.dwg");
    runFor(3);
    cluster.startAll();

    assertEverywhere(Map.of("c.dwg", "text"));
  }

  private void renameDuringDelete() throws IOException {
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("D", "F");
    alpha.getDisk().syncPaths(List.of(""));
    beta.getDisk().deleteRecursively("D");
    runFor(6);
    setPaused(alpha, false);
  }
}
