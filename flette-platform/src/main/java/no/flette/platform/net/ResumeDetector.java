package no.flette.platform.net;

import java.util.function.LongSupplier;

/** Notices, when it is run periodically, that the machine was suspended. */
final class ResumeDetector implements Runnable {
  static final long INTERVAL_MILLIS = 3_000;

  /** Peers have closed a connection that was silent for this long. */
  private static final long MIN_SUSPENSION_MILLIS = 60_000;

  private final LongSupplier readUptimeMillis;
  private final Runnable onResume;
  private long lastUptimeMillis = Long.MAX_VALUE;

  ResumeDetector(LongSupplier readUptimeMillis, Runnable onResume) {
    this.readUptimeMillis = readUptimeMillis;
    this.onResume = onResume;
  }

  @Override
  public void run() {
    long uptimeMillis = readUptimeMillis.getAsLong();
    if (uptimeMillis - lastUptimeMillis > MIN_SUSPENSION_MILLIS) {
      onResume.run();
    }
    lastUptimeMillis = uptimeMillis;
  }
}
