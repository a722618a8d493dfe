package no.flette.testkit.simulator;

import java.io.IOException;
import no.flette.grid.trust.Membership;
import no.flette.platform.fs.FileStat;
import no.flette.server.StorageServer;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.SimulatedDisk;

/** A real storage server on a simulated machine. */
public final class SimulatedServer extends SimulatedHost<StorageServer> {
  private static final String DATA_DISK = "data";

  private final Membership enrolledMembership;
  private ServerConfig config = ServerConfig.DEFAULT;

  SimulatedServer(SimulatedCluster cluster, String name) {
    super(cluster, name, ClusterKeys.getIdentity(name));
    enrolledMembership = cluster.getLatestMembership();
  }

  /** Takes effect at the next start. */
  public void setConfig(ServerConfig config) {
    this.config = config;
  }

  ServerConfig getConfig() {
    return config;
  }

  public long getVolumeBytes() {
    return getDisk().listRecursively().values().stream()
        .filter(stat -> stat.type() == FileStat.Type.FILE)
        .mapToLong(FileStat::size)
        .sum();
  }

  public SimulatedDisk getDisk() {
    return getNode().getDisk(DATA_DISK);
  }

  /** Returns whether the server is running and has caught up with its peers. */
  public boolean isReady() {
    return isRunning() && !getProgram().isRecovering();
  }

  @Override
  Membership getEnrolledMembership() {
    return enrolledMembership;
  }

  @Override
  StorageServer createProgram() throws IOException {
    return StorageServer.startServer(
        getEnvironment(),
        getNetwork(),
        getIdentity(),
        getMembershipStore(),
        getNode().getFileSystem(DATA_DISK),
        getNode().getStores(),
        config);
  }
}
