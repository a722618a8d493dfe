package no.flette.testkit.simulator;

import java.io.IOException;
import no.flette.grid.client.GridClient;

/** A simulated machine with a device's identity, which runs a grid client. */
public final class SimulatedDevice extends SimulatedHost<GridClient> {
  SimulatedDevice(SimulatedCluster cluster, String nodeName, String deviceName) {
    super(cluster, nodeName, ClusterKeys.getIdentity(deviceName));
  }

  @Override
  GridClient createProgram() throws IOException {
    return new GridClient(getEnvironment(), getNetwork(), getIdentity(), getMembershipStore());
  }
}
