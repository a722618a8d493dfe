package no.flette.device.index.rows;

import org.jspecify.annotations.Nullable;

/**
 * A document that another process has read or written, and may still have in memory.
 *
 * @param pinned the row of the version that was read, if an install or a move may have replaced it
 *     since
 */
public record LoadedDocument(String path, long readMillis, @Nullable LocalFile pinned) {}
