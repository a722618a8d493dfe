package no.flette.cli.mount;

import static no.flette.cli.mount.ErrnoException.callLibc;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The kernel keeps the locks of the mount apart from those of the working copy. So a real file is
 * locked as a whole while it is open for writing in the mount. Thread-safe.
 */
final class FileLocks {
  private static final int F_OFD_SETLK = 37;
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final short F_WRLCK = 1;
  private static final short F_UNLCK = 2;
  private static final int LOCK_UN = 8;
  private static final int LOCK_EXCLUSIVE_NONBLOCKING = 2 | 4;
  private static final int FLOCK_STRUCT_BYTES = 32;

  /** {@code descriptor} keeps the open file description that owns the locks. */
  private record Lock(int descriptor, Set<Integer> writers) {}

  private final Map<Long, Lock> locksByInode = new HashMap<>();

  /** Fails with EBUSY if a process outside this mount has a lock on the file of {@code writer}. */
  synchronized void addWriter(long inode, int writer) throws IOException {
    Lock lock = locksByInode.get(inode);
    if (lock == null) {
      setLocks(writer, F_WRLCK, LOCK_EXCLUSIVE_NONBLOCKING);
      lock = new Lock(callLibc("fcntl", writer, F_DUPFD_CLOEXEC, 0), new HashSet<>());
      locksByInode.put(inode, lock);
    }
    lock.writers().add(writer);
  }

  /** Does nothing for a descriptor that was not added. */
  synchronized void removeWriter(long inode, int writer) throws IOException {
    Lock lock = locksByInode.get(inode);
    if (lock != null && lock.writers().remove(writer) && lock.writers().isEmpty()) {
      locksByInode.remove(inode);
      try {
        // The writer may share the open file description, and is closed later.
        setLocks(lock.descriptor(), F_UNLCK, LOCK_UN);
      } finally {
        callLibc("close", lock.descriptor());
      }
    }
  }

  private static void setLocks(int descriptor, short fcntlType, int flockOperation)
      throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment wholeFile = arena.allocate(FLOCK_STRUCT_BYTES, Long.BYTES);
      wholeFile.set(ValueLayout.JAVA_SHORT, 0, fcntlType);
      callLock("fcntl", descriptor, F_OFD_SETLK, wholeFile);
    }
    callLock("flock", descriptor, flockOperation);
  }

  /** Any other failure means that the file system has no locks, for any process. */
  private static void callLock(String function, Object... arguments) throws ErrnoException {
    try {
      callLibc(function, arguments);
    } catch (ErrnoException error) {
      if (error.getErrorNumber() == ErrnoException.EAGAIN) {
        throw new ErrnoException(ErrnoException.EBUSY);
      }
    }
  }
}
