package no.flette.server.repair;

import java.time.Duration;
import no.flette.platform.Clock;

/** Whether a save was recorded recently. */
public final class SaveActivity {
  private static final Duration ACTIVE_PERIOD = Duration.ofSeconds(3);

  private final Clock clock;
  private long endNanos;

  SaveActivity(Clock clock) {
    this.clock = clock;
    this.endNanos = clock.getMonotonicNanos();
  }

  public void recordSave() {
    endNanos = clock.getMonotonicNanos() + ACTIVE_PERIOD.toNanos();
  }

  public boolean isActive() {
    return clock.getMonotonicNanos() - endNanos < 0;
  }
}
