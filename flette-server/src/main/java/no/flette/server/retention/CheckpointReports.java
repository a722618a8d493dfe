package no.flette.server.retention;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.grid.FolderId;
import no.flette.grid.checkpoint.CheckpointEvidence;
import no.flette.grid.placement.Placement;
import no.flette.grid.proto.CheckpointStatus;
import no.flette.grid.proto.ListCheckpoints;
import no.flette.grid.proto.Request;
import no.flette.server.feed.CheckpointLog;
import no.flette.server.repair.Peers;
import no.flette.server.store.StoredCheckpoint;

/** What each available server reported about one folder's checkpoints. */
record CheckpointReports(Map<Integer, List<CheckpointStatus>> statusesByServer) {
  /** Fails unless at least 10 servers are available and each of them answers. */
  static CompletableFuture<CheckpointReports> takeCensus(
      Peers peers, CheckpointLog checkpointLog, FolderId folderId) {
    List<Integer> servers = peers.getAvailableServers().numbers();
    if (servers.size() < Placement.HOLDER_COUNT) {
      return CompletableFuture.failedFuture(
          new IOException("only " + servers.size() + " servers are available"));
    }
    Request.Builder request =
        Request.newBuilder()
            .setFolderId(folderId.value())
            .setListCheckpoints(ListCheckpoints.getDefaultInstance());
    Map<Integer, List<CheckpointStatus>> statuses = new TreeMap<>();
    statuses.put(peers.getSelfNumber(), checkpointLog.listStatuses(folderId));
    return CompletableFuture.allOf(
            servers.stream()
                .filter(server -> server != peers.getSelfNumber())
                .map(server ->
                    peers
                        .sendRequest(server, request)
                        .thenAccept(response ->
                            statuses.put(server, response.getCheckpoints().getEntriesList())))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new CheckpointReports(statuses));
  }

  /** Returns the servers that did not confirm their share of every page of {@code stored}. */
  List<Integer> listUnconfirmedServers(StoredCheckpoint stored) {
    return statusesByServer.entrySet().stream()
        .filter(server ->
            findStatus(server.getValue(), stored).noneMatch(CheckpointStatus::getHasPages))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Requires a majority, so that one server's clock cannot shorten the retention period. */
  boolean isOlderThan(StoredCheckpoint stored, long ageMillis) {
    long agreeingCount =
        getEvidence(stored).countServers(status -> CheckpointEvidence.isExpired(status, ageMillis));
    return 2 * agreeingCount > statusesByServer.size();
  }

  CheckpointEvidence getEvidence(StoredCheckpoint stored) {
    return CheckpointEvidence.collectEvidence(
        stored.parsed().checkpoint(), statusesByServer.values());
  }

  private static Stream<CheckpointStatus> findStatus(
      List<CheckpointStatus> statuses, StoredCheckpoint stored) {
    ByteString payload = stored.parsed().checkpoint().signed().getPayload();
    return statuses.stream().filter(status -> status.getCheckpoint().getPayload().equals(payload));
  }
}
