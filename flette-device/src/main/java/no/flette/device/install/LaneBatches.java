package no.flette.device.install;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import no.flette.device.work.BatchQueue;
import no.flette.platform.Lane;
import no.flette.platform.Permits;
import no.flette.platform.Scheduler;

/**
 * One {@link BatchQueue} per lane, so that a save never joins or follows the batch of an import.
 */
final class LaneBatches<T> {
  private static final int CONCURRENT_SAVE_BATCH_COUNT = 4;
  private static final int MAX_SAVE_BATCH_SIZE = 64;

  private final BatchQueue<T> interactive;
  private final BatchQueue<T> bulk;

  LaneBatches(
      Scheduler scheduler,
      int concurrentBulkCount,
      int maxBulkSize,
      BiFunction<Lane, List<T>, CompletableFuture<Void>> processor) {
    this.interactive =
        new BatchQueue<>(
            scheduler,
            new Permits(scheduler, CONCURRENT_SAVE_BATCH_COUNT),
            MAX_SAVE_BATCH_SIZE,
            batch -> processor.apply(Lane.INTERACTIVE, batch));
    this.bulk =
        new BatchQueue<>(
            scheduler,
            new Permits(scheduler, concurrentBulkCount),
            maxBulkSize,
            batch -> processor.apply(Lane.BULK, batch));
  }

  void addValue(Lane lane, T value) {
    (lane == Lane.INTERACTIVE ? interactive : bulk).addValue(value);
  }
}
