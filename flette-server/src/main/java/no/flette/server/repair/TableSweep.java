package no.flette.server.repair;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
  private final Index index;
  private final byte[] prefix;
  private final Function<byte[], CompletableFuture<Progress>> step;
  private final RetryTimer retryTimer;
  private boolean isRunning;
  private boolean needsPass;

  /**
   * Creates an idle sweep.
   *
   * @param step processes at least one row from the given key
   */
  TableSweep(
      Scheduler scheduler,
      Index index,
      Table table,
      Function<byte[], CompletableFuture<Progress>> step) {
    this.scheduler = scheduler;
    this.index = index;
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
    if (needsPass && !isRunning && hasRows(prefix)) {
      retryTimer.scheduleRetry();
    }
  }

  private void startPass() {
    needsPass = false;
    continuePass(prefix);
  }

  private void continuePass(byte[] fromKey) {
    isRunning = hasRows(fromKey);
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

  private boolean hasRows(byte[] fromKey) {
    return !index.scanPrefix(prefix, fromKey, 1).isEmpty();
  }
}
