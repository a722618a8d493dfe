package no.flette.device.index.rows;

import org.jspecify.annotations.Nullable;

/**
 * A document that another process has read or written, and may still have in memory.
 *
 * @param pinned the row of the version that was read, if an install or a move may have replaced it
 *     since
 * @param isLockAssumed whether no lock file was seen, but one may have existed during a stop
 */
public record LoadedDocument(
    String path, long readMillis, @Nullable LocalFile pinned, boolean isLockAssumed) {
  public LoadedDocument(String path, long readMillis, @Nullable LocalFile pinned) {
    this(path, readMillis, pinned, /* isLockAssumed= */ false);
  }
}
