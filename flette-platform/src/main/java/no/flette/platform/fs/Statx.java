package no.flette.platform.fs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The fields of Linux's {@code struct statx}, whose layout is the same on every architecture. */
record Statx(
    int mode,
    int linkCount,
    int userId,
    int groupId,
    long inode,
    long size,
    long birthNanos,
    long changeNanos,
    long modifiedNanos,
    long device,
    long mountId) {
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final int AT_NO_AUTOMOUNT = 0x800;
  private static final int AT_EMPTY_PATH = 0x1000;

  private static final int STATX_BTIME = 0x800;

  /** Also STATX_BASIC_STATS, STATX_MNT_ID and STATX_MNT_ID_UNIQUE, which older kernels ignore. */
  private static final int FIELD_MASK = 0x7ff | STATX_BTIME | 0x1000 | 0x4000;

  /** The 64-bit words up to the end of {@code stx_mnt_id}. */
  private static final int WORD_COUNT = 19;

  /** Keeps a time after the year 2262 from overflowing. */
  private static final long MAX_SECONDS = Long.MAX_VALUE / 1_000_000_000 - 1;

  static Statx readDescriptor(Descriptor descriptor) throws IOException {
    descriptor.checkResult(callStatx(descriptor.number(), new byte[0], AT_EMPTY_PATH));
    return decodeResult();
  }

  /** Returns the entry at an absolute path, or null. Follows links in all but the last name. */
  static @Nullable Statx readPath(String path) throws IOException {
    long result = callStatx(Descriptor.AT_FDCWD, path.getBytes(UTF_8), AT_SYMLINK_NOFOLLOW);
    if (Errno.isAbsent(result)) {
      return null;
    }
    Errno.checkResult(result, path);
    return decodeResult();
  }

  static @Nullable Statx readEntry(int directory, byte[] name, String directoryPath)
      throws IOException {
    long result = callStatx(directory, name, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT);
    if (Errno.isAbsent(result) || result == -Errno.ENAMETOOLONG) {
      return null;
    }
    if (result < 0) {
      throw Errno.createException(result, directoryPath + "/" + new String(name, UTF_8), null);
    }
    return decodeResult();
  }

  FileStat.Type getType() {
    return PosixModes.getType(mode);
  }

  FileStat toFileStat(boolean isMountPoint) {
    return new FileStat(
        getType(),
        size,
        modifiedNanos,
        changeNanos,
        inode,
        PosixModes.getPermissions(mode),
        isMountPoint,
        linkCount,
        FileStat.computeGeneration(birthNanos));
  }

  private static long callStatx(int directory, byte[] name, int flags) throws IOException {
    NativeBuffers buffers = NativeBuffers.getForThread();
    long nameAddress = buffers.firstPath.putString(name);
    return Syscall.STATX.invoke(
        directory, nameAddress, flags, FIELD_MASK, buffers.structure.address());
  }

  /** One bulk copy is far cheaper than a buffer access per field until C2 has compiled this. */
  private static Statx decodeResult() {
    long[] words = new long[WORD_COUNT];
    NativeBuffers.getForThread().structureWords.get(0, words);
    // Both architectures are little-endian.
    return new Statx(
        /* mode= */ (char) (words[3] >>> 32),
        /* linkCount= */ (int) words[2],
        /* userId= */ (int) (words[2] >>> 32),
        /* groupId= */ (int) words[3],
        /* inode= */ words[4],
        /* size= */ words[5],
        /* birthNanos= */ (words[0] & STATX_BTIME) == 0
            ? 0
            : decodeTime(words[10], (int) words[11]),
        /* changeNanos= */ decodeTime(words[12], (int) words[13]),
        /* modifiedNanos= */ decodeTime(words[14], (int) words[15]),
        /* device= */ words[17],
        /* mountId= */ words[18]);
  }

  private static long decodeTime(long seconds, int nanos) {
    return Math.clamp(seconds, -MAX_SECONDS, MAX_SECONDS) * 1_000_000_000 + nanos;
  }
}
