package no.flette.server.store;

import java.util.List;
import no.flette.core.PackRange;
import no.flette.grid.format.PackRanges;

/** Decides how much of the reserve a write may use, so that a full server can still free space. */
public enum WritePurpose {
  /** Uses none of the reserve. */
  DATA(8),
  /** Commits, aborts or repairs what the server has accepted. Uses up to an eighth. */
  COMPLETION(7),
  /** Commits from a peer, without which a server cannot recover. Uses up to three eighths. */
  COMMIT_COPY(5),
  /** Deletes and checkpoints, without which nothing is collected. Uses up to half. */
  RECLAMATION(4),
  /**
   * Checkpoints that other servers have accepted, without which it cannot serve after truncation.
   */
  CHECKPOINT_COPY(3),
  /** Leaves an eighth for the index. */
  COMPACTION(1);

  private final int remainingEighths;

  WritePurpose(int remainingEighths) {
    this.remainingEighths = remainingEighths;
  }

  /** Returns this purpose, or {@link #RECLAMATION} if all of {@code ranges} are for that. */
  public WritePurpose raiseFor(List<PackRange> ranges) {
    return PackRanges.isForReclamation(ranges) ? RECLAMATION : this;
  }

  /**
   * The same for a segment. Pinning stored content takes no space, so a segment of renames and
   * deletes may also reference other packs.
   */
  public WritePurpose raiseForSegment(List<PackRange> references) {
    return references.stream().anyMatch(range -> range.packId().isForReclamation())
        ? RECLAMATION
        : this;
  }

  /** Returns the free space that must remain after the write. */
  long getMinFreeBytes(long reservedBytes) {
    return reservedBytes / 8 * remainingEighths;
  }
}
