package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.grid.FolderId;
import no.flette.testkit.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code alpha} loses write access between signing and sending a commit. */
class SignedCommitScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardDropsTheCommit(boolean isSpooled) throws IOException {
    writeFiles(alpha, Map.of("plan", "version 1", "notes", "notes"));
    runFor(5);
    setPaused(alpha, isSpooled);
    alpha.writeText("plan", "version 2");
    if (isSpooled) {
      runFor(5);
      alpha.writeText("plan", "version 3");
      runFor(5);
      setPaused(alpha, false);
    }
    endAccessAtNextCommit();

    ChangeDiscarder.Result result = discardChanges("plan");
    runFor(10);

    assertThat(result.failuresByPath()).isEmpty();
    assertThat(result.discardedPaths()).containsExactly("plan");
    assertEverywhere(Map.of("plan", "version 1", "notes", "notes"));
    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
    assertThat(alpha.getFolderStatus().problems()).isEmpty();
    assertThat(alpha.getDisk().listRecursively().keySet())
        .filteredOn(path -> path.matches("\\.flette/discarded/.*/plan"))
        .map(alpha::readText)
        .contains("version 2", isSpooled ? "version 3" : "version 2");
  }

  @Test
  void renameOfADirectoryIsDiscardedOnlyAsAWhole() throws IOException {
    Map<String, String> files = Map.of("draft/plan", "plan", "draft/notes", "notes");
    writeFiles(alpha, files);
    runFor(5);
    alpha.getDisk().renamePath("draft", "final");
    endAccessAtNextCommit();

    assertThat(discardChanges("final/plan").failuresByPath().get("final/plan"))
        .contains("signed together with that of final");
    assertThat(discardChanges("final").failuresByPath()).isEmpty();
    runFor(10);

    assertEverywhere(files);
    assertThat(alpha.listEntries()).doesNotContainKey("final");
    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
  }

  private void endAccessAtNextCommit() throws IOException {
    crashAlphaAtNextCommit();
    FolderId folderId = cluster.getInitialMembership().listFolders().getFirst().id();
    beta.awaitResult(() ->
        cluster
            .changeMembership(
                beta, edit -> edit.grantAccess(alpha.getDeviceName(), folderId, false))
            .thenApply(_ -> true));
    runFor(5);
    alpha.startProcess();
    runFor(10);
  }

  private ChangeDiscarder.Result discardChanges(String path) throws IOException {
    return alpha.awaitResult(
        () -> alpha.getProgram().discardChanges(SimulatedCluster.FOLDER, path));
  }
}
