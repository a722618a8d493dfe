package no.flette.platform;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats an asynchronous step of bulk work, without a growing stack or future chain. */
public final class AsyncLoop {
  private AsyncLoop() {}

  /** Runs {@code step} in deferred tasks until its result is false or it fails. */
  public static CompletableFuture<Void> repeatStep(
      Scheduler scheduler, Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runStep(scheduler, step, result);
    return result;
  }

  private static void runStep(
      Scheduler scheduler,
      Supplier<CompletableFuture<Boolean>> step,
      CompletableFuture<Void> result) {
    scheduler.observeFuture(
        step.get(),
        hasNext -> {
          if (hasNext) {
            scheduler.executeDeferred(() -> runStep(scheduler, step, result));
          } else {
            result.complete(null);
          }
        },
        result::completeExceptionally);
  }
}
