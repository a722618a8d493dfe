package no.flette.platform;

/** Time sources. Thread-safe. */
public interface Clock {
  /** Returns nanoseconds since an arbitrary origin. Never decreases. */
  long getMonotonicNanos();

  /** Returns milliseconds since the Unix epoch. May jump in either direction. */
  long getWallMillis();

  /** Returns milliseconds since the machine booted, including the time it was suspended. */
  long getUptimeMillis();

  /** Returns the time of the last boot, by the current setting of the wall clock. */
  default long getBootWallMillis() {
    return getWallMillis() - getUptimeMillis();
  }
}
