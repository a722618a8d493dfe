package no.flette.server.repair;

import java.time.Duration;
import no.flette.grid.FolderId;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.server.store.Receipts;

/** The intervals that follow from a folder's retention period, in milliseconds. */
public record RetentionPolicy(long retentionMillis) {
  private static final int SLOT_COUNT = 8;
  private static final long MAX_THINNING_DELAY_MILLIS = Duration.ofHours(1).toMillis();
  private static final long MIN_ORPHAN_GRACE_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long MAX_ORPHAN_GRACE_MILLIS = Duration.ofDays(7).toMillis();

  public static RetentionPolicy of(Receipts receipts, FolderId folderId) {
    return new RetentionPolicy(receipts.getRetention(folderId).toMillis());
  }

  /**
   * Returns whether thinning drops {@code older} in favor of {@code newer}. The slots use the
   * signed times, so all servers keep the same checkpoints in any order of arrival.
   */
  public boolean replacesCheckpoint(ParsedCheckpoint newer, ParsedCheckpoint older) {
    return newer.checkpoint().isVerified()
        && getSlot(newer) == getSlot(older)
        && newer.supersedesCheckpoint(older);
  }

  /** Returns how long a device can still download a checkpoint after another has replaced it. */
  public long getThinningDelayMillis() {
    return Math.min(getSlotMillis(), MAX_THINNING_DELAY_MILLIS);
  }

  /**
   * Returns when a pack that was written at {@code writeMillis} loses its unreferenced bytes.
   * Uploads to the folder extend the grace period, so a short retention cannot defeat a long
   * upload.
   */
  public long getOrphanDeadline(long writeMillis, long lastUploadMillis) {
    long graceMillis =
        Math.clamp(retentionMillis / 4, MIN_ORPHAN_GRACE_MILLIS, MAX_ORPHAN_GRACE_MILLIS);
    return Math.min(
        writeMillis + MAX_ORPHAN_GRACE_MILLIS,
        Math.max(writeMillis, lastUploadMillis) + graceMillis);
  }

  private long getSlot(ParsedCheckpoint checkpoint) {
    return Math.floorDiv(checkpoint.checkpoint().timeMillis(), getSlotMillis());
  }

  private long getSlotMillis() {
    return Math.max(1, retentionMillis / SLOT_COUNT);
  }
}
