package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rename meets a concurrent delete, so that a version is published again. */
class MissingRenameScenarioTest extends BaseScenarioTest {
  @Test
  void renamedFileSurvivesADeleteWhileNoDeviceCanPublish() throws IOException {
    writeAndSync(alpha, "plan.dwg", "text");
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("plan.dwg", "site.dwg");
    beta.getDisk().deleteFile("plan.dwg");
    runFor(5);
    // A rename is published without a read of the file.
    alpha.getDisk().makeUnreadable("site.dwg");
    setPaused(alpha, false);
    runFor(3);
    alpha.getNode().crashNode();
    cluster.getServers().subList(9, SERVER_COUNT).forEach(server -> server.getNode().crashNode());
    runFor(5);

    gamma.awaitSynced();
    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("site.dwg", "text"));
  }

  @Test
  void editReplacesAVersionThatARenameHasRepublished() throws IOException {
    writeAndSync(alpha, "plan.dwg", "version 1");
    runFor(3);
    for (SimulatedDevice device : cluster.getDevices()) {
      setPaused(device, true);
    }
    alpha.getDisk().renamePath("plan.dwg", "site.dwg");
    beta.getDisk().deleteFile("plan.dwg");
    gamma.writeText("plan.dwg", "version 2");
    runFor(4);
    for (SimulatedDevice device : List.of(beta, alpha, gamma)) {
      setPaused(device, false);
      device.awaitSynced();
    }
    syncAfterDelay();

    assertEverywhere(Map.of("site.dwg", "version 2"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatIsDeletedBeforeASaveStaysDeletedAfterARename(boolean isRenameFirst)
      throws IOException {
    createConflict("plan.dwg");
    deleteCopyDuringRename(isRenameFirst);
    assertEverywhere(Map.of("site.dwg", "later save"));
  }

  @Test
  void copyOfAConcurrentCreationStaysDeletedAfterARename() throws IOException {
    createConcurrentFiles();
    deleteCopyDuringRename(false);
    assertThat(beta.readAllTexts())
        .as("the deleted copy has returned")
        .isEqualTo(Map.of("site.dwg", "later save"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"from alpha", "from beta"})
  void offlineResolutionOfFilesFromTwoPathsOutlastsARename(String keptText) throws IOException {
    writeAndSync(beta, "other.dwg", "from beta");
    runFor(3);
    setPaused(beta, true);
    beta.getDisk().renamePath("other.dwg", "plan.dwg");
    alpha.writeText("plan.dwg", "from alpha");
    runFor(3);
    setPaused(beta, false);
    cluster.awaitSynced();
    runFor(3);
    setPaused(beta, true);
    resolveConflict(beta, "plan.dwg", findPath(beta, keptText));
    gamma.getDisk().renamePath("plan.dwg", "site.dwg");
    runFor(5);
    // With 9 servers, beta merges the rename before it can publish.
    cluster.getServers().subList(9, SERVER_COUNT).forEach(server -> server.getNode().crashNode());
    setPaused(beta, false);
    runFor(10);
    cluster.startServers();
    syncAfterDelay();

    assertEverywhere(Map.of("site.dwg", keptText));
  }

  private void createConcurrentFiles() throws IOException {
    setPaused(beta, true);
    beta.writeText("plan.dwg", "from beta");
    alpha.writeText("plan.dwg", "from alpha");
    runFor(3);
    setPaused(beta, false);
    cluster.awaitSynced();
  }

  /** {@code beta} saves the main file so soon after the copy's delete that they are two records. */
  private void deleteCopyDuringRename(boolean isRenameFirst) throws IOException {
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("plan.dwg", "site.dwg");
    runFor(3);
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    beta.writeText("plan.dwg", "later save");
    if (!isRenameFirst) {
      runFor(5);
    }
    setPaused(alpha, false);
    syncAfterDelay();
  }
}
