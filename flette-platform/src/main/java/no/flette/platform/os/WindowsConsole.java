package no.flette.platform.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Unicode for a command on Windows, where the JVM and the console use legacy code pages. */
public final class WindowsConsole {
  public static final int UTF8_CODE_PAGE = 65001;
  private static final NativeLibrary KERNEL32 = NativeLibrary.loadLibrary("kernel32");

  private WindowsConsole() {}

  /** Returns the arguments after {@code mainClass}, which the JVM reduces to the ANSI code page. */
  public static String[] readArguments(String mainClass) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment count = arena.allocate(JAVA_INT);
      long commandLine = KERNEL32.callFunction("GetCommandLineW").value();
      long array =
          NativeLibrary.loadLibrary("shell32")
              .callFunction("CommandLineToArgvW", commandLine, count)
              .value();
      return Arrays.stream(
              MemorySegment.ofAddress(array)
                  .reinterpret((long) count.get(JAVA_INT, 0) * Long.BYTES)
                  .toArray(JAVA_LONG))
          .mapToObj(address ->
              MemorySegment.ofAddress(address)
                  .reinterpret(Integer.MAX_VALUE)
                  .getString(0, StandardCharsets.UTF_16LE))
          .dropWhile(argument -> !argument.equals(mainClass))
          .skip(1)
          .toArray(String[]::new);
    }
  }

  /** Sets the console's output code page, which outlives the process, and returns the old one. */
  public static int replaceCodePage(int codePage) {
    int previous = KERNEL32.callFunction("GetConsoleOutputCP").getIntValue();
    KERNEL32.callFunction("SetConsoleOutputCP", codePage);
    return previous;
  }
}
