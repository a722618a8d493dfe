package no.flette.platform.fs;

import no.flette.core.Permissions;

/** Conversions between {@code st_mode} and {@link Permissions}. Pure. */
final class PosixModes {
  static final int SET_GROUP_ID = 02000;

  private PosixModes() {}

  static FileStat.Type getType(int mode) {
    return switch (mode & 0170000) {
      case 0100000 -> FileStat.Type.FILE;
      case 0040000 -> FileStat.Type.DIRECTORY;
      case 0120000 -> FileStat.Type.SYMLINK;
      default -> FileStat.Type.OTHER;
    };
  }

  static Permissions getPermissions(int mode) {
    boolean isOwnerOnly = (mode & 077) == 0;
    return switch (getType(mode)) {
      case FILE -> Permissions.of((mode & 0100) != 0, isOwnerOnly, (mode & 0200) == 0);
      case DIRECTORY -> Permissions.of(false, isOwnerOnly, false);
      case SYMLINK, OTHER -> Permissions.DEFAULT;
    };
  }

  /** Returns {@code mode} with the smallest change that gives it {@code permissions}. */
  static int applyPermissions(int mode, Permissions permissions, int umask) {
    Permissions current = getPermissions(mode);
    int result = mode;
    if (current.isExecutable() != permissions.isExecutable()) {
      // Whoever may read an executable may run it.
      result = permissions.isExecutable() ? result | 0100 | ((result & 0444) >> 2) : result & ~0111;
    }
    if (current.isReadOnly() != permissions.isReadOnly()) {
      result =
          permissions.isReadOnly()
              ? result & ~0222
              : result | 0200 | (((result & 044) >> 1) & ~umask);
    }
    if (current.isOwnerOnly() != permissions.isOwnerOnly()) {
      int ownerBits = result & 0700;
      result =
          permissions.isOwnerOnly()
              ? result & ~077
              : result | (((ownerBits >> 3) | (ownerBits >> 6)) & ~umask);
    }
    return result;
  }

  static int applyOwnerWritable(int mode, boolean isWritable) {
    return isWritable ? mode | 0200 : mode & ~0200;
  }

  /**
   * Returns whether a new entry takes its access rights from the old one. An owner-only entry has
   * none for other users to pass on.
   */
  static boolean inheritsFromFile(int newMode, int oldMode, Permissions permissions) {
    return getType(newMode) == getType(oldMode)
        && (permissions.isOwnerOnly() || !getPermissions(oldMode).isOwnerOnly());
  }

  /**
   * Returns the mode that an entry passes to its successor. Setuid and setgid must not pass to file
   * content from another machine. {@link TemporaryWriteAccess} fills a read-only directory.
   */
  static int getInheritedMode(int mode) {
    return getType(mode) == FileStat.Type.DIRECTORY ? mode | 0500 : mode & ~07000;
  }

  /** Leaves the group the rights of other users, for an entry that did not get its proper group. */
  static int restrictGroup(int mode) {
    return mode & (~070 | ((mode & 07) << 3));
  }

  /**
   * Returns whether {@code mode} denies someone the read or write access that {@code umask} grants.
   */
  static boolean isRestricted(int mode, int umask, boolean hasDefaultGroup) {
    int ownerBits = mode & 0600;
    int defaultBits = ((ownerBits >> 3) | (ownerBits >> 6)) & ~umask;
    return (defaultBits & ~(hasDefaultGroup ? mode : restrictGroup(mode))) != 0;
  }

  /** Compares the rights of the group and of others. */
  static boolean haveEqualSharedRights(int firstMode, int secondMode) {
    return ((firstMode ^ secondMode) & 077) == 0;
  }
}
