package no.flette.server.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ServerSet;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckSegments;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.SegmentChecks;
import no.flette.platform.Futures;
import no.flette.server.store.Assignment;
import no.flette.server.store.Pin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the reachable peers which pins they hold completely. */
final class HolderQuery {
  private static final Logger LOGGER = LoggerFactory.getLogger(HolderQuery.class);

  private HolderQuery() {}

  /** Returns, for each of {@code pins}, the peers that confirm it with all its references. */
  static CompletableFuture<List<ServerSet>> findHolders(Peers peers, List<Pin> pins) {
    return sendCheck(peers, pins, CheckSegments.newBuilder());
  }

  /** The same, among the peers whose assignment equals {@code assignment}. */
  static CompletableFuture<List<ServerSet>> findHolders(
      Peers peers, List<Pin> pins, Assignment assignment) {
    return sendCheck(peers, pins, CheckSegments.newBuilder().setAssignment(assignment.toProto()));
  }

  private static CompletableFuture<List<ServerSet>> sendCheck(
      Peers peers, List<Pin> pins, CheckSegments.Builder check) {
    pins.forEach(pin -> check.addKeys(pin.key().toProto()));
    Request.Builder request = Request.newBuilder().setCheckSegments(check);
    List<List<Integer>> holders = new ArrayList<>();
    pins.forEach(_ -> holders.add(new ArrayList<>()));
    return CompletableFuture.allOf(
            peers.listReachable().stream()
                .map(peer ->
                    peers
                        .sendRequest(peer, request)
                        .thenAccept(
                            response -> addHolder(peer, response.getSegmentChecks(), pins, holders))
                        .exceptionally(error -> {
                          LOGGER.debug(
                              "Server {} did not answer", peer, Futures.requireIoException(error));
                          return null;
                        }))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> holders.stream().map(ServerSet::new).toList());
  }

  private static void addHolder(
      int peer, SegmentChecks checks, List<Pin> pins, List<List<Integer>> holders) {
    for (int index = 0; index < Math.min(pins.size(), checks.getSegmentIdsCount()); index++) {
      if (checks.getSegmentIds(index).equals(WireTypes.toProto(pins.get(index).id()))) {
        holders.get(index).add(peer);
      }
    }
  }
}
