package no.flette.grid.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.core.CheckpointEntry;
import no.flette.grid.content.ChunkStore.ChunkRead;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.WireTypes;
import no.flette.grid.history.LogSearch;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.GetCheckpointHeader;
import no.flette.grid.proto.ListCheckpoints;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.SignedCheckpoint;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;

/** Implements {@link LogSearch} on the servers of a pool. */
final class GridLogSearch implements LogSearch {
  private final ServerPool pool;
  private final Scheduler scheduler;
  private final FolderPermissions permissions;
  private final ShareTransfer transfer;

  GridLogSearch(ServerPool pool, FolderPermissions permissions, ShareTransfer transfer) {
    this.pool = pool;
    this.scheduler = pool.getEnvironment().scheduler();
    this.permissions = permissions;
    this.transfer = transfer;
  }

  /** Asks every reachable server, and does not wait for those that are overdue. */
  private final class BaseListing {
    final Map<Signed, List<GridServer>> serversByBase = new LinkedHashMap<>();
    final CompletableFuture<List<Map.Entry<Signed, List<GridServer>>>> result =
        new CompletableFuture<>();
    final AttemptGroup attempts =
        new AttemptGroup(pool, Lane.BULK, AttemptGroup.Direction.DOWNLOAD, this::completeIfAnswered);

    void sendRequests() {
      Request request =
          createRequest().setListCheckpoints(ListCheckpoints.getDefaultInstance()).build();
      for (GridServer server : pool.rankForReading(Lane.BULK)) {
        attempts.observeResult(
            attempts.startAttempt(server),
            server.send(Lane.BULK, request),
            response -> {
              for (CheckpointStatus status : response.getCheckpoints().getEntriesList()) {
                if (status.getIsBase() && !attempts.isClosed()) {
                  serversByBase
                      .computeIfAbsent(status.getCheckpoint(), _ -> new ArrayList<>())
                      .add(server);
                }
              }
              completeIfAnswered();
            },
            _ -> completeIfAnswered());
      }
      completeIfAnswered();
    }

    void completeIfAnswered() {
      if (attempts.countTimelyAttempts() == 0) {
        attempts.close();
        result.complete(List.copyOf(serversByBase.entrySet()));
      }
    }
  }

  @Override
  public CompletableFuture<List<ParsedCheckpoint>> listBases() {
    BaseListing listing = new BaseListing();
    listing.sendRequests();
    return listing.result.thenCompose(entries -> {
      CompletableFuture<List<ParsedCheckpoint>> bases = completedFuture(List.of());
      for (Map.Entry<Signed, List<GridServer>> entry : entries) {
        bases =
            bases.thenCombine(
                loadBase(entry.getKey(), entry.getValue()),
                (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
      }
      return bases;
    });
  }

  @Override
  public CompletableFuture<List<CheckpointEntry>> readEntryPage(
      ParsedCheckpoint base, int pageIndex) {
    List<ChunkRead> reads =
        base.entryPages().get(pageIndex).stream()
            .map(chunk -> new ChunkRead(chunk, base.checkpoint().holders()))
            .toList();
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    CompletableFuture<Void> read = completedFuture(null);
    for (CompletableFuture<byte[]> chunk : transfer.readChunks(Lane.BULK, reads)) {
      read = read.thenAcceptBoth(chunk, (_, bytes) -> page.writeBytes(bytes));
    }
    return read.thenCompose(_ ->
        scheduler.offload(
            Lane.BULK, () -> PageCodec.decodeEntries(page.toByteArray(), base.vector())));
  }

  @Override
  public CompletableFuture<List<String>> searchSegments(String path, Visitor visitor) {
    return SegmentSearch.startSearch(pool, permissions, transfer, path, visitor);
  }

  /** Returns the base, or nothing if it is invalid, so that one server cannot block the history. */
  private CompletableFuture<List<ParsedCheckpoint>> loadBase(
      Signed signed, List<GridServer> servers) {
    SignedCheckpoint checkpoint;
    try {
      checkpoint = Checkpoints.parseAndVerify(signed, permissions.getMembership());
    } catch (IOException _) {
      return completedFuture(List.of());
    }
    return checkpoint.folder().equals(permissions.getFolderId())
        ? loadHeader(checkpoint, servers).thenApply(List::of)
        : completedFuture(List.of());
  }

  private CompletableFuture<ParsedCheckpoint> loadHeader(
      SignedCheckpoint checkpoint, List<GridServer> servers) {
    Request request =
        createRequest()
            .setGetCheckpointHeader(
                GetCheckpointHeader.newBuilder().setCheckpointId(WireTypes.toProto(checkpoint.id())))
            .build();
    return servers
        .getFirst()
        .send(Lane.BULK, request)
        .thenCompose(response ->
            scheduler.offload(
                Lane.BULK, () -> ParsedCheckpoint.parse(checkpoint, response.getCheckpointHeader())))
        .exceptionallyCompose(error -> {
          IOException failure = Futures.requireIoException(error);
          return servers.size() == 1
              ? failedFuture(failure)
              : loadHeader(checkpoint, servers.subList(1, servers.size()));
        });
  }

  private Request.Builder createRequest() {
    return Request.newBuilder().setFolderId(permissions.getFolderId().value());
  }
}
