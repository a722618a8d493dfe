package no.flette.platform.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Reads the time since the boot, including suspension, which the JDK does not expose. */
public final class Uptime {
  private static final int LINUX_CLOCK_BOOTTIME = 7;
  private static final int MACOS_CLOCK_MONOTONIC = 6;
  private static final NativeLibrary LIBRARY =
      OperatingSystem.CURRENT == OperatingSystem.WINDOWS
          ? NativeLibrary.loadLibrary("kernel32")
          : NativeLibrary.loadLibc();

  private Uptime() {}

  public static long readMillis() {
    if (OperatingSystem.CURRENT == OperatingSystem.WINDOWS) {
      return LIBRARY.callFunction("GetTickCount64").value();
    }
    int clockId =
        OperatingSystem.CURRENT == OperatingSystem.MACOS
            ? MACOS_CLOCK_MONOTONIC
            : LINUX_CLOCK_BOOTTIME;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment timespec = arena.allocate(JAVA_LONG, 2);
      LIBRARY.callFunction("clock_gettime", clockId, timespec);
      return timespec.getAtIndex(JAVA_LONG, 0) * 1000
          + timespec.getAtIndex(JAVA_LONG, 1) / 1_000_000;
    }
  }
}
