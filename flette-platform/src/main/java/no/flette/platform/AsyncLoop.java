package no.flette.platform;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

  /**
   * Applies {@code action} to {@code elements} in order, at most {@code concurrency} at a time.
   * After a failure it starts no further one, and fails once the running ones have ended.
   */
  public static <T> CompletableFuture<Void> runForEach(
      Scheduler scheduler,
      List<T> elements,
      int concurrency,
      Function<T, CompletableFuture<Void>> action) {
    Queue<T> remaining = new ArrayDeque<>(elements);
    Supplier<CompletableFuture<Boolean>> step =
        () ->
            remaining.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : action.apply(remaining.remove()).thenApply(_ -> true);
    List<CompletableFuture<Void>> loops = new ArrayList<>();
    for (int index = 0; index < concurrency; index++) {
      loops.add(repeatStep(scheduler, step).whenComplete((_, _) -> remaining.clear()));
    }
    return Futures.awaitAll(loops);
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
