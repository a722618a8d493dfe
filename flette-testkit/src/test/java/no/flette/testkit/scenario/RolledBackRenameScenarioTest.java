package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An image of a whole device contains a rename that the device has published since (I10). */
class RolledBackRenameScenarioTest extends BaseScenarioTest {
  private SimulatedNode.Snapshot nodeImage;

  @BeforeEach
  void createDirectory() throws IOException {
    writeAndSync(alpha, "first/plan", "plan");
    runFor(10);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, third", "false, true, third", "false, false, first",
    "true, false, third", "true, true, third", "true, false, first"
  })
  void laterRenameIsKept(boolean isIndexed, boolean isOwnRename, String target) throws IOException {
    takeImageAfterRename(isIndexed);
    reconnectBeta();
    (isOwnRename ? beta : alpha).getDisk().renamePath("second", target);
    syncAfterDelay();
    restoreImage();
    assertDirectoryEverywhere(target);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renameThatWasCombinedWithALaterOneIsNotPublished(boolean isIndexed) throws IOException {
    takeImageAfterRename(isIndexed);
    beta.getDisk().renamePath("second", "third");
    runFor(5);
    reconnectBeta();
    restoreImage();
    assertDirectoryEverywhere("third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterDeleteIsKept(boolean isIndexed) throws IOException {
    takeImageAfterRename(isIndexed);
    reconnectBeta();
    alpha.getDisk().deleteRecursively("second");
    syncAfterDelay();
    restoreImage();
    syncAfterDelay();
    assertEverywhere(Map.of());
    assertThat(alpha.listEntries()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineRenameAfterTheRollbackIsPublished(boolean isRestarted) throws IOException {
    takeImageAfterRename(true);
    reconnectBeta();
    beta.setIsolated(true);
    restoreImage();
    runFor(30);
    beta.getDisk().renamePath("second", "third");
    runFor(5);
    if (isRestarted) {
      beta.restartProcess();
    }
    reconnectBeta();
    assertDirectoryEverywhere("third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void userCanRepeatTheRenameAfterTheRollback(boolean isIndexed) throws IOException {
    laterRenameIsKept(isIndexed, false, "first");
    beta.getDisk().renamePath("first", "second");
    assertDirectoryEverywhere("second");
  }

  @Test
  void renameDuringTheFirstScanAfterTheRollbackIsPublished() throws IOException {
    takeImageAfterRename(false);
    reconnectBeta();
    restoreImage();
    cluster.getWorld().runFor(Duration.ofMillis(700));

    beta.getDisk().renamePath("second", "third");

    assertDirectoryEverywhere("third");
  }

  /** The merged state is the same as after a catch-up from a checkpoint, which has no segments. */
  @Test
  void queuedRenameLosesToALocationThatStartsAtItsTarget() throws IOException {
    takeImageAfterRename(true);
    alpha.getDisk().renamePath("first", "second");
    alpha.awaitAcknowledged();
    alpha.getDisk().renamePath("second", "third");
    alpha.awaitAcknowledged();
    restoreImage();
    reconnectBeta();
    assertDirectoryEverywhere("third");
  }

  private void takeImageAfterRename(boolean isIndexed) throws IOException {
    beta.setIsolated(true);
    runFor(60);
    beta.getDisk().renamePath("first", "second");
    runFor(isIndexed ? 5 : 0);
    nodeImage = beta.getNode().takeSnapshot();
  }

  private void reconnectBeta() throws IOException {
    beta.setIsolated(false);
    syncAfterDelay();
  }

  private void restoreImage() throws IOException {
    beta.getNode().restoreSnapshot(nodeImage);
    beta.startProcess();
  }

  private void assertDirectoryEverywhere(String directory) throws IOException {
    syncAfterDelay();
    assertEverywhere(Map.of(directory + "/plan", "plan"));
    assertThat(beta.listEntries()).containsOnlyKeys(directory, directory + "/plan");
  }
}
