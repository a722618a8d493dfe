package no.flette.server.repair;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.checkpoint.CheckpointEvidence;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.GetCheckpointHeader;
import no.flette.grid.proto.ListCheckpoints;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.Checkpoints;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.feed.CheckpointOverflow;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.StoredCheckpoint;

/**
 * Copies checkpoints from peers; their pages follow through the repair queue. A peer's base becomes
 * a base here only if other servers confirm it, and a copy's age starts at 0.
 */
final class CheckpointImporter {
  /** Per folder. A peer may lack the newest. */
  private static final int MAX_CONFIRMED_COUNT = 3;

  private final Peers peers;
  private final CheckpointPolls polls;
  private final Recovery recovery;
  private final CheckpointIndex checkpoints;
  private final CheckpointLog checkpointLog;
  // All peers report a new checkpoint at about the same time, and one transfer is enough.
  private final Map<Hash, CompletableFuture<Void>> transfers = new LinkedHashMap<>();

  private final Map<Integer, List<CheckpointStatus>> listingsByPeer = new TreeMap<>();

  CheckpointImporter(CheckpointPolls polls, CheckpointIndex checkpoints, Recovery recovery) {
    this.peers = polls.peers();
    this.polls = polls;
    this.recovery = recovery;
    this.checkpoints = checkpoints;
    this.checkpointLog = polls.checkpointLog();
    recovery.addListener(listingsByPeer::clear);
  }

  /**
   * Returns the first word of the ID of each checkpoint that can replace commits in a recovery.
   * Devices trust it, and 3 peers have its pages, so it is dropped only for one that supersedes it.
   */
  List<Long> listConfirmedIds() {
    return checkpoints.listFolders().stream()
        .flatMap(folderId ->
            checkpoints.listCheckpoints(folderId).reversed().stream()
                .filter(stored ->
                    stored.isTrusted()
                        && CheckpointEvidence.collectEvidence(
                                stored.parsed().checkpoint(), listingsByPeer.values())
                            .isReadable())
                .limit(MAX_CONFIRMED_COUNT))
        .map(stored -> stored.getId().word0())
        .toList();
  }

  /** Completes when each checkpoint of {@code peer}, or one that supersedes it, is durable here. */
  CompletableFuture<Void> importCheckpoints(int peer) {
    return peers
        .sendRequest(
            peer,
            Request.newBuilder()
                .setListCheckpoints(ListCheckpoints.newBuilder().setIsForAllFolders(true)))
        .thenCompose(response -> {
          if (recovery.isRecovering()) {
            listingsByPeer.put(peer, response.getCheckpoints().getEntriesList());
          }
          CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
          for (CheckpointStatus status :
              orderForImport(response.getCheckpoints().getEntriesList())) {
            result = result.thenCompose(_ -> importCheckpoint(peer, status));
          }
          return result;
        });
  }

  /** The newest base is first, because the other servers may have dropped the older ones. */
  private static List<CheckpointStatus> orderForImport(List<CheckpointStatus> oldestFirst) {
    return Stream.concat(
            oldestFirst.reversed().stream().filter(CheckpointStatus::getIsBase),
            oldestFirst.stream().filter(status -> !status.getIsBase()))
        .toList();
  }

  private CompletableFuture<Void> importCheckpoint(int peer, CheckpointStatus status) {
    SignedCheckpoint checkpoint;
    try {
      checkpoint = Checkpoints.parseCheckpoint(status.getCheckpoint());
    } catch (FormatException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    if (peers.getMembership().isPurged(checkpoint.folder())) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> running = transfers.get(checkpoint.id());
    if (running != null) {
      return running.thenCompose(_ -> importCheckpoint(peer, status));
    }
    StoredCheckpoint stored = checkpoints.findCheckpoint(checkpoint.folder(), checkpoint.id());
    if (stored != null
        && (stored.isBase() || !status.getIsBase() || checkpoints.isBelowBase(stored.parsed()))) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> transferEnd = new CompletableFuture<>();
    transfers.put(checkpoint.id(), transferEnd);
    return (stored == null
            ? fetchCheckpoint(peer, checkpoint, status)
            : admitCheckpoint(stored.parsed(), checkpoints.getRecord(stored).getHeader(), status))
        .whenComplete((_, _) -> {
          transfers.remove(checkpoint.id());
          transferEnd.complete(null);
        });
  }

  private CompletableFuture<Void> fetchCheckpoint(
      int peer, SignedCheckpoint checkpoint, CheckpointStatus status) {
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(checkpoint.folder().value())
            .setGetCheckpointHeader(
                GetCheckpointHeader.newBuilder()
                    .setCheckpointId(WireTypes.toProto(checkpoint.id())));
    return peers
        .sendRequest(peer, request)
        .thenCompose(response -> {
          ByteString header = response.getCheckpointHeader();
          try {
            Checkpoints.verifyCheckpoint(checkpoint, peers.getMembership());
            return admitCheckpoint(
                ParsedCheckpoint.parseCheckpoint(checkpoint, header), header, status);
          } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
          }
        });
  }

  private CompletableFuture<Void> admitCheckpoint(
      ParsedCheckpoint parsed, ByteString header, CheckpointStatus status) {
    SignedCheckpoint checkpoint = parsed.checkpoint();
    CompletableFuture<Boolean> isConfirmedBase =
        status.getIsBase() && !checkpoints.isBelowBase(parsed)
            ? confirmBase(checkpoint)
            : CompletableFuture.completedFuture(false);
    return isConfirmedBase.thenCompose(isBase ->
        polls
            .pollWriter(checkpoint)
            .thenCompose(result ->
                (isBase || result == CheckpointPolls.Result.CONFIRMED) && isNeeded(parsed, isBase)
                    ? checkpointLog.admitCheckpoint(checkpoint, header, isBase)
                    : CompletableFuture.completedFuture(null)));
  }

  /** A recovering server needs a definite result, because the peer's log may be truncated. */
  private CompletableFuture<Boolean> confirmBase(SignedCheckpoint checkpoint) {
    return polls
        .pollBase(checkpoint)
        .thenCompose(result ->
            result == CheckpointPolls.Result.INCOMPLETE && recovery.isRecovering()
                ? CompletableFuture.failedFuture(
                    new IOException("no other server has confirmed the base " + checkpoint.id()))
                : CompletableFuture.completedFuture(result == CheckpointPolls.Result.CONFIRMED));
  }

  /** A checkpoint that this server would drop is not copied, or it could circulate for ever. */
  private boolean isNeeded(ParsedCheckpoint parsed, boolean isBase) {
    FolderId folderId = parsed.checkpoint().folder();
    RetentionPolicy policy = polls.getPolicy(folderId);
    List<StoredCheckpoint> all = checkpoints.listCheckpoints(folderId);
    return !checkpoints.isBelowBase(parsed)
        && (isBase
            || !(CheckpointOverflow.isSurplus(all, parsed)
                || all.stream()
                    .anyMatch(stored -> policy.replacesCheckpoint(stored.parsed(), parsed))));
  }
}
