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
import java.util.stream.Collectors;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.Priority;
import no.flette.grid.coding.ContentChunker;
import no.flette.grid.coding.ContentChunker.Block;
import no.flette.grid.coding.ContentChunker.Chunk;
import no.flette.grid.coding.ContentHasher;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.content.BlockPipeline.StartedBlock;
import no.flette.grid.content.UploadSession.StoredPack;
import no.flette.grid.format.ManifestCodec;
import no.flette.grid.format.PackRanges;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.TransferOrder;
import no.flette.platform.Environment;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;

/**
 * One attempt to stream a file to the grid. Confined to the event loop.
 *
 * <p>Blocks are read and split in order, because each starts at the last boundary of the previous
 * one. Each then becomes one pack, or several on a slow link, concurrently with the others.
 */
final class FileUpload implements BlockPipeline.Source {
  /** Longer chunk lists go into a manifest, which keeps records and indexes small. */
  static final int MAX_INLINE_CHUNK_COUNT = 8;

  /** Keeps a record and its segment header under 2 MiB. Only reuse fragments a file this much. */
  private static final int MAX_RANGE_COUNT = 1 << 16;

  /** A file's record has one range per pack, so packs are not smaller than this part of it. */
  private static final int MAX_SMALL_PACK_COUNT = 512;

  /** Reused chunks cannot be referenced. An attempt without reuse may succeed. */
  static final class ReuseException extends IOException {
    private static final long serialVersionUID = 1;

    private final transient Set<PackId> packIds;

    ReuseException(String message, List<PackRange> ranges) {
      super(message);
      packIds = ranges.stream().map(PackRange::packId).collect(Collectors.toSet());
    }

    boolean isCausedBy(List<StoredPack> packs) {
      return packs.stream()
          .flatMap(pack -> pack.chunks().stream())
          .anyMatch(chunk -> packIds.contains(chunk.range().packId()));
    }
  }

  /** Consecutive {@code chunks}, of which those that are not reused are in {@code pack}. */
  private record Part(Pack pack, List<ChunkRef> chunks) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Manifest(byte[] bytes, Hash fileHash, List<PackRange> ranges) {}

  private final Environment environment;
  private final ChunkStore store;
  private final TransferContext context;
  private final TransferOrder order;
  private final UploadSession session;
  private final FolderKeys keys;
  private final FileTransfer source;
  private final long size;
  private final PipelineLimits limits;
  private final Map<Hash, ChunkRef> reusableChunks = new HashMap<>();
  private final List<CompletableFuture<List<ChunkRef>>> chunksByBlock = new ArrayList<>();
  private final Set<ServerSet> packHolders = new HashSet<>();

  private final UploadHolders holders;
  private long position;
  private boolean hasReusedChunks;

  FileUpload(
      TransferContext context,
      FileTransfer source,
      long size,
      UploadHolders holders,
      UploadSession session)
      throws IOException {
    this.context = context;
    this.environment = context.environment();
    this.store = context.store();
    this.order = TransferOrder.of(source.priority(), size);
    this.session = session;
    this.keys = store.getKeys();
    this.source = source;
    this.size = size;
    this.limits = PipelineLimits.of(size, !session.listPacks().isEmpty());
    this.holders = holders;
    holders.chooseServers(); // Fails before the first read if the grid accepts no write.
  }

  /** Sends the chunks that are not in {@code reusable}. Called once. */
  CompletableFuture<Upload> runUpload(List<StoredPack> reusable) {
    reusable.stream()
        .flatMap(pack -> pack.chunks().stream())
        .forEach(chunk -> reusableChunks.putIfAbsent(chunk.hash(), chunk));
    return BlockPipeline.runPipeline(context, Direction.UPLOAD, order, limits, this)
        .thenCompose(_ -> describeContent(takeStoredChunks()))
        .thenCompose(content ->
            alignHolders(content)
                .thenApply(servers -> new PackUpload(List.of(content), servers, List.of())));
  }

  @Override
  public boolean hasNextBlock() {
    return position < size;
  }

  @Override
  public int getNextBlockSize() {
    return ContentChunker.computeReadLength(size - position, limits.blockBytes());
  }

  @Override
  public CompletableFuture<StartedBlock> startNextBlock() {
    long start = position;
    return source
        .startStep(() -> environment.scheduler().offloadWork(Lane.BULK, () -> readBlock(start)))
        .thenApply(block -> {
          position = block.endPosition();
          int partBytes =
              (int) Math.max(store.getUnitBytes(Direction.UPLOAD), size / MAX_SMALL_PACK_COUNT);
          return new StartedBlock(
              storeBlock(() -> encodeBlock(block, partBytes), source.onProgress()));
        });
  }

  /** Runs on a worker. The guard also runs after a failed read, which it may explain. */
  private Block readBlock(long start) throws IOException {
    try {
      return ContentChunker.readBlock(
          source.file(), size, start, limits.blockBytes(), context.memory().blockPool);
    } finally {
      source
          .guard()
          .checkAccess(start, ContentChunker.computeReadLength(size - start, limits.blockBytes()));
    }
  }

  /** Runs on a worker. */
  private List<Part> encodeBlock(Block block, int partBytes) throws IOException {
    List<Part> parts = new ArrayList<>();
    for (var group : ChunkLayout.groupElements(block.chunks(), Chunk::length, partBytes)) {
      parts.add(encodePart(group.elements()));
    }
    context.memory().blockPool.releaseBuffer(block.getBuffer());
    return parts;
  }

  private Part encodePart(List<Chunk> plaintexts) throws IOException {
    PackBuilder builder = new PackBuilder(environment.random(), keys, context.memory().sharePool);
    List<Hash> hashes = plaintexts.stream().map(Chunk::computeHash).toList();
    int newChunkCount = 0;
    int newByteCount = 0;
    for (int i = 0; i < hashes.size(); i++) {
      if (!reusableChunks.containsKey(hashes.get(i))) {
        newChunkCount++;
        newByteCount += plaintexts.get(i).length();
      }
    }
    builder.reserveCapacity(newChunkCount, newByteCount);
    List<ChunkRef> chunks = new ArrayList<>(hashes.size());
    for (int i = 0; i < hashes.size(); i++) {
      Chunk chunk = plaintexts.get(i);
      ChunkRef reused = reusableChunks.get(hashes.get(i));
      chunks.add(
          reused != null
              ? reused
              : builder.appendChunk(chunk.buffer(), chunk.offset(), chunk.length(), hashes.get(i)));
    }
    return new Part(builder.buildPack(), chunks);
  }

  /** Runs on a worker. */
  private List<Part> encodeManifestBlock(byte[] manifest, int start) throws IOException {
    PackBuilder builder = new PackBuilder(environment.random(), keys);
    int end = Math.min(manifest.length, start + BLOCK_BYTES);
    List<ChunkRef> chunks = builder.appendSplit(Arrays.copyOfRange(manifest, start, end));
    return List.of(new Part(builder.buildPack(), chunks));
  }

  private CompletableFuture<List<ChunkRef>> storeBlock(
      Callable<List<Part>> encode, FileTransfer.ProgressListener onProgress) {
    CompletableFuture<List<ChunkRef>> result =
        environment
            .scheduler()
            .offloadWork(Lane.BULK, encode)
            .thenCompose(parts ->
                Futures.collectResults(
                    parts.stream().map(part -> storePart(part, onProgress)).toList()))
            .thenApply(parts -> parts.stream().flatMap(List::stream).toList());
    chunksByBlock.add(result);
    return result;
  }

  private CompletableFuture<List<ChunkRef>> storePart(
      Part part, FileTransfer.ProgressListener onProgress) {
    List<ChunkRef> chunks = part.chunks();
    List<ChunkRef> newChunks =
        chunks.stream()
            .filter(chunk -> chunk.range().packId().equals(part.pack().getId()))
            .toList();
    hasReusedChunks |= newChunks.size() < chunks.size();
    CompletableFuture<Void> stored =
        newChunks.isEmpty() ? completedFuture(null) : storePack(part.pack(), newChunks);
    return stored.thenApply(_ -> {
      int newBytes = newChunks.stream().mapToInt(ChunkRef::size).sum();
      onProgress.addProgress(newBytes, chunks.stream().mapToInt(ChunkRef::size).sum() - newBytes);
      return chunks;
    });
  }

  private CompletableFuture<Void> storePack(Pack pack, List<ChunkRef> chunks) {
    try {
      UploadHolders.Choice choice = holders.chooseServers();
      return store
          .storePack(order, pack, choice.servers())
          .thenAccept(servers -> {
            StoredPack stored = new StoredPack(servers, chunks);
            session.addPack(stored);
            holders.addPack(choice, stored);
            packHolders.add(servers);
          });
    } catch (IOException e) {
      return failedFuture(e);
    }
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
              "reuse would split the file into " + manifest.ranges().size() + " ranges",
              manifest.ranges()));
    }
    byte[] bytes = manifest.bytes();
    List<Integer> starts = new ArrayList<>();
    for (int start = 0; start < bytes.length; start += BLOCK_BYTES) {
      starts.add(start);
    }
    return BlockPipeline.runPipeline(
            context,
            Direction.UPLOAD,
            order,
            PipelineLimits.DEFAULT,
            starts,
            start -> Math.min(BLOCK_BYTES, bytes.length - start),
            start -> storeBlock(() -> encodeManifestBlock(bytes, start), (_, _) -> {}))
        .thenApply(
            _ -> new Content(size, manifest.fileHash(), takeStoredChunks(), manifest.ranges()));
  }

  /** Returns 10 servers that each hold all of {@code content} (I4). */
  private CompletableFuture<ServerSet> alignHolders(Content content) {
    if (!hasReusedChunks && packHolders.size() == 1) {
      return completedFuture(packHolders.iterator().next());
    }
    ServerSet placement;
    try {
      placement = holders.chooseServers().servers();
    } catch (IOException e) {
      return failedFuture(e);
    }
    return store
        .ensureRanges(
            order.priority() == Priority.IMPORT ? Lane.BULK : Lane.INTERACTIVE,
            content.listRanges(),
            placement)
        .exceptionallyCompose(error -> {
          IOException cause = Futures.requireIoException(error);
          return failedFuture(
              cause instanceof MissingRangesException lost
                  ? new ReuseException(Errors.describeError(lost), lost.getRanges())
                  : cause);
        });
  }

  private static Hash computeFileHash(List<ChunkRef> chunks) {
    return ContentHasher.combineHashes(chunks.stream().map(ChunkRef::hash).toList());
  }
}
