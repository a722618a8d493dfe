package no.flette.platform.fs;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The fields of Linux's {@code struct statx}, whose layout is the same on every architecture. */
record Statx(
    int mode,
    int linkCount,
    long inode,
    long size,
    long changeNanos,
    long modifiedNanos,
    long device,
    long mountId) {
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int AT_NO_AUTOMOUNT = 0x800;
  private static final int AT_EMPTY_PATH = 0x1000;

  /** STATX_BASIC_STATS, STATX_MNT_ID and STATX_MNT_ID_UNIQUE, which older kernels ignore. */
  private static final int FIELD_MASK = 0x7ff | 0x1000 | 0x4000;

  /** Keeps a time after the year 2262 from overflowing. */
  private static final long MAX_SECONDS = Long.MAX_VALUE / 1_000_000_000 - 1;

  static Statx readDescriptor(Descriptor descriptor) throws IOException {
    descriptor.checkResult(callStatx(descriptor.number(), "", AT_EMPTY_PATH));
    return decodeResult();
  }

  /** Returns the entry at an absolute path, or null. Follows links in all but the last name. */
  static @Nullable Statx readPath(String path) throws IOException {
    long result = callStatx(Descriptor.AT_FDCWD, path, AT_SYMLINK_NOFOLLOW);
    if (Errno.isAbsent(result)) {
      return null;
    }
    Errno.checkResult(result, path);
    return decodeResult();
  }

  static @Nullable Statx readEntry(int directory, String name, String directoryPath)
      throws IOException {
    long result = callStatx(directory, name, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT);
    if (Errno.isAbsent(result) || result == -Errno.ENAMETOOLONG) {
      return null;
    }
    if (result < 0) {
      throw Errno.createException(result, directoryPath + "/" + name, null);
    }
    return decodeResult();
  }

  FileStat.Type getType() {
    return PathRules.getType(mode);
  }

  int getPermissions() {
    return mode & 0777;
  }

  FileStat toFileStat(boolean isMountPoint) {
    boolean isExecutable = getType() == FileStat.Type.FILE && PathRules.isExecutable(mode);
    return new FileStat(
        getType(), size, modifiedNanos, changeNanos, inode, isExecutable, isMountPoint);
  }

  private static long callStatx(int directory, String name, int flags) throws IOException {
    NativeBuffers buffers = NativeBuffers.getForThread();
    long nameAddress = buffers.firstPath.putString(name);
    return Syscall.STATX.invoke(
        directory, nameAddress, flags, FIELD_MASK, buffers.structure.address());
  }

  private static Statx decodeResult() {
    ByteBuffer bytes = NativeBuffers.getForThread().structure.bytes();
    return new Statx(
        /* mode= */ bytes.getChar(28),
        /* linkCount= */ bytes.getInt(16),
        /* inode= */ bytes.getLong(32),
        /* size= */ bytes.getLong(40),
        /* changeNanos= */ decodeTime(bytes, 96),
        /* modifiedNanos= */ decodeTime(bytes, 112),
        /* device= */ bytes.getLong(136),
        /* mountId= */ bytes.getLong(144));
  }

  private static long decodeTime(ByteBuffer bytes, int offset) {
    long seconds = Math.clamp(bytes.getLong(offset), -MAX_SECONDS, MAX_SECONDS);
    return TimeUnit.SECONDS.toNanos(seconds) + bytes.getInt(offset + Long.BYTES);
  }
}
