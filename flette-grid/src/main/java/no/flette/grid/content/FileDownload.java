package no.flette.grid.content;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static no.flette.grid.coding.ContentChunker.BLOCK_BYTES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ChunkRef;
import no.flette.core.Hash;
import no.flette.core.Version;
import no.flette.grid.content.ChunkLayout.Extent;
import no.flette.grid.content.FolderContent.LocalCopy;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileHandle;
import org.jspecify.annotations.Nullable;

/** Streams one file version into a file, in concurrent blocks with positional writes. */
final class FileDownload {
  private final Scheduler scheduler;
  private final ChunkReader reader;
  private final Version version;
  private final FileHandle target;
  private final long size;
  private final ExtentWriter writer;

  FileDownload(Scheduler scheduler, ChunkReader reader, Version version, FileHandle target) {
    this.scheduler = scheduler;
    this.reader = reader;
    this.version = version;
    this.target = target;
    this.size = ChunkLayout.getContent(version).size();
    this.writer = new ExtentWriter(target, (int) Math.min(size, BLOCK_BYTES));
  }

  CompletableFuture<Void> runDownload(@Nullable LocalCopy localCopy) {
    CompletableFuture<List<ChunkRef>> chunksFuture = reader.loadChunks(version);
    CompletableFuture<Void> transfer =
        localCopy == null
            ? chunksFuture.thenCompose(
                chunks -> reader.transferBlocks(chunks, this::downloadExtents))
            : reader
                .loadReusableChunks(localCopy.version())
                .thenApply(localChunks -> new LocalChunks(localCopy.file(), localChunks))
                .thenCompose(
                    local -> chunksFuture.thenCompose(chunks -> copyOrDownload(chunks, local)));
    return transfer
        .whenComplete((_, _) -> writer.close())
        .thenCompose(_ -> runOnWorker(() -> target.truncateFile(size)));
  }

  private CompletableFuture<Void> copyOrDownload(List<ChunkRef> chunks, LocalChunks local) {
    return reader.transferBlocks(
        chunks,
        extents ->
            scheduler
                .offloadWork(Lane.BULK, () -> copyExtents(extents, local))
                .thenCompose(this::downloadExtents));
  }

  /** Writes the extents that {@code local} has, and returns the others. Blocks. */
  private List<Extent> copyExtents(List<Extent> extents, LocalChunks local) throws IOException {
    List<Extent> missing = new ArrayList<>();
    List<Extent> found = new ArrayList<>();
    List<byte[]> plaintexts = new ArrayList<>();
    for (Extent extent : extents) {
      byte[] buffer = new byte[extent.getSize()];
      if (local.tryRead(extent.chunk(), buffer)) {
        found.add(extent);
        plaintexts.add(buffer);
      } else {
        missing.add(extent);
      }
    }
    if (!found.isEmpty()) {
      writer.writeExtents(found, plaintexts);
    }
    return missing;
  }

  private CompletableFuture<Void> downloadExtents(List<Extent> extents) {
    if (extents.isEmpty()) {
      return completedFuture(null);
    }
    return reader
        .readExtents(extents, version.holders())
        .thenCompose(plaintexts -> runOnWorker(() -> writer.writeExtents(extents, plaintexts)));
  }

  private interface FileOperation {
    void run() throws IOException;
  }

  private CompletableFuture<Void> runOnWorker(FileOperation operation) {
    return scheduler.offloadWork(
        Lane.BULK,
        () -> {
          operation.run();
          return null;
        });
  }

  /** The positions at which a local file is expected to have chunks. Thread-safe. */
  private static final class LocalChunks {
    private final FileHandle file;
    private final Map<Hash, Long> positionsByHash = new HashMap<>();

    LocalChunks(FileHandle file, List<ChunkRef> chunks) {
      this.file = file;
      for (Extent extent : ChunkLayout.listExtents(chunks)) {
        positionsByHash.putIfAbsent(extent.chunk().hash(), extent.position());
      }
    }

    /** Returns whether {@code buffer} now starts with the verified plaintext of {@code chunk}. */
    boolean tryRead(ChunkRef chunk, byte[] buffer) {
      Long position = positionsByHash.get(chunk.hash());
      try {
        return position != null
            && file.readBytes(position, buffer, 0, chunk.size()) == chunk.size()
            && Hash.computeHash(buffer, 0, chunk.size()).equals(chunk.hash());
      } catch (IOException e) {
        return false; // The grid has the chunk too.
      }
    }
  }
}
