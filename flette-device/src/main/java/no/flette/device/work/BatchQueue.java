package no.flette.device.work;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.grid.content.FolderContent;
import no.flette.platform.Permits;
import no.flette.platform.Scheduler;

/**
 * A FIFO queue that is processed in batches, one per permit. A batch is whatever has accumulated
 * when a permit becomes free, so an idle queue adds no delay and a busy one amortizes its costs.
 */
public final class BatchQueue<T> {
  private record Element<T>(T value, long bytes) {}

  private final Scheduler scheduler;
  private final Permits permits;
  private final int maxCount;
  private final Function<List<T>, CompletableFuture<Void>> processor;
  private Deque<Element<T>> elements = new ArrayDeque<>();
  private boolean isAwaitingPermit;

  /** Creates a queue whose {@code processor} handles its own I/O failures. */
  public BatchQueue(
      Scheduler scheduler,
      Permits permits,
      int maxCount,
      Function<List<T>, CompletableFuture<Void>> processor) {
    this.scheduler = scheduler;
    this.permits = permits;
    this.maxCount = maxCount;
    this.processor = processor;
  }

  public void addValue(T value) {
    addValue(value, 0);
  }

  /** Adds a value whose processing holds {@code bytes} of content in memory. */
  public void addValue(T value, long bytes) {
    elements.add(new Element<>(value, bytes));
    requestPermit();
  }

  private void requestPermit() {
    if (!isAwaitingPermit && !elements.isEmpty()) {
      isAwaitingPermit = true;
      permits.acquirePermit(this::processBatch);
    }
  }

  private void processBatch() {
    List<T> batch = new ArrayList<>();
    long batchBytes = 0;
    do {
      Element<T> element = elements.remove();
      batch.add(element.value());
      batchBytes += element.bytes();
    } while (!elements.isEmpty()
        && batch.size() < maxCount
        && batchBytes + elements.element().bytes() <= FolderContent.MAX_BATCH_BYTES);
    if (elements.isEmpty()) {
      elements = new ArrayDeque<>(); // Its array never shrinks.
    }
    isAwaitingPermit = false;
    requestPermit();
    scheduler.observeFuture(processor.apply(batch), _ -> permits.releasePermit());
  }
}
