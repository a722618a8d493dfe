package no.flette.device.queue;

import no.flette.device.work.Generations;
import no.flette.device.recovery.ForgottenSaves;
import no.flette.device.index.Snapshot;
import java.util.stream.Stream;
import no.flette.core.LogRecord;
import no.flette.core.NodeOperation;
import java.util.Optional;
import no.flette.core.SegmentMerge;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import java.util.List;
import no.flette.device.work.FolderContext;
import no.flette.device.index.FolderIndex;
import no.flette.core.Chain;
import no.flette.grid.format.LatestDot;
import no.flette.core.FileId;
import no.flette.device.index.StoredNode;
import java.util.ArrayList;
import no.flette.core.CommittedSegment;
import java.util.Set;
import no.flette.core.LiveRecord;
import no.flette.core.Dot;
import no.flette.core.Change;
import java.util.HashSet;

/**
 * Removes the operations that this device published before its disks were rolled back to an image.
 * Publishing one again would undo later changes. Only the device's own records, which the index
 * then lacks, show the rollback.
 */
public final class ForgottenOperations {
  private final FolderContext context;
  private final FolderIndex index;
  private final EntryStore store;
  private final UnitScheduler scheduler;

  /** The operations below this sequence number precede the end of the first scan. */
  private long inheritedSequenceLimit = Long.MAX_VALUE;

  /** A dot of this device that only a checkpoint has shown, until that checkpoint is merged. */
  private @Nullable Dot checkpointDot;

  ForgottenOperations(FolderContext context, EntryStore store, UnitScheduler scheduler) {
    this.context = context;
    this.index = context.index();
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Starts after the first scan was requested. */
  public void startTracking() {
    context.getScheduler().observeFuture(
        context.generations().awaitWork(Generations.Kind.EXAMINATION),
        _ -> inheritedSequenceLimit = store.getNextSequence());
  }

  /** Call after the merge of a segment of this device that the index lacked. */
  public void removePublished(CommittedSegment committed) {
    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
    List<LogRecord> records = committed.segment().records();
    for (int recordIndex = 0; recordIndex < records.size(); recordIndex++) {
      LogRecord record = records.get(recordIndex);
      // A file that the first scan has found again has another node.
      QueueEntry entry =
          Stream.concat(Stream.of(record.getNode()), index.getEntry(record.getWrittenPath()).nodes().stream().map(StoredNode::id))
              .flatMap(node -> store.listEntries(node).stream())
              .filter(queued -> isRemovable(queued) && isSameAction(queued.getOperation(), record.chain(), record.change()))
              .findFirst()
              .orElse(null);
      if (entry != null && entry.getNode().equals(record.getNode())) {
        scheduler.removePublished(entry, committed.segment().getDot(recordIndex), merge.getLiveRecord(recordIndex));
      } else if (entry != null && Operations.isFileSave(entry.getOperation())) {
        scheduler.withdrawEntries(List.of(entry));
      }
    }
  }

  /** Notes the latest dots of a checkpoint that is about to be merged. */
  public void addCheckpoint(Map<String, LatestDot> latestDotsByDevice) {
    LatestDot latest = ForgottenSaves.findForgottenDot(context, latestDotsByDevice);
    if (latest != null && checkpointDot == null) {
      checkpointDot = latest.dot();
      context.getScheduler().observeFuture(index.awaitCheckpointMerge(), _ -> removeCollected(latest));
    }
  }

  /** Returns whether {@code unit} must wait for the merge of the log or of a checkpoint. */
  boolean mustWait(Unit unit, boolean isCatchingUp) {
    return unit.sequence < inheritedSequenceLimit
        && (isCatchingUp || (checkpointDot != null && !index.getKnowledge().containsDot(checkpointDot)));
  }

  /** A checkpoint has no replaced records, so an operation stays only if its effect is missing. */
  private void removeCollected(LatestDot latest) {
    checkpointDot = null;
    long historyStartMillis = context.environment().clock().getWallMillis() - context.retention().get().toMillis();
    Set<FileId> unpublishedNodes = new HashSet<>();
    List<QueueEntry> collected = new ArrayList<>();
    for (QueueEntry entry : store.streamEntries().filter(this::isRemovable).toList()) {
      NodeOperation operation = entry.getOperation();
      StoredNode node = index.findNode(entry.getNode());
      List<LiveRecord> live = node == null ? List.of() : node.published();
      Optional<LiveRecord> published =
          live.stream()
              .filter(record -> record.author().equals(context.deviceName())
                  && !operation.base().containsDot(record.dot())
                  && isSameAction(operation, record.chain(), record.change()))
              .findFirst();
      if (published.isPresent()) {
        scheduler.removePublished(entry, published.get().dot(), published.get());
      } else if (unpublishedNodes.contains(entry.getNode())
          || operation.timeMillis() >= Math.min(historyStartMillis, latest.checkpointMillis())
          || lacksEffect(operation, live)) {
        unpublishedNodes.add(entry.getNode());
      } else if (Operations.findItem(operation) != null) {
        collected.add(entry);
      }
    }
    if (!collected.isEmpty()) {
      scheduler.withdrawAutomatically(collected);
    }
    scheduler.retryUnits();
  }

  private boolean isRemovable(QueueEntry entry) {
    return entry.getSequence() < inheritedSequenceLimit && entry.isUnsealed() && entry.unit.isIdle();
  }

  private static boolean lacksEffect(NodeOperation operation, List<LiveRecord> live) {
    return live.stream().anyMatch(record -> operation.base().containsDot(record.dot()))
        || (!live.isEmpty()
            && live.stream().allMatch(record -> record.chain().link().moveCount() < operation.chain().link().moveCount()));
  }

  /** Ignores the time and the ID of a move, which differ if the action was captured again. */
  private static boolean isSameAction(NodeOperation operation, Chain chain, Change change) {
    if (operation.chain().link().moveCount() != chain.link().moveCount()) {
      return false;
    }
    boolean hasSamePath = operation.chain().getPath().equals(chain.getPath());
    return switch (operation.change()) {
      case Change.Save save ->
          change instanceof Change.Save other
              && save.editCount() == other.editCount()
              && Snapshot.getHash(save.item()).equals(Snapshot.getHash(other.item()))
              && (hasSamePath || operation.sourcePath() == null);
      case Change.Keep keep ->
          change instanceof Change.Keep other && hasSamePath && keep.version().hasContentOf(other.version());
      case Change other -> other.getClass() == change.getClass() && operation.chain().equals(chain);
    };
  }
}
