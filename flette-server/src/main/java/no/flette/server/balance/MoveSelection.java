package no.flette.server.balance;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import no.flette.core.PackRange;
import no.flette.grid.format.PackRanges;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.RequestMove;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Scheduler;
import no.flette.server.repair.Holders;
import no.flette.server.repair.Peers;
import no.flette.server.store.Assignment;
import no.flette.server.store.AssignmentLog;
import no.flette.server.store.Availability;
import no.flette.server.store.HolderSetIndex;
import no.flette.server.store.Index;
import no.flette.server.store.ShareStore;

/**
 * Selects the holder sets that this server passes to one recipient. A folder's sets with the same
 * present holders move together, because a later version on those holders reuses the earlier one's
 * chunks.
 */
final class MoveSelection {
  private static final int MAX_SET_COUNT = 64;
  private static final int BATCH_PIN_COUNT = 32;

  /** Beyond this many buffered ranges, a range that is referenced again may count twice. */
  private static final int MAX_RANGE_COUNT = 65_536;

  /** The size of the holder sets with the same holders, when they had {@code pinCount} pins. */
  record Size(long pinCount, long byteCount) {}

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final Map<List<HolderSet>, Size> sizeCache;
  private final int recipient;
  private final RequestMove request;
  private final List<HolderSet> selected = new ArrayList<>();
  private long selectedBytes;

  MoveSelection(
      Peers peers,
      ShareStore store,
      Map<List<HolderSet>, Size> sizeCache,
      int recipient,
      RequestMove request) {
    this.scheduler = store.getScheduler();
    this.peers = peers;
    this.store = store;
    this.sizeCache = sizeCache;
    this.recipient = recipient;
    this.request = request;
  }

  /** Returns the new assignments, without adopting them. Call once. */
  CompletableFuture<List<Assignment>> selectSets(RandomGenerator random) {
    AssignmentLog assignments = store.getAssignments();
    List<List<HolderSet>> candidates =
        new ArrayList<>(
            store.getHolderSets().listSets().stream()
                .collect(
                    Collectors.groupingBy(
                        set -> new HolderSet(set.folderId(), assignments.getHolders(set)),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values());
    sizeCache.keySet().retainAll(new HashSet<>(candidates));
    Collections.shuffle(candidates, random);
    Iterator<List<HolderSet>> remaining =
        candidates.stream().filter(sets -> isMovable(sets.getFirst())).iterator();
    return AsyncLoop.repeatStep(
            scheduler,
            () ->
                remaining.hasNext()
                    ? considerSets(remaining.next())
                    : CompletableFuture.completedFuture(false))
        .thenApply(_ ->
            selected.stream()
                .filter(this::isMovable)
                .map(set -> fillVacantSlots(set).moveSlot(peers.getSelfNumber(), recipient))
                .toList());
  }

  long getSelectedBytes() {
    return selectedBytes;
  }

  private boolean isMovable(HolderSet set) {
    Availability availability = peers.getAvailability();
    return fillVacantSlots(set).canMoveSlot(peers.getSelfNumber(), recipient, availability.sites())
        && !Holders.shouldHold(recipient, set, store.getAssignments(), availability)
        && (!peers.getMembership().isPurged(set.folderId())
            || !store.getCheckpoints().getMilestones().listMilestones(set.folderId()).isEmpty());
  }

  private Assignment fillVacantSlots(HolderSet set) {
    return Holders.fillVacantSlots(
        store.getAssignments().getAssignment(set), peers.getMembership(), peers.getAvailability());
  }

  /** Selects {@code sets} if they fit, and returns whether to consider more. */
  private CompletableFuture<Boolean> considerSets(List<HolderSet> sets) {
    return measureSets(sets)
        .thenApply(byteCount -> {
          if (selectedBytes + byteCount > request.getMaxBytes()) {
            return selected.isEmpty();
          }
          if (!selected.isEmpty() && selectedBytes + byteCount / 2 > request.getTargetBytes()) {
            return false;
          }
          selected.addAll(sets);
          selectedBytes += byteCount;
          return selected.size() < MAX_SET_COUNT && selectedBytes < request.getTargetBytes();
        });
  }

  private CompletableFuture<Long> measureSets(List<HolderSet> sets) {
    long pinCount = sets.stream().mapToLong(store.getHolderSets()::countPins).sum();
    Size cached = sizeCache.get(sets);
    if (cached != null && cached.pinCount() == pinCount) {
      return CompletableFuture.completedFuture(cached.byteCount());
    }
    Measurement measurement = new Measurement(sets);
    return AsyncLoop.repeatStep(
            scheduler, () -> CompletableFuture.completedFuture(measurement.readBatch()))
        .thenApply(_ -> {
          sizeCache.put(sets, new Size(pinCount, measurement.byteCount));
          return measurement.byteCount;
        });
  }

  /** Sums the distinct ranges that the pins of some holder sets reference. */
  private final class Measurement {
    private final Queue<HolderSet> sets;
    private final List<PackRange> ranges = new ArrayList<>();
    private byte[] nextKey = {};
    private long byteCount;

    /** {@code sets} are in the order of their rows. */
    Measurement(List<HolderSet> sets) {
      this.sets = new ArrayDeque<>(sets);
    }

    /** Returns whether more pins remain. */
    boolean readBatch() {
      List<HolderSetIndex.Member> members =
          store.getHolderSets().listMembers(sets.element(), nextKey, BATCH_PIN_COUNT);
      for (HolderSetIndex.Member member : members) {
        ranges.addAll(store.getPins().listRanges(member.key()));
        nextKey = Index.getSuccessor(member.rowKey());
      }
      if (members.size() < BATCH_PIN_COUNT) {
        sets.remove();
      }
      if (sets.isEmpty() || ranges.size() >= MAX_RANGE_COUNT) {
        byteCount += PackRanges.sumLengths(PackRanges.coalesceRanges(ranges));
        ranges.clear();
      }
      return !sets.isEmpty();
    }
  }
}
