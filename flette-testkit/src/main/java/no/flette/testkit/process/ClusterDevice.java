package no.flette.testkit.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.api.WaitCondition;
import no.flette.cli.cluster.NodeProcess;

/** A device of a {@link ProcessCluster}. */
public final class ClusterDevice extends ClusterNode {
  ClusterDevice(NodeProcess node) {
    super(node);
  }

  /** Returns a client of the daemon's local API, which costs no JVM start per call. */
  public DeviceClient getClient() {
    return new DeviceClient(getHome());
  }

  /** Returns the working copy of a folder. */
  public Path getRoot(String folderName) {
    return getHome().getDefaultFolderRoot(folderName);
  }

  /** Waits for {@code condition}. After {@code timeout}, fails with the device's status or log. */
  public void waitUntil(WaitCondition condition, Duration timeout) throws IOException {
    if (!getClient().waitUntil(condition, timeout)) {
      checkNotCrashed();
      throw new IOException(
          "%s is not %s after %s: %s"
              .formatted(getName(), condition, timeout, getClient().getStatus()));
    }
  }
}
