package no.flette.device.index.rows;

import org.jspecify.annotations.Nullable;

/**
 * A journaled change of the working copy. It is durable before the change starts and is removed
 * only when the outcome is durable, so a half-applied install is never taken for a user's edit.
 *
 * @param stagedPath the new entry before the swap; unused for a removal or an implied directory
 * @param previous what the path holds now; null if nothing
 * @param next what the path will hold; null for a removal
 */
public record Intent(
    String path,
    String diskPath,
    String stagedPath,
    @Nullable LocalFile previous,
    @Nullable LocalFile next) {
  /** Returns whether this intent changes only the index, and therefore needs no journal entry. */
  public boolean isRebase() {
    return previous != null && next != null && previous.snapshot().equals(next.snapshot());
  }
}
