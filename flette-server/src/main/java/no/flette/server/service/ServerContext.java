package no.flette.server.service;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.ServerStatus;
import no.flette.grid.trust.FolderInfo;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Clock;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
import no.flette.server.balance.Rebalancer;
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
    ShareStore store,
    CommitLog commitLog,
    CheckpointLog checkpointLog,
    RepairServices repairServices,
    GarbageCollector collector,
    Rebalancer rebalancer,
    NoticeRelay notices,
    ContactService contacts) {
  /**
   * Looks at the disk first, so that a volume which has just vanished shows as a pending repair.
   */
  public CompletableFuture<ServerStatus> readStatus() {
    return store
        .getDiskMonitor()
        .runRead(() ->
            store
                .getVerifier()
                .startPass()
                .thenCompose(_ -> store.getSpaceMonitor().readUsableBytes()))
        .handle((usableBytes, error) ->
            error == null
                ? createStatus(usableBytes, findFailure().orElse(""))
                : createStatus(0, Errors.describeError(Futures.requireIoException(error))));
  }

  private Optional<String> findFailure() {
    return repairServices.getFailureMonitor().findFailure().or(store.getDiskMonitor()::findStall);
  }

  private ServerStatus createStatus(long usableBytes, String failure) {
    ServerStatus.Builder status = ServerStatus.newBuilder();
    Membership current = membership.getMembership();
    for (FolderInfo folder : current.listFolders()) {
      if (folder.reductionTimeMillis() != 0
          && checkpointLog.getReceipts().getRetention(folder.id()).equals(folder.retention())) {
        status.addReducedFolders(folder.id().value());
      }
      if (current.isRetired(folder.id())) {
        status.putRetirementAgeMillis(
            folder.id().value(), checkpointLog.getReceipts().getRetirementAgeMillis(folder.id()));
      }
    }
    return status
        .setIsRecovering(repairServices.getRecovery().isRecovering())
        .setShareBytes(store.getExtents().getShareBytes())
        .setCommitCount(store.getCommits().getCommitCount())
        .addAllIncompatibleServers(repairServices.getIncompatibleServers().numbers())
        .setPendingRepairCount(repairServices.countPendingRepairs())
        .setReplacedServers(WireTypes.toProto(repairServices.getReplacedServers()))
        .addAllUnreadServers(repairServices.listUnreadServers())
        .setIsRemoved(repairServices.isRemoved())
        .setFailure(failure)
        .setSpace(rebalancer.describeSpace())
        .setUsableBytes(usableBytes)
        .setIsFull(store.getSpaceMonitor().isRefusingWrites())
        .build();
  }
}
