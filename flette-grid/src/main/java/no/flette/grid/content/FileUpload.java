package no.flette.grid.content;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static no.flette.grid.coding.ContentChunker.BLOCK_BYTES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.coding.BufferPool;
import no.flette.grid.coding.ContentChunker;
import no.flette.grid.coding.ContentChunker.Block;
import no.flette.grid.coding.ContentChunker.Chunk;
import no.flette.grid.coding.ContentHasher;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.content.BlockPipeline.StartedBlock;
import no.flette.grid.format.ManifestCodec;
import no.flette.grid.format.PackRanges;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileHandle;

/**
 * One attempt to stream a file to the grid. Confined to the event loop.
 *
 * <p>Blocks are read and split in order, because each starts at the last boundary of the previous
 * one. Each then becomes one pack, concurrently with the others.
 */
final class FileUpload implements BlockPipeline.Source {
  /** Longer chunk lists go into a manifest, which keeps records and indexes small. */
  static final int MAX_INLINE_CHUNK_COUNT = 8;

  /** Keeps a record and its segment header under 2 MiB. Only reuse fragments a file this much. */
  private static final int MAX_RANGE_COUNT = 1 << 16;

  /** Reused chunks cannot be referenced. An attempt without reuse may succeed. */
  static final class ReuseException extends IOException {
    private static final long serialVersionUID = 1;

    ReuseException(String message) {
      super(message);
    }
  }

  private record EncodedBlock(Pack pack, List<ChunkRef> chunks, boolean hasReusedChunks) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Manifest(byte[] bytes, Hash fileHash, List<PackRange> ranges) {}

  private final Environment environment;
  private final ChunkStore store;
  private final TransferWindow window;
  private final FolderKeys keys;
  private final FileHandle source;
  private final long size;
  private final Map<Hash, ChunkRef> reusableChunks = new HashMap<>();
  private final List<CompletableFuture<List<ChunkRef>>> chunksByBlock = new ArrayList<>();
  private final Set<ServerSet> packHolders = new HashSet<>();
  private final BufferPool blockPool;
  private final BufferPool sharePool;
  private ServerSet placement;
  private long position;
  private boolean hasReusedChunks;

  FileUpload(
      Environment environment,
      ChunkStore store,
      TransferBudget budget,
      FileHandle source,
      long size,
      ServerSet preferredHolders)
      throws IOException {
    this.environment = environment;
    this.store = store;
    this.window = budget.getUploadWindow(Lane.BULK);
    this.blockPool = budget.getBlockPool();
    this.sharePool = budget.getSharePool();
    this.keys = store.getKeys();
    this.source = source;
    this.size = size;
    this.placement = store.choosePlacement(preferredHolders);
  }

  /** Sends the chunks that are not among {@code storedChunks}. Called once. */
  CompletableFuture<Upload> runUpload(List<ChunkRef> storedChunks) {
    storedChunks.forEach(chunk -> reusableChunks.putIfAbsent(chunk.hash(), chunk));
    return BlockPipeline.runPipeline(environment.scheduler(), window, this)
        .thenCompose(_ -> describeContent(takeStoredChunks()))
        .thenCompose(content ->
            alignHolders(content)
                .thenApply(holders -> new PackUpload(List.of(content), holders, List.of())));
  }

  @Override
  public boolean hasNextBlock() {
    return position < size;
  }

  @Override
  public int getNextBlockSize() {
    return (int) Math.min(BLOCK_BYTES, size - position);
  }

  @Override
  public CompletableFuture<StartedBlock> startNextBlock() {
    long start = position;
    return environment
        .scheduler()
        .offloadWork(Lane.BULK, () -> ContentChunker.readBlock(source, size, start, blockPool))
        .thenApply(block -> {
          position = block.endPosition();
          return new StartedBlock(storeBlock(() -> encodeBlock(block)));
        });
  }

  /** Runs on a worker. */
  private EncodedBlock encodeBlock(Block block) throws IOException {
    PackBuilder builder = new PackBuilder(environment.random(), keys, sharePool);
    List<Hash> hashes = block.chunks().stream().map(Chunk::computeHash).toList();
    int newChunkCount = 0;
    int newByteCount = 0;
    for (int i = 0; i < hashes.size(); i++) {
      if (!reusableChunks.containsKey(hashes.get(i))) {
        newChunkCount++;
        newByteCount += block.chunks().get(i).length();
      }
    }
    builder.reserveCapacity(newChunkCount, newByteCount);
    List<ChunkRef> chunks = new ArrayList<>(hashes.size());
    for (int i = 0; i < hashes.size(); i++) {
      Chunk chunk = block.chunks().get(i);
      ChunkRef reused = reusableChunks.get(hashes.get(i));
      chunks.add(
          reused != null
              ? reused
              : builder.appendChunk(chunk.buffer(), chunk.offset(), chunk.length(), hashes.get(i)));
    }
    blockPool.releaseBuffer(block.getBuffer());
    return new EncodedBlock(builder.buildPack(), chunks, newChunkCount < chunks.size());
  }

  /** Runs on a worker. */
  private EncodedBlock encodeManifestBlock(byte[] manifest, int start) throws IOException {
    PackBuilder builder = new PackBuilder(environment.random(), keys);
    int end = Math.min(manifest.length, start + BLOCK_BYTES);
    List<ChunkRef> chunks = builder.appendSplit(Arrays.copyOfRange(manifest, start, end));
    return new EncodedBlock(builder.buildPack(), chunks, false);
  }

  private CompletableFuture<List<ChunkRef>> storeBlock(Callable<EncodedBlock> encode) {
    CompletableFuture<List<ChunkRef>> result =
        environment
            .scheduler()
            .offloadWork(Lane.BULK, encode)
            .thenCompose(encoded -> {
              hasReusedChunks |= encoded.hasReusedChunks();
              List<ChunkRef> chunks = encoded.chunks();
              return encoded.pack().getRange().length() == 0
                  ? completedFuture(chunks)
                  : storePack(encoded.pack()).thenApply(_ -> chunks);
            });
    chunksByBlock.add(result);
    return result;
  }

  private CompletableFuture<Void> storePack(Pack pack) {
    ServerSet requested = placement;
    return store
        .storePack(Lane.BULK, pack, requested)
        .thenAccept(holders -> {
          packHolders.add(holders);
          if (!holders.equals(requested)) {
            placement = holders;
          }
        });
  }

  /** Removes and returns the chunks of the finished pipeline, in order. */
  private List<ChunkRef> takeStoredChunks() {
    List<ChunkRef> chunks =
        chunksByBlock.stream().flatMap(block -> block.resultNow().stream()).toList();
    chunksByBlock.clear();
    return chunks;
  }

  private CompletableFuture<Content> describeContent(List<ChunkRef> chunks) {
    if (chunks.size() <= MAX_INLINE_CHUNK_COUNT) {
      return completedFuture(new Content(size, computeFileHash(chunks), chunks, List.of()));
    }
    return environment
        .scheduler()
        .offloadWork(
            Lane.BULK,
            () ->
                new Manifest(
                    ManifestCodec.encodeManifest(chunks),
                    computeFileHash(chunks),
                    PackRanges.coalesceRanges(chunks.stream().map(ChunkRef::range).toList())))
        .thenCompose(this::storeManifest);
  }

  private CompletableFuture<Content> storeManifest(Manifest manifest) {
    if (manifest.ranges().size() > MAX_RANGE_COUNT) {
      return failedFuture(
          new ReuseException(
              "reuse would split the file into " + manifest.ranges().size() + " ranges"));
    }
    byte[] bytes = manifest.bytes();
    List<Integer> starts = new ArrayList<>();
    for (int start = 0; start < bytes.length; start += BLOCK_BYTES) {
      starts.add(start);
    }
    return BlockPipeline.runPipeline(
            environment.scheduler(),
            window,
            starts,
            start -> Math.min(BLOCK_BYTES, bytes.length - start),
            start -> storeBlock(() -> encodeManifestBlock(bytes, start)))
        .thenApply(
            _ -> new Content(size, manifest.fileHash(), takeStoredChunks(), manifest.ranges()));
  }

  /** Returns 10 servers that each hold all of {@code content} (I4). */
  private CompletableFuture<ServerSet> alignHolders(Content content) {
    if (!hasReusedChunks && packHolders.size() <= 1) {
      return completedFuture(placement);
    }
    return store
        .ensureRanges(Lane.BULK, content.listRanges(), placement)
        .exceptionallyCompose(error -> {
          IOException cause = Futures.requireIoException(error);
          return failedFuture(hasReusedChunks ? new ReuseException(cause.toString()) : cause);
        });
  }

  private static Hash computeFileHash(List<ChunkRef> chunks) {
    return ContentHasher.combineHashes(chunks.stream().map(ChunkRef::hash).toList());
  }
}
