package no.flette.platform.fs;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.platform.fs.NativeBuffers.Region;
import org.jspecify.annotations.Nullable;

/**
 * Groups, modes and POSIX access control lists. The kernel applies inheritance only when it creates
 * an entry, so one that is renamed into place needs it done here, by the rules of acl(5).
 */
final class LinuxAccess {
  static final String ACCESS_ACL = "system.posix_acl_access";
  static final String DEFAULT_ACL = "system.posix_acl_default";
  private static final int UNCHANGED_ID = -1;
  private static final Pattern UMASK_LINE = Pattern.compile("\\nUmask:\\s+([0-7]+)");

  private static volatile int cachedUmask = -1;

  private LinuxAccess() {}

  static void setPermissions(Descriptor entry, Permissions permissions) throws IOException {
    int mode = entry.getStat().mode();
    int expectedMode = PosixModes.applyPermissions(mode, permissions, getUmask());
    if (expectedMode != mode) {
      setMode(entry, expectedMode);
    }
  }

  static void setOwnerWritable(Descriptor file, boolean isWritable) throws IOException {
    setMode(file, PosixModes.applyOwnerWritable(file.getStat().mode(), isWritable));
  }

  /** Implements {@link FileSystem#inheritAccess}. */
  static void inheritAccess(LinuxRoot root, String source, String target, Permissions permissions)
      throws IOException {
    try (Descriptor entry = root.openIfPresent(source, Descriptor.READ_FLAGS);
        Descriptor parent = root.openParent(target)) {
      if (entry == null) {
        // A symbolic link has no access rights, and the rename reports a missing entry.
        return;
      }
      Statx staged = entry.getStat();
      Statx old = parent.statChild(PathKeys.getName(target));
      int inheritedMode =
          old != null && PosixModes.inheritsFromFile(staged.mode(), old.mode(), permissions)
              ? inheritFromFile(entry, staged, old, root.resolvePath(target))
              : inheritFromDirectory(entry, staged, parent);
      int mode = PosixModes.applyPermissions(inheritedMode, permissions, 077);
      if (mode != entry.getStat().mode()) {
        setMode(entry, mode);
      }
      if (!PosixModes.getPermissions(mode).equals(PosixModes.getPermissions(staged.mode()))) {
        entry.checkResult(Syscall.FSYNC.invoke(entry.number()));
      }
    }
  }

  static boolean hasInheritableAccess(Descriptor directory) throws IOException {
    return (directory.getStat().mode() & PosixModes.SET_GROUP_ID) != 0
        || readAcl(directory.path(), DEFAULT_ACL) != null;
  }

  /** Implements {@link FileSystem#hasRestrictedAccess}. */
  static boolean hasRestrictedAccess(LinuxRoot root, String path) throws IOException {
    try (Descriptor parent = root.openParent(path)) {
      Statx entry = parent.statChild(PathKeys.getName(path));
      if (entry == null) {
        return false;
      }
      Statx directory = parent.getStat();
      boolean hasDefaultGroup = entry.groupId() == directory.groupId();
      byte[] acl = readAcl(root.resolvePath(path), ACCESS_ACL);
      byte[] defaultAcl = readAcl(parent.path(), DEFAULT_ACL);
      if (acl == null && defaultAcl == null) {
        return PosixModes.isRestricted(entry.mode(), getUmask(), hasDefaultGroup);
      }
      return !hasDefaultGroup
          || acl == null
          || defaultAcl == null
          || !Arrays.equals(clearExecuteBits(acl), clearExecuteBits(defaultAcl));
    }
  }

  /** Implements {@link FileSystem#hasEqualAccess}. */
  static boolean hasEqualAccess(LinuxRoot root, String firstPath, String secondPath)
      throws IOException {
    Statx first = root.statEntry(firstPath);
    Statx second = root.statEntry(secondPath);
    return first != null
        && second != null
        && first.groupId() == second.groupId()
        && PosixModes.haveEqualSharedRights(first.mode(), second.mode())
        && Arrays.equals(
            readAcl(root.resolvePath(firstPath), ACCESS_ACL),
            readAcl(root.resolvePath(secondPath), ACCESS_ACL));
  }

  /** A list has a header of 4 bytes and entries of 8, whose third byte has the permissions. */
  private static byte[] clearExecuteBits(byte[] acl) {
    for (int offset = 6; offset < acl.length; offset += 8) {
      acl[offset] &= ~1;
    }
    return acl;
  }

  /** Ignores failures: FAT and CIFS have no modes, and only its owner may change a directory. */
  static void makePrivate(Descriptor directory) throws IOException {
    Syscall.FCHMOD.invoke(directory.number(), 0700);
    removeAcl(directory, DEFAULT_ACL);
  }

  private static void removeAcl(Descriptor entry, String name) throws IOException {
    Syscall.FREMOVEXATTR.invoke(
        entry.number(), NativeBuffers.getForThread().secondPath.putString(name));
  }

  /** Returns null if the entry at the absolute {@code path} has no such list. */
  static byte @Nullable [] readAcl(String path, String name) throws IOException {
    NativeBuffers buffers = NativeBuffers.getForThread();
    long pathAddress = buffers.firstPath.putString(path);
    long nameAddress = buffers.secondPath.putString(name);
    // The kernel allocates and clears a buffer of the given size, so ask for the size first.
    long size = Syscall.LGETXATTR.invoke(pathAddress, nameAddress, 0, 0);
    if (size == -Errno.ENODATA || size == -Errno.EOPNOTSUPP) {
      return null;
    }
    Region data = buffers.getData();
    long result =
        Syscall.LGETXATTR.invoke(
            pathAddress, nameAddress, data.address(), Errno.checkResult(size, path));
    byte[] acl = new byte[(int) Errno.checkResult(result, path)];
    data.bytes().get(0, acl);
    return acl;
  }

  static void writeAcl(Descriptor entry, String name, byte[] acl) throws IOException {
    NativeBuffers buffers = NativeBuffers.getForThread();
    Region data = buffers.getData();
    data.bytes().put(0, acl);
    entry.checkResult(
        Syscall.FSETXATTR.invoke(
            entry.number(), buffers.secondPath.putString(name), data.address(), acl.length));
  }

  /** Copies the group, the lists and, with the privilege to, the owner. Returns the mode. */
  private static int inheritFromFile(Descriptor entry, Statx staged, Statx old, String oldPath)
      throws IOException {
    for (String name :
        old.getType() == FileStat.Type.DIRECTORY
            ? List.of(ACCESS_ACL, DEFAULT_ACL)
            : List.of(ACCESS_ACL)) {
      byte[] acl = readAcl(oldPath, name);
      if (acl != null) {
        writeAcl(entry, name, acl);
      } else if (old.getType() == FileStat.Type.DIRECTORY) {
        // An existing directory can have a list of its own.
        removeAcl(entry, name);
      }
    }
    if (old.userId() != staged.userId()) {
      Syscall.FCHOWN.invoke(entry.number(), old.userId(), UNCHANGED_ID);
    }
    return inheritGroup(entry, staged, old.groupId(), PosixModes.getInheritedMode(old.mode()));
  }

  /** Applies the default list and the setgid group of {@code parent}. Returns the mode. */
  private static int inheritFromDirectory(Descriptor entry, Statx staged, Descriptor parent)
      throws IOException {
    boolean isDirectory = staged.getType() == FileStat.Type.DIRECTORY;
    int mode = staged.mode();
    byte[] acl = readAcl(parent.path(), DEFAULT_ACL);
    if (acl != null) {
      writeAcl(entry, ACCESS_ACL, acl);
      mode = entry.getStat().mode();
      if (isDirectory) {
        writeAcl(entry, DEFAULT_ACL, acl);
      } else {
        mode &= ~0111;
      }
    }
    Statx parentStat = parent.getStat();
    return (parentStat.mode() & PosixModes.SET_GROUP_ID) == 0
        ? mode
        : inheritGroup(
            entry,
            staged,
            parentStat.groupId(),
            isDirectory ? mode | PosixModes.SET_GROUP_ID : mode);
  }

  /**
   * Only a member can assign a group. Its rights must not go to the process's own group instead.
   */
  private static int inheritGroup(Descriptor entry, Statx staged, int groupId, int mode) {
    return groupId == staged.groupId()
            || Syscall.FCHOWN.invoke(entry.number(), UNCHANGED_ID, groupId) == 0
        ? mode
        : PosixModes.restrictGroup(mode);
  }

  private static void setMode(Descriptor entry, int mode) throws IOException {
    entry.checkResult(Syscall.FCHMOD.invoke(entry.number(), mode & 07777));
  }

  /** The system call cannot read the umask without changing it. */
  private static int getUmask() throws IOException {
    if (cachedUmask < 0) {
      Matcher line =
          UMASK_LINE.matcher(
              Files.readString(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1));
      cachedUmask = line.find() ? Integer.parseInt(line.group(1), 8) : 077;
    }
    return cachedUmask;
  }
}
