package no.flette.device.publish;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.device.transfer.LargeFileUploader;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.WorkToken;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.Upload;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Stores the content of captured changes, and submits their drafts.
 *
 * <p>The local files are synced as well. Otherwise a power loss could restore an older or empty
 * file under an index that names the new version, and that file would be published as an edit.
 */
final class UploadBatch {
  /**
   * One captured change.
   *
   * @param capture null for a delete
   */
  record Source(
      Change change,
      String diskPath,
      @Nullable String diskName,
      Capture.@Nullable Present capture,
      @Nullable SpooledFile spooled) {
    Capture.Present getCapture() {
      return Objects.requireNonNull(capture);
    }
  }

  private record Reuse(Source source, Content content) {}

  private final FolderContext context;
  private final ChangeQueue queue;
  private final Lane lane;
  private final Set<String> pathsToSync = new LinkedHashSet<>();
  private final List<Source> withoutContent = new ArrayList<>();
  private final List<Source> smallFiles = new ArrayList<>();
  private final List<Source> largeFiles = new ArrayList<>();
  private final Map<ServerSet, List<Reuse>> reusesByHolders = new LinkedHashMap<>();

  UploadBatch(FolderContext context, ChangeQueue queue, Lane lane) {
    this.context = context;
    this.queue = queue;
    this.lane = lane;
  }

  void addSource(Source source) {
    SaveTrace.CAPTURED.recordStage(context, source.change().path);
    addPathsToSync(source);
    Capture.Present capture = source.capture();
    if (capture == null
        || capture.stat().type() != FileStat.Type.FILE
        || capture.stat().size() == 0) {
      withoutContent.add(source);
      return;
    }
    Version predecessor = findPredecessor(source.change());
    if (predecessor != null
        && predecessor.item() instanceof Item.File file
        && file.content().hash().equals(capture.hash())) {
      reusesByHolders
          .computeIfAbsent(predecessor.holders(), _ -> new ArrayList<>())
          .add(new Reuse(source, file.content()));
    } else if (capture.stat().size() > Content.MAX_CHUNK_BYTES) {
      largeFiles.add(source);
    } else if (capture.bytes() != null) {
      smallFiles.add(source);
    } else {
      // The capture relied on a rename source that the change no longer has.
      source.change().isReuseDisabled = true;
      queue.requeueChange(source.change());
    }
  }

  /** Completes when every change is submitted or scheduled for a retry. */
  CompletableFuture<Void> startUpload() {
    if (pathsToSync.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    FolderContent content = context.content();
    CompletableFuture<Void> synced =
        Workers.runAction(
            context.getScheduler(), lane, () -> context.getFileSystem().syncPaths(pathsToSync));
    List<CompletableFuture<Void>> futures = new ArrayList<>();
    futures.add(
        FolderContext.recoverFromFailure(
            synced.thenRun(
                () -> withoutContent.forEach(source -> submitSource(source, Content.EMPTY, null))),
            error -> retrySources(withoutContent, error)));
    if (!smallFiles.isEmpty()) {
      List<FolderContent.SmallFile> files =
          smallFiles.stream()
              .map(Source::getCapture)
              .map(capture ->
                  new FolderContent.SmallFile(
                      Objects.requireNonNull(capture.bytes()),
                      Objects.requireNonNull(capture.hash())))
              .toList();
      futures.add(submitSmallFiles(content.uploadBatch(Priority.of(lane, 0), files), synced));
    }
    reusesByHolders.forEach((holders, reuses) -> {
      // If the grid has lost the content, the retry sends it again.
      reuses.forEach(reuse -> reuse.source().change().isReuseDisabled = true);
      futures.add(
          submitWhenStored(
              reuses.stream().map(Reuse::source).toList(),
              content.reuseContents(lane, reuses.stream().map(Reuse::content).toList(), holders),
              synced));
    });
    largeFiles.forEach(source -> futures.add(uploadLargeFile(source, synced)));
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /**
   * The sync of a save overlaps its Prepare, which publishes nothing. A retry syncs first, so that
   * a file that cannot be synced is reported and fails no further segment.
   */
  private CompletableFuture<Void> submitSmallFiles(
      CompletableFuture<Upload> stored, CompletableFuture<Void> synced) {
    if (lane == Lane.BULK
        || smallFiles.stream().anyMatch(source -> source.change().failureCount > 0)) {
      return submitWhenStored(smallFiles, stored, synced);
    }
    CompletableFuture<Void> submitted =
        submitWhenStored(
            smallFiles,
            stored.thenApply(upload -> upload.withPrecondition(synced)),
            CompletableFuture.completedFuture(null));
    // The batch keeps its permit during the sync, which bounds the number of blocked workers.
    return CompletableFuture.allOf(submitted, FolderContext.recoverFromFailure(synced, _ -> {}));
  }

  private CompletableFuture<Void> submitWhenStored(
      List<Source> sources, CompletableFuture<Upload> stored, CompletableFuture<Void> synced) {
    return FolderContext.recoverFromFailure(
        stored.thenAcceptBoth(
            synced,
            (upload, _) -> {
              for (int index = 0; index < sources.size(); index++) {
                submitSource(sources.get(index), upload.getContents().get(index), upload);
              }
            }),
        error -> retrySources(sources, error));
  }

  private void retrySources(List<Source> sources, IOException error) {
    for (Source source : sources) {
      if (error instanceof FileSystemException) {
        queue.blockChange(source.change(), Errors.describeError(error), true);
      } else {
        queue.retryChange(source.change(), error);
      }
    }
  }

  private CompletableFuture<Void> uploadLargeFile(Source source, CompletableFuture<Void> synced) {
    Change change = source.change();
    Capture.Present capture = source.getCapture();
    LargeFileUploader.Request request =
        new LargeFileUploader.Request(
            change.path,
            source.diskPath(),
            capture.stat(),
            !context.hasElapsed(change.createdNanos, Capturer.MAX_WRITER_WAIT)
                || source.spooled() != null,
            findPredecessor(change),
            Priority.of(change.lane, capture.stat().size()));
    return FolderContext.recoverFromFailure(
        context
            .transfers()
            .getUploader()
            .uploadFile(request)
            .thenAcceptBoth(
                synced,
                (result, _) -> {
                  Snapshot snapshot = result.snapshot();
                  if (result.isOutdated()) {
                    change.rescanToken =
                        WorkToken.mergeTokens(change.rescanToken, change.forkToken());
                  }
                  Capture.Present uploaded =
                      new Capture.Present(
                          snapshot.stat(), snapshot.hash(), snapshot.isRacy(), null);
                  submitSource(
                      new Source(
                          change, source.diskPath(), source.diskName(), uploaded, source.spooled()),
                      result.upload().getContents().getFirst(),
                      result.upload());
                }),
        error -> retrySources(List.of(source), error));
  }

  private void submitSource(Source source, Content content, @Nullable Upload upload) {
    Change change = source.change();
    Capture.Present capture = source.capture();
    Item item = null;
    Snapshot snapshot = null;
    if (capture != null) {
      FileStat stat =
          source.spooled() == null ? capture.stat() : source.spooled().snapshot().stat();
      item =
          switch (stat.type()) {
            case FILE ->
                new Item.File(content, stat.modifiedNanos(), derivePermissions(change, stat));
            case SYMLINK ->
                new Item.Symlink(
                    new String(Objects.requireNonNull(capture.bytes()), StandardCharsets.UTF_8));
            case DIRECTORY, OTHER -> new Item.Directory(derivePermissions(change, stat));
          };
      snapshot =
          item instanceof Item.Directory
              ? Snapshot.ofDirectory(stat.permissions())
              : new Snapshot(
                  stat, Snapshot.getHash(item), capture.isRacy() || source.spooled() != null);
    }
    change.draft = new Draft(item, snapshot, source.diskName(), upload, source.spooled());
    SaveTrace.STORED.recordStage(context, change.path);
    queue.getRenamePairs().submitChange(change);
  }

  private Permissions derivePermissions(Change change, FileStat stat) {
    if (change.renamedFrom != null) {
      return change.renamedFrom.snapshot().derivePermissions(change.renamedFrom.version(), stat);
    }
    LocalFile local = context.index().getEntry(change.path).local();
    return local == null
        ? stat.permissions()
        : local.snapshot().derivePermissions(local.version(), stat);
  }

  private @Nullable Version findPredecessor(Change change) {
    LocalFile local = context.index().getEntry(change.path).local();
    Version predecessor =
        change.renamedFrom != null
            ? change.renamedFrom.version()
            : local == null ? null : local.version();
    return !change.isReuseDisabled && predecessor != null && predecessor.item() instanceof Item.File
        ? predecessor
        : null;
  }

  /**
   * Adds the file unless only an ancestor was renamed, its directory, and the directory of each
   * ancestor that has itself changed.
   */
  private void addPathsToSync(Source source) {
    RenameTracker.RenameSource renameSource = source.change().renamedFrom;
    Capture.Present capture = source.capture();
    if (capture != null
        && (renameSource == null || !renameSource.snapshot().isCurrent(capture.stat()))) {
      pathsToSync.add(source.diskPath());
    }
    String path = source.change().path;
    do {
      path = PathKeys.getParent(path);
    } while (pathsToSync.add(context.index().getDiskPath(path))
        && !path.isEmpty()
        && queue.containsPath(path));
  }
}
