package no.flette.platform.fs;

import java.lang.foreign.MemorySegment;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Linux error numbers and their exceptions. */
final class Errno {
  static final int EPERM = 1;
  static final int ENOENT = 2;
  static final int EINTR = 4;
  static final int ENXIO = 6;
  static final int EAGAIN = 11;
  static final int EACCES = 13;
  static final int EEXIST = 17;
  static final int ENOTDIR = 20;
  static final int EINVAL = 22;
  static final int EMFILE = 24;
  static final int ENOSPC = 28;
  static final int ESPIPE = 29;
  static final int ENAMETOOLONG = 36;
  static final int ENOSYS = 38;
  static final int ENOTEMPTY = 39;
  static final int ELOOP = 40;
  static final int ENODATA = 61;
  static final int EOPNOTSUPP = 95;
  static final int EDQUOT = 122;

  private Errno() {}

  /** Returns a non-negative {@link Syscall} result, and throws for an error. */
  static long checkResult(long result, String path) throws FileSystemException {
    if (result < 0) {
      throw createException(result, path, null);
    }
    return result;
  }

  /** Returns whether a lookup failed because no entry has that path. */
  static boolean isAbsent(long result) {
    return result == -ENOENT || result == -ENOTDIR || result == -ELOOP;
  }

  /** Returns the string that {@code strerror} returned. */
  static String readMessage(long address) {
    return MemorySegment.ofAddress(address).reinterpret(Integer.MAX_VALUE).getString(0);
  }

  static FileSystemException createException(long result, String path, @Nullable String otherPath) {
    int errno = (int) -result;
    return switch (errno) {
      case ENOENT -> new NoSuchFileException(path, otherPath, FileErrors.MISSING);
      case EEXIST -> new FileAlreadyExistsException(path, otherPath, FileErrors.EXISTS);
      case EACCES, EPERM ->
          new AccessDeniedException(path, otherPath, Syscall.describeErrno(errno));
      case ENOSPC, EDQUOT -> new NoSpaceException(path, otherPath, Syscall.describeErrno(errno));
      case ENOTEMPTY -> FileErrors.createNotEmpty(path);
      case ENOTDIR -> FileErrors.createNotDirectory(path);
      case ELOOP -> FileErrors.createSymlinkInPath(path);
      case ENOSYS ->
          new FileSystemException(
              path, otherPath, "a system call is unavailable; Linux 5.8 or later is required");
      default -> new FileSystemException(path, otherPath, Syscall.describeErrno(errno));
    };
  }
}
