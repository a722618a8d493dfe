package no.flette.platform.fs;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import no.flette.platform.os.OperatingSystem;

/** Operations on the current process that the JDK lacks. Linux only. */
public final class LinuxProcess {
  private static final Path PROC_DIRECTORY = Path.of("/proc/self");
  private static final int STDERR_FILENO = 2;
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;

  private LinuxProcess() {}

  public static boolean isSupported() {
    return OperatingSystem.CURRENT == OperatingSystem.LINUX;
  }

  /** Returns the text of {@code ENOSPC} in the process's locale, as exceptions contain it. */
  public static String getNoSpaceMessage() {
    return Syscall.describeErrno(Errno.ENOSPC);
  }

  /**
   * Runs the process's command line again with {@code execve}. That has the effect of a kill and a
   * start, but keeps the process ID and the standard streams. Returns only by throwing.
   */
  public static void restartProgram() throws IOException {
    String executable = Files.readSymbolicLink(PROC_DIRECTORY.resolve("exe")).toString();
    try (Arena arena = Arena.ofConfined();
        Stream<Path> descriptors = Files.list(PROC_DIRECTORY.resolve("fd"))) {
      long arguments = readStringArray(arena, "cmdline");
      long environment = readStringArray(arena, "environ");
      // The JDK opens files and sockets without this flag.
      descriptors
          .mapToInt(path -> Integer.parseInt(path.getFileName().toString()))
          .filter(number -> number > STDERR_FILENO)
          .forEach(number -> Syscall.FCNTL.invoke(number, F_SETFD, FD_CLOEXEC));
      long result =
          Syscall.EXECVE.invoke(arena.allocateFrom(executable).address(), arguments, environment);
      throw Errno.createException(result, executable, null);
    }
  }

  /** Returns the address of a null-terminated array of the file's NUL-terminated strings. */
  private static long readStringArray(Arena arena, String fileName) throws IOException {
    byte[] bytes = Files.readAllBytes(PROC_DIRECTORY.resolve(fileName));
    long address = arena.allocateFrom(JAVA_BYTE, bytes).address();
    LongStream pointers =
        IntStream.range(0, bytes.length)
            .filter(offset -> offset == 0 || bytes[offset - 1] == 0)
            .mapToLong(offset -> address + offset);
    return arena
        .allocateFrom(JAVA_LONG, LongStream.concat(pointers, LongStream.of(0)).toArray())
        .address();
  }
}
