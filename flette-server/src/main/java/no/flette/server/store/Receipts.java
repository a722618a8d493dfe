package no.flette.server.store;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.trust.FolderInfo;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Clock;
import no.flette.server.proto.ReceiptRow;

/**
 * When this server received the statements that take effect after a delay. The time in a statement
 * is from the administrator's clock, which may be wrong. Losing a row only restarts its delay.
 */
public final class Receipts {
  private static final long REDUCTION_DELAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long RELEASE_DELAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long REDUCTION_KIND = 0;
  private static final long RETIREMENT_KIND = 1;

  private final Index index;
  private final Clock clock;
  private final MembershipStore membership;

  public Receipts(Index index, Clock clock, MembershipStore membership) {
    this.index = index;
    this.clock = clock;
    this.membership = membership;
  }

  /** Starts the delay of each fact that has no row, and forgets those that were cancelled. */
  public void recordFacts() {
    for (FolderInfo folder : membership.getMembership().listFolders()) {
      if (folder.reductionTimeMillis() == 0) {
        deleteRow(folder.id(), REDUCTION_KIND);
      }
      if (!membership.getMembership().isRetired(folder.id())) {
        deleteRow(folder.id(), RETIREMENT_KIND);
      }
      var _ = getRetention(folder.id());
      var _ = getRetirementAgeMillis(folder.id());
      var _ = listReleasedMilestones(folder.id());
    }
  }

  /**
   * Returns the retention in effect here. A reduction applies a day after its receipt, or later.
   */
  public Duration getRetention(FolderId folderId) {
    Membership current = membership.getMembership();
    return current
        .findFolder(folderId)
        .filter(folder ->
            folder.reductionTimeMillis() != 0
                && getAgeMillis(folderId, REDUCTION_KIND, folder.reductionTimeMillis())
                    < REDUCTION_DELAY_MILLIS)
        .map(FolderInfo::previousRetention)
        .orElseGet(() -> current.getRetention(folderId, clock.getWallMillis()));
  }

  /** Returns the time since this server received the folder's retirement; 0 if it is in use. */
  public long getRetirementAgeMillis(FolderId folderId) {
    long timeMillis = membership.getMembership().getRetirementMillis(folderId);
    return timeMillis == 0 ? 0 : getAgeMillis(folderId, RETIREMENT_KIND, timeMillis);
  }

  /** Returns the milestones whose release this server has known for a day. */
  public List<Hash> listReleasedMilestones(FolderId folderId) {
    // The first word of a milestone's ID is the kind of its row.
    return membership.getMembership().getMilestoneReleases(folderId).entrySet().stream()
        .filter(release ->
            getAgeMillis(folderId, release.getKey().word0(), release.getValue())
                >= RELEASE_DELAY_MILLIS)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void deleteRow(FolderId folderId, long kind) {
    byte[] key = Table.RECEIPT.encodeKey(folderId.value(), kind);
    if (index.containsKey(key)) {
      index.deleteKey(key);
      index.commitWrites();
    }
  }

  private long getAgeMillis(FolderId folderId, long kind, long factTimeMillis) {
    byte[] key = Table.RECEIPT.encodeKey(folderId.value(), kind);
    ReceiptRow row = index.getMessage(key, ReceiptRow.parser());
    if (row != null && row.getFactTimeMillis() == factTimeMillis) {
      return Math.max(0, clock.getWallMillis() - row.getReceiptMillis());
    }
    index.putMessage(
        key,
        ReceiptRow.newBuilder()
            .setFactTimeMillis(factTimeMillis)
            .setReceiptMillis(clock.getWallMillis())
            .build());
    index.commitWrites();
    return 0;
  }
}
