package no.flette.platform.fs;

import org.jspecify.annotations.Nullable;

/**
 * One child of a directory.
 *
 * @param stat null if the name is not valid Unicode or the metadata is unreadable
 * @param changeNanos as {@link FileStat#getLastChangeNanos}, also for an invalid name; 0 if unknown
 */
public record DirectoryEntry(String name, @Nullable FileStat stat, long changeNanos) {
  public DirectoryEntry(String name, @Nullable FileStat stat) {
    this(name, stat, stat == null ? 0 : stat.getLastChangeNanos());
  }
}
