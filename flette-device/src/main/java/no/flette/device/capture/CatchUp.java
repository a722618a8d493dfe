package no.flette.device.capture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.device.work.FolderContext;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Holds back deletes and moves after an absence until the log is merged, because the merge can show
 * that a delete has lost to a concurrent move. Otherwise the file would be missing everywhere until
 * the device that moved it merges the delete, and that device may be offline.
 */
public final class CatchUp {
  /** A barrier needs more servers than a write does. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Bounds the delay of a new file behind a long backlog or a server that does not answer. */
  private static final Duration REACHABLE_LOGS_TIMEOUT = Duration.ofSeconds(30);

  private final FolderContext context;
  private @Nullable CompletableFuture<Void> merged;
  private CompletableFuture<Void> reachableLogsMerged = CompletableFuture.completedFuture(null);

  private long startMillis;

  public CatchUp(FolderContext context) {
    this.context = context;
  }

  boolean isRunning() {
    return merged != null && !merged.isDone();
  }

  public boolean isFinished() {
    return merged != null && merged.isDone();
  }

  /** Returns whether the reachable servers may have an ignore rule that is not merged yet. */
  public boolean isMergingReachableLogs() {
    return merged == null || !reachableLogsMerged.isDone();
  }

  /** Returns whether a save at {@code saveMillis} precedes a catch-up that can still merge more. */
  boolean isRunningSince(long saveMillis) {
    return isRunning() && isMergingReachableLogs() && saveMillis <= startMillis;
  }

  /**
   * Starts a catch-up if the folder has just become writable, and runs {@code onDone} after each
   * part.
   */
  public void observeConnectivity(Runnable onDone) {
    if (context.log().findWriteProblem().isPresent()) {
      merged = null;
    } else if (merged == null) {
      startMillis = context.environment().clock().getWallMillis();
      merged = limitWait(context.log().awaitBarrier(), TIMEOUT, onDone);
      reachableLogsMerged =
          limitWait(context.log().awaitPartialBarrier(), REACHABLE_LOGS_TIMEOUT, onDone);
    }
  }

  private CompletableFuture<Void> limitWait(
      CompletableFuture<Void> barrier, Duration timeout, Runnable onDone) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Scheduler scheduler = context.getScheduler();
    scheduler.scheduleTask(timeout, () -> done.complete(null));
    scheduler.observeFuture(barrier, _ -> done.complete(null), _ -> done.complete(null));
    scheduler.observeFuture(done, _ -> onDone.run());
    return done;
  }
}
