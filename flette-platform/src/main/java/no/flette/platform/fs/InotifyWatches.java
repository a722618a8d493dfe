package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The watches of one inotify instance. A watch follows its inode, while events need its path. */
final class InotifyWatches {
  private record Watch(int number, String path, long inode, long device) {}

  private final LinuxRoot root;
  private final Descriptor inotify;
  private final int eventMask;
  private final Map<Integer, Watch> watchesByNumber = new HashMap<>();
  private final TreeMap<String, Watch> watchesByPath = new TreeMap<>();
  private boolean isClosed;

  InotifyWatches(LinuxRoot root, Descriptor inotify, int eventMask) {
    this.root = root;
    this.inotify = inotify;
    this.eventMask = eventMask;
  }

  /** Holds the monitor throughout, so that the first event of a new watch finds its path. */
  synchronized void addWatch(String path) throws IOException {
    try (Descriptor directory = root.open(path, Descriptor.LOOKUP_FLAGS)) {
      if (isClosed) {
        throw new FileSystemException(directory.path(), null, "the watcher is closed");
      }
      Statx stat = directory.stat();
      // inotify accepts only a path. This one names the directory that was opened without links.
      long link =
          NativeBuffers.getForThread().firstPath.putString("/proc/self/fd/" + directory.number());
      long result = Syscall.INOTIFY_ADD_WATCH.invoke(inotify.number(), link, eventMask);
      if (result == -Errno.ENOSPC) {
        throw new FileSystemException(
            directory.path(), null, "watch limit reached; raise fs.inotify.max_user_watches");
      }
      int number = (int) directory.checkResult(result);
      forgetWatch(number);
      Watch replaced = watchesByPath.get(path);
      if (replaced != null) {
        removeWatch(replaced);
      }
      var watch = new Watch(number, path, stat.inode(), stat.device());
      watchesByNumber.put(number, watch);
      watchesByPath.put(path, watch);
    }
  }

  synchronized @Nullable String findPath(int number) {
    Watch watch = watchesByNumber.get(number);
    return watch == null ? null : watch.path();
  }

  /** Drops the record of a watch. */
  synchronized void forgetWatch(int number) {
    Watch watch = watchesByNumber.remove(number);
    if (watch != null) {
      watchesByPath.remove(watch.path());
    }
  }

  /**
   * Removes the watches at and below {@code path} whose directory is no longer there. Events lag,
   * so a watch may already belong to a new directory with the same path.
   */
  void removeMovedWatches(String path) {
    for (Watch watch : listWatches(path)) {
      if (!isAtRecordedPath(watch)) {
        removeWatch(watch);
      }
    }
  }

  /** Closes the inotify descriptor, which removes every watch. */
  synchronized void close() throws IOException {
    isClosed = true;
    inotify.close();
  }

  private synchronized List<Watch> listWatches(String path) {
    if (path.isEmpty()) {
      return List.copyOf(watchesByPath.values());
    }
    List<Watch> watches = new ArrayList<>();
    for (String descendant : PathRules.getDescendants(watchesByPath.navigableKeySet(), path)) {
      watches.add(watchesByPath.get(descendant));
    }
    Watch watch = watchesByPath.get(path);
    if (watch != null) {
      watches.add(watch);
    }
    return watches;
  }

  /** Compares by identity, because a concurrent {@link #addWatch} may have renewed the watch. */
  @SuppressWarnings("ReferenceEquality")
  private synchronized void removeWatch(Watch watch) {
    if (watchesByNumber.get(watch.number()) == watch) {
      forgetWatch(watch.number());
      Syscall.INOTIFY_RM_WATCH.invoke(inotify.number(), watch.number());
    }
  }

  private boolean isAtRecordedPath(Watch watch) {
    try {
      Statx stat = root.statEntry(watch.path());
      return stat != null && stat.inode() == watch.inode() && stat.device() == watch.device();
    } catch (IOException _) {
      // A stale watch causes a needless scan, whereas a missing one hides changes.
      return true;
    }
  }
}
