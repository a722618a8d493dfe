package no.flette.grid.content;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.TransferOrder;
import no.flette.platform.Futures;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocks of one transfer concurrently within the device's memory. Confined to the event
 * loop.
 *
 * <p>After a failure it starts no more blocks. It completes only once no block is running, so the
 * caller may then close the transfer's files.
 */
final class BlockPipeline {
  /** A block whose remaining work runs concurrently with later blocks. */
  record StartedBlock(CompletableFuture<?> completion) {}

  /** The blocks of a transfer, in order. */
  interface Source {
    boolean hasNextBlock();

    /** Returns an upper bound on the plaintext size of the next block. */
    int getNextBlockSize();

    /** Completes after the sequential part of the next block. */
    CompletableFuture<StartedBlock> startNextBlock();
  }

  private final TransferContext context;
  private final Direction direction;
  private final TransferOrder order;
  private final PipelineLimits limits;
  private final Source source;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private int depth = PipelineLimits.MIN_DEPTH;
  private int pendingBlockCount;
  private boolean isStarting;
  private @Nullable IOException failure;

  private BlockPipeline(
      TransferContext context,
      Direction direction,
      TransferOrder order,
      PipelineLimits limits,
      Source source) {
    this.limits = limits;
    this.context = context;
    this.direction = direction;
    this.order = order;
    this.source = source;
  }

  static CompletableFuture<Void> runPipeline(
      TransferContext context,
      Direction direction,
      TransferOrder order,
      PipelineLimits limits,
      Source source) {
    BlockPipeline pipeline = new BlockPipeline(context, direction, order, limits, source);
    pipeline.advancePipeline();
    return pipeline.result;
  }

  /** Applies {@code transfer} to each of {@code blocks}, which have no sequential part. */
  static <T> CompletableFuture<Void> runPipeline(
      TransferContext context,
      Direction direction,
      TransferOrder order,
      PipelineLimits limits,
      List<T> blocks,
      ToIntFunction<T> getSize,
      Function<T, CompletableFuture<?>> transfer) {
    return runPipeline(
        context,
        direction,
        order,
        limits,
        new Source() {
          private int index;

          @Override
          public boolean hasNextBlock() {
            return index < blocks.size();
          }

          @Override
          public int getNextBlockSize() {
            return getSize.applyAsInt(blocks.get(index));
          }

          @Override
          public CompletableFuture<StartedBlock> startNextBlock() {
            return CompletableFuture.completedFuture(
                new StartedBlock(transfer.apply(blocks.get(index++))));
          }
        });
  }

  private void advancePipeline() {
    if (failure == null && !isStarting && pendingBlockCount < depth && source.hasNextBlock()) {
      isStarting = true;
      pendingBlockCount++;
      context.memory().runWithMemory(direction, order, source.getNextBlockSize(), this::runBlock);
    } else if (pendingBlockCount == 0 && failure != null) {
      result.completeExceptionally(failure);
    } else if (pendingBlockCount == 0) {
      result.complete(null);
    }
  }

  private CompletableFuture<?> runBlock() {
    CompletableFuture<StartedBlock> started =
        failure == null ? source.startNextBlock() : CompletableFuture.failedFuture(failure);
    return started
        .thenCompose(block -> {
          isStarting = false;
          advancePipeline();
          return block.completion();
        })
        .handle((_, error) -> {
          if (error != null) {
            failure = Objects.requireNonNullElse(failure, Futures.requireIoException(error));
          }
          // Behind a slow link, more blocks would only hold memory that a smaller save may need.
          depth =
              context.store().isSaturated(direction)
                  ? PipelineLimits.MIN_DEPTH
                  : Math.min(depth + 1, limits.maxDepth());
          pendingBlockCount--;
          advancePipeline();
          return true;
        });
  }
}
