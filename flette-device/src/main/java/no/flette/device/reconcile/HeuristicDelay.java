package no.flette.device.reconcile;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import no.flette.device.work.BlockedPath;
import org.jspecify.annotations.Nullable;

/**
 * The delay of a change that may belong to a restore or to a removal of the root. Timing cannot
 * prove either, so the delay is bounded. See journal/bugs/steady-deletes.md.
 *
 * @param remaining until the suspected series ends, if it has no further change
 * @param changeAge the time since the detection of this change
 * @param holdReason why the change waits beyond {@link #MAX_DELAY}; null if it does not
 */
public record HeuristicDelay(Duration remaining, Duration changeAge, @Nullable String holdReason) {
  public static final Duration MAX_DELAY = Duration.ofSeconds(30);
  public static final HeuristicDelay NONE = new HeuristicDelay(Duration.ZERO, Duration.ZERO, null);

  /** Returns whether the change must wait now. */
  public boolean isActive() {
    return remaining.isPositive() && (holdReason != null || changeAge.compareTo(MAX_DELAY) < 0);
  }

  /** Returns whether the change waits beyond {@link #MAX_DELAY}, and is reported as blocked. */
  boolean isHold() {
    return isActive() && changeAge.compareTo(MAX_DELAY) >= 0;
  }

  /**
   * Returns the wait of {@code path}, which ends after at most {@code maxTimeout}; null if none.
   */
  Step.@Nullable Wait decideWait(String path, Duration maxTimeout) {
    Duration timeout = Collections.min(List.of(remaining, maxTimeout));
    if (isHold()) {
      return new Step.Wait(WaitCondition.SERIES_END, timeout)
          .withBlockage(path, Objects.requireNonNull(holdReason), BlockedPath.Kind.UNSAVED);
    }
    return isActive()
        ? new Step.Wait(
            WaitCondition.SETTLING, Collections.min(List.of(timeout, MAX_DELAY.minus(changeAge))))
        : null;
  }
}
