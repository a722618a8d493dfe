package no.flette.platform.fs;

import no.flette.core.Permissions;

/**
 * The metadata of a directory entry, without following a symbolic link.
 *
 * @param changeNanos the status change time (ctime), which a rename also updates
 * @param inode stable across renames; 0 where the platform has none
 * @param isMountPoint whether the entry is on another file system than the root
 * @param linkCount the number of names of a regular file; otherwise 1
 * @param generation tells apart the entries that had one inode number in turn; 0 if unknown
 */
public record FileStat(
    Type type,
    long size,
    long modifiedNanos,
    long changeNanos,
    long inode,
    Permissions permissions,
    boolean isMountPoint,
    int linkCount,
    int generation) {
  /** A prime that leaves a generation 3 bytes in the index. */
  private static final int GENERATION_COUNT = 2_097_143;

  public FileStat {
    linkCount = type == Type.FILE ? linkCount : 1;
  }

  public FileStat(
      Type type,
      long size,
      long modifiedNanos,
      long changeNanos,
      long inode,
      Permissions permissions,
      boolean isMountPoint) {
    this(type, size, modifiedNanos, changeNanos, inode, permissions, isMountPoint, 1, 0);
  }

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

  /** Returns the change time, or the modification time where the file system has none. */
  public long getLastChangeNanos() {
    return changeNanos != 0 ? changeNanos : modifiedNanos;
  }

  /** A birth time in whole seconds gives none, because two files can have it in turn. */
  public static int computeGeneration(long birthNanos) {
    return birthNanos % 1_000_000_000 == 0 ? 0 : 1 + Math.floorMod(birthNanos, GENERATION_COUNT);
  }

  public FileStat withGeneration(int newGeneration) {
    return new FileStat(
        type,
        size,
        modifiedNanos,
        changeNanos,
        inode,
        permissions,
        isMountPoint,
        linkCount,
        newGeneration);
  }

  public FileStat withPermissions(Permissions newPermissions) {
    return new FileStat(
        type,
        size,
        modifiedNanos,
        changeNanos,
        inode,
        newPermissions,
        isMountPoint,
        linkCount,
        generation);
  }

  public FileStat withoutLinks() {
    return linkCount == 1
        ? this
        : new FileStat(
            type,
            size,
            modifiedNanos,
            changeNanos,
            inode,
            permissions,
            isMountPoint,
            1,
            generation);
  }

  /** The type of a directory entry. */
  public enum Type {
    FILE,
    DIRECTORY,
    SYMLINK,
    OTHER
  }
}
