package no.flette.grid.content;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ChunkRef;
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
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileHandle;
import org.jspecify.annotations.Nullable;

/** Implements {@link FolderContent} on a {@link ChunkStore}. */
public final class GridFolderContent implements FolderContent {
  /** The largest file. Its manifest fits the format's limit even with chunks of minimum size. */
  public static final long MAX_FILE_BYTES = 128L << 30;

  private record EncodedBatch(Pack pack, List<Content> contents) {}

  private final Environment environment;
  private final Scheduler scheduler;
  private final ChunkStore store;
  private final TransferBudget budget;
  private final ChunkReader reader;

  /** All folders of a device pass the same {@code budget}. */
  public GridFolderContent(Environment environment, ChunkStore store, TransferBudget budget) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.store = store;
    this.budget = budget;
    this.reader = new ChunkReader(scheduler, store, budget);
  }

  @Override
  public CompletableFuture<Upload> uploadBatch(Priority priority, List<SmallFile> files) {
    long totalSize = files.stream().mapToLong(file -> file.bytes().length).sum();
    if (totalSize > MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "the batch has " + totalSize + " bytes; the limit is " + MAX_BATCH_BYTES);
    }
    CompletableFuture<Upload> result = new CompletableFuture<>();
    Lane lane = priority.getLane();
    TransferWindow window = budget.getUploadWindow(lane);
    window.acquirePermit(
        (int) totalSize,
        permit ->
            scheduler.observeFuture(
                encodeAndStoreBatch(lane, files, (int) totalSize)
                    .whenComplete((_, _) -> window.releasePermit(permit)),
                result::complete,
                result::completeExceptionally));
    return result;
  }

  @Override
  public CompletableFuture<Upload> uploadFile(
      FileHandle source, long size, @Nullable Version predecessor) {
    if (predecessor == null || !(predecessor.item() instanceof Item.File)) {
      return attemptUpload(source, size, ServerSet.EMPTY, List.of());
    }
    return reader
        .loadReusableChunks(predecessor)
        .thenCompose(chunks -> attemptUpload(source, size, predecessor.holders(), chunks))
        .exceptionallyCompose(error ->
            Futures.requireIoException(error) instanceof FileUpload.ReuseException
                ? attemptUpload(source, size, ServerSet.EMPTY, List.of())
                : failedFuture(error));
  }

  @Override
  public CompletableFuture<Upload> reuseContents(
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
    return reader.readSmallFiles(priority.getLane(), versions);
  }

  @Override
  public CompletableFuture<Void> downloadFile(
      Version version, FileHandle target, @Nullable LocalCopy localCopy) {
    boolean isReusable = localCopy != null && localCopy.version().item() instanceof Item.File;
    return new FileDownload(scheduler, reader, version, target)
        .runDownload(isReusable ? localCopy : null);
  }

  static void checkFileSize(long size) throws IOException {
    if (size > MAX_FILE_BYTES) {
      throw new IOException(
          "the file has " + size + " bytes; the limit is " + (MAX_FILE_BYTES >> 30) + " GiB");
    }
  }

  private CompletableFuture<Upload> attemptUpload(
      FileHandle source, long size, ServerSet preferredHolders, List<ChunkRef> storedChunks) {
    try {
      checkFileSize(size);

      return new FileUpload(environment, store, budget, source, size, preferredHolders)
          .runUpload(storedChunks);
    } catch (IOException e) {
      return failedFuture(e);
    }
  }

  private CompletableFuture<Upload> encodeAndStoreBatch(
      Lane lane, List<SmallFile> files, int totalSize) {
    try {
      FolderKeys keys = store.getKeys();
      ServerSet placement = store.choosePlacement(ServerSet.EMPTY);
      int maxDeferredBytes = store.getMaxDeferredShareBytes(placement);
      return scheduler
          .runComputation(lane, totalSize, () -> encodeBatch(keys, files, totalSize))
          .thenCompose(batch -> storeBatch(lane, batch, placement, maxDeferredBytes));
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
      Lane lane, EncodedBatch batch, ServerSet placement, int maxDeferredBytes) {
    List<Content> contents = batch.contents();
    if (contents.isEmpty()) {
      return completedFuture(new PackUpload(contents, placement, List.of()));
    }
    if (lane == Lane.INTERACTIVE && batch.pack().getRange().length() <= maxDeferredBytes) {
      return completedFuture(new PackUpload(contents, ServerSet.EMPTY, List.of(batch.pack())));
    }
    return store
        .storePack(lane, batch.pack(), placement)
        .thenApply(holders -> new PackUpload(contents, holders, List.of()));
  }
}
