package no.flette.server.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.PackRanges;
import no.flette.grid.proto.SegmentKey;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.server.store.DiskFullException;
import no.flette.server.store.Pin;
import no.flette.server.store.RepairQueue;
import no.flette.server.store.RepairQueue.Task;
import no.flette.server.store.ShareStore;
import no.flette.server.store.WriteOrigin;
import no.flette.server.store.WritePurpose;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The missing ranges of some repair tasks, rebuilt a window of transfers at a time. Small segments
 * with the same holders share a transfer, since each one costs 13 requests and a sync.
 */
final class RepairBatch {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairBatch.class);

  private static final int MAX_TRANSFER_RANGE_COUNT = 256;

  /** No task joins a batch of this size, so that a more urgent one runs soon. */
  private static final long TARGET_BATCH_BYTES = 64 << 20;

  private record Source(FolderId folderId, WritePurpose purpose, ServerSet holders) {}

  private record Transfer(Source source, List<PackRange> ranges) {}

  private final Scheduler scheduler;
  private final ShareStore store;
  private final Rebuilder rebuilder;
  private final TransferPacer pacer;
  private final Consumer<FolderId> onPagesRefused;
  private final List<Task> tasks = new ArrayList<>();
  private final Deque<Transfer> transfers = new ArrayDeque<>();
  private final CompletableFuture<List<Task>> result = new CompletableFuture<>();
  private int runningCount;
  private boolean isMove;

  /** {@code onPagesRefused} receives each folder whose checkpoint pages do not fit on the disk. */
  RepairBatch(
      Scheduler scheduler,
      ShareStore store,
      Rebuilder rebuilder,
      TransferPacer pacer,
      Consumer<FolderId> onPagesRefused) {
    this.onPagesRefused = onPagesRefused;
    this.scheduler = scheduler;
    this.store = store;
    this.rebuilder = rebuilder;
    this.pacer = pacer;
  }

  /** Attempts the first of {@code candidates}, at least one, and returns those. Call once. */
  CompletableFuture<List<Task>> rebuildTasks(List<Task> candidates) {
    isMove = candidates.getFirst().rank() == RepairQueue.MOVE;
    int transferBytes = pacer.getTransferBytes(isMove);
    selectTasks(candidates)
        .forEach((source, ranges) ->
            PackRanges.partitionRanges(
                    PackRanges.coalesceRanges(ranges), transferBytes, MAX_TRANSFER_RANGE_COUNT)
                .forEach(part -> transfers.add(new Transfer(source, part))));
    startTransfers();
    return result;
  }

  private Map<Source, List<PackRange>> selectTasks(List<Task> candidates) {
    Map<Source, List<PackRange>> rangesBySource = new LinkedHashMap<>();
    long batchBytes = 0;
    for (Task task : candidates) {
      if (batchBytes >= TARGET_BATCH_BYTES) {
        break;
      }
      tasks.add(task);
      Pin pin = store.getPins().findPin(task.key());
      if (pin != null) {
        List<PackRange> missing = store.getPins().findMissingRanges(task.key());
        WritePurpose purpose =
            task.key().kind() == SegmentKey.Kind.PAGES
                ? WritePurpose.CHECKPOINT_COPY
                : WritePurpose.DATA.raiseFor(missing);
        rangesBySource
            .computeIfAbsent(
                new Source(
                    task.key().folderId(),
                    purpose,
                    store.getAssignments().getHolders(pin.getSet())),
                _ -> new ArrayList<>())
            .addAll(missing);
        batchBytes += PackRanges.sumLengths(missing);
      }
    }
    return rangesBySource;
  }

  /** Continues past a transfer without enough sources, since each rebuilt range adds redundancy. */
  private void startTransfers() {
    if (tasks.stream().allMatch(task -> store.getPins().findPin(task.key()) == null)) {
      transfers.clear();
    }
    while (runningCount < pacer.getParallelCount(isMove) && !transfers.isEmpty()) {
      startTransfer(transfers.remove());
    }
    if (runningCount == 0) {
      result.complete(tasks);
    }
  }

  private void startTransfer(Transfer transfer) {
    Source source = transfer.source();
    runningCount++;
    scheduler.observeFuture(
        pacer.runTransfer(
            isMove,
            PackRanges.sumLengths(transfer.ranges()),
            () ->
                rebuilder.rebuildRanges(
                    Lane.BULK,
                    WriteOrigin.ofServer(source.purpose()),
                    source.folderId(),
                    transfer.ranges(),
                    source.holders())),
        _ -> finishTransfer(),
        failure -> {
          LOGGER.debug("Repairing from {} failed", source, failure);
          if (failure instanceof DiskFullException
              && source.purpose() == WritePurpose.CHECKPOINT_COPY) {
            onPagesRefused.accept(source.folderId());
          }
          // The local write failed, as it would for the rest.
          transfers.removeIf(other -> other.source().equals(source));
          finishTransfer();
        });
  }

  private void finishTransfer() {
    runningCount--;
    startTransfers();
  }
}
