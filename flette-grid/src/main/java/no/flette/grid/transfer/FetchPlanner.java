package no.flette.grid.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.CorruptChunkException;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.format.PackRanges;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.transfer.ChunkFetch.Target;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/**
 * Divides reads into fetches whose requests fit the link. Small chunks are batched. A chunk that
 * exceeds a request is read in stripes, each from any 3 holders, so that all 10 contribute.
 */
record FetchPlanner(ServerPool pool, FolderId folderId, FolderKeys keys, TransferOrder order) {
  private static final int MAX_REQUEST_BYTES = 1 << 20;
  private static final int MAX_REQUEST_CHUNK_COUNT = 512;

  /** Returns the verified plaintext of each of {@code reads}. */
  List<CompletableFuture<byte[]>> fetchChunks(List<ChunkRead> reads, AnnouncedShares announced) {
    int requestBytes =
        order.getLane() == Lane.BULK
            ? Math.min(pool.getScheduler(Direction.DOWNLOAD).getSliceBytes(), MAX_REQUEST_BYTES)
            : MAX_REQUEST_BYTES;
    List<Target> targets =
        reads.stream()
            .map(read -> new Target(read, announced.listShares(read.chunk().range())))
            .toList();
    // A retry must not start from the same shares, which may be the cause of the failure.
    targets.forEach(target -> announced.removePack(target.getRange().packId()));
    List<Target> sorted = new ArrayList<>(targets);
    sorted.sort(Comparator.comparing(Target::getRange, PackRanges.ORDER));
    for (List<Target> batch :
        Batches.partitionItems(
            sorted, MAX_REQUEST_CHUNK_COUNT, target -> target.getRange().length(), requestBytes)) {
      Target first = batch.getFirst();
      int length = first.getRange().length();
      // A longer range is invalid, and must not cause more than one request per server.
      if (length > requestBytes && length <= Content.MAX_CHUNK_BYTES && !first.hasShares()) {
        fetchStripes(first, Math.ceilDiv(length, Math.ceilDiv(length, requestBytes)));
      } else {
        startFetch(batch);
      }
    }
    return targets.stream().map(Target::getResult).toList();
  }

  private void fetchStripes(Target target, int stripeBytes) {
    PackRange range = target.getRange();
    List<CompletableFuture<byte[]>> results = new ArrayList<>();
    for (int start = 0; start < range.length(); start += stripeBytes) {
      int length = Math.min(stripeBytes, range.length() - start);
      Target stripe =
          new Target(
              target.getRead(), new PackRange(range.packId(), range.offset() + start, length));
      results.add(stripe.getResult());
      startFetch(List.of(stripe));
    }
    ChunkRef chunk = target.getRead().chunk();
    Scheduler scheduler = pool.getEnvironment().scheduler();
    scheduler.observeFuture(
        Futures.collectResults(results)
            .thenCompose(stripes ->
                scheduler.runComputation(
                    order.getLane(),
                    chunk.size(),
                    () -> new ChunkDecoder(keys).decodeStripes(chunk, stripes))),
        target.getResult()::complete,
        error -> {
          if (error instanceof CorruptChunkException) {
            startFetch(List.of(target)); // Only whole shares show which server is wrong.
          } else {
            target.getResult().completeExceptionally(error);
          }
        });
  }

  private void startFetch(List<Target> targets) {
    new ChunkFetch(pool, folderId, keys, order, targets).startFetch();
  }
}
