package no.flette.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Helpers for future chains. */
public final class Futures {
  /** Starts asynchronous work. */
  public interface Operation<T extends @Nullable Object> {
    CompletableFuture<T> startWork() throws IOException;
  }

  private Futures() {}

  /** Returns the future of {@code operation}, or a failed one if it throws an I/O failure. */
  public static <T extends @Nullable Object> CompletableFuture<T> startOperation(
      Operation<T> operation) {
    try {
      return operation.startWork();
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Runs {@code action}, which must not throw, if {@code future} is cancelled. */
  public static void onCancel(CompletableFuture<?> future, Runnable action) {
    var _ =
        future.whenComplete((_, _) -> {
          if (future.isCancelled()) {
            action.run();
          }
        });
  }

  /**
   * Like {@code first.thenCompose(next)}, but cancelling the result cancels the pending stage. The
   * caller must therefore own both stages.
   */
  public static <T extends @Nullable Object, U extends @Nullable Object>
      CompletableFuture<U> composeCancellable(
          CompletableFuture<T> first, Function<T, CompletableFuture<U>> next) {
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    CompletableFuture<U> result =
        first.thenCompose(value -> {
          CompletableFuture<U> second = next.apply(value);
          onCancel(cancellation, () -> second.cancel(false));
          return second;
        });
    onCancel(
        result,
        () -> {
          first.cancel(false);
          cancellation.cancel(false);
        });
    return result;
  }

  /** Like {@link CompletableFuture#allOf}, but cancelling the result cancels {@code futures}. */
  public static CompletableFuture<Void> awaitAll(List<CompletableFuture<Void>> futures) {
    CompletableFuture<Void> result =
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    onCancel(result, () -> futures.forEach(future -> future.cancel(false)));
    return result;
  }

  /** Returns the results of {@code futures} in order. Fails only after all have completed. */
  public static <T> CompletableFuture<List<T>> collectResults(
      Collection<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }

  /** Completes when {@code future} has succeeded, or has failed with an I/O failure. */
  public static CompletableFuture<Void> ignoreIoFailure(CompletableFuture<?> future) {
    return recoverFromFailure(future, _ -> {});
  }

  /**
   * Maps an I/O failure of {@code future} to a call of {@code onFailure}. A defect passes through.
   */
  public static CompletableFuture<Void> recoverFromFailure(
      CompletableFuture<?> future, Consumer<IOException> onFailure) {
    return future
        .thenRun(() -> {})
        .exceptionally(error -> {
          onFailure.accept(requireIoException(error));
          return null;
        });
  }

  /**
   * Returns the I/O failure inside {@code error}.
   *
   * @throws IllegalStateException if the cause is not an I/O failure, and therefore a defect
   */
  public static IOException requireIoException(Throwable error) {
    Throwable cause = error;
    while ((cause instanceof CompletionException || cause instanceof UncheckedIOException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof IOException ioException) {
      return ioException;
    }
    throw new IllegalStateException("unexpected failure in an asynchronous operation", cause);
  }
}
