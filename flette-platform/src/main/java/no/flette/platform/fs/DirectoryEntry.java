package no.flette.platform.fs;

import org.jspecify.annotations.Nullable;

/**
 * One child of a directory.
 *
 * @param stat null if the name is not valid Unicode or the metadata is unreadable
 */
public record DirectoryEntry(String name, @Nullable FileStat stat) {}
