package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** The watches of one inotify instance. A watch follows its inode, while events need its path. */
final class InotifyWatches {
  private record Watch(int number, String path, long inode, long device) {}

  private interface LockScope extends AutoCloseable {
    @Override
    void close();
  }

  private final LinuxRoot root;
  private final Descriptor inotify;
  private final int eventMask;
  private final Map<Integer, Watch> watchesByNumber = new HashMap<>();
  private final TreeMap<String, Watch> watchesByPath = new TreeMap<>();

  /**
   * Additions share this lock and use the monitor for the maps, so their system calls overlap. All
   * else is exclusive, so the first event of a new watch finds its path.
   */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private boolean isClosed;

  InotifyWatches(LinuxRoot root, Descriptor inotify, int eventMask) {
    this.root = root;
    this.inotify = inotify;
    this.eventMask = eventMask;
  }

  /** Returns whether the watch replaces that of another directory at {@code path}. */
  boolean addWatch(String path) throws IOException {
    try (var _ = acquireLock(lock.readLock())) {
      if (tryRecordWatch(createWatch(path))) {
        return false;
      }
    }
    // A directory has moved. Only an addition that overlaps no other is sure to be the newest.
    try (var _ = acquireLock(lock.writeLock())) {
      Watch watch = createWatch(path);
      forgetWatch(watch.number());
      Watch replaced = watchesByPath.get(path);
      if (replaced != null) {
        removeWatch(replaced);
      }
      recordWatch(watch);
      return replaced != null;
    }
  }

  /** Returns false if the number or the path of {@code watch} belongs to a different watch. */
  private synchronized boolean tryRecordWatch(Watch watch) {
    boolean isConsistent =
        watch.equals(watchesByNumber.getOrDefault(watch.number(), watch))
            && watch.equals(watchesByPath.getOrDefault(watch.path(), watch));
    if (isConsistent) {
      recordWatch(watch);
    }
    return isConsistent;
  }

  private void recordWatch(Watch watch) {
    watchesByNumber.put(watch.number(), watch);
    watchesByPath.put(watch.path(), watch);
  }

  private Watch createWatch(String path) throws IOException {
    try (Descriptor directory = root.openPath(path, Descriptor.LOOKUP_FLAGS)) {
      if (isClosed) {
        throw new FileSystemException(directory.path(), null, "the watcher is closed");
      }
      Statx stat = directory.getStat();
      // inotify accepts only a path. This one names the directory that was opened without links.
      long link =
          NativeBuffers.getForThread().firstPath.putString("/proc/self/fd/" + directory.number());
      long result = Syscall.INOTIFY_ADD_WATCH.invoke(inotify.number(), link, eventMask);
      if (result == -Errno.ENOSPC) {
        throw new FileSystemException(
            directory.path(), null, "watch limit reached; raise fs.inotify.max_user_watches");
      }
      return new Watch((int) directory.checkResult(result), path, stat.inode(), stat.device());
    }
  }

  @Nullable String findPath(int number) {
    try (var _ = acquireLock(lock.writeLock())) {
      Watch watch = watchesByNumber.get(number);
      return watch == null ? null : watch.path();
    }
  }

  /** Drops the record of a watch. */
  void forgetWatch(int number) {
    try (var _ = acquireLock(lock.writeLock())) {
      Watch watch = watchesByNumber.remove(number);
      if (watch != null) {
        watchesByPath.remove(watch.path());
      }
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
  void close() throws IOException {
    try (var _ = acquireLock(lock.writeLock())) {
      isClosed = true;
      inotify.close();
    }
  }

  private List<Watch> listWatches(String path) {
    try (var _ = acquireLock(lock.writeLock())) {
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
  }

  /** Compares by identity, because a concurrent {@link #addWatch} may have renewed the watch. */
  @SuppressWarnings("ReferenceEquality")
  private void removeWatch(Watch watch) {
    try (var _ = acquireLock(lock.writeLock())) {
      if (watchesByNumber.get(watch.number()) == watch) {
        forgetWatch(watch.number());
        Syscall.INOTIFY_RM_WATCH.invoke(inotify.number(), watch.number());
      }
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

  private static LockScope acquireLock(Lock lock) {
    lock.lock();
    return lock::unlock;
  }
}
