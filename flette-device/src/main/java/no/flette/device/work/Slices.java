package no.flette.device.work;

import java.util.function.IntConsumer;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** Splits a loop over a bulk batch into short deferred tasks, between which saves can proceed. */
public final class Slices {
  /** An element takes 5 to 30 microseconds, so a slice stays below about 2 ms. */
  public static final int ELEMENT_COUNT = 64;

  private Slices() {}

  /**
   * Runs {@code action} for each index below {@code count}, in order, and then {@code onDone}. An
   * interactive batch runs entirely within this call. Each action must leave the index consistent.
   */
  public static void runLoop(
      Scheduler scheduler, Lane lane, int count, IntConsumer action, Runnable onDone) {
    runInSlices(scheduler, lane == Lane.INTERACTIVE ? count : ELEMENT_COUNT, count, action, onDone);
  }

  /** The same with {@code sliceSize} elements per task, for elements of another cost. */
  public static void runInSlices(
      Scheduler scheduler, int sliceSize, int count, IntConsumer action, Runnable onDone) {
    new Runnable() {
      private int nextIndex;

      @Override
      public void run() {
        for (int end = Math.min(count, nextIndex + sliceSize); nextIndex < end; nextIndex++) {
          action.accept(nextIndex);
        }
        if (nextIndex < count) {
          scheduler.executeDeferred(this);
        } else {
          onDone.run();
        }
      }
    }.run();
  }
}
