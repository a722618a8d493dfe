package no.flette.platform.fs;

import java.io.IOException;
import java.util.Collection;

/** Implements {@link FileSystem#sync} on Linux. See journal/sync-method.md. */
final class LinuxSync {
  /** A save stays below this, so it never waits for the dirty data of other files. */
  private static final int MAX_FSYNC_PATHS = 64;

  private static final int SYNC_FILE_RANGE_WRITE = 2;

  private LinuxSync() {}

  static void syncPaths(LinuxRoot root, Collection<String> paths) throws IOException {

    if (paths.size() > MAX_FSYNC_PATHS && root.getMount().type().isNative()) {
      try (Descriptor directory = root.open("", Descriptor.LIST_FLAGS)) {
        // syncfs reports the write errors since its descriptor was opened.
        startWriteback(root, paths);
        directory.checkResult(Syscall.SYNCFS.invoke(directory.number()));
        // Ends with a device cache flush, whatever order the file system wrote in.
        directory.checkResult(Syscall.FSYNC.invoke(directory.number()));
      }
      return;
    }
    if (paths.size() > 1) {
      startWriteback(root, paths);
    }
    for (String path : paths) {
      try (Descriptor file = root.openIfPresent(path, Descriptor.READ_FLAGS)) {
        if (file != null) {
          checkSyncResult(file, Syscall.FSYNC.invoke(file.number()));
        }
      }
    }
  }

  private static void startWriteback(LinuxRoot root, Collection<String> paths) throws IOException {
    for (String path : paths) {
      try (Descriptor file = root.openIfPresent(path, Descriptor.READ_FLAGS)) {
        if (file != null) {
          Syscall.SYNC_FILE_RANGE.invoke(file.number(), 0, 0, SYNC_FILE_RANGE_WRITE);
        }
      }
    }
  }

  /** EINVAL means that the entry has nothing to sync: a FIFO, or a directory on CIFS. */
  private static void checkSyncResult(Descriptor file, long result) throws IOException {
    if (result != -Errno.EINVAL || file.stat().getType() == FileStat.Type.FILE) {
      file.checkResult(result);
    }
  }
}
