package no.flette.server.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ServerSet;
import no.flette.grid.placement.Placement;
import no.flette.grid.trust.SignedCommit;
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

  /** A step of a {@link TableSweep}. */
  CompletableFuture<byte[]> trimSegments(byte[] fromKey) {
    List<CommitKey> keys = commits.listKeys(Table.SUBSTITUTE.encodeKey(), fromKey, BATCH_COUNT);
    byte[] lastKey = keys.getLast().encodeKey(Table.SUBSTITUTE);
    List<Integer> reachable = peers.listReachable();
    List<SignedCommit> candidates =
        keys.stream()
            .map(key -> commits.getCommit(key).commit())
            .filter(commit -> isSurplus(commit, reachable))
            .toList();
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(lastKey);
    }
    return SegmentCensus.findHolders(peers, candidates)
        .thenApply(holders -> {
          for (int index = 0; index < candidates.size(); index++) {
            if (isSurplus(candidates.get(index), holders.get(index).numbers())) {
              commits.releaseSubstitute(CommitKey.of(candidates.get(index)));
            }
          }
          return lastKey;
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
