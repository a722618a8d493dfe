package no.flette.server.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import no.flette.core.ServerSet;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.SegmentKey;
import no.flette.platform.AsyncLoop;
import no.flette.server.repair.TableSweep.Progress;
import no.flette.server.store.Assignment;
import no.flette.server.store.HolderSetIndex;
import no.flette.server.store.Pin;
import no.flette.server.store.PinKey;
import no.flette.server.store.ShareStore;

/**
 * Releases the pins that this server holds as a surplus substitute, or as the former holder of a
 * slot. A confirmation counts only from a server that has the same assignment and precedes this one
 * in its order. Assignments only advance, so two servers never release a pin on the strength of
 * each other's copy.
 *
 * @param hasAppliedAvailability whether the stored progress of the log followers and the bases
 *     names the servers that are available now. Otherwise a return to the earlier availability
 *     would start no pass that pins a released key again.
 */
record Trimmer(Peers peers, ShareStore store, BooleanSupplier hasAppliedAvailability) {
  private static final int BATCH_COUNT = 64;

  /** A part has up to 256 ranges, which each holder looks up in one task. */
  private static final int BATCH_PART_COUNT = 8;

  /** Returns whether this server's copy is surplus if every reachable peer confirms its own. */
  boolean isCandidate(HolderSet set) {
    return !store.getAssignments().getHolders(set).numbers().contains(peers.getSelfNumber())
        && isSurplus(set, peers.listReachable());
  }

  /** Returns the first candidate with a pin from {@code fromKey}. */
  Optional<HolderSet> findCandidate(byte[] fromKey) {
    return store
        .getHolderSets()
        .streamSets(fromKey)
        .filter(set ->
            isCandidate(set) && !store.getHolderSets().listMembers(set, fromKey, 1).isEmpty())
        .findFirst();
  }

  /** A step of a {@link TableSweep}. */
  CompletableFuture<Progress> trimPins(byte[] fromKey) {
    HolderSet set = findCandidate(fromKey).orElseThrow();
    Assignment assignment = store.getAssignments().getAssignment(set);
    List<HolderSetIndex.Member> members =
        store.getHolderSets().listMembers(set, fromKey, BATCH_COUNT);
    PinKey first = members.getFirst().key();
    return first.kind() == SegmentKey.Kind.GROUP
        ? trimGroups(assignment, store.getHolderSets().listGroups(set, first.id()))
        : trimSegments(
            assignment,
            members.stream().filter(member -> member.key().kind() == first.kind()).toList());
  }

  private CompletableFuture<Progress> trimSegments(
      Assignment assignment, List<HolderSetIndex.Member> members) {
    List<Pin> pins = listPins(members);
    return HolderQuery.findHolders(peers, pins, assignment)
        .thenApply(holders -> {
          int releasedCount = 0;
          for (int index = 0; index < pins.size(); index++) {
            releasedCount +=
                releaseIfSurplus(assignment, pins.get(index).key(), holders.get(index).numbers())
                    ? 1
                    : 0;
          }
          // A recipient may copy for hours, and then the rest of the set is unconfirmed too.
          return new Progress(
              releasedCount == 0 && assignment.isMoved()
                  ? HolderSetIndex.encodeEndKey(assignment.set())
                  : members.getLast().rowKey(),
              releasedCount < pins.size());
        });
  }

  /** A version can span parts of a group, so the same servers must confirm all of them (I4). */
  private CompletableFuture<Progress> trimGroups(
      Assignment assignment, List<HolderSetIndex.Member> members) {
    List<Integer> holders = new ArrayList<>(peers.listReachable());
    Iterator<List<HolderSetIndex.Member>> batches =
        members.stream().gather(Gatherers.windowFixed(BATCH_PART_COUNT)).iterator();
    Queue<HolderSetIndex.Member> unreleased = new ArrayDeque<>(members);
    return AsyncLoop.repeatStep(
            store.getScheduler(),
            () ->
                HolderQuery.findHolders(peers, listPins(batches.next()), assignment)
                    .thenApply(confirmations -> {
                      confirmations.forEach(servers -> holders.retainAll(servers.numbers()));
                      return batches.hasNext() && isSurplus(assignment.set(), holders);
                    }))
        .thenCompose(_ ->
            AsyncLoop.repeatStep(
                store.getScheduler(),
                () -> {
                  boolean isReleased =
                      !batches.hasNext()
                          && releaseIfSurplus(assignment, unreleased.element().key(), holders);
                  if (isReleased) {
                    unreleased.remove();
                  }
                  return CompletableFuture.completedFuture(isReleased && !unreleased.isEmpty());
                }))
        .thenApply(_ -> new Progress(members.getLast().rowKey(), !unreleased.isEmpty()));
  }

  private List<Pin> listPins(List<HolderSetIndex.Member> members) {
    return members.stream()
        .flatMap(member -> Stream.ofNullable(store.getPins().findPin(member.key())))
        .toList();
  }

  private boolean releaseIfSurplus(Assignment assignment, PinKey key, List<Integer> holders) {
    boolean isReleased =
        isSurplus(assignment.set(), holders)
            && hasAppliedAvailability.getAsBoolean()
            && assignment.equals(store.getAssignments().getAssignment(assignment.set()));
    if (isReleased) {
      store.getPins().releasePin(key);
    }
    return isReleased;
  }

  /**
   * Returns whether 10 of {@code holders} are available and precede this server, and the site limit
   * does not need its copy.
   */
  private boolean isSurplus(HolderSet set, List<Integer> holders) {
    List<Integer> servers = new ArrayList<>(holders);
    servers.retainAll(peers.getAvailableServers().numbers());
    servers.add(peers.getSelfNumber());
    List<Integer> order =
        Holders.orderServers(
            set.folderId(), store.getAssignments().getHolders(set), new ServerSet(servers));
    List<Integer> prefix = order.subList(0, order.indexOf(peers.getSelfNumber()) + 1);
    return !peers.getMembership().getSites().selectHolders(prefix).contains(peers.getSelfNumber());
  }
}
