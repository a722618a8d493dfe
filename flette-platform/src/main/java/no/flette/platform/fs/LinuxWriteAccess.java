package no.flette.platform.fs;

import static no.flette.platform.fs.TemporaryWriteAccess.OWNER_WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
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
    int mode;
    try (Descriptor directory = root.openPath(path, Descriptor.LOOKUP_FLAGS)) {
      mode = directory.getStat().mode() & 07777;
    }
    if ((mode & OWNER_WRITE) != 0) {
      return;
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
}
