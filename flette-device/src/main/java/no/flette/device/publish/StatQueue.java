package no.flette.device.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.device.work.Backoff;
import no.flette.device.work.BatchQueue;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Slices;
import no.flette.device.work.WorkToken;
import no.flette.device.work.WorkTracker;
import no.flette.platform.Lane;
import no.flette.platform.Permits;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileStat;

/** Reads the metadata of indexed paths in batches. Each read begins after its request. */
final class StatQueue {
  /** The callbacks of a batch run in one loop task. */
  private static final int MAX_BATCH_SIZE = 4 * Slices.ELEMENT_COUNT;

  private static final int CONCURRENT_BATCH_COUNT = 4;

  private record Request(
      String diskPath, Consumer<FileStat> onPresent, Runnable onReadError, WorkToken token) {}

  private final FolderContext context;
  private final Scheduler scheduler;
  private final WorkTracker work;
  private final BatchQueue<Request> requests;

  StatQueue(FolderContext context) {
    this.context = context;
    this.scheduler = context.getScheduler();
    this.work = new WorkTracker(scheduler);
    this.requests =
        new BatchQueue<>(
            scheduler,
            new Permits(scheduler, CONCURRENT_BATCH_COUNT),
            MAX_BATCH_SIZE,
            batch -> {
              CompletableFuture<Void> done = new CompletableFuture<>();
              processBatch(batch, 0, done);
              return done;
            });
  }

  /** Runs neither callback if {@code path} is absent. */
  void requestStat(String path, Consumer<FileStat> onPresent, Runnable onReadError) {
    requests.addValue(
        new Request(context.index().getDiskPath(path), onPresent, onReadError, work.openToken()),
        0);
  }

  /** Completes when the callbacks of all requests so far have run. */
  CompletableFuture<Void> awaitResults() {
    return work.awaitOpenTokens();
  }

  /** Avoids the bulk lane, whose workers may be hashing large files. Waits for a missing root. */
  private void processBatch(List<Request> batch, int failureCount, CompletableFuture<Void> done) {
    scheduler.observeFuture(
        scheduler.offloadWork(Lane.INTERACTIVE, () -> readBatch(batch)),
        callbacks -> {
          callbacks.forEach(Runnable::run);
          batch.forEach(request -> request.token().close());
          done.complete(null);
        },
        _ ->
            scheduler.scheduleTask(
                Backoff.getDelay(failureCount), () -> processBatch(batch, failureCount + 1, done)));
  }

  private List<Runnable> readBatch(List<Request> batch) throws IOException {
    List<Runnable> callbacks = new ArrayList<>(batch.size());
    context.workingCopy().verifyRoot();
    for (Request request : batch) {
      try {
        FileStat stat = context.getFileSystem().statPath(request.diskPath());
        if (stat != null) {
          callbacks.add(() -> request.onPresent().accept(stat));
        }
      } catch (IOException _) {
        callbacks.add(request.onReadError());
      }
    }
    context.workingCopy().verifyRoot();
    return callbacks;
  }
}
