package no.flette.device.history;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.device.index.Entry;
import no.flette.device.install.Restorations;
import no.flette.device.work.FolderContext;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/** Restores into the working copy, from which the files are published like saves. */
final class WorkingCopyDestination implements Destination {
  /** Enough to fill the installer's download and swap batches. */
  private static final int WINDOW_SIZE = 4096;

  /** A path that is being published or updated usually becomes free within these retries. */
  private static final int MAX_RETRY_COUNT = 10;

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final FolderContext context;
  private final Restorations restorations;

  WorkingCopyDestination(FolderContext context, Restorations restorations) {
    this.context = context;
    this.restorations = restorations;
  }

  @Override
  public Entry getEntry(String folderPath) {
    return context.index().getEntry(folderPath);
  }

  @Override
  public int getWindowSize() {
    return WINDOW_SIZE;
  }

  @Override
  public CompletableFuture<Boolean> createDirectory(String path, Lane lane) {
    return retryWhileBusy(() -> restorations.restorePath(path, null, false, lane), 0);
  }

  @Override
  public CompletableFuture<Boolean> writeFile(RestorePlanner.Step step, Lane lane) {
    return retryWhileBusy(
        () -> restorations.restorePath(step.path(), step.version(), step.mayReplace(), lane), 0);
  }

  @Override
  public CompletableFuture<Void> syncWrites() {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    context.syncIndex(Lane.INTERACTIVE, () -> synced.complete(null));
    return synced;
  }

  private CompletableFuture<Boolean> retryWhileBusy(
      Supplier<CompletableFuture<Boolean>> attempt, int retryCount) {
    return attempt
        .get()
        .exceptionallyCompose(error -> {
          IOException failure = Futures.requireIoException(error);
          if (!(failure instanceof Restorations.BusyException) || retryCount == MAX_RETRY_COUNT) {
            return CompletableFuture.failedFuture(failure);
          }
          CompletableFuture<Void> delay = new CompletableFuture<>();
          context.getScheduler().schedule(RETRY_DELAY, () -> delay.complete(null));
          return delay.thenCompose(_ -> retryWhileBusy(attempt, retryCount + 1));
        });
  }
}
