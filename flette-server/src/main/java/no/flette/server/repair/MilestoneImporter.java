package no.flette.server.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.milestone.MilestoneReports;
import no.flette.grid.proto.ListMilestones;
import no.flette.grid.proto.MilestoneStatus;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.trust.Checkpoints;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Clock;
import no.flette.platform.Futures;
import no.flette.server.feed.MilestoneLog;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.ShareStore;

/** Copies milestones from peers; their pages follow through the repair queue. */
final class MilestoneImporter {
  private final Clock clock;
  private final Peers peers;
  private final ShareStore store;
  private final MilestoneLog log;
  private final Map<Integer, Long> importedDigestsByPeer = new HashMap<>();

  // All peers report a new milestone at about the same time, and one transfer is enough.
  private final Map<Hash, CompletableFuture<Void>> transfers = new HashMap<>();

  MilestoneImporter(Clock clock, Peers peers, ShareStore store, MilestoneLog log) {
    this.clock = clock;
    this.peers = peers;
    this.store = store;
    this.log = log;
  }

  /**
   * Completes when each milestone that {@code peer} had at {@code digest}, unless it has ended, is
   * durable here.
   */
  CompletableFuture<Void> importMilestones(int peer, long digest) {
    if (digest == importedDigestsByPeer.getOrDefault(peer, 0L)
        || digest == store.getCheckpoints().getMilestones().getDigest()) {
      return completedFuture(null);
    }
    return peers
        .sendRequest(
            peer,
            Request.newBuilder()
                .setListMilestones(ListMilestones.newBuilder().setIsForAllFolders(true)))
        .thenCompose(response -> {
          Iterator<MilestoneStatus> statuses = response.getMilestones().getEntriesList().iterator();
          return AsyncLoop.repeatStep(
              store.getScheduler(), () -> Futures.startOperation(() -> importNext(peer, statuses)));
        })
        .thenRun(() -> importedDigestsByPeer.put(peer, digest));
  }

  /** Returns false at the end of {@code statuses}. */
  private CompletableFuture<Boolean> importNext(int peer, Iterator<MilestoneStatus> statuses)
      throws IOException {
    while (statuses.hasNext()) {
      SignedCheckpoint milestone = Checkpoints.parseCheckpoint(statuses.next().getMilestone());
      if (!isStored(milestone)) {
        return importMilestone(peer, milestone).thenApply(_ -> true);
      }
    }
    return completedFuture(false);
  }

  private boolean isStored(SignedCheckpoint milestone) {
    CheckpointIndex checkpoints = store.getCheckpoints();
    return checkpoints.findCheckpoint(milestone.folder(), milestone.id()) != null
        || checkpoints.getMilestones().findSuccessor(milestone).isPresent();
  }

  private CompletableFuture<Void> importMilestone(int peer, SignedCheckpoint milestone) {
    if (isStored(milestone)) {
      return completedFuture(null);
    }
    CompletableFuture<Void> transferEnd = new CompletableFuture<>();
    CompletableFuture<Void> running = transfers.putIfAbsent(milestone.id(), transferEnd);
    if (running != null) {
      return running.thenCompose(_ -> importMilestone(peer, milestone));
    }
    return checkEnd(milestone)
        .thenCompose(hasEnded ->
            hasEnded
                ? CompletableFuture.<Void>completedFuture(null)
                : fetchMilestone(peer, milestone))
        .whenComplete((_, _) -> {
          transfers.remove(milestone.id());
          transferEnd.complete(null);
        });
  }

  /**
   * Returns whether this server would drop {@code milestone}, which could then circulate for ever.
   */
  private CompletableFuture<Boolean> checkEnd(SignedCheckpoint milestone) {
    if (clock.getWallMillis() < milestone.getExpiryMillis()
        && !peers
            .getMembership()
            .getMilestoneReleases(milestone.folder())
            .containsKey(milestone.id())) {
      return completedFuture(false);
    }
    return new MilestoneCensus(peers, log)
        .collectReports(milestone.folder())
        .thenApply(reports ->
            reports.isExpired(milestone, peers.getMembership())
                || reports.isReleased(milestone, peers.getMembership()))
        .exceptionally(error -> {
          var _ = Futures.requireIoException(error);
          return false;
        });
  }

  private CompletableFuture<Void> fetchMilestone(int peer, SignedCheckpoint milestone) {
    return peers
        .sendRequest(peer, MilestoneReports.createHeaderRequest(milestone))
        .thenApply(Response::getCheckpointHeader)
        .thenCompose(header ->
            Futures.startOperation(() -> {
              Checkpoints.verifyMilestone(milestone, peers.getMembership());
              var _ = ParsedCheckpoint.parseCheckpoint(milestone, header);
              // Servers are replaced within a keep duration, so a copy must not restart it.
              return log.admitMilestone(milestone, header, milestone.timeMillis());
            }));
  }
}
