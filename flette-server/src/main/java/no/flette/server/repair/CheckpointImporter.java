package no.flette.server.repair;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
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
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.StoredCheckpoint;

/**
 * Copies checkpoints from peers; their pages follow through the repair queue. A peer's base becomes
 * a base here too, since the peer has the evidence and may have dropped the commits.
 */
final class CheckpointImporter {
  private static final long MAX_AGE_MILLIS = Duration.ofDays(100_000).toMillis();

  private final Peers peers;
  private final CheckpointIndex checkpoints;
  private final CheckpointLog checkpointLog;
  // All peers report a new checkpoint at about the same time, and one transfer is enough.
  private final Map<Hash, CompletableFuture<Void>> transfers = new LinkedHashMap<>();

  CheckpointImporter(Peers peers, CheckpointIndex checkpoints, CheckpointLog checkpointLog) {
    this.peers = peers;
    this.checkpoints = checkpoints;
    this.checkpointLog = checkpointLog;
  }

  /** Completes when each checkpoint of {@code peer}, or one that supersedes it, is durable here. */
  CompletableFuture<Void> importCheckpoints(int peer) {
    return peers
        .sendRequest(
            peer,
            Request.newBuilder()
                .setListCheckpoints(ListCheckpoints.newBuilder().setIsForAllFolders(true)))
        .thenCompose(response -> {
          CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
          for (CheckpointStatus status : response.getCheckpoints().getEntriesList()) {
            result = result.thenCompose(_ -> importCheckpoint(peer, status));
          }
          return result;
        });
  }

  private CompletableFuture<Void> importCheckpoint(int peer, CheckpointStatus status) {
    SignedCheckpoint checkpoint;
    try {
      checkpoint = Checkpoints.parseCheckpoint(status.getCheckpoint());
    } catch (FormatException failure) {
      return CompletableFuture.failedFuture(failure);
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
            : checkpointLog.adoptBase(stored))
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
            long ageMillis =
                checkRange(
                    "checkpoint age in milliseconds", status.getAgeMillis(), 0, MAX_AGE_MILLIS);
            return isNeeded(
                    ParsedCheckpoint.parseCheckpoint(checkpoint, header), status.getIsBase())
                ? checkpointLog.admitCheckpoint(checkpoint, header, ageMillis, status.getIsBase())
                : CompletableFuture.completedFuture(null);
          } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
          }
        });
  }

  /** A checkpoint that this server would drop is not copied, or it could circulate for ever. */
  private boolean isNeeded(ParsedCheckpoint parsed, boolean isBase) {
    FolderId folderId = parsed.checkpoint().folder();
    RetentionPolicy policy = RetentionPolicy.of(peers.getMembership(), folderId);
    return !checkpoints.isBelowBase(parsed)
        && (isBase
            || checkpoints.listCheckpoints(folderId).stream()
                .noneMatch(stored -> policy.replacesCheckpoint(stored.parsed(), parsed)));
  }
}
