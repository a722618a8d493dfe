package no.flette.platform;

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
}
