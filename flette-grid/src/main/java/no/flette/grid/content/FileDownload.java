package no.flette.grid.content;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static no.flette.grid.coding.ContentChunker.BLOCK_BYTES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ChunkRef;
import no.flette.core.Item;
import no.flette.core.Version;
import no.flette.grid.content.ChunkLayout.Extent;
import no.flette.grid.content.FolderContent.LocalCopy;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.TransferOrder;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileStat;

/**
 * Streams one file version into a file, in concurrent blocks with positional writes. The target may
 * have any content: a chunk that is in place and has its hash is kept, so resuming needs no state.
 */
final class FileDownload {
  private final TransferContext context;
  private final Scheduler scheduler;
  private final ChunkReader reader;
  private final Version version;
  private final FileTransfer target;
  private final long size;
  private final TransferOrder order;
  private final ExtentWriter writer;

  FileDownload(TransferContext context, ChunkReader reader, Version version, FileTransfer target) {
    this.context = context;
    this.scheduler = context.getScheduler();
    this.reader = reader;
    this.version = version;
    this.target = target;
    this.size = ChunkLayout.getContent(version).size();
    this.order = TransferOrder.of(target.priority(), size);
    this.writer = new ExtentWriter(target.file(), (int) Math.min(size, BLOCK_BYTES));
  }

  CompletableFuture<Void> runDownload(List<LocalCopy> localCopies) {
    CompletableFuture<List<ChunkRef>> chunks = reader.loadChunks(order, version);
    CompletableFuture<FileStat> stat = scheduler.offloadWork(Lane.BULK, target.file()::getStat);
    CompletableFuture<List<LocalChunks>> sources =
        Futures.collectResults(localCopies.stream().map(copy -> indexCopy(copy, chunks)).toList());
    return CompletableFuture.allOf(chunks, stat, sources)
        .thenCompose(_ ->
            reader.transferBlocks(
                order,
                PipelineLimits.of(size, stat.resultNow().size() > 0),
                chunks.resultNow(),
                extents ->
                    target.startStep(() ->
                        transferBlock(extents, stat.resultNow().size(), sources.resultNow()))))
        .whenComplete((_, _) -> writer.close())
        .thenCompose(
            _ -> Workers.runAction(scheduler, Lane.BULK, () -> target.file().truncateFile(size)));
  }

  /** A copy is scanned only after {@code chunks} have shown that the grid is reachable. */
  private CompletableFuture<LocalChunks> indexCopy(LocalCopy copy, CompletableFuture<?> chunks) {
    Version expected = copy.version();
    return expected != null && expected.item() instanceof Item.File
        ? reader
            .loadReusableChunks(order, expected)
            .thenApply(list -> LocalChunks.of(copy.file(), list))
        : chunks.thenCompose(
            _ -> scheduler.offloadWork(Lane.BULK, () -> LocalChunks.scanFile(copy.file())));
  }

  private CompletableFuture<Void> transferBlock(
      List<Extent> extents, long initialSize, List<LocalChunks> sources) {
    CompletableFuture<List<Extent>> copied =
        sources.isEmpty() && extents.getFirst().position() >= initialSize
            ? completedFuture(extents)
            : scheduler.offloadWork(Lane.BULK, () -> copyExtents(extents, initialSize, sources));
    return copied.thenCompose(missing -> {
      target.onProgress().addProgress(0, sumSizes(extents) - sumSizes(missing));
      int unitBytes = context.store().getUnitBytes(Direction.DOWNLOAD);
      return Futures.awaitAll(
          ChunkLayout.groupElements(missing, Extent::getSize, unitBytes).stream()
              .map(group -> downloadExtents(group.elements()))
              .toList());
    });
  }

  /** Writes the extents that {@code sources} have, and returns those still missing. Blocks. */
  private List<Extent> copyExtents(
      List<Extent> extents, long initialSize, List<LocalChunks> sources) throws IOException {
    List<Extent> missing = new ArrayList<>();
    List<Extent> found = new ArrayList<>();
    List<byte[]> plaintexts = new ArrayList<>();
    for (Extent extent : extents) {
      byte[] buffer = new byte[extent.getSize()];
      if (extent.getEnd() <= initialSize && LocalChunks.tryRead(target.file(), extent, buffer)) {
        continue;
      }
      if (sources.stream().anyMatch(source -> source.tryRead(extent.chunk(), buffer))) {
        found.add(extent);
        plaintexts.add(buffer);
      } else {
        missing.add(extent);
      }
    }
    if (!found.isEmpty()) {
      writeExtents(found, plaintexts);
    }
    return missing;
  }

  private CompletableFuture<Void> downloadExtents(List<Extent> extents) {
    return reader
        .readExtents(order, extents, version.holders())
        .thenCompose(plaintexts ->
            Workers.runAction(scheduler, Lane.BULK, () -> writeExtents(extents, plaintexts)))
        .thenRun(() -> target.onProgress().addProgress(sumSizes(extents), 0));
  }

  private void writeExtents(List<Extent> extents, List<byte[]> plaintexts) throws IOException {
    target.guard().checkAccess(extents.getFirst().position(), sumSizes(extents));
    writer.writeExtents(extents, plaintexts);
  }

  private static int sumSizes(List<Extent> extents) {
    return extents.stream().mapToInt(Extent::getSize).sum();
  }
}
