package no.flette.server.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import no.flette.core.ServerSet;
import no.flette.server.repair.TableSweep.Progress;
import no.flette.server.store.Pin;
import no.flette.server.store.PinKey;
import no.flette.server.store.Pins;
import no.flette.server.store.Table;

/**
 * Releases the pins that this server holds as a surplus substitute. Only confirmations from servers
 * that precede it in the pin's order count, so two servers never release it on the strength of each
 * other's copy.
 */
final class Trimmer {
  private static final int BATCH_COUNT = 64;

  private final Peers peers;
  private final Pins pins;

  private final BooleanSupplier hasAppliedAvailability;

  /**
   * Creates an idle trimmer.
   *
   * @param hasAppliedAvailability whether the stored progress of the log followers and the bases
   *     names the servers that are available now. Otherwise a return to the earlier availability
   *     would start no pass that pins a released key again.
   */
  Trimmer(Peers peers, Pins pins, BooleanSupplier hasAppliedAvailability) {
    this.hasAppliedAvailability = hasAppliedAvailability;
    this.peers = peers;
    this.pins = pins;
  }

  /** Returns whether this server's copy is surplus if every reachable peer confirms its own. */
  boolean isCandidate(Pin pin) {
    return !pin.holders().numbers().contains(peers.getSelfNumber())
        && isSurplus(pin, peers.listReachable());
  }

  /** A step of a {@link TableSweep}. */
  CompletableFuture<Progress> trimSegments(byte[] fromKey) {
    List<PinKey> keys = pins.listSubstitutes(fromKey, BATCH_COUNT);
    byte[] lastKey = keys.getLast().encodeKey(Table.SUBSTITUTE);
    List<Pin> candidates =
        keys.stream()
            .flatMap(key -> Stream.ofNullable(pins.findPin(key)))
            .filter(this::isCandidate)
            .toList();
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(new Progress(lastKey, false));
    }
    return HolderQuery.findHolders(peers, candidates)
        .thenApply(holders -> {
          if (!hasAppliedAvailability.getAsBoolean()) {
            return new Progress(lastKey, true);
          }
          boolean hasPendingWork = false;
          for (int index = 0; index < candidates.size(); index++) {
            if (isSurplus(candidates.get(index), holders.get(index).numbers())) {
              pins.releaseSubstitute(candidates.get(index).key());
            } else {
              hasPendingWork = true;
            }
          }
          return new Progress(lastKey, hasPendingWork);
        });
  }

  /**
   * Returns whether 10 of {@code holders} are available and precede this server, and the site limit
   * does not need its copy.
   */
  private boolean isSurplus(Pin pin, List<Integer> holders) {
    List<Integer> servers = new ArrayList<>(holders);
    servers.retainAll(peers.getAvailableServers().numbers());
    servers.add(peers.getSelfNumber());
    List<Integer> order =
        Holders.orderServers(pin.key().folderId(), pin.holders(), new ServerSet(servers));
    List<Integer> prefix = order.subList(0, order.indexOf(peers.getSelfNumber()) + 1);
    return !peers.getMembership().getSites().selectHolders(prefix).contains(peers.getSelfNumber());
  }
}
