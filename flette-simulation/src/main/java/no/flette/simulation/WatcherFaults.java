package no.flette.simulation;

import java.time.Duration;

/**
 * How the watchers of a disk misbehave.
 *
 * @param overflowProbability of replacing a batch with an overflow event
 * @param dropProbability of losing an event without notice
 * @param maxDirectoryCount the watch limit
 */
public record WatcherFaults(
    DelayRange delay, double overflowProbability, double dropProbability, int maxDirectoryCount) {
  /** Short delays and no loss. */
  public static final WatcherFaults NONE =
      new WatcherFaults(
          DelayRange.of(Duration.ofNanos(20_000), Duration.ofMillis(2)), 0, 0, Integer.MAX_VALUE);
}
