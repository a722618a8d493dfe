package no.flette.server;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.proto.ServerStatus;
import no.flette.grid.rpc.RpcServer;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.net.Network;
import no.flette.platform.store.KeyValueStore;
import no.flette.server.balance.Rebalancer;
import no.flette.server.config.ServerConfig;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.feed.CommitLog;
import no.flette.server.repair.Peers;
import no.flette.server.repair.RepairServices;
import no.flette.server.retention.GarbageCollector;
import no.flette.server.service.ContactService;
import no.flette.server.service.NoticeRelay;
import no.flette.server.service.ServerContext;
import no.flette.server.service.Session;
import no.flette.server.store.Receipts;
import no.flette.server.store.ShareStore;

/** A storage server. Confined to the event loop. */
public final class StorageServer implements Closeable {

  private final ShareStore store;
  private final Peers peers;
  private final RepairServices repairServices;
  private final ServerContext context;
  private final RpcServer rpcServer;

  /**
   * Opens the store and listens on the address that the membership gives {@code identity}. Blocks
   * while it indexes the end of the volumes, or all of them if the index is lost.
   *
   * @param data holds everything the server stores, including the stores of {@code stores}
   */
  public static StorageServer startServer(
      Environment environment,
      Network network,
      Identity identity,
      MembershipStore membership,
      FileSystem data,
      KeyValueStore.Factory stores,
      ServerConfig config)
      throws IOException {
    ServerInfo self =
        membership
            .getMembership()
            .findServer(identity.getFingerprint())
            .orElseThrow(() ->
                new IOException(
                    "key " + identity.getFingerprint().hex() + " is not a server of this grid"));
    ShareStore store =
        ShareStore.openStore(environment, data, stores, self.number(), config.reservedBytes());
    try {
      return new StorageServer(environment, network, self, membership, store, config);
    } catch (IOException failure) {
      try (store) {
        throw failure;
      }
    }
  }

  private StorageServer(
      Environment environment,
      Network network,
      ServerInfo self,
      MembershipStore membership,
      ShareStore store,
      ServerConfig config)
      throws IOException {
    Scheduler scheduler = store.getScheduler();
    this.store = store;
    this.peers = new Peers(environment, scheduler, network, self, membership, config.repairAfter());
    CommitLog commitLog = new CommitLog(scheduler, store);
    CheckpointLog checkpointLog =
        new CheckpointLog(
            environment.clock(),
            store,
            commitLog,
            new Receipts(store.getIndex(), environment.clock(), membership));
    this.repairServices =
        new RepairServices(
            scheduler, environment.clock(), peers, store, commitLog, checkpointLog, config);
    GarbageCollector collector =
        new GarbageCollector(
            scheduler,
            environment.clock(),
            peers,
            store,
            commitLog,
            checkpointLog,
            repairServices,
            config);
    Rebalancer rebalancer =
        new Rebalancer(environment.random(), peers, store, repairServices, config.isRebalancing());
    this.context =
        new ServerContext(
            self.number(),
            scheduler,
            environment.clock(),
            membership,
            store,
            commitLog,
            checkpointLog,
            repairServices,
            collector,
            rebalancer,
            new NoticeRelay(),
            new ContactService(environment.clock(), store));
    this.rpcServer =
        new RpcServer(
            environment,
            network,
            self.address(),
            membership,
            (peer, channel) -> new Session(context, peer, channel));
    collector.startCollection();
    rebalancer.startRebalancing();
    repairServices.startServices();
  }

  /** Returns whether the server is still catching up with its peers, and so delays barriers. */
  public boolean isRecovering() {
    return repairServices.getRecovery().isRecovering();
  }

  public CompletableFuture<ServerStatus> readStatus() {
    return context.readStatus();
  }

  /** Returns the parts of {@code ranges} of which this server stores no share. */
  public List<PackRange> findAbsentRanges(FolderId folderId, List<PackRange> ranges) {
    return store.getExtents().findAbsentRanges(folderId, ranges);
  }

  /** Stops serving. Every write that was confirmed is already durable. */
  @Override
  public void close() throws IOException {

    peers.close();
    try (store) {
      rpcServer.close();
    }
  }
}
