package no.flette.server.repair;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.platform.Scheduler;
import no.flette.server.store.Index;
import no.flette.server.store.Table;

/** Repeats passes over a table of pending work, with growing delays, until the table is empty. */
final class TableSweep {
  private final Scheduler scheduler;
  private final Index index;
  private final byte[] prefix;
  private final Function<byte[], CompletableFuture<byte[]>> step;
  private final RetryTimer retryTimer;
  private boolean isRunning;

  /**
   * Creates an idle sweep.
   *
   * @param step processes at least one row from the given key, and returns the last row's key
   */
  TableSweep(
      Scheduler scheduler,
      Index index,
      Table table,
      Function<byte[], CompletableFuture<byte[]>> step) {
    this.scheduler = scheduler;
    this.index = index;
    this.prefix = table.encodeKey();
    this.step = step;
    this.retryTimer = new RetryTimer(scheduler, () -> continuePass(prefix));
  }

  /** Schedules a pass if the table has rows. */
  void resume() {
    if (!isRunning && hasRows(prefix)) {
      retryTimer.start();
    }
  }

  /** Schedules a pass with the shortest delay. */
  void expedite() {
    retryTimer.expedite();
    resume();
  }

  private void continuePass(byte[] fromKey) {
    isRunning = hasRows(fromKey);
    if (isRunning) {
      scheduler.observe(step.apply(fromKey), lastKey -> continuePass(Index.getSuccessor(lastKey)));
    } else {
      resume();
    }
  }

  private boolean hasRows(byte[] fromKey) {
    return !index.scanPrefix(prefix, fromKey, 1).isEmpty();
  }
}
