package no.flette.device.work;

import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Bounds a device's concurrent transfers in one direction, and with them its memory, across
 * folders.
 */
public final class TransferLimits {
  private final Scheduler scheduler;
  private final List<Permits> permitsByClass;

  public TransferLimits(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.permitsByClass =
        Stream.of(TransferClass.values())
            .map(transferClass -> new Permits(scheduler, transferClass.concurrentBatchCount))
            .toList();
  }

  /** One folder's queue of transfers. */
  public interface TransferQueue<T> {
    void addTransfer(T transfer, Lane lane, long size);
  }

  /**
   * Creates a queue. A file larger than one chunk is alone in its batch.
   *
   * @param processor receives a batch and the lane for its disk work
   */
  public <T> TransferQueue<T> createQueue(
      BiFunction<Lane, List<T>, CompletableFuture<Void>> processor) {
    Map<TransferClass, BatchQueue<T>> queues = new EnumMap<>(TransferClass.class);
    Iterator<Permits> permits = permitsByClass.iterator();
    for (TransferClass transferClass : TransferClass.values()) {
      queues.put(
          transferClass,
          new BatchQueue<>(
              scheduler,
              permits.next(),
              transferClass.maxBatchFileCount,
              batch -> processor.apply(transferClass.workerLane, batch)));
    }
    return (transfer, lane, size) ->
        Objects.requireNonNull(queues.get(TransferClass.classifyTransfer(lane, size)))
            .addValue(transfer, size);
  }
}
