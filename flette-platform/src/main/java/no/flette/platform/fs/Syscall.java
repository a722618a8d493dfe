package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux system calls, with their numbers on x86-64 and AArch64.
 *
 * <p>All of them go through libc's {@code syscall} with seven integer arguments, so the JVM links
 * one downcall shape and the libc version does not matter. Pointers are addresses in {@link
 * NativeBuffers}.
 */
enum Syscall {
  READ(0, 63),
  WRITE(1, 64),
  CLOSE(3, 57),
  IOCTL(16, 29),
  PREAD64(17, 67),
  PWRITE64(18, 68),

  FCNTL(72, 25),
  FSYNC(74, 82),
  FTRUNCATE(77, 46),
  FCHMOD(91, 52),
  FCHOWN(93, 55),
  GETEGID(108, 177),
  GETGROUPS(115, 158),
  FSTATFS(138, 44),
  FSETXATTR(190, 7),
  LGETXATTR(192, 9),
  FREMOVEXATTR(199, 16),
  GETDENTS64(217, 61),
  CLOCK_GETTIME(228, 113),
  INOTIFY_ADD_WATCH(254, 27),
  INOTIFY_RM_WATCH(255, 28),
  MKDIRAT(258, 34),
  UNLINKAT(263, 35),
  LINKAT(265, 37),
  SYMLINKAT(266, 36),
  READLINKAT(267, 78),
  PPOLL(271, 73),
  SYNC_FILE_RANGE(277, 84),
  UTIMENSAT(280, 88),
  EVENTFD2(290, 19),
  INOTIFY_INIT1(294, 26),
  SYNCFS(306, 267),
  RENAMEAT2(316, 276),
  STATX(332, 291),
  OPENAT2(437, 437);

  static final boolean IS_AARCH64 = System.getProperty("os.arch").equals("aarch64");

  private static final MemorySegment SYSCALL_FUNCTION = findFunction("syscall");
  private static final MethodHandle DOWNCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1),
              Linker.Option.captureCallState("errno"));

  private final int x64Number;
  private final int aarch64Number;

  Syscall(int x64Number, int aarch64Number) {
    this.x64Number = x64Number;
    this.aarch64Number = aarch64Number;
  }

  long invoke(long first) {
    return invoke(first, 0, 0, 0, 0);
  }

  long invoke(long first, long second) {
    return invoke(first, second, 0, 0, 0);
  }

  long invoke(long first, long second, long third) {
    return invoke(first, second, third, 0, 0);
  }

  long invoke(long first, long second, long third, long fourth) {
    return invoke(first, second, third, fourth, 0);
  }

  /** Returns the result, or the negated error number. Restarts after a signal. */
  long invoke(long first, long second, long third, long fourth, long fifth) {
    long number = IS_AARCH64 ? aarch64Number : x64Number;
    while (true) {
      long result = callFunction(SYSCALL_FUNCTION, number, first, second, third, fourth, fifth);
      if (result != -1) {
        return result;
      }
      int errno = NativeBuffers.getForThread().getErrno();
      // An interrupted close has still released the descriptor.
      if (errno != Errno.EINTR || this == CLOSE) {
        return -errno;
      }
    }
  }

  /** Returns libc's description of an error number. */
  static String describeErrno(int errno) {
    return Errno.readMessage(callFunction(findFunction("strerror"), errno, 0, 0, 0, 0, 0));
  }

  private static long callFunction(
      MemorySegment function,
      long number,
      long first,
      long second,
      long third,
      long fourth,
      long fifth) {
    MemorySegment callState = NativeBuffers.getForThread().getCallState();
    try {
      return (long)
          DOWNCALL.invokeExact(function, callState, number, first, second, third, fourth, fifth);
    } catch (Throwable e) {
      throw new IllegalStateException("the native call failed", e);
    }
  }

  private static MemorySegment findFunction(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }
}
