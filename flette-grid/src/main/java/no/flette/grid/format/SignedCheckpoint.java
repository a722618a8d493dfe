package no.flette.grid.format;

import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.proto.Signed;

/**
 * A well-formed checkpoint or milestone. Only {@code Checkpoints.verify} shows that its signature
 * is valid.
 *
 * @param id the digest that the signature covers
 * @param holders a hint: the first servers that had shares of the pages
 * @param isVerified whether the device checked the stored pages against the predecessor and the
 *     log; for a milestone, whether 10 servers had pinned each part of its draft
 * @param keepMillis how long servers keep a milestone; 0 for a checkpoint
 */
public record SignedCheckpoint(
    Signed signed,
    Hash id,
    FolderId folder,
    String device,
    long timeMillis,
    Hash headerHash,
    long entryCount,
    ServerSet holders,
    boolean isVerified,
    long keepMillis) {

  /** A milestone is stored like a checkpoint, and must never be merged or become a base. */
  public boolean isMilestone() {
    return keepMillis > 0;
  }

  public long getExpiryMillis() {
    return timeMillis + keepMillis;
  }
}
