package no.flette.grid.content;

import static no.flette.grid.coding.ContentChunker.BLOCK_BYTES;

import java.time.Duration;
import java.util.function.IntSupplier;
import no.flette.grid.coding.BufferPool;
import no.flette.grid.coding.ContentChunker;
import no.flette.grid.coding.PackBuilder;
import no.flette.platform.Environment;
import no.flette.platform.Lane;

/**
 * The memory that all transfers of one device share. Confined to the event loop.
 *
 * <p>Each lane and direction has its own window, so a save never waits for bulk content and a slow
 * uplink never stalls downloads. A byte in flight occupies about 4.3 bytes of heap in an upload
 * (the pack and its 10 shares) and 3 in a download.
 */
public final class TransferBudget {
  private static final long HEAP_BYTES_PER_BLOCK = 64 << 20;
  private static final int SMALL_WINDOW_BLOCK_COUNT = 6;
  private static final Duration RECENT_SAVE_PERIOD = Duration.ofSeconds(2);

  private final TransferWindow interactiveUploads;
  private final TransferWindow interactiveDownloads;
  private final TransferWindow bulkUploads;
  private final TransferWindow bulkDownloads;
  private final BufferPool blockPool = ContentChunker.createBlockPool();
  private final BufferPool sharePool = PackBuilder.createSharePool();

  /** A larger {@code maxHeapBytes} allows larger bulk windows, which hide the servers' fsyncs. */
  public TransferBudget(Environment environment, long maxHeapBytes) {
    int heapLimitBytes =
        Math.clamp(maxHeapBytes / HEAP_BYTES_PER_BLOCK, SMALL_WINDOW_BLOCK_COUNT, 16) * BLOCK_BYTES;
    // A large window lengthens the queues for disks and processors, in which saves wait too.
    IntSupplier maxBulkBytes =
        () -> hasRecentSave() ? SMALL_WINDOW_BLOCK_COUNT * BLOCK_BYTES : heapLimitBytes;
    interactiveUploads = new TransferWindow(environment, BLOCK_BYTES, () -> BLOCK_BYTES);
    interactiveDownloads = new TransferWindow(environment, 2 * BLOCK_BYTES, () -> 2 * BLOCK_BYTES);
    bulkUploads = new TransferWindow(environment, 2 * BLOCK_BYTES, maxBulkBytes);
    bulkDownloads = new TransferWindow(environment, 2 * BLOCK_BYTES, maxBulkBytes);
  }

  BufferPool getBlockPool() {
    return blockPool;
  }

  BufferPool getSharePool() {
    return sharePool;
  }

  TransferWindow getUploadWindow(Lane lane) {
    return lane == Lane.INTERACTIVE ? interactiveUploads : bulkUploads;
  }

  TransferWindow getDownloadWindow(Lane lane) {
    return lane == Lane.INTERACTIVE ? interactiveDownloads : bulkDownloads;
  }

  private boolean hasRecentSave() {
    return interactiveUploads.hasGrantedWithin(RECENT_SAVE_PERIOD)
        || interactiveDownloads.hasGrantedWithin(RECENT_SAVE_PERIOD);
  }
}
