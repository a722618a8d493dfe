package no.flette.server.service;

import java.util.concurrent.CompletableFuture;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.ServerStatus;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Clock;
import no.flette.platform.Scheduler;
import no.flette.server.config.ServerConfig;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.feed.CommitLog;
import no.flette.server.repair.RepairServices;
import no.flette.server.retention.GarbageCollector;
import no.flette.server.store.ShareStore;

/** The components of one server that its sessions share. */
public record ServerContext(
    int serverNumber,
    Scheduler scheduler,
    Clock clock,
    MembershipStore membership,
    ServerConfig config,
    ShareStore store,
    CommitLog commitLog,
    CheckpointLog checkpointLog,
    RepairServices repairServices,
    GarbageCollector collector,
    NoticeRelay notices) {
  public CompletableFuture<ServerStatus> readStatus() {
    ServerStatus.Builder status =
        ServerStatus.newBuilder()
            .setIsRecovering(repairServices.getRecovery().isRecovering())
            .setShareBytes(store.getExtents().getShareBytes())
            .setCommitCount(store.getCommits().getCommitCount())
            .addAllIncompatibleServers(repairServices.getIncompatibleServers().numbers())
            .setPendingRepairCount(repairServices.countPendingRepairs())
            .setReplacedServers(WireTypes.toProto(repairServices.getReplacedServers()));
    return store
        .readUsableBytes()
        .thenApply(usableBytes ->
            status
                .setUsableBytes(usableBytes)
                .setIsFull(usableBytes <= config.reservedBytes())
                .build());
  }
}
