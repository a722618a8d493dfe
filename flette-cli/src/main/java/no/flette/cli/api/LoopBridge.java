package no.flette.cli.api;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import no.flette.platform.Futures;
import org.jspecify.annotations.Nullable;

/** Lets ordinary threads call code that is confined to an event loop. */
public final class LoopBridge {
  /** Work that runs on the loop. An unchecked exception is a defect and stops the node. */
  public interface Operation<T extends @Nullable Object> {
    T run() throws IOException;
  }

  private final Executor loop;

  public LoopBridge(Executor loop) {
    this.loop = loop;
  }

  /** Runs {@code operation} on the loop and blocks until it returns. */
  public <T extends @Nullable Object> T runOperation(Operation<T> operation) throws IOException {
    return runAsyncOperation(() -> CompletableFuture.completedFuture(operation.run()));
  }

  /** Starts {@code operation} on the loop and blocks until its future completes. */
  public <T extends @Nullable Object> T runAsyncOperation(Operation<CompletableFuture<T>> operation)
      throws IOException {
    CompletableFuture<T> result = startOperation(operation);
    var _ = awaitFuture(result, Duration.ofMillis(Long.MAX_VALUE));
    return result.resultNow();
  }

  /**
   * Starts {@code operation} on the loop. The result is a separate future, because a thread that
   * blocks on the operation's own future could run that future's callbacks outside the loop.
   * Cancelling the result cancels the operation's future on the loop.
   */
  public <T extends @Nullable Object> CompletableFuture<T> startOperation(
      Operation<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> {
      try {
        linkFutures(operation.run(), result);
      } catch (IOException error) {
        result.completeExceptionally(error);
      }
    });
    return result;
  }

  /** Returns whether a future from {@link #startOperation} succeeded within {@code timeout}. */
  static boolean awaitFuture(CompletableFuture<?> future, Duration timeout) throws IOException {
    try {
      future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException _) {
      throw Futures.requireIoException(future.exceptionNow());
    } catch (InterruptedException _) {
      throw new InterruptedIOException("the daemon is stopping");
    }
  }

  private <T extends @Nullable Object> void linkFutures(
      CompletableFuture<T> source, CompletableFuture<T> result) {
    var _ =
        source.whenComplete((value, error) -> {
          if (error == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(error);
          }
        });
    var _ =
        result.whenComplete((_, _) -> {
          if (result.isCancelled()) {
            loop.execute(() -> source.cancel(false));
          }
        });
  }
}
