package no.flette.device.index.rows;

import org.jspecify.annotations.Nullable;

/**
 * An unread version whose file has vanished, perhaps in a save of its predecessor.
 *
 * @param file its last row; null until its delete is captured
 * @param isReplaced whether a save has followed, so that the version must be published again
 */
public record DeletedVersion(String path, @Nullable LocalFile file, boolean isReplaced) {}
