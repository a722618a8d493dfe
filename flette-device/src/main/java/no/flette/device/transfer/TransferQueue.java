package no.flette.device.transfer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import no.flette.device.transfer.TransferSlots.Category;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.platform.Permits;
import no.flette.platform.Scheduler;

/**
 * One folder's work that waits for {@link TransferSlots}. Confined to the event loop.
 *
 * <p>A batch is what has accumulated when a slot becomes free, in order of arrival. Its elements
 * have one priority, and total at most {@link FolderContent#MAX_BATCH_BYTES}. A file larger than
 * one chunk is alone in its batch.
 */
public final class TransferQueue<T> {
  private final Scheduler scheduler;
  private final TransferSlots slots;
  private final BiFunction<Priority, List<T>, CompletableFuture<?>> processor;

  /** Has exactly the categories for which a slot is requested. */
  private final Map<Category, SequencedMap<T, Long>> sizesByCategory = new LinkedHashMap<>();

  TransferQueue(
      Scheduler scheduler,
      TransferSlots slots,
      BiFunction<Priority, List<T>, CompletableFuture<?>> processor) {
    this.scheduler = scheduler;
    this.slots = slots;
    this.processor = processor;
  }

  /** Adds {@code element}, or gives it a new priority and size if it is queued already. */
  public void addElement(T element, Priority priority, long size) {
    Category category = Category.of(priority, size);
    SequencedMap<T, Long> sizes = sizesByCategory.get(category);
    if (sizes == null) {
      sizes = new LinkedHashMap<>();
      requestSlot(category, sizes);
    }
    if (!sizes.containsKey(element)) {
      removeElement(element);
    }
    sizes.put(element, size);
  }

  /** Withdraws {@code element}, and returns whether it was queued. */
  public boolean removeElement(T element) {
    for (SequencedMap<T, Long> sizes : sizesByCategory.values()) {
      if (sizes.remove(element) != null) {
        return true;
      }
    }
    return false;
  }

  private void requestSlot(Category category, SequencedMap<T, Long> sizes) {
    sizesByCategory.put(category, sizes);
    slots.getPermits(category).acquirePermit(() -> processBatch(category, sizes));
  }

  private void processBatch(Category category, SequencedMap<T, Long> sizes) {
    List<T> batch = new ArrayList<>();
    long batchBytes = 0;
    while (!sizes.isEmpty() && batch.size() < category.getMaxBatchFileCount()) {
      batchBytes += sizes.firstEntry().getValue();
      if (batchBytes > slots.maxBatchBytes.getAsInt() && !batch.isEmpty()) {
        break;
      }
      batch.add(sizes.pollFirstEntry().getKey());
    }
    if (sizes.isEmpty()) {
      sizesByCategory.remove(category);
    } else {
      requestSlot(category, sizes);
    }
    Permits permits = slots.getPermits(category);
    if (batch.isEmpty()) {
      permits.releasePermit();
    } else {
      scheduler.observeFuture(
          processor.apply(category.priority(), batch), _ -> permits.releasePermit());
    }
  }
}
