package no.flette.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's event loop. All protocol state of a node is confined to it.
 *
 * <p>Tasks run one at a time, in submission order. An exception that escapes a task stops the node.
 * Unless documented otherwise, every future in Flette completes on the loop. Only {@link #execute}
 * may be called from another thread.
 */
public interface Scheduler extends Executor {
  int MAX_LOOP_COMPUTATION_BYTES = 32 << 10;

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Has no effect after it ran. */
    void cancel();
  }

  /**
   * Runs a step of bulk work on the loop, behind the tasks that saves need. It has no order
   * relative to other tasks.
   */
  void executeDeferred(Runnable task);

  /** Hints that no deferred task should start for {@code duration}, which throttles bulk work. */
  default void pauseDeferredTasks(Duration duration) {}

  /** Runs {@code task} on the loop after {@code delay} of monotonic time. */
  Timer scheduleTask(Duration delay, Runnable task);

  /**
   * Runs blocking or CPU-bound {@code work} on a worker thread of {@code lane}. The work must not
   * access loop-confined state or wait for other work.
   */
  <T extends @Nullable Object> CompletableFuture<T> offloadWork(Lane lane, Callable<T> work);

  /**
   * Like {@link #offloadWork}, for {@code work} that processes {@code byteCount} bytes and never
   * blocks. Small interactive work runs on the loop, since it costs less than two thread switches.
   */
  default <T extends @Nullable Object> CompletableFuture<T> runComputation(
      Lane lane, long byteCount, Callable<T> work) {
    if (lane == Lane.BULK || byteCount > MAX_LOOP_COMPUTATION_BYTES) {
      return offloadWork(lane, work);
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(() -> {
      try {
        result.complete(work.call());
      } catch (Exception e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  /**
   * Ends a future chain. An {@link IOException} goes to {@code onFailure}. Any other exception,
   * including one thrown by a callback, is a defect and stops the node. Callbacks run as a new
   * task.
   */
  default <T extends @Nullable Object> void observeFuture(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    var _ =
        future.whenComplete((value, error) ->
            execute(() -> {
              if (error == null) {
                onSuccess.accept(value);
              } else {
                onFailure.accept(Futures.requireIoException(error));
              }
            }));
  }

  /** Ends a future chain in which every failure stops the node. */
  default <T extends @Nullable Object> void observeFuture(
      CompletableFuture<T> future, Consumer<T> onSuccess) {
    observeFuture(
        future,
        onSuccess,
        error -> {
          throw new UncheckedIOException(error);
        });
  }
}
