package no.flette.grid.content;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.grid.coding.ContentChunker;
import no.flette.grid.content.ChunkLayout.Extent;
import no.flette.grid.content.ChunkLayout.Group;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.format.ManifestCodec;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.TransferOrder;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** Reads small files and chunk lists into memory. Confined to the event loop. */
final class ChunkReader {
  // A manifest entry takes at most 78 bytes and describes at least 128 KiB.
  private static final int MIN_FILE_BYTES_PER_MANIFEST_BYTE = 1024;

  private record PendingRead(ChunkRead read, CompletableFuture<byte[]> result) {}

  private final Scheduler scheduler;
  private final ChunkStore store;
  private final TransferContext context;

  ChunkReader(TransferContext context) {
    this.scheduler = context.getScheduler();
    this.store = context.store();
    this.context = context;
  }

  /** Returns the verified bytes of each of {@code versions}. */
  List<CompletableFuture<byte[]>> readSmallFiles(TransferOrder order, List<Version> versions) {
    List<CompletableFuture<byte[]>> results = new ArrayList<>(versions.size());
    List<PendingRead> reads = new ArrayList<>(versions.size());
    for (Version version : versions) {
      CompletableFuture<byte[]> result = new CompletableFuture<>();
      results.add(result);
      Content content = ChunkLayout.getContent(version);
      try {
        ChunkLayout.verifyChunks(content, content.chunks());
        switch (content.chunks().size()) {
          case 0 -> result.complete(new byte[0]);
          case 1 ->
              reads.add(
                  new PendingRead(
                      new ChunkRead(content.chunks().getFirst(), version.holders()), result));
          default -> throw new IOException("version " + version.dot() + " is not a single chunk");
        }
      } catch (IOException e) {
        result.completeExceptionally(e);
      }
    }
    scheduler.observeFuture(
        BlockPipeline.runPipeline(
            context,
            Direction.DOWNLOAD,
            order,
            PipelineLimits.DEFAULT,
            ChunkLayout.groupElements(
                reads, pending -> pending.read().chunk().size(), ContentChunker.BLOCK_BYTES),
            Group::size,
            group -> readIndependently(order, group.elements())),
        _ -> {});
    return results;
  }

  /** Returns the chunks of a file version in order, verified against its size and hash. */
  CompletableFuture<List<ChunkRef>> loadChunks(TransferOrder order, Version version) {
    Content content = ChunkLayout.getContent(version);
    try {
      GridFolderContent.checkFileSize(content.size());
      if (content.manifestRanges().isEmpty()) {
        ChunkLayout.verifyChunks(content, content.chunks());
        return completedFuture(content.chunks());
      }
      long manifestSize = ChunkLayout.sumSizes(content.chunks());
      if (manifestSize > content.size() / MIN_FILE_BYTES_PER_MANIFEST_BYTE) {
        throw new IOException(
            "a manifest of "
                + manifestSize
                + " bytes is too large for "
                + content.size()
                + " bytes");
      }
      return loadManifest(order, content, new byte[(int) manifestSize], version.holders());
    } catch (IOException e) {
      return failedFuture(e);
    }
  }

  /** Like {@link #loadChunks}, but yields no chunks on a failure: reuse is only an optimization. */
  CompletableFuture<List<ChunkRef>> loadReusableChunks(TransferOrder order, Version version) {
    return loadChunks(order, version)
        .exceptionally(error -> {
          var _ = Futures.requireIoException(error);
          return List.of();
        });
  }

  /** Applies {@code transfer} to each block of {@code chunks}. */
  CompletableFuture<Void> transferBlocks(
      TransferOrder order,
      PipelineLimits limits,
      List<ChunkRef> chunks,
      Function<List<Extent>, CompletableFuture<?>> transfer) {
    return BlockPipeline.runPipeline(
        context,
        Direction.DOWNLOAD,
        order,
        limits,
        ChunkLayout.groupElements(
            ChunkLayout.listExtents(chunks), Extent::getSize, limits.blockBytes()),
        Group::size,
        group -> transfer.apply(group.elements()));
  }

  /** Returns the plaintext of each of {@code extents}. The caller has the memory for them. */
  CompletableFuture<List<byte[]>> readExtents(
      TransferOrder order, List<Extent> extents, ServerSet holders) {
    List<CompletableFuture<byte[]>> results =
        store.readChunks(
            order, extents.stream().map(extent -> new ChunkRead(extent.chunk(), holders)).toList());
    return Futures.collectResults(results);
  }

  private CompletableFuture<List<ChunkRef>> loadManifest(
      TransferOrder order, Content content, byte[] manifest, ServerSet holders) {
    return transferBlocks(
            order,
            PipelineLimits.DEFAULT,
            content.chunks(),
            extents ->
                readExtents(order, extents, holders)
                    .thenAccept(parts -> copyExtents(extents, parts, manifest)))
        .thenCompose(_ ->
            scheduler.offloadWork(
                Lane.BULK,
                () -> {
                  List<ChunkRef> chunks = ManifestCodec.decodeManifest(manifest);
                  ChunkLayout.verifyChunks(content, chunks);
                  return chunks;
                }));
  }

  private static void copyExtents(List<Extent> extents, List<byte[]> parts, byte[] output) {
    for (int i = 0; i < extents.size(); i++) {
      Extent extent = extents.get(i);
      System.arraycopy(parts.get(i), 0, output, (int) extent.position(), extent.getSize());
    }
  }

  /** Completes each read's own result. The returned future fails only on a defect. */
  private CompletableFuture<Void> readIndependently(TransferOrder order, List<PendingRead> reads) {
    List<CompletableFuture<byte[]>> plaintexts =
        store.readChunks(order, reads.stream().map(PendingRead::read).toList());
    CompletableFuture<?>[] completions = new CompletableFuture<?>[reads.size()];
    for (int i = 0; i < completions.length; i++) {
      CompletableFuture<byte[]> result = reads.get(i).result();
      completions[i] =
          plaintexts
              .get(i)
              .handle((plaintext, error) ->
                  error == null
                      ? result.complete(plaintext)
                      : result.completeExceptionally(Futures.requireIoException(error)));
    }
    return CompletableFuture.allOf(completions);
  }
}
