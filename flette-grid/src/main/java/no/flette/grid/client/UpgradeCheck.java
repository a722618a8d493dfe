package no.flette.grid.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.DotSet;
import no.flette.grid.log.CommitStore;
import no.flette.platform.RetryTimer;
import no.flette.platform.Scheduler;

/**
 * Verifies an index of release 0.1.0 once. That release merged unverified checkpoints, and the
 * device may never write a checkpoint, which would reveal their errors.
 */
final class UpgradeCheck {
  private static final RetryTimer.Delays RETRY_DELAYS =
      new RetryTimer.Delays(Duration.ofSeconds(5), Duration.ofHours(1));

  private final Scheduler scheduler;
  private final CommitStore store;
  private final Supplier<CompletableFuture<Void>> verification;
  private final RetryTimer retryTimer;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  UpgradeCheck(
      Scheduler scheduler, CommitStore store, Supplier<CompletableFuture<Void>> verification) {
    this.scheduler = scheduler;
    this.store = store;
    this.verification = verification;
    this.retryTimer = new RetryTimer(scheduler, RETRY_DELAYS, this::runVerification);
  }

  /** Completes once the index with {@code knowledge} has passed, in this run or an earlier one. */
  CompletableFuture<Void> startCheck(DotSet knowledge) {
    if (store.isIndexChecked()) {
      result.complete(null);
    } else if (knowledge.isEmpty()) {
      finishCheck();
    } else {
      runVerification();
    }
    return result;
  }

  private void runVerification() {
    scheduler.observeFuture(
        verification.get(), _ -> finishCheck(), _ -> retryTimer.scheduleRetry());
  }

  private void finishCheck() {
    store.markIndexChecked();
    result.complete(null);
  }
}
