package no.flette.device.disk;

import java.io.Closeable;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import org.jspecify.annotations.Nullable;

/** Keeps a file open for the duration of an asynchronous action. */
public final class OpenFiles {
  private OpenFiles() {}

  /** Runs {@code open} on a worker, then {@code action}, and closes the file however that ends. */
  public static <F extends Closeable, T extends @Nullable Object> CompletableFuture<T> useFile(
      Scheduler scheduler, Callable<F> open, Function<F, CompletableFuture<T>> action) {
    return scheduler
        .offloadWork(Lane.BULK, open)
        .thenCompose(file -> {
          CompletableFuture<T> result = action.apply(file);
          return result
              .handle((_, _) -> file)
              .thenCompose(_ -> Workers.runAction(scheduler, Lane.BULK, file::close))
              .thenCompose(_ -> result);
        });
  }
}
