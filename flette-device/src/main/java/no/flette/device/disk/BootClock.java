package no.flette.device.disk;

import java.time.Duration;
import no.flette.device.index.merged.IndexMetadata;
import no.flette.platform.Clock;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;

/**
 * A clock whose boot time no later step of the wall clock advances, also across restarts of the
 * device. Otherwise the lock file of an open document would seem to predate the boot (I6).
 */
public record BootClock(Clock clock, long earliestBootMillis) implements Clock {
  private static final Duration MIN_UPDATE_DELAY = Duration.ofSeconds(10);

  /**
   * Takes an uptime below the stored one for a reboot. A reboot that it misses only keeps stale
   * locks in force until the next.
   */
  public static BootClock loadClock(Environment environment, IndexMetadata metadata) {
    Clock clock = environment.clock();
    boolean isSameBoot =
        metadata.getUptimeMillis() != 0 && metadata.getUptimeMillis() <= clock.getUptimeMillis();
    BootClock bootClock =
        new BootClock(
            clock,
            Math.min(
                clock.getBootWallMillis(), isSameBoot ? metadata.getBootMillis() : Long.MAX_VALUE));
    bootClock.storeUptime(environment.scheduler(), metadata);
    return bootClock;
  }

  @Override
  public long getMonotonicNanos() {
    return clock.getMonotonicNanos();
  }

  @Override
  public long getWallMillis() {
    return clock.getWallMillis();
  }

  @Override
  public long getUptimeMillis() {
    return clock.getUptimeMillis();
  }

  @Override
  public long getBootWallMillis() {
    return Math.min(earliestBootMillis, clock.getBootWallMillis());
  }

  /** Repeats whenever the uptime has doubled, so an idle device rarely writes. */
  private void storeUptime(Scheduler scheduler, IndexMetadata metadata) {
    long uptimeMillis = Math.max(1, getUptimeMillis());
    metadata.setBootTime(getBootWallMillis(), uptimeMillis);
    scheduler.scheduleTask(
        MIN_UPDATE_DELAY.plusMillis(uptimeMillis), () -> storeUptime(scheduler, metadata));
  }
}
