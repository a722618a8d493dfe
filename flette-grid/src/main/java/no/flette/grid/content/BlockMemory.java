package no.flette.grid.content;

import static no.flette.grid.coding.ContentChunker.BLOCK_BYTES;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.grid.Priority;
import no.flette.grid.coding.BufferPool;
import no.flette.grid.coding.ContentChunker;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.FairQueue;
import no.flette.grid.pool.TransferOrder;
import no.flette.platform.Environment;
import no.flette.platform.Scheduler;

/**
 * The memory that all transfers of one device share. Confined to the event loop.
 *
 * <p>Each direction has its own limit, and each priority a reserve that no other can take. A byte
 * of plaintext occupies about 4.3 bytes of heap in an upload (the pack and its 10 shares) and 3 in
 * a download.
 */
public final class BlockMemory {
  private static final long HEAP_BYTES_PER_BLOCK = 64 << 20;
  private static final int RESERVE_BLOCK_COUNT = 2;
  private static final int MIN_BLOCK_COUNT = 6;
  private static final int MAX_BLOCK_COUNT = 16;
  private static final Duration RECENT_SAVE_PERIOD = Duration.ofSeconds(2);

  private record Request(Priority priority, int byteCount, Supplier<CompletableFuture<?>> action) {}

  private final Environment environment;
  private final int heapBlockCount;
  private final Account uploads = new Account();
  private final Account downloads = new Account();
  final BufferPool blockPool = ContentChunker.createBlockPool();
  final BufferPool sharePool = PackBuilder.createSharePool();
  private long recentSaveEndNanos = Long.MIN_VALUE;

  /** A larger {@code maxHeapBytes} allows more blocks, which hide the servers' fsyncs. */
  public BlockMemory(Environment environment, long maxHeapBytes) {
    this.environment = environment;
    this.heapBlockCount =
        Math.clamp(maxHeapBytes / HEAP_BYTES_PER_BLOCK, MIN_BLOCK_COUNT, MAX_BLOCK_COUNT);
  }

  /**
   * Runs {@code action} as a new task once {@code byteCount} bytes, at most a block, are free. It
   * has them until its result completes, and handles its own I/O failures.
   */
  void runWithMemory(
      Direction direction,
      TransferOrder order,
      int byteCount,
      Supplier<CompletableFuture<?>> action) {
    if (order.priority() == Priority.SMALL_SAVE) {
      recentSaveEndNanos = environment.clock().getMonotonicNanos() + RECENT_SAVE_PERIOD.toNanos();
    }
    Account account = direction == Direction.UPLOAD ? uploads : downloads;
    account.requests.addValue(
        new Request(order.priority(), byteCount, action), order, 0, byteCount);
    account.grantRequests();
  }

  private final class Account {
    final FairQueue<Request> requests = new FairQueue<>();
    private final Map<Priority, Integer> usedBytes = new EnumMap<>(Priority.class);

    void grantRequests() {
      Scheduler scheduler = environment.scheduler();
      requests.drainValues(
          this::canGrant,
          request -> {
            usedBytes.merge(request.priority(), request.byteCount(), Integer::sum);
            scheduler.execute(() ->
                scheduler.observeFuture(
                    request.action().get(),
                    _ -> {
                      usedBytes.merge(request.priority(), -request.byteCount(), Integer::sum);
                      grantRequests();
                    }));
          });
    }

    private boolean canGrant(Request request) {
      // Many blocks lengthen the queues for disks and processors, in which small saves wait too.
      int blockCount =
          environment.clock().getMonotonicNanos() < recentSaveEndNanos
              ? MIN_BLOCK_COUNT
              : heapBlockCount;
      int totalBytes = usedBytes.values().stream().mapToInt(Integer::intValue).sum();
      return totalBytes + request.byteCount() <= blockCount * BLOCK_BYTES
          || usedBytes.getOrDefault(request.priority(), 0) + request.byteCount()
              <= RESERVE_BLOCK_COUNT * BLOCK_BYTES;
    }
  }
}
