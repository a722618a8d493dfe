package no.flette.server.retention;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import no.flette.grid.FolderId;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.repair.CheckpointPolls;
import no.flette.server.repair.Peers;
import no.flette.server.repair.RetentionPolicy;
import no.flette.server.store.CheckpointIndex;
import no.flette.server.store.StoredCheckpoint;

/**
 * Advances one folder's base and thins its younger checkpoints. Both need a checkpoint of which
 * every available server has confirmed its share, so any 3 servers can always serve what is
 * dropped.
 */
final class CheckpointSelector implements BackgroundJob.Step {
  private record Replacement(StoredCheckpoint older, StoredCheckpoint newer) {}

  private final FolderId folderId;
  private final Peers peers;
  private final CheckpointPolls polls;
  private final CheckpointIndex checkpoints;
  private final CheckpointLog checkpointLog;

  CheckpointSelector(FolderId folderId, CheckpointIndex checkpoints, CheckpointPolls polls) {
    this.folderId = folderId;
    this.peers = polls.peers();
    this.polls = polls;
    this.checkpoints = checkpoints;
    this.checkpointLog = polls.checkpointLog();
  }

  @Override
  public CompletableFuture<Long> runStep() {
    RetentionPolicy policy = polls.getPolicy(folderId);
    long delayMillis =
        LongStream.concat(
                listCandidates().stream()
                    .mapToLong(candidate -> getAdoptionDelay(policy, candidate)),
                listReplacements(policy).stream()
                    .mapToLong(replacement -> getThinningDelay(policy, replacement)))
            .min()
            .orElse(BackgroundJob.IDLE);
    return delayMillis > 0
        ? BackgroundJob.continueAfter(delayMillis)
        : CheckpointReports.takeCensus(peers, checkpointLog, folderId)
            .thenCompose(this::applyCensus);
  }

  private CompletableFuture<Long> applyCensus(CheckpointReports reports) {
    RetentionPolicy policy = polls.getPolicy(folderId);
    Set<Integer> unconfirmedServers = new TreeSet<>();
    for (StoredCheckpoint candidate : listCandidates().reversed()) {
      if (getAdoptionDelay(policy, candidate) <= 0) {
        List<Integer> unconfirmed = reports.listUnconfirmedServers(candidate);
        if ((unconfirmed.isEmpty() && reports.isOlderThan(candidate, policy.retentionMillis()))
            || reports.getEvidence(candidate).isConfirmedBase(policy.retentionMillis())) {
          return checkpointLog.adoptBase(candidate).thenApply(_ -> 0L);
        }
        unconfirmedServers.addAll(unconfirmed);
      }
    }
    List<StoredCheckpoint> replaced = new ArrayList<>();
    for (Replacement replacement : listReplacements(policy)) {
      if (getThinningDelay(policy, replacement) <= 0 && !replaced.contains(replacement.older())) {
        List<Integer> unconfirmed = reports.listUnconfirmedServers(replacement.newer());
        if (unconfirmed.isEmpty()) {
          replaced.add(replacement.older());
        }
        unconfirmedServers.addAll(unconfirmed);
      }
    }
    replaced.forEach(checkpoints::dropCheckpoint);
    return replaced.isEmpty()
        ? CompletableFuture.failedFuture(
            new IOException(
                "a checkpoint of folder %s is too young on most servers, or is incomplete on servers %s"
                    .formatted(folderId, unconfirmedServers)))
        : BackgroundJob.continueAfter(0);
  }

  /** Returns the checkpoints that can become the base once they are old enough, oldest first. */
  private List<StoredCheckpoint> listCandidates() {
    List<StoredCheckpoint> covering =
        checkpoints.listCheckpoints(folderId).stream()
            .filter(StoredCheckpoint::isTrusted)
            .filter(stored -> !stored.isBase() && !checkpoints.isBelowBase(stored.parsed()))
            .filter(
                stored -> stored.parsed().vector().containsAll(checkpoints.getBaseVector(folderId)))
            .toList();
    return covering.stream()
        .filter(stored -> covering.stream().noneMatch(other -> yieldsTo(stored, other)))
        .toList();
  }

  /** Of two concurrent checkpoints all servers choose the same, so their bases form one chain. */
  private boolean yieldsTo(StoredCheckpoint stored, StoredCheckpoint other) {
    return stored.getId().word0() < other.getId().word0()
        && !stored.supersedesCheckpoint(other)
        && !other.supersedesCheckpoint(stored)
        && checkpointLog.hasPages(other);
  }

  private List<Replacement> listReplacements(RetentionPolicy policy) {
    List<StoredCheckpoint> all = checkpoints.listCheckpoints(folderId);
    return all.stream()
        .filter(older -> !older.isBase())
        .flatMap(older ->
            all.stream()
                .filter(newer -> policy.replacesCheckpoint(newer.parsed(), older.parsed()))
                .map(newer -> new Replacement(older, newer)))
        .toList();
  }

  private long getAdoptionDelay(RetentionPolicy policy, StoredCheckpoint candidate) {
    return policy.retentionMillis() - checkpointLog.getAgeMillis(candidate);
  }

  private long getThinningDelay(RetentionPolicy policy, Replacement replacement) {
    return policy.getThinningDelayMillis() - checkpointLog.getAgeMillis(replacement.newer());
  }
}
