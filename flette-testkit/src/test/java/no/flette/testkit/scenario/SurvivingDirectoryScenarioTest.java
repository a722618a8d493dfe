package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code alpha} has deleted a directory while {@code beta} is paused. */
class SurvivingDirectoryScenarioTest extends BaseScenarioTest {
  @BeforeEach
  void deleteDirectory() throws IOException {
    writeAndSync(alpha, "Inbox/old.txt", "old");
    setPaused(beta, true);
    alpha.getDisk().deleteRecursively("Inbox");
    alpha.awaitAcknowledged();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryOutlivesItsLastFile(boolean isStopped) throws IOException {
    createConcurrentFile();
    if (isStopped) {
      gamma.getNode().crashNode();
    }
    gamma.getDisk().deleteFile("Inbox/new.txt");
    cluster.startAll();

    assertPathsEverywhere("Inbox");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new.txt", "new.md"})
  void directoryOutlivesTheRenameOfItsLastFile(String targetPath) throws IOException {
    createConcurrentFile();
    beta.getDisk().renamePath("Inbox/new.txt", targetPath);

    assertPathsEverywhere("Inbox", targetPath);
  }

  @Test
  void nestedDirectoriesAreRemovedOneAtATime() throws IOException {
    setPaused(beta, false);
    writeAndSync(alpha, "d/e/old", "old");
    setPaused(beta, true);
    beta.writeText("d/e/new", "new");
    alpha.getDisk().deleteRecursively("d");
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    syncAfterDelay();

    gamma.getDisk().deleteFile("d/e/new");
    assertPathsEverywhere("d", "d/e");
    gamma.getDisk().deleteDirectory("d/e");
    assertPathsEverywhere("d");
  }

  @Test
  void secondDeleteRemovesTheDirectory() throws IOException {
    createConcurrentFile();
    beta.getDisk().deleteRecursively("Inbox");

    assertPathsEverywhere();
  }

  @Test
  void concurrentDeleteOfAFileDoesNotKeepTheDirectory() throws IOException {
    beta.getDisk().deleteFile("Inbox/old.txt");
    setPaused(beta, false);

    assertPathsEverywhere();
  }

  private void createConcurrentFile() throws IOException {
    beta.writeText("Inbox/new.txt", "new");
    setPaused(beta, false);
    syncAfterDelay();
  }

  private void assertPathsEverywhere(String... expectedPaths) throws IOException {
    syncAfterDelay();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries().keySet())
          .as("paths on %s", device)
          .containsExactly(expectedPaths);
    }
  }
}
