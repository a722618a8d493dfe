package no.flette.grid.checkpoint;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.proto.CheckpointStatus;

/**
 * What distinct servers report about one checkpoint. No single server's error satisfies a rule here
 * (I11), and the 3 servers that remain of any 10 can satisfy each.
 */
public record CheckpointEvidence(List<CheckpointStatus> statuses) {
  private static final int MIN_SERVER_COUNT = ReedSolomon.FRAGMENT_COUNT;

  /** Takes at most one status of {@code checkpoint} from each server's listing. */
  public static CheckpointEvidence collectEvidence(
      SignedCheckpoint checkpoint, Collection<List<CheckpointStatus>> listings) {
    ByteString payload = checkpoint.signed().getPayload();
    return new CheckpointEvidence(
        listings.stream()
            .flatMap(listing ->
                listing.stream()
                    .filter(status -> status.getCheckpoint().getPayload().equals(payload))
                    .limit(1))
            .toList());
  }

  /**
   * Returns whether two servers have made the checkpoint a base, or one has and two others have
   * held it for {@code retentionMillis}.
   */
  public boolean isConfirmedBase(long retentionMillis) {
    return isBaseOfTwoServers()
        || (countServers(CheckpointStatus::getIsBase) == 1
            && countServers(status ->
                status.getIsBase() || (status.getHasPages() && isExpired(status, retentionMillis)))
                >= MIN_SERVER_COUNT);
  }

  /** Returns whether the age has reached both {@code retentionMillis} and the server's own. */
  public static boolean isExpired(CheckpointStatus status, long retentionMillis) {
    return status.getAgeMillis() >= Math.max(retentionMillis, status.getRetentionMillis());
  }

  /** Until this holds, no server truncates its log. */
  public boolean isBaseOfTwoServers() {
    return countServers(CheckpointStatus::getIsBase) >= 2;
  }

  /**
   * Returns whether 3 servers have the checkpoint. A former writer's checkpoint needs this, because
   * a server that missed the revocation may have accepted it afterwards.
   */
  public boolean isReplicated() {
    return statuses.size() >= MIN_SERVER_COUNT;
  }

  public boolean isReadable() {
    return countServers(CheckpointStatus::getHasPages) >= MIN_SERVER_COUNT;
  }

  public long countServers(Predicate<CheckpointStatus> predicate) {
    return statuses.stream().filter(predicate).count();
  }
}
