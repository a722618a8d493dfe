package no.flette.testkit.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import no.flette.core.ServerSet;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.reader.SegmentLoader;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.Lane;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;

/** A transfer window bounds memory only if a stored pack can be collected. */
class PackRetentionTest {
  @Test
  void unansweredAttemptDoesNotRetainAStoredPack() throws IOException {
    SimulatedCluster cluster = TestClient.startServers(11);
    SimulatedDevice host = cluster.getDevice(0);
    ServerPool pool =
        new ServerPool(
            host.getEnvironment(),
            host.getNetwork(),
            host.getIdentity().getFingerprint(),
            host.getMembershipStore());
    FolderPermissions permissions =
        new FolderPermissions(
            host.getIdentity(), host.getMembershipStore(), TestClient.getFolderId(cluster));
    ShareTransfer transfer =
        new ShareTransfer(pool, permissions, SegmentLoader.createBacklogBudget());
    pool.startLinks();
    pool.setOnline(true);
    cluster.getWorld().runFor(Duration.ofSeconds(5));
    ServerSet placement = transfer.choosePlacement(ServerSet.EMPTY);
    int pausedNumber = placement.numbers().getFirst();
    cluster.getServer(pausedNumber).getNode().setPaused(true);

    WeakReference<Pack> pack = storePack(cluster, transfer, placement);
    System.gc();

    assertThat(pack.get()).isNull();
    assertThat(pool.listReachableServers()).contains(pool.getServer(pausedNumber));
  }

  private static WeakReference<Pack> storePack(
      SimulatedCluster cluster, ShareTransfer transfer, ServerSet placement) throws IOException {
    PackBuilder builder =
        new PackBuilder(cluster.getDevice(0).getEnvironment().random(), transfer.getKeys());
    builder.appendChunk(TestClient.generateBytes(20_000));
    Pack pack = builder.buildPack();
    cluster
        .getWorld()
        .awaitResult(transfer.storePack(TransferOrder.ofMetadata(Lane.BULK), pack, placement));
    return new WeakReference<>(pack);
  }
}
