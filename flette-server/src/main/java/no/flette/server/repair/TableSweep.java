package no.flette.server.repair;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;
import no.flette.server.store.Index;
import no.flette.server.store.Table;

/** Repeats passes over a table, with growing delays, until a pass leaves no work pending. */
final class TableSweep {
  /** The outcome of one step: the key of its last row, and whether some row needs another pass. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Progress(byte[] lastKey, boolean hasPendingWork) {}

  private final Scheduler scheduler;
  private final Predicate<byte[]> hasRows;
  private final byte[] prefix;
  private final Function<byte[], CompletableFuture<Progress>> step;
  private final RetryTimer retryTimer;
  private boolean isRunning;
  private boolean needsPass;

  /**
   * Creates an idle sweep.
   *
   * @param hasRows tests whether the table has a row from the given key
   * @param step processes at least one row from the given key
   */
  TableSweep(
      Scheduler scheduler,
      Table table,
      Predicate<byte[]> hasRows,
      Function<byte[], CompletableFuture<Progress>> step) {
    this.scheduler = scheduler;
    this.hasRows = hasRows;
    this.prefix = table.encodeKey();
    this.step = step;
    this.retryTimer = new RetryTimer(scheduler, RepairServices.RETRY_DELAYS, this::startPass);
  }

  /** Schedules a pass with the shortest delay. */
  void requestPass() {
    needsPass = true;
    retryTimer.resetDelay();
    schedulePass();
  }

  private void schedulePass() {
    if (needsPass && !isRunning && hasRows.test(prefix)) {
      retryTimer.scheduleRetry();
    }
  }

  private void startPass() {
    needsPass = false;
    continuePass(prefix);
  }

  private void continuePass(byte[] fromKey) {
    isRunning = hasRows.test(fromKey);
    if (!isRunning) {
      schedulePass();
      return;
    }
    scheduler.observeFuture(
        step.apply(fromKey),
        progress -> {
          needsPass |= progress.hasPendingWork();
          continuePass(Index.getSuccessor(progress.lastKey()));
        });
  }
}
