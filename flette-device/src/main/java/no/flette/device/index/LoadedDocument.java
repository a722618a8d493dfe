package no.flette.device.index;

import org.jspecify.annotations.Nullable;

/**
 * A document that another process has read, and may still have in memory.
 *
 * @param pinned the row of the version that was read, if an install may have replaced it since
 */
public record LoadedDocument(String path, long readMillis, @Nullable LocalFile pinned) {
  public LoadedDocument withPinned(@Nullable LocalFile newPinned) {
    return new LoadedDocument(path, readMillis, newPinned);
  }
}
