package no.flette.server.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import no.flette.grid.FolderId;
import no.flette.grid.checkpoint.CheckpointEvidence;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.ListCheckpoints;
import no.flette.grid.proto.Request;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
import no.flette.server.feed.CheckpointLog;

/** Asks all reachable servers about a checkpoint, so that no single report decides (I11). */
public record CheckpointPolls(Scheduler scheduler, Peers peers, CheckpointLog checkpointLog) {
  /** The outcome of a poll. */
  public enum Result {
    CONFIRMED,
    /** Every available server answered, and the rule does not hold. */
    REFUTED,
    INCOMPLETE
  }

  public RetentionPolicy getPolicy(FolderId folderId) {
    return RetentionPolicy.of(checkpointLog.getReceipts(), folderId);
  }

  /** Tests {@link CheckpointEvidence#isConfirmedBase}. */
  CompletableFuture<Result> pollBase(SignedCheckpoint checkpoint) {
    return pollServers(
        checkpoint,
        evidence -> evidence.isConfirmedBase(getPolicy(checkpoint.folder()).retentionMillis()));
  }

  /** Tests that the writer has write access, or else {@link CheckpointEvidence#isReplicated}. */
  public CompletableFuture<Result> pollWriter(SignedCheckpoint checkpoint) {
    return peers.getMembership().canWrite(checkpoint.device(), checkpoint.folder())
        ? CompletableFuture.completedFuture(Result.CONFIRMED)
        : pollServers(checkpoint, CheckpointEvidence::isReplicated);
  }

  /** Completes as soon as {@code rule} holds, because further answers cannot refute it. */
  public CompletableFuture<Result> pollServers(
      SignedCheckpoint checkpoint, Predicate<CheckpointEvidence> rule) {
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(checkpoint.folder().value())
            .setListCheckpoints(ListCheckpoints.getDefaultInstance());
    Map<Integer, List<CheckpointStatus>> listings = new TreeMap<>();
    listings.put(peers.getSelfNumber(), checkpointLog.listStatuses(checkpoint.folder()));
    CompletableFuture<Result> result = new CompletableFuture<>();
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    for (int peer : peers.listReachable()) {
      answers.add(
          Futures.ignoreIoFailure(
              peers
                  .sendRequest(peer, request)
                  .thenAccept(response -> {
                    listings.put(peer, response.getCheckpoints().getEntriesList());
                    if (rule.test(
                        CheckpointEvidence.collectEvidence(checkpoint, listings.values()))) {
                      result.complete(Result.CONFIRMED);
                    }
                  })));
    }
    scheduler.observeFuture(
        Futures.awaitAll(answers),
        _ ->
            result.complete(
                listings.keySet().containsAll(peers.getAvailableServers().numbers())
                    ? Result.REFUTED
                    : Result.INCOMPLETE));
    return result;
  }
}
