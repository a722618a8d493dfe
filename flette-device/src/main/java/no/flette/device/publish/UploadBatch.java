package no.flette.device.publish;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.Permissions;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.device.reconcile.DiskState;
import no.flette.device.transfer.FileChangedException;
import no.flette.device.transfer.LargeFileUploader;
import no.flette.device.work.FolderContext;
import no.flette.grid.Priority;
import no.flette.grid.content.FolderContent;
import no.flette.grid.content.Upload;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Stores the content of a batch of local changes, and returns their drafts.
 *
 * <p>The local files are synced as well. Otherwise a power loss could restore an older or empty
 * file under an index that names the new version, and that file would be published as an edit.
 */
public final class UploadBatch {
  /**
   * One change, as it was read.
   *
   * @param content null for a delete
   * @param indexed the path's row
   * @param predecessor a version whose stored content may be reused
   * @param isSettled false if the read did not wait for the file's writers
   * @param isReplacement as in {@link Draft}
   */
  public record Source(
      String path,
      String diskPath,
      @Nullable String diskName,
      DiskState.@Nullable Present content,
      @Nullable SpooledFile spooled,
      @Nullable LocalFile indexed,
      @Nullable Version predecessor,
      Permissions permissions,
      boolean isSettled,
      boolean isReplacement,
      long saveMillis) {
    DiskState.Present getContent() {
      return Objects.requireNonNull(content);
    }
  }

  /**
   * The draft or the error of one source.
   *
   * @param reusesContent whether the attempt relied on the predecessor's stored content
   */
  public record Result(
      String path, @Nullable Draft draft, @Nullable IOException error, boolean reusesContent) {}

  private final FolderContext context;
  private final Priority priority;
  private final CompletableFuture<Void> synced;
  private final List<CompletableFuture<List<Result>>> results = new ArrayList<>();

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

  private void syncSources(List<Source> sources, Set<String> pathsToSync) throws IOException {
    context.getFileSystem().syncPaths(pathsToSync);
    for (Source source : sources) {
      if (source.content() != null && !source.getContent().isDirectory()) {
        FileChangedException.requirePresent(context.getFileSystem(), source.diskPath());
      }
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
   * Returns one result per source, in groups that end independently. None of the futures fails.
   *
   * @param isRetry whether one of {@code sources} has failed before
   */
  public static List<CompletableFuture<List<Result>>> storeChanges(
      FolderContext context,
      Priority priority,
      List<Source> sources,
      Set<String> pathsToSync,
      boolean isRetry) {
    UploadBatch batch = new UploadBatch(context, priority, sources, pathsToSync);
    List<Source> withoutContent = new ArrayList<>();
    List<Source> smallFiles = new ArrayList<>();
    Map<ServerSet, List<Source>> reusesByHolders = new LinkedHashMap<>();
    for (Source source : sources) {
      FileStat stat = source.content() == null ? null : source.content().stat();
      Content stored = findStoredContent(source);
      if (stat == null
          || stat.type() != FileStat.Type.FILE
          || stat.size() == 0
          || (stored != null && isTouch(source, createItem(source, stat, stored)))) {
        withoutContent.add(source);
      } else if (stored != null && source.predecessor() != null) {
        reusesByHolders
            .computeIfAbsent(source.predecessor().holders(), _ -> new ArrayList<>())
            .add(source);
      } else if (stat.size() > Content.MAX_CHUNK_BYTES) {
        batch.storeLargeFile(source);
      } else if (source.getContent().bytes() != null) {
        smallFiles.add(source);
      } else {
        // The read relied on a rename source that the change no longer has.
        batch.addGroup(
            List.of(source),
            true,
            CompletableFuture.failedFuture(new FileChangedException(source.diskPath())));
      }
    }
    // This group also keeps the batch's slot during the sync, which bounds the blocked workers.
    batch.addGroup(
        withoutContent,
        false,
        batch.synced.thenApply(_ ->
            withoutContent.stream()
                .map(source ->
                    createDraft(
                        source,
                        source.content(),
                        Objects.requireNonNullElse(findStoredContent(source), Content.EMPTY),
                        null,
                        false))
                .toList()));
    batch.storeSmallFiles(smallFiles, isRetry);
    reusesByHolders.forEach(batch::reuseContents);
    return batch.results;
  }

  /**
   * The sync of a save overlaps its Prepare, which publishes nothing. A retry syncs first, so that
   * a file that cannot be synced is reported and fails no further segment.
   */
  private void storeSmallFiles(List<Source> sources, boolean isRetry) {
    if (sources.isEmpty()) {
      return;
    }
    List<FolderContent.SmallFile> files =
        sources.stream()
            .map(Source::getContent)
            .map(content ->
                new FolderContent.SmallFile(
                    Objects.requireNonNull(content.bytes()),
                    Objects.requireNonNull(content.hash())))
            .toList();
    // A small save leaves its slot with its content still in memory. A large one is stored first.
    Priority packPriority =
        priority == Priority.SMALL_SAVE && context.budgets().unsentBytes().isExhausted()
            ? Priority.LARGE_SAVE
            : priority;
    Supplier<CompletableFuture<Upload>> upload =
        () -> context.content().uploadBatch(packPriority, files);
    if (isRetry) {
      addUpload(sources, false, synced.thenCompose(_ -> upload.get()));
    } else if (priority == Priority.IMPORT) {
      addUpload(sources, false, upload.get().thenCombine(synced, (stored, _) -> stored));
    } else {
      addUpload(sources, false, upload.get().thenApply(stored -> stored.withPrecondition(synced)));
    }
  }

  private void reuseContents(ServerSet holders, List<Source> sources) {
    List<Content> contents =
        sources.stream().map(source -> Objects.requireNonNull(findStoredContent(source))).toList();
    addUpload(
        sources,
        true,
        context
            .content()
            .reuseContents(priority.getLane(), contents, holders)
            .thenCombine(synced, (stored, _) -> stored));
  }

  private void storeLargeFile(Source source) {
    LargeFileUploader.Request request =
        new LargeFileUploader.Request(
            source.path(),
            source.diskPath(),
            source.getContent().stat(),
            context.index().getDiskPath(source.path(), source.diskName()),
            source.spooled() == null
                ? source.getContent().stat()
                : source.spooled().snapshot().stat(),
            source.isSettled(),
            source.predecessor(),
            priority);
    addGroup(
        List.of(source),
        false,
        context
            .transfers()
            .getUploader()
            .uploadFile(request)
            .thenCombine(
                synced,
                (result, _) -> {
                  Snapshot snapshot = result.snapshot();
                  DiskState.Present uploaded =
                      new DiskState.Present(
                          snapshot.stat(),
                          snapshot.hash(),
                          snapshot.isRacy() || !snapshot.matchesStat(request.stat()),
                          null);
                  return List.of(
                      createDraft(
                          source,
                          uploaded,
                          result.upload().getContents().getFirst(),
                          result.upload(),
                          result.isOutdated()));
                }));
  }

  private void addUpload(
      List<Source> sources, boolean reusesContent, CompletableFuture<Upload> stored) {
    addGroup(
        sources,
        reusesContent,
        stored.thenApply(upload ->
            IntStream.range(0, sources.size())
                .mapToObj(index ->
                    createDraft(
                        sources.get(index),
                        sources.get(index).content(),
                        upload.getContents().get(index),
                        upload,
                        false))
                .toList()));
  }

  private void addGroup(
      List<Source> sources, boolean reusesContent, CompletableFuture<List<Draft>> drafts) {
    results.add(
        drafts.handle((list, error) ->
            error == null
                ? list.stream()
                    .map(draft -> new Result(draft.path(), draft, null, reusesContent))
                    .toList()
                : sources.stream()
                    .map(source ->
                        new Result(
                            source.path(), null, Futures.requireIoException(error), reusesContent))
                    .toList()));
  }

  private static @Nullable Content findStoredContent(Source source) {
    return source.content() != null
            && source.predecessor() != null
            && source.predecessor().item() instanceof Item.File file
            && file.content().hash().equals(source.content().hash())
        ? file.content()
        : null;
  }

  private static Draft createDraft(
      Source source,
      DiskState.@Nullable Present read,
      Content content,
      @Nullable Upload upload,
      boolean isOutdated) {
    if (read == null) {
      return new Draft(
          source.path(),
          null,
          null,
          null,
          null,
          source.spooled(),
          source.saveMillis(),
          false,
          false,
          false);
    }
    FileStat stat = source.spooled() == null ? read.stat() : source.spooled().snapshot().stat();
    Item item = createItem(source, stat, content);
    Snapshot snapshot =
        new DiskState.Present(
                stat, Snapshot.getHash(item), read.isRacy() || source.spooled() != null, null)
            .toSnapshot();
    return new Draft(
        source.path(),
        item,
        snapshot,
        source.diskName(),
        upload,
        source.spooled(),
        source.saveMillis(),
        isTouch(source, item),
        source.isReplacement(),
        isOutdated);
  }

  private static Item createItem(Source source, FileStat stat, Content content) {
    return switch (stat.type()) {
      case FILE -> new Item.File(content, stat.modifiedNanos(), source.permissions());
      case SYMLINK ->
          new Item.Symlink(
              new String(
                  Objects.requireNonNull(source.getContent().bytes()), StandardCharsets.UTF_8));
      case DIRECTORY, OTHER -> new Item.Directory(source.permissions());
    };
  }

  private static boolean isTouch(Source source, Item item) {
    LocalFile file = source.indexed();
    return (source.spooled() == null || source.spooled().displacedBase() == null)
        && item instanceof Item.File
        && file != null
        && file.isPublished()
        && file.copy() == null
        && file.showsContentAndMode(item);
  }
}
