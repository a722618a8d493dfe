package no.flette.grid.inspect;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import no.flette.core.ChunkRef;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.coding.ShareConsensus;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.GetShares;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Shares;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** Reads the reference pages of a checkpoint, which needs no folder key. */
public final class ReferenceReader {
  private static final int FIRST_SOURCE_COUNT = ReedSolomon.FRAGMENT_COUNT + 1;

  private final Scheduler scheduler;
  private final FolderId folderId;
  private final List<Integer> servers;
  private final BiFunction<Integer, Request.Builder, CompletableFuture<Response>> sender;

  /** Asks the first 4 of {@code servers}, and all of them if that is not enough. */
  public ReferenceReader(
      Scheduler scheduler,
      FolderId folderId,
      List<Integer> servers,
      BiFunction<Integer, Request.Builder, CompletableFuture<Response>> sender) {
    this.scheduler = scheduler;
    this.folderId = folderId;
    this.servers = servers;
    this.sender = sender;
  }

  public CompletableFuture<List<PageCodec.ReferenceGroup>> readPage(List<ChunkRef> page) {
    List<Integer> firstServers = servers.stream().limit(FIRST_SOURCE_COUNT).toList();
    CompletableFuture<ByteString> result = CompletableFuture.completedFuture(ByteString.EMPTY);
    for (ChunkRef chunk : page) {
      result =
          result.thenCompose(prefix ->
              readChunk(chunk, firstServers)
                  .exceptionallyCompose(error -> {
                    var _ = Futures.requireIoException(error);
                    return readChunk(chunk, servers);
                  })
                  .thenApply(prefix::concat));
    }
    return result.thenCompose(bytes ->
        scheduler.offloadWork(Lane.BULK, () -> PageCodec.decodeReferences(bytes.toByteArray())));
  }

  private CompletableFuture<ByteString> readChunk(ChunkRef chunk, List<Integer> sources) {
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setGetShares(GetShares.newBuilder().addRanges(WireTypes.toProto(chunk.range())));
    List<CompletableFuture<Shares>> reads =
        sources.stream()
            .map(server ->
                sender
                    .apply(server, request)
                    .exceptionally(error -> InspectionLinks.describeFailure(error).response())
                    .thenApply(Response::getShares))
            .toList();
    return Futures.collectResults(reads)
        .thenCompose(answers ->
            scheduler.offloadWork(Lane.BULK, () -> decodeChunk(chunk, sources, answers)));
  }

  private static ByteString decodeChunk(ChunkRef chunk, List<Integer> sources, List<Shares> answers)
      throws IOException {
    List<ShareSlice> slices =
        ShareConsensus.findConsistentShares(
            ShareMessages.collectSlices(sources, answers, 0, chunk.range()),
            chunk.range().length());
    if (slices.size() < ReedSolomon.FRAGMENT_COUNT) {
      throw new IOException(
          "servers %s have fewer than 3 consistent shares of reference page %s"
              .formatted(sources, chunk.range()));
    }
    return UnsafeByteOperations.unsafeWrap(
        new ChunkDecoder(PageCodec.PUBLIC_KEYS)
            .decodeChunk(chunk, slices.subList(0, ReedSolomon.FRAGMENT_COUNT)));
  }
}
