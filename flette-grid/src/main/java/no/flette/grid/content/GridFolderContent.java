package no.flette.grid.content;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.grid.Priority;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.content.UploadSession.StoredPack;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.TransferOrder;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Implements {@link FolderContent} on a {@link ChunkStore}. */
public final class GridFolderContent implements FolderContent {
  /** The largest file. Its manifest fits the format's limit even with chunks of minimum size. */
  public static final long MAX_FILE_BYTES = 128L << 30;

  private record EncodedBatch(Pack pack, List<Content> contents) {}

  private final Environment environment;
  private final Scheduler scheduler;
  private final ChunkStore store;
  private final TransferContext context;
  private final ChunkReader reader;

  /** All folders of a device pass the same {@code memory}. */
  public GridFolderContent(Environment environment, ChunkStore store, BlockMemory memory) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.store = store;
    this.context = new TransferContext(environment, store, memory);
    this.reader = new ChunkReader(context);
  }

  @Override
  public CompletableFuture<Upload> uploadBatch(Priority priority, List<SmallFile> files) {
    long totalSize = files.stream().mapToLong(file -> file.bytes().length).sum();
    if (totalSize > MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "the batch has " + totalSize + " bytes; the limit is " + MAX_BATCH_BYTES);
    }
    CompletableFuture<Upload> result = new CompletableFuture<>();
    TransferOrder order = TransferOrder.of(priority, totalSize);
    context
        .memory()
        .runWithMemory(
            Direction.UPLOAD,
            order,
            (int) totalSize,
            () -> {
              CompletableFuture<Upload> stored = encodeAndStoreBatch(order, files, (int) totalSize);
              scheduler.observeFuture(stored, result::complete, result::completeExceptionally);
              return Futures.ignoreIoFailure(stored);
            });
    return result;
  }

  @Override
  public CompletableFuture<Upload> uploadFile(
      FileTransfer source, long size, @Nullable Version predecessor, UploadSession session) {
    if (predecessor == null || !(predecessor.item() instanceof Item.File)) {
      return attemptUpload(source, size, List.of(), session);
    }
    return reader
        .loadReusableChunks(TransferOrder.of(source.priority(), size), predecessor)
        .thenCombine(
            store.resolveHolders(predecessor.holders()),
            (chunks, holders) -> new StoredPack(holders, chunks))
        .thenCompose(published -> attemptUpload(source, size, List.of(published), session));
  }

  @Override
  public CompletableFuture<Upload> reuseContents(
      Lane lane, List<Content> contents, ServerSet holders) {
    return store
        .resolveHolders(holders)
        .thenCompose(current -> ensureContents(lane, contents, current));
  }

  private CompletableFuture<Upload> ensureContents(
      Lane lane, List<Content> contents, ServerSet holders) {
    List<PackRange> ranges =
        contents.stream().flatMap(content -> content.listRanges().stream()).toList();
    try {
      return store
          .ensureRanges(lane, ranges, store.choosePlacement(holders))
          .thenApply(actualHolders -> new PackUpload(contents, actualHolders, List.of()));
    } catch (IOException e) {
      return failedFuture(e);
    }
  }

  @Override
  public List<CompletableFuture<byte[]>> downloadBatch(Priority priority, List<Version> versions) {
    return reader.readSmallFiles(TransferOrder.of(priority, 0), versions);
  }

  @Override
  public CompletableFuture<Void> downloadFile(
      Version version, FileTransfer target, List<LocalCopy> localCopies) {
    return new FileDownload(context, reader, version, target).runDownload(localCopies);
  }

  static void checkFileSize(long size) throws IOException {
    if (size > MAX_FILE_BYTES) {
      throw new IOException(
          "the file has " + size + " bytes; the limit is " + (MAX_FILE_BYTES >> 30) + " GiB");
    }
  }

  /** Tries again without {@code published} or without the session if their chunks are unusable. */
  private CompletableFuture<Upload> attemptUpload(
      FileTransfer source, long size, List<StoredPack> published, UploadSession session) {
    List<StoredPack> reusable =
        Stream.concat(session.listPacks().stream(), published.stream()).toList();
    UploadHolders holders = new UploadHolders(store, reusable);
    return store
        .awaitServers(holders.findMainHolders())
        .thenCompose(_ -> {
          try {
            checkFileSize(size);
            return new FileUpload(context, source, size, holders, session).runUpload(reusable);
          } catch (IOException e) {
            return failedFuture(e);
          }
        })
        .exceptionallyCompose(error -> {
          if (!(Futures.requireIoException(error) instanceof FileUpload.ReuseException failure)) {
            return failedFuture(error);
          }
          if (failure.isCausedBy(published)) {
            return attemptUpload(source, size, List.of(), session);
          }
          session.discardPacks();
          return failure.isCausedBy(reusable)
              ? attemptUpload(source, size, published, session)
              : failedFuture(error);
        });
  }

  private CompletableFuture<Upload> encodeAndStoreBatch(
      TransferOrder order, List<SmallFile> files, int totalSize) {
    try {
      FolderKeys keys = store.getKeys();
      ServerSet placement = store.choosePlacement(ServerSet.EMPTY);
      int maxDeferredBytes = store.getMaxDeferredShareBytes(placement);
      return scheduler
          .runComputation(order.getLane(), totalSize, () -> encodeBatch(keys, files, totalSize))
          .thenCompose(batch -> storeBatch(order, batch, placement, maxDeferredBytes));
    } catch (IOException e) {
      return failedFuture(e);
    }
  }

  /** May run on a worker. Equal files share one chunk. */
  private EncodedBatch encodeBatch(FolderKeys keys, List<SmallFile> files, int totalSize)
      throws IOException {
    PackBuilder builder = new PackBuilder(environment.random(), keys);
    builder.reserveCapacity(files.size(), totalSize);
    Map<Hash, Content> contentsByHash = new HashMap<>();
    List<Content> contents = new ArrayList<>(files.size());
    for (SmallFile file : files) {
      int size = file.bytes().length;
      contents.add(
          contentsByHash.computeIfAbsent(
              file.hash(),
              hash ->
                  new Content(
                      size,
                      hash,
                      List.of(builder.appendChunk(file.bytes(), 0, size, hash)),
                      List.of())));
    }
    return new EncodedBatch(builder.buildPack(), contents);
  }

  private CompletableFuture<Upload> storeBatch(
      TransferOrder order, EncodedBatch batch, ServerSet placement, int maxDeferredBytes) {
    List<Content> contents = batch.contents();
    if (contents.isEmpty()) {
      return completedFuture(new PackUpload(contents, placement, List.of()));
    }
    if (order.priority() == Priority.SMALL_SAVE
        && batch.pack().getRange().length() <= maxDeferredBytes) {
      return completedFuture(new PackUpload(contents, ServerSet.EMPTY, List.of(batch.pack())));
    }
    return store
        .storePack(order, batch.pack(), placement)
        .thenApply(holders -> new PackUpload(contents, holders, List.of()));
  }
}
