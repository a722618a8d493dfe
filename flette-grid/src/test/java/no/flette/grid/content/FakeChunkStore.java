package no.flette.grid.content;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.CodingFixtures;
import no.flette.grid.coding.ContentChunker;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.TransferOrder;
import no.flette.platform.Environment;
import no.flette.platform.Lane;

/** Keeps packs in memory, behind one uplink per lane that sends them in order. */
final class FakeChunkStore implements ChunkStore {
  static final ServerSet FIRST_PLACEMENT = new ServerSet(IntStream.range(0, 10).boxed().toList());
  static final ServerSet SECOND_PLACEMENT = new ServerSet(IntStream.range(1, 11).boxed().toList());

  final Map<PackId, List<byte[]>> sharesByPack = new HashMap<>();
  final Map<PackId, ServerSet> holdersByPack = new HashMap<>();
  long uplinkBytesPerSecond = 100_000_000;
  int packCountBeforeSubstitution = Integer.MAX_VALUE;
  int packCountBeforeFailure = Integer.MAX_VALUE;
  int unitBytes = ContentChunker.BLOCK_BYTES;
  long sentByteCount;
  long receivedByteCount;
  long inFlightByteCount;
  long maxInFlightByteCount;

  private final Environment environment;
  private final long[] uplinkIdleNanos = new long[2];

  FakeChunkStore(Environment environment) {
    this.environment = environment;
  }

  @Override
  public FolderKeys getKeys() {
    return CodingFixtures.createKeys(0);
  }

  @Override
  public ServerSet choosePlacement(ServerSet preferred) {
    return preferred.equals(ServerSet.EMPTY) ? FIRST_PLACEMENT : preferred;
  }

  @Override
  public CompletableFuture<ServerSet> storePack(
      TransferOrder order, Pack pack, ServerSet placement) {
    if (packCountBeforeFailure-- <= 0) {
      return failedFuture(new IOException("too few servers"));
    }
    ServerSet holders = packCountBeforeSubstitution-- <= 0 ? SECOND_PLACEMENT : placement;
    long byteCount = 3L * pack.getRange().length();
    sentByteCount += byteCount;
    inFlightByteCount += byteCount;
    maxInFlightByteCount = Math.max(maxInFlightByteCount, inFlightByteCount);
    long nowNanos = environment.clock().getMonotonicNanos();
    int index = order.getLane() == Lane.BULK ? 0 : 1;
    long startNanos =
        uplinkIdleNanos[index] == 0 ? nowNanos : Math.max(nowNanos, uplinkIdleNanos[index]);
    uplinkIdleNanos[index] = startNanos + byteCount * 1_000_000_000 / uplinkBytesPerSecond;
    CompletableFuture<ServerSet> result = new CompletableFuture<>();
    environment
        .scheduler()
        .scheduleTask(
            Duration.ofNanos(uplinkIdleNanos[index] - nowNanos),
            () -> {
              inFlightByteCount -= byteCount;
              addPack(pack, holders);
              result.complete(holders);
            });
    return result;
  }

  @Override
  public int getMaxDeferredShareBytes(ServerSet placement) {
    return PackUpload.MAX_DEFERRED_SHARE_BYTES;
  }

  @Override
  public CompletableFuture<ServerSet> resolveHolders(ServerSet listed) {
    return CompletableFuture.completedFuture(listed);
  }

  @Override
  public CompletableFuture<Void> awaitServers(ServerSet servers) {
    return completedFuture(null);
  }

  @Override
  public int getUnitBytes(Direction direction) {
    return unitBytes;
  }

  @Override
  public boolean isSaturated(Direction direction) {
    return uplinkBytesPerSecond < ContentChunker.BLOCK_BYTES;
  }

  void addPack(Pack pack, ServerSet holders) {
    sharesByPack.put(pack.getId(), pack.encodeShares(List.of(0, 1, 2)));
    holdersByPack.put(pack.getId(), holders);
  }

  @Override
  public CompletableFuture<ServerSet> ensureRanges(
      Lane lane, List<PackRange> ranges, ServerSet placement) {
    List<PackRange> missing =
        ranges.stream().filter(range -> !sharesByPack.containsKey(range.packId())).toList();
    if (!missing.isEmpty()) {
      return failedFuture(new MissingRangesException("missing pack", missing));
    }
    ranges.forEach(range -> holdersByPack.put(range.packId(), placement));
    return completedFuture(placement);
  }

  @Override
  public List<CompletableFuture<byte[]>> readChunks(TransferOrder order, List<ChunkRead> reads) {
    reads.forEach(read -> receivedByteCount += 3L * read.chunk().range().length());
    return reads.stream()
        .map(read -> environment.scheduler().offloadWork(order.getLane(), () -> decodeChunk(read)))
        .toList();
  }

  private byte[] decodeChunk(ChunkRead read) throws IOException {
    PackRange range = read.chunk().range();
    List<byte[]> shares = sharesByPack.get(range.packId());
    if (shares == null) {
      throw new IOException("missing pack");
    }
    List<ShareSlice> slices =
        IntStream.range(0, 3)
            .mapToObj(i -> new ShareSlice(i, shares.get(i), range.offset()))
            .toList();
    return new ChunkDecoder(getKeys()).decodeChunk(read.chunk(), slices);
  }
}
