package no.flette.grid.format;

import no.flette.grid.proto.FeedBatch;

/** The size limits of a {@link FeedBatch}, and the credit that it uses. */
public final class FeedBatches {
  public static final int MAX_ANNOUNCEMENT_COUNT = 256;
  public static final int TARGET_BYTES = 256 << 10;

  /** One credit pays for one full batch, or for up to this many small ones. */
  public static final int UNITS_PER_CREDIT = 16;

  private FeedBatches() {}

  /** Returns the units that {@code batch} uses, from 1 to {@link #UNITS_PER_CREDIT}. */
  public static int computeCreditUnits(FeedBatch batch) {
    return Math.clamp(
        Math.max(
            Math.ceilDiv(batch.getAnnouncementsCount(), MAX_ANNOUNCEMENT_COUNT / UNITS_PER_CREDIT),
            Math.ceilDiv(batch.getSerializedSize(), TARGET_BYTES / UNITS_PER_CREDIT)),
        1,
        UNITS_PER_CREDIT);
  }
}
