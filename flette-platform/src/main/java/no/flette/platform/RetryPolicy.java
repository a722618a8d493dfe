package no.flette.platform;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats an asynchronous operation after {@code delays}, at most {@code maxRetryCount} times. */
public record RetryPolicy(RetryTimer.Delays delays, int maxRetryCount) {
  /** Repeats {@code operation} after each failure for which {@code isTransient} holds. */
  public <T> CompletableFuture<T> runOperation(
      Scheduler scheduler,
      Supplier<CompletableFuture<T>> operation,
      Predicate<IOException> isTransient) {
    return runOperation(scheduler, operation, isTransient, _ -> false);
  }

  /**
   * Also repeats {@code operation} after a result for which {@code isIncomplete} holds. Returns the
   * result or the failure of the last attempt.
   */
  public <T> CompletableFuture<T> runOperation(
      Scheduler scheduler,
      Supplier<CompletableFuture<T>> operation,
      Predicate<IOException> isTransient,
      Predicate<T> isIncomplete) {
    return runAttempt(scheduler, operation, isTransient, isIncomplete, 0);
  }

  private <T> CompletableFuture<T> runAttempt(
      Scheduler scheduler,
      Supplier<CompletableFuture<T>> operation,
      Predicate<IOException> isTransient,
      Predicate<T> isIncomplete,
      int retryCount) {
    CompletableFuture<T> attempt = operation.get();
    return attempt
        .handle((value, error) ->
            error == null
                ? isIncomplete.test(value)
                : isTransient.test(Futures.requireIoException(error)))
        .thenCompose(needsRetry -> {
          if (!needsRetry || retryCount == maxRetryCount) {
            return attempt;
          }
          CompletableFuture<Void> delay = new CompletableFuture<>();
          scheduler.scheduleTask(delays.getDelay(retryCount), () -> delay.complete(null));
          return delay.thenCompose(
              _ -> runAttempt(scheduler, operation, isTransient, isIncomplete, retryCount + 1));
        });
  }
}
