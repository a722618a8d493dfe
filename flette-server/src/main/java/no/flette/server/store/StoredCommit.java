package no.flette.server.store;

import no.flette.grid.format.SignedCommit;

/**
 * A durable commit.
 *
 * @param sequence its position in this server's arrival order, from 1
 */
public record StoredCommit(SignedCommit commit, long sequence) {
  public CommitKey getKey() {
    return CommitKey.of(commit);
  }
}
