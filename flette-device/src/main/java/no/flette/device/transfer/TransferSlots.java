package no.flette.device.transfer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import no.flette.core.Content;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.platform.Permits;
import no.flette.platform.Scheduler;

/**
 * Limits the batches that all folders of a device process at once in one direction, and thereby
 * their memory and open files. Confined to the event loop.
 *
 * <p>Each priority and size class has its own slots, so a file waits only for files of its priority
 * that are at most four times as large. The grid client divides the link among those admitted.
 */
public final class TransferSlots {
  /**
   * The files that share slots.
   *
   * @param sizeClass 0 for files of one chunk, and 1 more for each factor of 4
   */
  record Category(Priority priority, int sizeClass) {
    static Category of(Priority priority, long size) {
      long extraChunkCount = Math.max(0, size - 1) / Content.MAX_CHUNK_BYTES;
      return new Category(
          priority, Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(extraChunkCount), 2));
    }

    int getMaxBatchFileCount() {
      if (sizeClass > 0) {
        return 1;
      }
      return priority == Priority.IMPORT ? 512 : 64;
    }

    int getSlotCount() {
      if (sizeClass > 3) {
        return 2;
      }
      return priority == Priority.IMPORT ? 6 : 4;
    }
  }

  final IntSupplier maxBatchBytes;
  private final Scheduler scheduler;
  private final Map<Category, Permits> permitsByCategory = new HashMap<>();

  /** {@code maxBatchBytes} returns at most {@link FolderContent#MAX_BATCH_BYTES}. */
  public TransferSlots(Scheduler scheduler, IntSupplier maxBatchBytes) {
    this.maxBatchBytes = maxBatchBytes;
    this.scheduler = scheduler;
  }

  /**
   * Creates one folder's queue.
   *
   * @param processor runs as a new task, handles its own I/O failures, and occupies a slot until
   *     its result completes
   */
  public <T> TransferQueue<T> createQueue(
      BiFunction<Priority, List<T>, CompletableFuture<?>> processor) {
    return new TransferQueue<>(scheduler, this, processor);
  }

  Permits getPermits(Category category) {
    return permitsByCategory.computeIfAbsent(
        category, _ -> new Permits(scheduler, category.getSlotCount()));
  }
}
