package no.flette.grid.content;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import no.flette.grid.content.TransferWindow.Permit;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocks of one transfer concurrently within a window. Confined to the event loop.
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

  private final Scheduler scheduler;
  private final TransferWindow window;
  private final Source source;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private int pendingBlockCount;
  private @Nullable IOException failure;

  private BlockPipeline(Scheduler scheduler, TransferWindow window, Source source) {
    this.scheduler = scheduler;
    this.window = window;
    this.source = source;
  }

  static CompletableFuture<Void> runPipeline(
      Scheduler scheduler, TransferWindow window, Source source) {
    BlockPipeline pipeline = new BlockPipeline(scheduler, window, source);
    pipeline.requestNextBlock();
    pipeline.completeIfIdle();
    return pipeline.result;
  }

  /** Applies {@code transfer} to each of {@code blocks}, which have no sequential part. */
  static <T> CompletableFuture<Void> runPipeline(
      Scheduler scheduler,
      TransferWindow window,
      List<T> blocks,
      ToIntFunction<T> getSize,
      Function<T, CompletableFuture<?>> transfer) {
    return runPipeline(
        scheduler,
        window,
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

  private void requestNextBlock() {
    if (failure == null && source.hasNextBlock()) {
      pendingBlockCount++;
      window.acquirePermit(source.getNextBlockSize(), this::startBlock);
    }
  }

  private void startBlock(Permit permit) {
    if (failure != null) {
      finishBlock(permit);
      return;
    }
    scheduler.observeFuture(
        source.startNextBlock(),
        block -> {
          scheduler.observeFuture(
              block.completion(), _ -> finishBlock(permit), error -> failBlock(permit, error));
          requestNextBlock();
        },
        error -> failBlock(permit, error));
  }

  private void failBlock(Permit permit, IOException error) {
    if (failure == null) {
      failure = error;
    }
    finishBlock(permit);
  }

  private void finishBlock(Permit permit) {
    window.releasePermit(permit);
    pendingBlockCount--;
    completeIfIdle();
  }

  private void completeIfIdle() {
    if (pendingBlockCount > 0) {
      return;
    }
    if (failure == null) {
      result.complete(null);
    } else {
      result.completeExceptionally(failure);
    }
  }
}
