package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import no.flette.platform.fs.NativeBuffers.Region;
import org.jspecify.annotations.Nullable;

/**
 * An open Linux file descriptor.
 *
 * @param path the absolute path that was opened, for error messages
 */
record Descriptor(int number, String path) implements Closeable {
  static final int O_NONBLOCK = 04000;
  static final int O_CLOEXEC = 02000000;
  private static final int O_RDWR = 02;
  private static final int O_CREAT = 0100;
  private static final int O_EXCL = 0200;
  private static final int O_NOCTTY = 0400;
  private static final int O_PATH = 010000000;
  private static final int O_DIRECTORY = Syscall.IS_AARCH64 ? 040000 : 0200000;

  /** O_NONBLOCK keeps the open of a FIFO from blocking. */
  static final int READ_FLAGS = O_NONBLOCK | O_NOCTTY;

  static final int READ_WRITE_FLAGS = READ_FLAGS | O_RDWR;
  static final int CREATE_FLAGS = O_RDWR | O_CREAT | O_EXCL;
  static final int LIST_FLAGS = O_DIRECTORY;
  static final int LOOKUP_FLAGS = O_DIRECTORY | O_PATH;

  static final int AT_FDCWD = -100;
  private static final int RESOLVE_NO_SYMLINKS = 0x04;
  private static final int SYNC_FILE_RANGE_WAIT_BEFORE = 1;
  private static final int SYNC_FILE_RANGE_WRITE = 2;
  private static final int OPEN_HOW_BYTES = 24;
  private static final int DIRENT_LENGTH_OFFSET = 16;
  private static final int DIRENT_TYPE_OFFSET = 18;
  private static final int DIRENT_NAME_OFFSET = 19;
  private static final int DT_UNKNOWN = 0;
  private static final int DT_DIR = 4;
  private static final long FS_IOC_GETFLAGS = 0x80086601L;
  private static final int FS_CASEFOLD_FL = 0x40000000;
  private static final int MAX_LEASE_BREAK_ATTEMPTS = 200;
  private static final Duration LEASE_BREAK_DELAY = Duration.ofMillis(1);

  /** Opens an absolute path. Fails if any component is a symbolic link. */
  static Descriptor openPath(String path, int flags) throws IOException {
    return new Descriptor((int) Errno.checkResult(callOpen(path, flags), path), path);
  }

  /** Like {@link #openPath}, but returns null if the path is missing, a link or a socket. */
  static @Nullable Descriptor openIfPresent(String path, int flags) throws IOException {
    long result = callOpen(path, flags);
    // The kernel never sees an overlong path, so ENAMETOOLONG is about a name that cannot exist.
    if (Errno.isAbsent(result) || result == -Errno.ENAMETOOLONG || result == -Errno.ENXIO) {
      return null;
    }
    return new Descriptor((int) Errno.checkResult(result, path), path);
  }

  /** Like {@link #openPath}, for the undecoded {@code relativePath} below this directory. */
  Descriptor openDescendant(byte[] relativePath, int flags) throws IOException {
    String fullPath = getChildPath(new String(relativePath, UTF_8));
    return new Descriptor(
        (int) Errno.checkResult(callOpen(number, relativePath, flags), fullPath), fullPath);
  }

  Statx getStat() throws IOException {
    return Statx.readDescriptor(this);
  }

  /** Returns null if this directory has no child {@code name}. */
  @Nullable Statx statChild(String name) throws IOException {
    return Statx.readEntry(number, name.getBytes(UTF_8), path);
  }

  String getChildPath(String name) {
    return path + "/" + name;
  }

  /** Returns the undecoded names in a directory that was opened with {@link #LIST_FLAGS}. */
  List<byte[]> readNames() throws IOException {
    return readMatchingNames(_ -> true);
  }

  /** Like {@link #readNames()}, without the entries that are known not to be directories. */
  List<byte[]> readDirectoryNames() throws IOException {
    return readMatchingNames(type -> type == DT_DIR || type == DT_UNKNOWN);
  }

  private List<byte[]> readMatchingNames(IntPredicate includesType) throws IOException {
    Region data = NativeBuffers.getForThread().getData();
    List<byte[]> names = new ArrayList<>();
    while (true) {
      long byteCount =
          checkResult(Syscall.GETDENTS64.invoke(number, data.address(), data.bytes().capacity()));
      if (byteCount == 0) {
        return names;
      }
      int offset = 0;
      while (offset < byteCount) {
        int length = data.bytes().getChar(offset + DIRENT_LENGTH_OFFSET);
        byte[] name = data.getStringBytes(offset + DIRENT_NAME_OFFSET, length - DIRENT_NAME_OFFSET);
        boolean isDotEntry = name.length <= 2 && name[0] == '.' && name[name.length - 1] == '.';
        if (!isDotEntry && includesType.test(data.bytes().get(offset + DIRENT_TYPE_OFFSET))) {
          names.add(name);
        }
        offset += length;
      }
    }
  }

  /** Returns whether this directory has the casefold attribute of ext4, F2FS or tmpfs. */
  boolean hasCasefoldFlag() {
    Region structure = NativeBuffers.getForThread().structure;
    return Syscall.IOCTL.invoke(number, FS_IOC_GETFLAGS, structure.address()) == 0
        && (structure.bytes().getInt(0) & FS_CASEFOLD_FL) != 0;
  }

  /** Starts writing dirty pages; a {@code length} of 0 means all. The next fsync reports errors. */
  long startWriteback(long position, long length) {
    return Syscall.SYNC_FILE_RANGE.invoke(number, position, length, SYNC_FILE_RANGE_WRITE);
  }

  /**
   * Returns the file's unreported write error, if any. Unlike fsync, it flushes no device cache.
   */
  long awaitWriteback() {
    return Syscall.SYNC_FILE_RANGE.invoke(number, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE);
  }

  long checkResult(long result) throws IOException {
    return Errno.checkResult(result, path);
  }

  @Override
  public void close() throws IOException {
    checkResult(Syscall.CLOSE.invoke(number));
  }

  private static long callOpen(String path, int flags) throws IOException {
    return callOpen(AT_FDCWD, path.getBytes(UTF_8), flags);
  }

  private static long callOpen(int directory, byte[] path, int flags) throws IOException {
    NativeBuffers buffers = NativeBuffers.getForThread();
    long pathAddress = buffers.firstPath.putString(path);
    ByteBuffer openHow = buffers.structure.bytes();
    openHow.putLong(0, flags | O_CLOEXEC);
    openHow.putLong(8, (flags & O_CREAT) == 0 ? 0 : 0666);
    openHow.putLong(16, RESOLVE_NO_SYMLINKS);
    // With O_NONBLOCK, an open fails while the kernel breaks another descriptor's lease.
    for (int attempt = 1; ; attempt++) {
      long result =
          Syscall.OPENAT2.invoke(
              directory, pathAddress, buffers.structure.address(), OPEN_HOW_BYTES);
      if (result != -Errno.EAGAIN || attempt == MAX_LEASE_BREAK_ATTEMPTS) {
        return result;
      }
      LockSupport.parkNanos(LEASE_BREAK_DELAY.toNanos());
    }
  }
}
