package no.flette.device.engine;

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
final class CatchUp {
  /** A barrier needs more servers than a write does. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final FolderContext context;
  private @Nullable CompletableFuture<Void> merged;

  CatchUp(FolderContext context) {
    this.context = context;
  }

  boolean isRunning() {
    return merged != null && !merged.isDone();
  }

  /** Starts a catch-up if the folder has just become writable, and runs {@code onDone} after it. */
  void observeConnectivity(Runnable onDone) {
    if (context.log().findWriteProblem().isPresent()) {
      merged = null;
    } else if (merged == null) {
      CompletableFuture<Void> done = new CompletableFuture<>();
      merged = done;
      Scheduler scheduler = context.getScheduler();
      scheduler.scheduleTask(TIMEOUT, () -> done.complete(null));
      scheduler.observeFuture(
          context.log().awaitBarrier(), _ -> done.complete(null), _ -> done.complete(null));
      scheduler.observeFuture(done, _ -> onDone.run());
    }
  }
}
