package no.flette.platform.fs;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.PathKeys;
import no.flette.platform.Resources;

/**
 * Changes the entries of a directory that its owner has made read-only. That mode is not synced, so
 * other devices can write there, and their versions must arrive.
 */
final class LinuxWriteAccess {
  private static final int OWNER_WRITE = 0200;

  /** A change that has no effect if it is denied. */
  interface Change {
    void applyChange() throws IOException;
  }

  private LinuxWriteAccess() {}

  /**
   * If {@code change} is denied, repeats it while the parents of {@code paths} are writable, and
   * the directories among them: a move to another parent rewrites the entry "..".
   */
  static void runChange(LinuxRoot root, List<String> paths, Change change) throws IOException {
    try {
      change.applyChange();
    } catch (AccessDeniedException denied) {
      List<Closeable> restorations = new ArrayList<>();
      try (Closeable _ = () -> Resources.closeAll(restorations.reversed())) {
        for (String path : paths) {
          allowWrites(root, PathKeys.getParent(path), restorations);
          Statx entry = root.statEntry(path);
          if (entry != null && entry.getType() == FileStat.Type.DIRECTORY) {
            allowWrites(root, path, restorations);
          }
        }
        if (restorations.isEmpty()) {
          throw denied;
        }
        change.applyChange();
      }
    }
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
