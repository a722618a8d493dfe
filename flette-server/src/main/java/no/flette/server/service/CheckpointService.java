package no.flette.server.service;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckpointList;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.GetCheckpointHeader;
import no.flette.grid.proto.ListCheckpoints;
import no.flette.grid.proto.ListMilestones;
import no.flette.grid.proto.MilestoneList;
import no.flette.grid.proto.PutCheckpoint;
import no.flette.grid.proto.Response;
import no.flette.grid.rpc.RemoteException;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.Member;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.ServerInfo;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.feed.MilestoneLog;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.ExtentIndex;
import no.flette.server.store.StoredCheckpoint;

/** Answers authorized requests that store and list checkpoints and milestones. */
final class CheckpointService {
  /** Reached only while thinning waits for a server; a folder normally has about 10. */
  private static final int MAX_CHECKPOINT_COUNT = 64;

  private static final int MAX_MILESTONE_COUNT = 1000;

  private final ServerContext context;
  private final CheckpointIndex checkpoints;
  private final Member peer;

  CheckpointService(ServerContext context, Member peer) {
    this.context = context;
    this.checkpoints = context.store().getCheckpoints();
    this.peer = peer;
  }

  CompletableFuture<Response> putCheckpoint(FolderId folderId, PutCheckpoint request)
      throws IOException {
    SignedCheckpoint checkpoint = Checkpoints.parseCheckpoint(request.getCheckpoint());
    if (!checkpoint.folder().equals(folderId)) {
      throw new FormatException(
          "the checkpoint belongs to folder " + checkpoint.folder() + "; expected " + folderId);
    }
    ParsedCheckpoint parsed = ParsedCheckpoint.parseCheckpoint(checkpoint, request.getHeader());
    if (checkpoints.findCheckpoint(folderId, checkpoint.id()) == null) {
      if (checkpoint.isMilestone()) {
        checkNewMilestone(checkpoint);
      } else {
        checkNewCheckpoint(parsed);
      }
    }
    ExtentIndex extents = context.store().getExtents();
    List<PackRange> missing = extents.findMissingRanges(folderId, parsed.listPageRanges());
    if (!missing.isEmpty()) {
      return CompletableFuture.completedFuture(ShareService.createMissingResponse(missing));
    }
    CheckpointLog log = context.checkpointLog();
    CompletableFuture<Void> admission =
        checkpoint.isMilestone()
            ? log.getMilestoneLog()
                .admitMilestone(checkpoint, request.getHeader(), context.clock().getWallMillis())
            : log.admitCheckpoint(checkpoint, request.getHeader(), /* isBase= */ false);
    // The pages are orphans until the record is indexed, so they are checked again.
    return admission.thenApply(_ ->
        ShareService.createMissingResponse(
            extents.findMissingRanges(folderId, parsed.listPageRanges())));
  }

  Response listCheckpoints(FolderId folderId, ListCheckpoints request) throws RemoteException {
    requireServerIf(request.getIsForAllFolders());
    CheckpointList.Builder list = CheckpointList.newBuilder();
    for (FolderId id :
        request.getIsForAllFolders() ? checkpoints.listFolders() : List.of(folderId)) {
      list.addAllEntries(context.checkpointLog().listStatuses(id));
    }
    return Response.newBuilder().setCheckpoints(list).build();
  }

  Response listMilestones(FolderId folderId, ListMilestones request) throws RemoteException {
    requireServerIf(request.getIsForAllFolders());
    MilestoneLog log = context.checkpointLog().getMilestoneLog();
    MilestoneList.Builder list =
        request.getIsForAllFolders() ? log.describeAllFolders() : log.describeFolder(folderId);
    list.setIsRecovering(context.repairServices().getRecovery().isRecovering());
    return Response.newBuilder().setMilestones(list).build();
  }

  Response getHeader(FolderId folderId, GetCheckpointHeader request) throws IOException {
    StoredCheckpoint stored = requireCheckpoint(folderId, request.getCheckpointId());
    return Response.newBuilder()
        .setCheckpointHeader(checkpoints.getRecord(stored).getHeader())
        .build();
  }

  StoredCheckpoint requireCheckpoint(FolderId folderId, ByteString idBytes) throws IOException {
    Hash id = WireTypes.toHash(idBytes);
    StoredCheckpoint stored = checkpoints.findCheckpoint(folderId, id);
    if (stored == null) {
      throw new RemoteException(
          Failure.Code.UNKNOWN_CHECKPOINT, "checkpoint " + id + " is not retained");
    }
    return stored;
  }

  private void requireServerIf(boolean isForAllFolders) throws RemoteException {
    if (isForAllFolders && !(peer instanceof ServerInfo)) {
      throw new RemoteException(Failure.Code.FORBIDDEN, "only a server may set is_for_all_folders");
    }
  }

  /**
   * The limit applies to drafts, so that a refusal pins nothing, and with slack to the others. It
   * exempts the administrator, whose archive follows the closing of the folder.
   */
  private void checkNewMilestone(SignedCheckpoint milestone) throws RemoteException {
    try {
      Checkpoints.verifyMilestone(milestone, context.membership().getMembership());
    } catch (IOException e) {
      throw new RemoteException(Failure.Code.FORBIDDEN, String.valueOf(e.getMessage()));
    }
    if (!milestone.device().equals(Checkpoints.ADMINISTRATOR_NAME)
        && checkpoints.getMilestones().listMilestones(milestone.folder()).size()
            >= (milestone.isVerified() ? 2 : 1) * MAX_MILESTONE_COUNT) {
      throw new RemoteException(
          Failure.Code.UNAVAILABLE,
          "the folder has reached the limit of %d milestones".formatted(MAX_MILESTONE_COUNT));
    }
  }

  private void checkNewCheckpoint(ParsedCheckpoint parsed) throws RemoteException {
    SignedCheckpoint checkpoint = parsed.checkpoint();
    Membership membership = context.membership().getMembership();
    try {
      Checkpoints.verifyCheckpoint(checkpoint, membership);
    } catch (IOException e) {
      throw new RemoteException(Failure.Code.FORBIDDEN, String.valueOf(e.getMessage()));
    }
    if (!membership.canWrite(checkpoint.device(), checkpoint.folder())) {
      throw new RemoteException(
          Failure.Code.FORBIDDEN,
          "device '%s' may no longer write folder %s"
              .formatted(checkpoint.device(), checkpoint.folder()));
    }
    if (!parsed.vector().containsAll(checkpoints.getBaseVector(checkpoint.folder()))) {
      throw new RemoteException(
          Failure.Code.STALE_CHECKPOINT,
          "checkpoint " + checkpoint.id() + " does not cover the base checkpoint");
    }
    // Unverified checkpoints are counted separately, because only a verified one can replace them.
    if (checkpoints.listCheckpoints(checkpoint.folder()).stream()
            .filter(stored -> stored.parsed().checkpoint().isVerified() == checkpoint.isVerified())
            .count()
        >= MAX_CHECKPOINT_COUNT) {
      throw new RemoteException(
          Failure.Code.UNAVAILABLE,
          "folder %s has reached the limit of %d checkpoints"
              .formatted(checkpoint.folder(), MAX_CHECKPOINT_COUNT));
    }
  }
}
