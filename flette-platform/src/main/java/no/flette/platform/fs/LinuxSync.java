package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Implements {@link FileSystem#syncPaths} on Linux. See journal/sync-method.md. */
final class LinuxSync {
  /** A save stays below this, so it never waits for the dirty data of other files. */
  private static final int MAX_FSYNC_PATHS = 64;

  /** syncfs also writes other programs' dirty data, and concurrent saves queue behind that. */
  private static final long MAX_SYNCFS_DIRTY_KIB = 128 << 10;

  /** Raises that limit by the data that a disk writes in the time of each avoided fsync. */
  private static final long DIRTY_KIB_PER_PATH = 512;

  private static final Pattern DIRTY_LINE = Pattern.compile("\\nDirty: +([0-9]+) kB");

  private LinuxSync() {}

  static void syncPaths(LinuxRoot root, Collection<String> paths) throws IOException {
    if (paths.size() > MAX_FSYNC_PATHS && root.getMount().type().isNative()) {
      syncLargeBatch(root, paths);
      return;
    }
    if (paths.size() > 1) {
      startWriteback(root, paths);
    }
    syncEachPath(root, paths);
  }

  private static void syncLargeBatch(LinuxRoot root, Collection<String> paths) throws IOException {
    boolean hasBacklog = hasDirtyBacklog(paths.size());
    if (hasBacklog) {
      // The batch's own pages then no longer count as dirty.
      startWriteback(root, paths);
      hasBacklog = hasDirtyBacklog(paths.size());
    }
    if (hasBacklog) {
      syncEachPath(root, paths);
    } else {
      syncFileSystem(root, paths);
    }
  }

  static void syncFileSystem(LinuxRoot root, Collection<String> paths) throws IOException {
    try (Descriptor directory = root.openPath("", Descriptor.LIST_FLAGS)) {
      directory.checkResult(Syscall.SYNCFS.invoke(directory.number()));
      // Ends with a device cache flush, whatever order the file system wrote in.
      directory.checkResult(Syscall.FSYNC.invoke(directory.number()));
    }
    // An earlier syncfs may have consumed the error of this batch, but each file also keeps its
    // own.
    PartialSyncException.throwIfAny(visitFiles(root, paths, Descriptor::awaitWriteback));
  }

  private static void syncEachPath(LinuxRoot root, Collection<String> paths) throws IOException {
    PartialSyncException.throwIfAny(
        visitFiles(root, paths, file -> Syscall.FSYNC.invoke(file.number())));
  }

  /** Tests the system's dirty page cache, which excludes pages already under writeback. */
  private static boolean hasDirtyBacklog(int pathCount) throws IOException {
    Matcher line = DIRTY_LINE.matcher(Files.readString(Path.of("/proc/meminfo")));
    return !line.find()
        || Long.parseLong(line.group(1)) > MAX_SYNCFS_DIRTY_KIB + pathCount * DIRTY_KIB_PER_PATH;
  }

  /** Only a hint, so the sync that follows reports the failures. */
  private static void startWriteback(LinuxRoot root, Collection<String> paths) {
    var _ = visitFiles(root, paths, file -> file.startWriteback(0, 0));
  }

  /** Makes a system call on each path that exists, and returns the failures. */
  private static Map<String, IOException> visitFiles(
      LinuxRoot root, Collection<String> paths, ToLongFunction<Descriptor> call) {
    return PartialSyncException.collectFailures(
        paths,
        path -> {
          try (Descriptor file = root.openIfPresent(path, Descriptor.READ_FLAGS)) {
            if (file != null) {
              checkSyncResult(file, call.applyAsLong(file));
            }
          }
        });
  }

  /** EINVAL and ESPIPE mean that the entry has nothing to sync: a FIFO, or a directory on CIFS. */
  private static void checkSyncResult(Descriptor file, long result) throws IOException {
    if ((result != -Errno.EINVAL && result != -Errno.ESPIPE)
        || file.getStat().getType() == FileStat.Type.FILE) {
      file.checkResult(result);
    }
  }
}
