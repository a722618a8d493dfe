package no.flette.device.queue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.core.PathKeys;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.platform.Futures;
import no.flette.platform.Workers;
import no.flette.platform.fs.PartialSyncException;
import org.jspecify.annotations.Nullable;

/**
 * Uploads a batch with a file that has had a disk error. It is synced first, so that a file that
 * fails again cannot fail the others. The rest still share one upload, because a transfer slot
 * bounds only the number of batches.
 */
public final class SyncIsolation {
  private SyncIsolation() {}

  /** Like {@link UploadBatch#uploadFiles}. */
  public static List<CompletableFuture<UploadBatch.Stored>> uploadFiles(
      FolderContext context,
      Priority priority,
      List<UploadBatch.Source> sources,
      Set<String> pathsToSync) {
    CompletableFuture<List<CompletableFuture<UploadBatch.Stored>>> results =
        Workers.runAction(
                context.getScheduler(),
                priority.getLane(),
                () -> context.getFileSystem().syncPaths(pathsToSync))
            .handle((_, error) ->
                error != null
                        && Futures.requireIoException(error) instanceof PartialSyncException partial
                    ? uploadSyncedFiles(context, priority, sources, partial.getFailures())
                    : UploadBatch.uploadFiles(
                        context,
                        priority,
                        sources,
                        error == null ? Set.of() : pathsToSync,
                        /* isRetry= */ true));
    return IntStream.range(0, sources.size())
        .mapToObj(index -> results.thenCompose(list -> list.get(index)))
        .toList();
  }

  private static List<CompletableFuture<UploadBatch.Stored>> uploadSyncedFiles(
      FolderContext context,
      Priority priority,
      List<UploadBatch.Source> sources,
      Map<String, IOException> failuresByPath) {
    List<UploadBatch.Source> synced =
        sources.stream().filter(source -> findFailure(source, failuresByPath) == null).toList();
    Iterator<CompletableFuture<UploadBatch.Stored>> uploads =
        UploadBatch.uploadFiles(context, priority, synced, Set.of(), /* isRetry= */ true)
            .iterator();
    List<CompletableFuture<UploadBatch.Stored>> results = new ArrayList<>();
    for (UploadBatch.Source source : sources) {
      IOException failure = findFailure(source, failuresByPath);
      results.add(
          failure == null
              ? uploads.next()
              : CompletableFuture.failedFuture(UploadBatch.wrapDiskError(failure)));
    }
    return results;
  }

  private static @Nullable IOException findFailure(
      UploadBatch.Source source, Map<String, IOException> failuresByPath) {
    String failedPath = PathKeys.findAncestor(source.diskPath(), failuresByPath::containsKey);
    return failedPath == null ? null : failuresByPath.get(failedPath);
  }
}
