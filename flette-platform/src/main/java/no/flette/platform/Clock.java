package no.flette.platform;

/** Time sources. Thread-safe. */
public interface Clock {
  /** Returns nanoseconds since an arbitrary origin. Never decreases. */
  long getMonotonicNanos();

  /** Returns milliseconds since the Unix epoch. May jump in either direction. */
  long getWallMillis();
}
