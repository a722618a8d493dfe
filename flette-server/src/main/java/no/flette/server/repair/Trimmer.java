package no.flette.server.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ServerSet;
import no.flette.grid.placement.Placement;
import no.flette.grid.trust.SignedCommit;
import no.flette.server.repair.TableSweep.Progress;
import no.flette.server.store.CommitIndex;
import no.flette.server.store.CommitKey;
import no.flette.server.store.Table;

/**
 * Releases the segments that this server holds as a surplus substitute. Only confirmations from
 * servers that precede it in the segment's order count, so two servers never release a segment on
 * the strength of each other's copy.
 */
final class Trimmer {
  private static final int BATCH_COUNT = 64;

  private final Peers peers;
  private final CommitIndex commits;

  Trimmer(Peers peers, CommitIndex commits) {
    this.peers = peers;
    this.commits = commits;
  }

  /** Returns whether this server's copy is surplus if every reachable peer confirms its own. */
  boolean isCandidate(SignedCommit commit) {
    return !commit.holders().numbers().contains(peers.getSelfNumber())
        && commits.isPinned(commit)
        && isSurplus(commit, peers.listReachable());
  }

  /** A step of a {@link TableSweep}. */
  CompletableFuture<Progress> trimSegments(byte[] fromKey) {
    List<CommitKey> keys = commits.listKeys(Table.SUBSTITUTE.encodeKey(), fromKey, BATCH_COUNT);
    byte[] lastKey = keys.getLast().encodeKey(Table.SUBSTITUTE);

    List<SignedCommit> candidates =
        keys.stream()
            .map(key -> commits.getCommit(key).commit())
            .filter(this::isCandidate)
            .toList();
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(new Progress(lastKey, false));
    }
    return SegmentCensus.findHolders(peers, candidates)
        .thenApply(holders -> {
          boolean hasPendingWork = false;
          for (int index = 0; index < candidates.size(); index++) {
            if (isSurplus(candidates.get(index), holders.get(index).numbers())) {
              commits.releaseSubstitute(CommitKey.of(candidates.get(index)));
            } else {
              hasPendingWork = true;
            }
          }
          return new Progress(lastKey, hasPendingWork);
        });
  }

  /** Returns whether 10 of {@code holders} are available and precede this server. */
  private boolean isSurplus(SignedCommit commit, List<Integer> holders) {
    List<Integer> servers = new ArrayList<>(holders);
    servers.retainAll(peers.getAvailableServers().numbers());
    servers.add(peers.getSelfNumber());
    return Holders.orderServers(commit.folder(), commit.holders(), new ServerSet(servers))
            .indexOf(peers.getSelfNumber())
        >= Placement.HOLDER_COUNT;
  }
}
