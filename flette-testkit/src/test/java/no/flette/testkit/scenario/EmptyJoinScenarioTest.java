package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import no.flette.device.DeviceApi;
import no.flette.simulation.DelayRange;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join into an empty directory has no local changes, and delays no later save. */
class EmptyJoinScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void joinIntoAnEmptyDirectoryQueuesNothing(int seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    for (int index = 0; index < 3000; index++) {
      alpha.writeText("set-%d/%d/%d".formatted(index % 10, index % 300, index), "text");
    }
    cluster.awaitSynced();
    beta.getNode().wipeDisks();
    beta.startProcess();
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(1), Duration.ofMillis(80)));
    waitUntil(() -> {
      DeviceApi.FolderStatus status = beta.getFolderStatus();
      assertThat(status.queuedCount()).isZero();
      return status.fileCount() == 3000
          && status.downloadCount() == 0
          && status.problems().isEmpty();
    });
    assertThat(beta.readAllTexts()).hasSize(3000);
  }

  /** A barrier needs 14 of these 23 servers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatTheFirstScanFindsNeedsOnlyTenServersIfItIsNew(boolean isNew) throws IOException {
    cluster = new SimulatedCluster(1, 23, 2);
    for (int number = 0; number < 10; number++) {
      cluster.getServer(number).startProcess();
    }
    SimulatedDevice writer = cluster.getDevice(0);
    SimulatedDevice reader = cluster.getDevice(1);
    if (isNew) {
      writer
          .getNode()
          .setOperationHook((operation, _, path) -> {
            if (operation == OperationHook.Operation.LIST && path.isEmpty()) {
              writer.getNode().setOperationHook(OperationHook.NONE);
              writer.writeText("Site/plan", "first");
            }
          });
    } else {
      writer.writeText("Site/plan", "first");
    }
    runFor(1);
    writer.startProcess();
    reader.startProcess();
    runFor(60);
    assertThat(containsText(reader, "first")).isEqualTo(isNew);
    if (isNew) {
      writer.awaitAcknowledged();
    }
    cluster.startAll();
    cluster.awaitSynced();
    assertThat(reader.readAllTexts()).containsOnlyKeys("Site/plan");
  }
}
