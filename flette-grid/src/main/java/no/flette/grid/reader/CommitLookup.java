package no.flette.grid.reader;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.FeedBatches;
import no.flette.grid.format.WireTypes;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.proto.FeedBatch;
import no.flette.grid.proto.GetCommits;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.platform.Lane;

/**
 * Finds the dots of one folder for which no reachable server has a commit. A server loses a commit
 * only across a restart, so a confirmation is cached until that server's connection closes.
 */
final class CommitLookup {
  private final ServerPool pool;
  private final FolderId folderId;
  private final Map<Long, DotSet> storedDotsByConnection = new LinkedHashMap<>();

  CommitLookup(ServerPool pool, FolderId folderId) {
    this.pool = pool;
    this.folderId = folderId;
  }

  /** Returns as many intervals of {@code dots} as one response can answer. */
  static DotSet getFirstPage(DotSet dots) {
    return DotSet.ofIntervals(
        dots.listIntervals().stream().limit(FeedBatches.MAX_ANNOUNCEMENT_COUNT).toList());
  }

  static CompletableFuture<FeedBatch> requestCommits(
      GridServer server, FolderId folderId, DotSet dots) {
    Request request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setGetCommits(GetCommits.newBuilder().setDots(WireTypes.toProto(dots)))
            .build();
    return server.sendRequest(Lane.BULK, request).thenApply(Response::getCommits);
  }

  /** Fails if a request fails. Drops the cached confirmations outside {@code dots}. */
  CompletableFuture<DotSet> findAbsentDots(DotSet dots) {
    List<GridServer> servers = pool.rankForReading(Lane.BULK);
    storedDotsByConnection
        .keySet()
        .retainAll(servers.stream().map(GridServer::getConnectionNumber).toList());
    storedDotsByConnection.replaceAll((_, stored) -> stored.intersect(dots));
    DotSet unconfirmed = dots;
    for (DotSet stored : storedDotsByConnection.values()) {
      unconfirmed = unconfirmed.computeDifference(stored);
    }
    // One server at a time, so that each commit is transferred once.
    CompletableFuture<DotSet> absent = CompletableFuture.completedFuture(unconfirmed);
    for (GridServer server : servers) {
      absent = absent.thenCompose(remaining -> queryServer(server, remaining, remaining));
    }
    return absent;
  }

  /** Returns those of {@code dots} that {@code server} has now. */
  CompletableFuture<DotSet> findStoredDots(GridServer server, DotSet dots) {
    storedDotsByConnection.clear();
    return queryServer(server, dots, dots).thenApply(dots::computeDifference);
  }

  /** Returns {@code absent} without those of {@code unqueried} that {@code server} has. */
  private CompletableFuture<DotSet> queryServer(
      GridServer server, DotSet absent, DotSet unqueried) {
    if (unqueried.isEmpty()) {
      return CompletableFuture.completedFuture(absent);
    }
    DotSet page = getFirstPage(unqueried);
    long connectionNumber = server.getConnectionNumber();
    return requestCommits(server, folderId, page)
        .thenCompose(batch -> {
          DotSet stored = page.intersect(AnnouncedSegment.collectDots(batch));
          storedDotsByConnection.merge(connectionNumber, stored, DotSet::computeUnion);
          // A response has a size limit, so only an empty one ends the page.
          return queryServer(
              server,
              absent.computeDifference(stored),
              unqueried.computeDifference(stored.isEmpty() ? page : stored));
        });
  }
}
