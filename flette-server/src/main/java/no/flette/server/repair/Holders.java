package no.flette.server.repair;

import java.util.ArrayList;
import java.util.List;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.placement.Placement;
import no.flette.server.store.Availability;

/**
 * Decides which servers hold a segment: its listed holders, then substitutes in a fixed order. The
 * order depends only on the folder and the listed holders, so segments that share content also
 * share their substitutes.
 */
public final class Holders {
  private Holders() {}

  /**
   * Returns whether {@code server} is listed, or is among the first 10 candidates within the site
   * limit.
   */
  public static boolean shouldHold(
      int server, FolderId folderId, ServerSet listed, Availability availability) {
    if (listed.numbers().contains(server)) {
      return true;
    }
    if (availability.available().numbers().containsAll(listed.numbers())
        && !availability.sites().exceedsLimit(listed.numbers())) {
      return false;
    }
    List<Integer> order = orderServers(folderId, listed, availability.getCandidates(listed));
    return availability.sites().selectHolders(order).contains(server);
  }

  /** Returns {@code servers} in descending order of preference. */
  static List<Integer> orderServers(FolderId folderId, ServerSet listed, ServerSet servers) {
    List<Integer> order = new ArrayList<>(listed.numbers());
    order.retainAll(servers.numbers());
    List<Integer> others = new ArrayList<>(servers.numbers());
    others.removeAll(listed.numbers());
    order.addAll(Placement.orderServers(folderId, listed.numbers().hashCode(), others));
    return order;
  }
}
