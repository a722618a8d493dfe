package no.flette.testkit.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.ServerSet;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.content.ChunkStore;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.reader.SegmentLoader;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.Lane;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A transfer window bounds memory only if transferred bytes can be collected. */
class PackRetentionTest {
  private static final TransferOrder ORDER = TransferOrder.ofMetadata(Lane.BULK);

  private SimulatedCluster cluster;
  private ServerPool pool;
  private ShareTransfer transfer;

  @BeforeEach
  void connectToServers() throws IOException {
    cluster = TestClient.startServers(11);
    SimulatedDevice host = cluster.getDevice(0);
    pool =
        new ServerPool(
            host.getEnvironment(),
            host.getNetwork(),
            host.getIdentity().getFingerprint(),
            host.getMembershipStore());
    FolderPermissions permissions =
        new FolderPermissions(
            host.getIdentity(), host.getMembershipStore(), TestClient.getFolderId(cluster));
    transfer = new ShareTransfer(pool, permissions, SegmentLoader.createBacklogBudget());
    pool.startLinks();
    pool.setOnline(true);
    cluster.getWorld().runFor(Duration.ofSeconds(5));
  }

  @Test
  void unansweredRequestDoesNotRetainAFetchedChunk() throws IOException {
    PackBuilder builder = createBuilder();
    ChunkRef chunk = builder.appendChunk(TestClient.generateBytes(20_000));
    ServerSet holders = transfer.choosePlacement(ServerSet.EMPTY);
    cluster.getWorld().awaitResult(transfer.storePack(ORDER, builder.buildPack(), holders));
    holders.numbers().stream()
        .skip(3)
        .forEach(number -> cluster.getServer(number).getNode().setPaused(true));

    WeakReference<byte[]> plaintext =
        new WeakReference<>(
            cluster
                .getWorld()
                .awaitResult(
                    transfer
                        .readChunks(ORDER, List.of(new ChunkStore.ChunkRead(chunk, holders)))
                        .getFirst()));
    System.gc();

    assertThat(plaintext.get()).isNull();
    assertThat(pool.listReachableServers()).hasSize(11);
  }

  @Test
  void unansweredAttemptDoesNotRetainAStoredPack() throws IOException {
    ServerSet placement = transfer.choosePlacement(ServerSet.EMPTY);
    int pausedNumber = placement.numbers().getFirst();
    cluster.getServer(pausedNumber).getNode().setPaused(true);

    WeakReference<Pack> pack = storePack(placement);
    System.gc();

    assertThat(pack.get()).isNull();
    assertThat(pool.listReachableServers()).contains(pool.getServer(pausedNumber));
  }

  private PackBuilder createBuilder() throws IOException {
    return new PackBuilder(cluster.getDevice(0).getEnvironment().random(), transfer.getKeys());
  }

  private WeakReference<Pack> storePack(ServerSet placement) throws IOException {
    PackBuilder builder = createBuilder();
    builder.appendChunk(TestClient.generateBytes(20_000));
    Pack pack = builder.buildPack();
    cluster.getWorld().awaitResult(transfer.storePack(ORDER, pack, placement));
    return new WeakReference<>(pack);
  }
}
