package no.flette.server.repair;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.placement.Placement;
import no.flette.grid.trust.Membership;
import no.flette.server.store.Assignment;
import no.flette.server.store.AssignmentLog;
import no.flette.server.store.Availability;

/**
 * Decides which servers hold a segment: its assigned holders, then substitutes in a fixed order.
 * The order depends only on the folder and the assigned holders, so segments that share content
 * also share their substitutes.
 */
public final class Holders {
  private Holders() {}

  /** Applies the rule to the current assignment of {@code set}. */
  public static boolean shouldHold(
      int server, HolderSet set, AssignmentLog assignments, Availability availability) {
    return shouldHold(server, set.folderId(), assignments.getHolders(set), availability);
  }

  /**
   * Returns whether {@code server} is assigned, or is among the first 10 candidates within the site
   * limit.
   */
  static boolean shouldHold(
      int server, FolderId folderId, ServerSet assigned, Availability availability) {
    if (assigned.numbers().contains(server)) {
      return true;
    }
    if (assigned.numbers().size() >= Placement.HOLDER_COUNT
        && availability.available().numbers().containsAll(assigned.numbers())
        && !availability.sites().exceedsLimit(assigned.numbers())) {
      return false;
    }
    List<Integer> order = orderServers(folderId, assigned, availability.getCandidates(assigned));
    return availability.sites().selectHolders(order).contains(server);
  }

  /**
   * Returns {@code assignment} with the slots of removed servers passed to their substitutes.
   * Nothing else could ever pass those slots on.
   */
  public static Assignment fillVacantSlots(
      Assignment assignment, Membership membership, Availability availability) {
    ServerSet assigned = assignment.getHolders();
    Iterator<Integer> substitutes =
        availability
            .sites()
            .selectHolders(
                orderServers(
                    assignment.set().folderId(), assigned, availability.getCandidates(assigned)))
            .stream()
            .filter(number -> !assigned.numbers().contains(number))
            .iterator();
    Assignment filled = assignment;
    for (int number : assigned.numbers()) {
      if (membership.findServer(number).isEmpty() && substitutes.hasNext()) {
        filled = filled.moveSlot(number, substitutes.next());
      }
    }
    return filled;
  }

  /** Returns {@code servers} in descending order of preference. */
  static List<Integer> orderServers(FolderId folderId, ServerSet assigned, ServerSet servers) {
    List<Integer> order = new ArrayList<>(assigned.numbers());
    order.retainAll(servers.numbers());
    List<Integer> others = new ArrayList<>(servers.numbers());
    others.removeAll(assigned.numbers());
    order.addAll(Placement.orderServers(folderId, assigned.numbers().hashCode(), others));
    return order;
  }
}
