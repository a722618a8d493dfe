package no.flette.grid.trust;

import java.time.Duration;
import no.flette.grid.FolderId;
import no.flette.grid.proto.FolderFact;

/**
 * What every node, including a server, knows about a folder.
 *
 * @param retention the latest setting, which applies from {@code reductionTimeMillis} on
 * @param previousRetention applies before {@code reductionTimeMillis}
 */
public record FolderInfo(
    FolderId id,
    Duration retention,
    int keyEpoch,
    Duration previousRetention,
    long reductionTimeMillis) {
  static FolderInfo fromFact(FolderFact fact, int keyEpoch) {
    long timeMillis = fact.getReductionTimeMillis();
    return new FolderInfo(
        new FolderId(fact.getFolderId()),
        Duration.ofMillis(
            timeMillis == 0 ? fact.getRetentionMillis() : fact.getReducedRetentionMillis()),
        keyEpoch,
        Duration.ofMillis(fact.getRetentionMillis()),
        timeMillis);
  }

  public boolean isReductionPending(long wallMillis) {
    return wallMillis < reductionTimeMillis;
  }

  /** Returns the retention that is in effect at {@code wallMillis}. */
  public Duration getRetention(long wallMillis) {
    return isReductionPending(wallMillis) ? previousRetention : retention;
  }
}
