package no.flette.server.store;

/** Decides how much of the reserve a write may use, so that a full server can still free space. */
public enum WritePurpose {
  /** Uses none of the reserve. */
  DATA(8),
  /** A checkpoint or its pages, without which nothing is collected. Uses up to half. */
  CHECKPOINT(4),
  /** Leaves an eighth for the index. */
  COMPACTION(1);

  private final int remainingEighths;

  WritePurpose(int remainingEighths) {
    this.remainingEighths = remainingEighths;
  }

  /** Returns the free space that must remain after the write. */
  long getMinFreeBytes(long reservedBytes) {
    return reservedBytes / 8 * remainingEighths;
  }
}
