package no.flette.platform.fs;

import no.flette.core.Permissions;

/**
 * The metadata of a directory entry, without following a symbolic link.
 *
 * @param changeNanos the status change time (ctime), which a rename also updates
 * @param inode stable across renames; 0 where the platform has none
 * @param isMountPoint whether the entry is on another file system than the root
 */
public record FileStat(
    Type type,
    long size,
    long modifiedNanos,
    long changeNanos,
    long inode,
    Permissions permissions,
    boolean isMountPoint) {
  public FileStat(
      Type type,
      long size,
      long modifiedNanos,
      long changeNanos,
      long inode,
      boolean isExecutable,
      boolean isMountPoint) {
    this(
        type,
        size,
        modifiedNanos,
        changeNanos,
        inode,
        Permissions.of(isExecutable, false, false),
        isMountPoint);
  }

  /** The type of a directory entry. */
  public enum Type {
    FILE,
    DIRECTORY,
    SYMLINK,
    OTHER
  }
}
