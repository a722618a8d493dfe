package no.flette.platform.fs;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Reads the time since the boot, including suspension, which the JDK does not expose. */
public final class Uptime {
  private static final int LINUX_CLOCK_BOOTTIME = 7;
  private static final int MAC_CLOCK_MONOTONIC = 6;

  private Uptime() {}

  public static long readMillis() {
    if (LinuxProcess.isSupported()) {
      NativeBuffers.Region timespec = NativeBuffers.getForThread().structure;
      Syscall.CLOCK_GETTIME.invoke(LINUX_CLOCK_BOOTTIME, timespec.address());
      ByteBuffer fields = timespec.bytes();
      return TimeUnit.SECONDS.toMillis(fields.getLong(0))
          + TimeUnit.NANOSECONDS.toMillis(fields.getLong(8));
    }
    return FileSystems.IS_WINDOWS
        ? WindowsHost.callKernel("GetTickCount64").value()
        : TimeUnit.NANOSECONDS.toMillis(
            MacHost.LIBC.callFunction("clock_gettime_nsec_np", MAC_CLOCK_MONOTONIC).value());
  }
}
