package no.flette.grid.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import no.flette.core.ChunkRef;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.backup.BackupCatalog.StoredChunk;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.content.ChunkStore;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.content.FolderContent;
import no.flette.grid.format.WireTypes;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.transfer.ItemResult;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileHandle;

/** A read-only {@link ChunkStore} that finds a chunk in a backup by its plaintext hash. */
public final class BackupChunks implements ChunkStore {
  private static final int CONCURRENT_SCRUB_COUNT = 2;

  private record PendingRead(StoredChunk stored, CompletableFuture<byte[]> result) {}

  private record ScrubResult(long byteCount, List<StoredChunk> damagedChunks) {}

  private final Scheduler scheduler;
  private final BackupCatalog catalog;

  public BackupChunks(Scheduler scheduler, BackupCatalog catalog) {
    this.scheduler = scheduler;
    this.catalog = catalog;
  }

  @Override
  public List<CompletableFuture<byte[]>> readChunks(TransferOrder order, List<ChunkRead> reads) {
    List<CompletableFuture<byte[]>> results = new ArrayList<>();
    Map<Integer, List<PendingRead>> readsByVolume = new TreeMap<>();
    for (ChunkRead read : reads) {
      CompletableFuture<byte[]> result = new CompletableFuture<>();
      results.add(result);
      StoredChunk stored = catalog.findChunk(read.chunk());
      if (stored == null) {
        result.completeExceptionally(createMissingError(read.chunk()));
      } else {
        readsByVolume
            .computeIfAbsent(stored.volumeNumber(), _ -> new ArrayList<>())
            .add(new PendingRead(stored, result));
      }
    }
    readsByVolume.forEach(this::startReads);
    return results;
  }

  static IOException createMissingError(ChunkRef chunk) {
    return new IOException("the backup has no intact copy of chunk " + chunk.hash());
  }

  HistoryReader createReader() {
    return new HistoryReader(
        scheduler, reads -> readChunks(TransferOrder.ofMetadata(Lane.BULK), reads));
  }

  /**
   * Reads every chunk, and removes the damaged ones from the catalog. Reports each volume's size.
   */
  CompletableFuture<Void> scrubVolumes(LongConsumer onVolume) {
    return AsyncLoop.runForEach(
        scheduler,
        catalog.readableVolumes,
        CONCURRENT_SCRUB_COUNT,
        number ->
            scheduler
                .offloadWork(Lane.BULK, () -> scrubVolume(number))
                .thenAccept(result -> {
                  List<StoredChunk> damaged = result.damagedChunks();
                  damaged.forEach(catalog::removeChunk);
                  if (!damaged.isEmpty()) {
                    catalog.damageByVolume.put(
                        number,
                        "%d damaged chunks, the first at byte %d"
                            .formatted(damaged.size(), damaged.getFirst().position()));
                  }
                  onVolume.accept(result.byteCount());
                }));
  }

  private ScrubResult scrubVolume(int number) throws IOException {
    try (FileHandle file = catalog.openVolume(number)) {
      VolumeCodec.Table table = VolumeCodec.readTable(file, catalog.keys);
      ChunkDecoder decoder = new ChunkDecoder(catalog.keys);
      List<StoredChunk> damagedChunks = new ArrayList<>();
      long position = table.dataPosition();
      for (ChunkRef chunk : WireTypes.fromChunkProtos(table.contents().getChunksList())) {
        StoredChunk stored = new StoredChunk(number, position, chunk);
        if (readChunk(file, stored, decoder) instanceof ItemResult.Failure) {
          damagedChunks.add(stored);
        }
        position += VolumeCodec.getFrameLength(chunk);
      }
      return new ScrubResult(position, damagedChunks);
    }
  }

  private void startReads(int number, List<PendingRead> reads) {
    scheduler.observeFuture(
        scheduler.offloadWork(Lane.BULK, () -> readFromVolume(number, reads)),
        results -> {
          for (int index = 0; index < reads.size(); index++) {
            switch (results.get(index)) {
              case ItemResult.Success(byte[] bytes) -> reads.get(index).result().complete(bytes);
              case ItemResult.Failure(IOException error) -> failRead(reads.get(index), error);
            }
          }
        },
        error -> reads.forEach(read -> failRead(read, error)));
  }

  private List<ItemResult<byte[]>> readFromVolume(int number, List<PendingRead> reads)
      throws IOException {
    try (FileHandle file = catalog.openVolume(number)) {
      ChunkDecoder decoder = new ChunkDecoder(catalog.keys);
      return reads.stream().map(read -> readChunk(file, read.stored(), decoder)).toList();
    }
  }

  private static ItemResult<byte[]> readChunk(
      FileHandle file, StoredChunk stored, ChunkDecoder decoder) {
    return ItemResult.captureResult(
        () -> VolumeCodec.readChunk(file, stored.position(), stored.chunk(), decoder));
  }

  private void failRead(PendingRead read, IOException error) {
    String path = catalog.getVolumePath(read.stored().volumeNumber());
    read.result()
        .completeExceptionally(new IOException(path + ": " + Errors.describeError(error), error));
  }

  @Override
  public FolderKeys getKeys() {
    return catalog.keys;
  }

  @Override
  public int getUnitBytes(Direction direction) {
    return FolderContent.MAX_BATCH_BYTES;
  }

  @Override
  public boolean isSaturated(Direction direction) {
    return false;
  }

  @Override
  public CompletableFuture<Void> awaitServers(ServerSet servers) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<ServerSet> resolveHolders(ServerSet listed) {
    return CompletableFuture.completedFuture(listed);
  }

  @Override
  public int getMaxDeferredShareBytes(ServerSet placement) {
    return 0;
  }

  @Override
  public ServerSet choosePlacement(ServerSet preferred) throws IOException {
    throw createReadOnlyError();
  }

  @Override
  public CompletableFuture<ServerSet> storePack(
      TransferOrder order, Pack pack, ServerSet placement) {
    return CompletableFuture.failedFuture(createReadOnlyError());
  }

  @Override
  public CompletableFuture<ServerSet> ensureRanges(
      Lane lane, List<PackRange> ranges, ServerSet placement) {
    return CompletableFuture.failedFuture(createReadOnlyError());
  }

  private static IOException createReadOnlyError() {
    return new IOException("a backup accepts no uploads");
  }
}
