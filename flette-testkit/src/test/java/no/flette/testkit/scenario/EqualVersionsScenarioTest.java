package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.core.Permissions;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;

/**
 * Files that many devices have created with the same bytes, so that one change has many records.
 */
class EqualVersionsScenarioTest {
  private static final int DEVICE_COUNT = 12;
  private static final int FILE_COUNT = 512;
  private static final long MODIFIED_NANOS = 2_000_000_000_000_000_000L;

  @Test
  void touchWithMoreRecordsThanASegmentIsPublished() throws IOException {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, 10, DEVICE_COUNT);
    cluster.awaitSynced();
    for (SimulatedDevice device : cluster.getDevices()) {
      BaseScenarioTest.setPaused(device, true);
      for (int index = 0; index < FILE_COUNT; index++) {
        device.writeText("library/" + index, "part " + index);
      }
    }
    for (SimulatedDevice device : cluster.getDevices()) {
      BaseScenarioTest.setPaused(device, false);
    }
    cluster.awaitSynced();
    SimulatedDevice writer = cluster.getDevice(0);

    writer.getNode().crashNode();
    for (int index = 0; index < FILE_COUNT; index++) {
      try (FileHandle file = writer.getDisk().openFile("library/" + index, OpenMode.READ_WRITE)) {
        file.setAttributes(MODIFIED_NANOS, Permissions.DEFAULT);
      }
    }
    writer.startProcess();
    cluster.awaitSynced();

    assertThat(writer.getFolderStatus().queuedCount()).isZero();
    assertThat(cluster.getDevice(1).getFolderStatus().conflictCount()).isZero();
  }
}
