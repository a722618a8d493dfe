package no.flette.platform.fs;

import static no.flette.platform.fs.TemporaryWriteAccess.OWNER_WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.core.PathKeys;

/** {@link TemporaryWriteAccess} through descriptors. */
final class LinuxWriteAccess {
  private LinuxWriteAccess() {}

  static void runChange(LinuxRoot root, List<String> paths, TemporaryWriteAccess.Change change)
      throws IOException {
    TemporaryWriteAccess.runChange(
        paths,
        (path, restorations) -> {
          allowWrites(root, PathKeys.getParent(path), restorations);
          Statx entry = root.statEntry(path);
          if (entry != null && entry.getType() == FileStat.Type.DIRECTORY) {
            allowWrites(root, path, restorations);
          }
        },
        change);
  }

  /** Only the owner of a directory can change its mode, so another user's stays as it is. */
  private static void allowWrites(LinuxRoot root, String path, List<Closeable> restorations)
      throws IOException {
    Statx stat;
    try (Descriptor directory = root.openPath(path, Descriptor.LOOKUP_FLAGS)) {
      stat = directory.getStat();
    }
    int mode = stat.mode() & 07777;
    if ((mode & OWNER_WRITE) != 0) {
      return;
    }
    // Any chmod by a user outside the group clears the bit, and only a member can set it again.
    if ((mode & PosixModes.SET_GROUP_ID) != 0 && !isGroupMember(stat.groupId())) {
      throw new AccessDeniedException(
          root.resolvePath(path),
          null,
          "the directory is read-only, and would lose its setgid bit if this user made it writable; add the user to group %d, or run chmod u+w as root"
              .formatted(stat.groupId()));
    }
    Descriptor directory = root.openPath(path, Descriptor.LIST_FLAGS);
    if (Syscall.FCHMOD.invoke(directory.number(), mode | OWNER_WRITE) != 0) {
      directory.close();
      return;
    }
    restorations.add(() -> {
      try (directory) {
        directory.checkResult(Syscall.FCHMOD.invoke(directory.number(), mode));
      }
    });
  }

  private static boolean isGroupMember(int groupId) throws IOException {
    NativeBuffers.Region groups = NativeBuffers.getForThread().getData();
    long groupCount =
        Errno.checkResult(
            Syscall.GETGROUPS.invoke(groups.bytes().capacity() / Integer.BYTES, groups.address()),
            "getgroups");
    return (int) Syscall.GETEGID.invoke(0) == groupId
        || IntStream.range(0, (int) groupCount)
            .anyMatch(index -> groups.bytes().getInt(index * Integer.BYTES) == groupId);
  }
}
