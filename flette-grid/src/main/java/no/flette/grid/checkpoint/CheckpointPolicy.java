package no.flette.grid.checkpoint;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import no.flette.core.DotSet;
import no.flette.core.Hash;

/**
 * Decides when a checkpoint is worth writing or merging. journal/checkpoints.md explains the
 * constants.
 */
public record CheckpointPolicy(Duration retention) {
  /** Makes every checkpoint due, with the shortest slots. */
  static final CheckpointPolicy IMMEDIATE = new CheckpointPolicy(Duration.ZERO);

  /** A checkpoint is rewritten for one change per this many entries, which bounds its cost. */
  private static final int ENTRY_COUNT_PER_CHANGE = 8;

  private static final int MIN_WRITE_CHANGE_COUNT = 4096;
  private static final int MIN_MERGE_CHANGE_COUNT = 256;

  /** Bounds the intervals that a subscription lists beyond the newest checkpoint. */
  private static final int MAX_UNCOVERED_INTERVAL_COUNT = 512;

  private static final int CHECKPOINT_COUNT_PER_RETENTION = 8;
  private static final Duration MIN_SLOT = Duration.ofMillis(250);
  private static final Duration MAX_SLOT = Duration.ofMinutes(1);
  private static final Duration WRITE_TIME_PER_ENTRY = Duration.ofNanos(200_000);

  /** Returns whether merging a checkpoint costs less than reading {@code missing} from the log. */
  public static boolean isFarBehind(DotSet missing, long entryCount) {
    return missing.countDots()
        >= Math.max(MIN_MERGE_CHANGE_COUNT, entryCount / ENTRY_COUNT_PER_CHANGE);
  }

  /** Returns the position of {@code device} in the rendezvous order that {@code seed} selects. */
  static int computeRank(String device, List<String> writers, String seed) {
    long weight = computeWeight(device, seed);
    return (int) writers.stream().filter(writer -> computeWeight(writer, seed) < weight).count();
  }

  /**
   * Returns the time until a new checkpoint is due; zero or negative if it is due now.
   *
   * @param uncovered the dots beyond the newest checkpoint; not empty
   */
  Duration getTimeUntilDue(DotSet uncovered, long entryCount, Duration age) {
    return uncovered.countDots()
                >= Math.max(MIN_WRITE_CHANGE_COUNT, entryCount / ENTRY_COUNT_PER_CHANGE)
            || uncovered.countIntervals() >= MAX_UNCOVERED_INTERVAL_COUNT
        ? Duration.ZERO
        : retention.dividedBy(CHECKPOINT_COUNT_PER_RETENTION).minus(age);
  }

  Duration getSlot() {
    long millis = retention.toMillis() / (2 * CHECKPOINT_COUNT_PER_RETENTION);
    return Duration.ofMillis(Math.clamp(millis, MIN_SLOT.toMillis(), MAX_SLOT.toMillis()));
  }

  /**
   * Returns how long a device waits for those before it. The second online device has about twice
   * the rank of the first, however many are offline, so each doubling gets one slot.
   */
  Duration getSlotDelay(int rank, long entryCount) {
    Duration slot = getSlot().plus(WRITE_TIME_PER_ENTRY.multipliedBy(entryCount));
    return Duration.ofMillis((long) (slot.toMillis() * StrictMath.log1p(rank) / StrictMath.log(2)));
  }

  private static long computeWeight(String device, String seed) {
    byte[] input = (seed + '\0' + device).getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.wrap(Hash.computeHash(input).toBytes()).getLong();
  }
}
