package no.flette.device.work;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import no.flette.platform.Environment;
import no.flette.platform.Lane;

/** Splits a loop over a batch into short tasks, between which saves can proceed. */
public final class Slices {
  /** Also ends a slice in the simulator, whose clock does not advance during a task. */
  public static final int ELEMENT_COUNT = 64;

  private static final long MAX_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  private Slices() {}

  /**
   * Removes each of {@code elements} and passes it to {@code action}, and then runs {@code onDone}.
   * The first slice runs within this call. An action may add elements, and must leave the index
   * consistent.
   */
  public static <T> void runLoop(
      Environment environment, Lane lane, Queue<T> elements, Consumer<T> action, Runnable onDone) {
    long startNanos = environment.clock().getMonotonicNanos();
    for (int count = 0; count < ELEMENT_COUNT && !elements.isEmpty(); count++) {
      action.accept(elements.remove());
      if (environment.clock().getMonotonicNanos() - startNanos >= MAX_SLICE_NANOS) {
        break;
      }
    }
    Runnable nextSlice = () -> runLoop(environment, lane, elements, action, onDone);
    if (elements.isEmpty()) {
      onDone.run();
    } else if (lane == Lane.INTERACTIVE) {
      environment.scheduler().execute(nextSlice);
    } else {
      environment.scheduler().executeDeferred(nextSlice);
    }
  }

  /** Returns an executor that runs its tasks in order, in slices of the bulk lane. */
  public static Executor createExecutor(Environment environment) {
    return new Executor() {
      private final Queue<Runnable> tasks = new ArrayDeque<>();
      private boolean isRunning;

      @Override
      public void execute(Runnable task) {
        tasks.add(task);
        if (!isRunning) {
          isRunning = true;
          environment
              .scheduler()
              .executeDeferred(() ->
                  runLoop(environment, Lane.BULK, tasks, Runnable::run, () -> isRunning = false));
        }
      }
    };
  }
}
