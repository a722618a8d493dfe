package no.flette.server.retention;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import no.flette.grid.FolderId;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.WireTypes;
import no.flette.grid.inspect.ReferenceReader;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.placement.Placement;
import no.flette.platform.Scheduler;
import no.flette.server.proto.BasePinsRow;
import no.flette.server.repair.Holders;
import no.flette.server.repair.Peers;
import no.flette.server.store.AssignmentLog;
import no.flette.server.store.Availability;
import no.flette.server.store.PinKey;
import no.flette.server.store.RepairQueue;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the reference pages of a base or a milestone, which pins the groups that this
 * server must keep. If only assignments have changed since the last pass, it examines only the
 * holder sets that they may have brought here.
 */
final class GroupPinner {

  private record Part(long number, PageCodec.ReferenceGroup group) {}

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final StoredCheckpoint base;
  private final Availability availability;
  private final long assignmentCount;
  private final @Nullable Set<HolderSet> gainedSets;
  private final Queue<Part> parts = new ArrayDeque<>();
  private int pageIndex;
  private long partNumber;

  GroupPinner(Scheduler scheduler, Peers peers, ShareStore store, StoredCheckpoint base) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.store = store;
    this.base = base;
    this.availability = peers.getAvailability();
    this.assignmentCount = store.getAssignments().getHead().getSequence();
    this.gainedSets = store.getGroups().isPinnedFor(base, availability) ? listGainedSets() : null;
  }

  boolean isCurrent(StoredCheckpoint currentBase) {
    return base.getId().equals(currentBase.getId()) && availability.equals(peers.getAvailability());
  }

  /** Pins some groups or reads a page, and returns whether the pass is complete. */
  CompletableFuture<Boolean> runStep() {
    if (!parts.isEmpty()) {
      for (int rangeCount = 0;
          rangeCount < PageCodec.ReferenceGroup.PART_RANGE_COUNT && !parts.isEmpty(); ) {
        Part part = parts.remove();
        rangeCount += part.group().ranges().size();
        pinPart(part.group(), part.number());
      }
      store.getIndex().commitWrites();
      return CompletableFuture.completedFuture(false);
    }
    if (pageIndex < base.parsed().referencePages().size()
        && (gainedSets == null || !gainedSets.isEmpty())) {
      return readPage().thenApply(_ -> false);
    }
    BasePinsRow previous = store.getGroups().findProgress(base);
    store
        .getGroups()
        .saveProgress(
            base,
            BasePinsRow.newBuilder()
                .setAvailableServers(WireTypes.toProto(availability.available()))
                .setFullServers(WireTypes.toProto(availability.full()))
                .setSiteIds(availability.sites().ids())
                .setAssignmentCount(assignmentCount)
                .setIsTruncated(previous != null && previous.getIsTruncated())
                .build());
    store.getIndex().commitWrites();
    return CompletableFuture.completedFuture(true);
  }

  private Set<HolderSet> listGainedSets() {
    AssignmentLog assignments = store.getAssignments();
    long pinnedCount =
        Objects.requireNonNull(store.getGroups().findProgress(base)).getAssignmentCount();
    return assignments.listChangedSets(pinnedCount).stream()
        .filter(set ->
            set.folderId().equals(base.getFolderId())
                && assignments.wasExcluded(set)
                && shouldHold(set))
        .collect(Collectors.toSet());
  }

  private boolean shouldHold(HolderSet set) {
    return Holders.shouldHold(peers.getSelfNumber(), set, store.getAssignments(), availability);
  }

  private CompletableFuture<Void> readPage() {
    List<Integer> sources =
        Placement.orderServers(base.getFolderId(), peers.getSelfNumber(), peers.listReachable());
    return new ReferenceReader(scheduler, base.getFolderId(), sources, peers::sendRequest)
        .readPage(base.parsed().referencePages().get(pageIndex))
        .thenAccept(groups -> {
          pageIndex++;
          groups.forEach(this::addParts);
        });
  }

  /** A skipped part keeps its number, by which peers confirm it. */
  private void addParts(PageCodec.ReferenceGroup group) {
    boolean isExamined =
        gainedSets == null
            || gainedSets.contains(new HolderSet(base.getFolderId(), group.holders()));
    for (PageCodec.ReferenceGroup part : group.splitIntoParts()) {
      if (isExamined) {
        parts.add(new Part(partNumber, part));
      }
      partNumber++;
    }
  }

  /** A surplus copy may be the tenth, so it is pinned too, until trimming confirms 10 others. */
  private void pinPart(PageCodec.ReferenceGroup part, long number) {
    FolderId folderId = base.getFolderId();
    if (shouldHold(new HolderSet(folderId, part.holders()))) {
      PinKey key = store.getGroups().pinGroup(base, number, part);
      if (!store.getExtents().findMissingRanges(folderId, part.ranges()).isEmpty()) {
        store.getRepairQueue().addTask(new RepairQueue.Task(RepairQueue.UNRANKED, key));
      }
    } else if (store.getExtents().containsAny(folderId, part.ranges())) {
      store.getGroups().pinGroup(base, number, part);
    }
  }
}
