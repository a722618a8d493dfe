package no.flette.device.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.platform.Futures;
import no.flette.platform.Workers;
import no.flette.platform.fs.PartialSyncException;
import org.jspecify.annotations.Nullable;

/**
 * Stores changes whose files have had a disk error. They are synced first, so that one that fails
 * again cannot fail the others. The rest share one upload, because a transfer slot bounds only the
 * number of batches.
 */
public final class SyncIsolation {
  private SyncIsolation() {}

  /**
   * Passes one result per source to {@code listener}, and completes after the last.
   *
   * @param pathsBySource the disk paths that must be durable before each source is published
   */
  public static CompletableFuture<Void> storeChanges(
      FolderContext context,
      Priority priority,
      Map<UploadBatch.Source, Set<String>> pathsBySource,
      Consumer<UploadBatch.Result> listener) {
    Set<String> allPaths = new LinkedHashSet<>();
    pathsBySource.values().forEach(allPaths::addAll);
    return Workers.runAction(
            context.getScheduler(),
            priority.getLane(),
            () -> context.getFileSystem().syncPaths(allPaths))
        .handle((_, error) -> getFailures(error))
        .thenCompose(failures -> {
          List<UploadBatch.Source> sources = new ArrayList<>();
          Set<String> pathsToSync = new LinkedHashSet<>();
          pathsBySource.forEach((source, paths) -> {
            IOException failure =
                paths.stream().map(failures::get).filter(Objects::nonNull).findFirst().orElse(null);
            if (failure == null) {
              sources.add(source);
              pathsToSync.addAll(paths);
            } else {
              listener.accept(
                  new UploadBatch.Result(
                      source.path(), null, UploadBatch.wrapDiskError(failure), false));
            }
          });
          return Futures.awaitAll(
              UploadBatch.storeChanges(context, priority, sources, pathsToSync, /* isRetry= */ true)
                  .stream()
                  .map(results -> results.thenAccept(list -> list.forEach(listener)))
                  .toList());
        });
  }

  /** An error that names no path is left to the sync of the upload. */
  private static Map<String, IOException> getFailures(@Nullable Throwable error) {
    return error != null
            && Futures.requireIoException(error) instanceof PartialSyncException partial
        ? partial.getFailures()
        : Map.of();
  }
}
