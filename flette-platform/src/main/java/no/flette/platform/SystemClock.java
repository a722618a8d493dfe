package no.flette.platform;

import no.flette.platform.os.Uptime;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getUptimeMillis() {
    return Uptime.readMillis();
  }
}
