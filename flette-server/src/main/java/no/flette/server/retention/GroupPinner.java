package no.flette.server.retention;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.FolderId;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.WireTypes;
import no.flette.grid.inspect.ReferenceReader;
import no.flette.grid.placement.Placement;
import no.flette.platform.Scheduler;
import no.flette.server.proto.BasePinsRow;
import no.flette.server.repair.Holders;
import no.flette.server.repair.Peers;
import no.flette.server.store.Availability;
import no.flette.server.store.PinKey;
import no.flette.server.store.RepairQueue;
import no.flette.server.store.ShareStore;
import no.flette.server.store.StoredCheckpoint;

/**
 * One pass over the reference pages of a base, which pins the groups that this server must keep.
 */
final class GroupPinner {
  // Groups are split equally on all servers. The parts bound a loop task and a repair task.
  private static final int PART_BYTES = 256 << 20;
  private static final int PART_RANGE_COUNT = 256;

  private final Scheduler scheduler;
  private final Peers peers;
  private final ShareStore store;
  private final StoredCheckpoint base;
  private final Availability availability;
  private final Queue<PageCodec.ReferenceGroup> parts = new ArrayDeque<>();
  private int pageIndex;
  private long partNumber;

  GroupPinner(Scheduler scheduler, Peers peers, ShareStore store, StoredCheckpoint base) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.store = store;
    this.base = base;
    this.availability = peers.getAvailability();
  }

  boolean isCurrent(StoredCheckpoint currentBase) {
    return base.getId().equals(currentBase.getId()) && availability.equals(peers.getAvailability());
  }

  /** Pins some groups or reads a page, and returns whether the pass is complete. */
  CompletableFuture<Boolean> runStep() {
    if (!parts.isEmpty()) {
      for (int rangeCount = 0; rangeCount < PART_RANGE_COUNT && !parts.isEmpty(); ) {
        rangeCount += parts.element().ranges().size();
        pinPart(parts.remove(), partNumber++);
      }
      store.getIndex().commitWrites();
      return CompletableFuture.completedFuture(false);
    }
    if (pageIndex < base.parsed().referencePages().size()) {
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
                .setIsTruncated(previous != null && previous.getIsTruncated())
                .build());
    store.getIndex().commitWrites();
    return CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<Void> readPage() {
    List<Integer> sources =
        Placement.orderServers(base.getFolderId(), peers.getSelfNumber(), peers.listReachable());
    return new ReferenceReader(scheduler, base.getFolderId(), sources, peers::sendRequest)
        .readPage(base.parsed().referencePages().get(pageIndex))
        .thenAccept(groups -> {
          pageIndex++;
          for (PageCodec.ReferenceGroup group : groups) {
            PackRanges.partitionRanges(group.ranges(), PART_BYTES, PART_RANGE_COUNT)
                .forEach(
                    ranges -> parts.add(new PageCodec.ReferenceGroup(group.holders(), ranges)));
          }
        });
  }

  /** A surplus copy may be the tenth, so it is pinned too, until trimming confirms 10 others. */
  private void pinPart(PageCodec.ReferenceGroup part, long number) {
    FolderId folderId = base.getFolderId();
    if (Holders.shouldHold(peers.getSelfNumber(), folderId, part.holders(), availability)) {
      PinKey key = store.getGroups().pinGroup(base, number, part);
      if (!store.getExtents().findMissingRanges(folderId, part.ranges()).isEmpty()) {
        store.getRepairQueue().addTask(new RepairQueue.Task(RepairQueue.UNRANKED, key));
      }
    } else if (store.getExtents().containsAny(folderId, part.ranges())) {
      store.getGroups().pinGroup(base, number, part);
    }
  }
}
