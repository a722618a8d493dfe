package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.device.history.HistoryApi;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner-only directory that returns after its delete, because a file in it does. */
class RecreatedDirectoryScenarioTest extends BaseHistoryScenarioTest {
  private static final Permissions OWNER_ONLY = Permissions.of(Permissions.OWNER_ONLY);
  private static final String PATH = "HR/pay";

  @BeforeEach
  void createDirectory() throws IOException {
    alpha.writeText(PATH, "v1");
    alpha.getDisk().setPermissions("HR", OWNER_ONLY);
    cluster.awaitSynced();
  }

  @Test
  void concurrentSaveKeepsTheRestriction() throws IOException {
    setPaused(beta, true);
    beta.writeText(PATH, "v2");
    deleteDirectory();

    setPaused(beta, false);

    assertDirectory("v2", OWNER_ONLY);
  }

  @Test
  void restoreOfAFileKeepsTheRestriction() throws IOException {
    HistoryApi.Time time = markTime();
    deleteDirectory();

    restorePath(gamma, PATH, time);

    assertDirectory("v1", OWNER_ONLY);
  }

  @Test
  void newDirectoryOfTheSameNameIsNotRestricted() throws IOException {
    deleteDirectory();
    writeAndSync(alpha, PATH, "v2");
    assertDirectory("v2", Permissions.DEFAULT);
    HistoryApi.Time time = markTime();
    deleteDirectory();

    restorePath(gamma, PATH, time);

    assertDirectory("v2", Permissions.DEFAULT);
  }

  private void deleteDirectory() throws IOException {
    alpha.getDisk().deleteRecursively("HR");
    alpha.awaitAcknowledged();
    gamma.awaitSynced();
  }

  private void assertDirectory(String text, Permissions expected) throws IOException {
    syncAfterDelay();
    assertEverywhere(Map.of(PATH, text));
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries().get("HR").permissions())
          .as("HR on %s", device)
          .isEqualTo(expected);
    }
  }
}
