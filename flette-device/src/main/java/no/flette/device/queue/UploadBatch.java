package no.flette.device.queue;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.Content;
import no.flette.core.Version;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.reconcile.DiskState;
import no.flette.device.transfer.FileChangedException;
import no.flette.device.transfer.LargeFileUploader;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.Upload;
import no.flette.platform.Errors;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the files of one transfer slot. Small files share a pack.
 *
 * <p>The local files are synced as well. Otherwise a power loss could restore an older or empty
 * file under an index that names the new version, and that file would be published as an edit.
 */
public final class UploadBatch {
  /**
   * One regular file that is not empty.
   *
   * @param diskPath the file that was read, in the working copy or the spool
   * @param read has the bytes, unless the file is larger than one chunk
   * @param originalDiskPath the file in the working copy
   * @param originalStat the state of that file
   * @param predecessor a version whose chunks the file may share
   * @param isSettled false if the read did not wait for the file's writers
   */
  public record Source(
      String path,
      String diskPath,
      DiskState.Present read,
      String originalDiskPath,
      FileStat originalStat,
      @Nullable Version predecessor,
      boolean isSettled) {}

  /**
   * Content that a segment can refer to.
   *
   * @param snapshot the file when it had {@code content}
   * @param isOutdated whether the file is known to have a later state
   */
  public record Stored(Upload upload, Content content, Snapshot snapshot, boolean isOutdated) {}

  private final FolderContext context;
  private final Priority priority;
  private final CompletableFuture<Void> synced;

  private UploadBatch(
      FolderContext context, Priority priority, List<Source> sources, Set<String> pathsToSync) {
    this.context = context;
    this.priority = priority;
    // The change count has a worker of its own, so that a save waits for no further fsync.
    this.synced =
        CompletableFuture.allOf(
            startSync(() -> syncSources(sources, pathsToSync)),
            startSync(() -> context.workingCopy().syncChanges(List.of())));
  }

  /**
   * Returns one future per source. It fails with a {@link FileChangedException}, with a {@link
   * FileSystemException} if the disk has failed, or with another {@link IOException} if the grid
   * has.
   *
   * @param isRetry whether one of {@code sources} has failed before
   */
  public static List<CompletableFuture<Stored>> uploadFiles(
      FolderContext context,
      Priority priority,
      List<Source> sources,
      Set<String> pathsToSync,
      boolean isRetry) {
    if (sources.isEmpty()) {
      return List.of();
    }
    UploadBatch batch = new UploadBatch(context, priority, sources, pathsToSync);
    CompletableFuture<Upload> pack = null;
    List<CompletableFuture<Stored>> results = new ArrayList<>(sources.size());
    int smallFileCount = 0;
    for (Source source : sources) {
      if (isLarge(source)) {
        results.add(batch.uploadLargeFile(source));
        continue;
      }
      pack = pack != null ? pack : batch.uploadSmallFiles(sources, isRetry);
      int index = smallFileCount++;
      Snapshot snapshot = source.read().toSnapshot();
      results.add(
          pack.thenApply(
              upload -> new Stored(upload, upload.getContents().get(index), snapshot, false)));
    }
    return results;
  }

  private static boolean isLarge(Source source) {
    return source.read().stat().size() > Content.MAX_CHUNK_BYTES;
  }

  private void syncSources(List<Source> sources, Set<String> pathsToSync) throws IOException {
    context.getFileSystem().syncPaths(pathsToSync);
    for (Source source : sources) {
      FileChangedException.requirePresent(context.getFileSystem(), source.diskPath());
    }
  }

  private CompletableFuture<Void> startSync(Workers.Action sync) {
    return Workers.runAction(
        context.getScheduler(),
        priority.getLane(),
        () -> {
          try {
            sync.run();
          } catch (FileChangedException e) {
            throw e;
          } catch (IOException e) {
            throw wrapDiskError(e);
          }
        });
  }

  /** The type tells a failure of the disk from one of the grid. */
  static IOException wrapDiskError(IOException error) {
    return (IOException)
        new FileSystemException(null, null, Errors.describeError(error)).initCause(error);
  }

  /**
   * The sync of a save overlaps its Prepare, which publishes nothing. A retry syncs first, so that
   * a file that cannot be synced is reported and fails no further segment.
   */
  private CompletableFuture<Upload> uploadSmallFiles(List<Source> sources, boolean isRetry) {
    List<FolderContent.SmallFile> files =
        sources.stream()
            .filter(source -> !isLarge(source))
            .map(Source::read)
            .map(read ->
                new FolderContent.SmallFile(
                    Objects.requireNonNull(read.bytes()), Objects.requireNonNull(read.hash())))
            .toList();
    // A small save leaves its slot with its content still in memory. A large one is stored first.
    Priority packPriority =
        priority == Priority.SMALL_SAVE && context.budgets().unsentBytes().isExhausted()
            ? Priority.LARGE_SAVE
            : priority;
    Supplier<CompletableFuture<Upload>> upload =
        () -> context.content().uploadBatch(packPriority, files);
    if (isRetry) {
      return synced.thenCompose(_ -> upload.get());
    }
    return priority == Priority.IMPORT
        ? upload.get().thenCombine(synced, (stored, _) -> stored)
        : upload.get().thenApply(stored -> stored.withPrecondition(synced));
  }

  private CompletableFuture<Stored> uploadLargeFile(Source source) {
    FileStat stat = source.read().stat();
    return context
        .transfers()
        .getUploader()
        .uploadFile(
            new LargeFileUploader.Request(
                source.path(),
                source.diskPath(),
                stat,
                source.originalDiskPath(),
                source.originalStat(),
                source.isSettled(),
                source.predecessor(),
                priority))
        .thenCombine(
            synced,
            (result, _) ->
                new Stored(
                    result.upload(),
                    result.upload().getContents().getFirst(),
                    result.snapshot().matchesStat(stat)
                        ? result.snapshot()
                        : result.snapshot().markRacy(),
                    result.isOutdated()));
  }
}
