package no.flette.device.queue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.SegmentMerge;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.recovery.ForgottenSaves;
import no.flette.device.recovery.ForgottenSegments;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.grid.format.LatestDot;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Removes the operations that this device published after the disk image or backup that it was
 * restored from. Publishing one again would undo later changes. Only the device's own records,
 * which the index then lacks, show the rollback.
 */
public final class ForgottenOperations {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private record Publication(LogRecord record, Dot dot, @Nullable LiveRecord liveRecord) {}

  private final FolderContext context;
  private final FolderIndex index;
  private final EntryStore store;
  private final UnitScheduler scheduler;
  private final long startMillis;
  private final long firstSequence;
  private final int maxPathCount;

  /**
   * By source path, or else written path, the forgotten records whose actions the first scan may
   * yet capture again.
   */
  private Map<String, List<Publication>> unmatchedByPath = new HashMap<>();

  /** An action before this time may have a forgotten record that is unread, or was not kept. */
  private long missingRecordsEndMillis = Long.MIN_VALUE;

  /** The units that wait for their comparison with a record or with the merged state. */
  private final Set<Unit> matchedUnits = new HashSet<>();

  /** Those of them whose records may be missing. */
  private final List<Unit> unverifiedUnits = new ArrayList<>();

  /** The new names that the first scan has found, and whose change times follow the start. */
  private final Set<String> laterTargetPaths = new HashSet<>();

  /** The operations below this sequence number precede the end of the first scan. */
  private long inheritedSequenceLimit = Long.MAX_VALUE;

  /** A dot of this device that only a checkpoint has shown, until that checkpoint is merged. */
  private @Nullable Dot checkpointDot;

  /** By first dot, the forgotten segments that are compared once that checkpoint is merged. */
  private final Map<Dot, CommittedSegment> skippedSegmentsByDot = new LinkedHashMap<>();

  /** Whether some segments that it skips are collected, unreadable or too many. */
  private boolean hasUnreadSegments;

  ForgottenOperations(FolderContext context, EntryStore store, UnitScheduler scheduler) {
    this.context = context;
    this.index = context.index();
    this.store = store;
    this.scheduler = scheduler;
    this.maxPathCount = 2 * context.budgets().forgottenRecordLimit();
    this.firstSequence = store.getNextSequence();
    this.startMillis = context.environment().clock().getWallMillis();
  }

  /** Starts after the first scan was requested. */
  public void startTracking() {
    context
        .getScheduler()
        .observeFuture(
            context.generations().awaitWork(Generations.Kind.DETECTION),
            _ -> scheduler.reportFirstScan());
    context
        .getScheduler()
        .observeFuture(
            context.generations().awaitWork(Generations.Kind.EXAMINATION),
            _ -> {
              inheritedSequenceLimit = store.getNextSequence();
              unmatchedByPath = new HashMap<>();
            });
  }

  /** Reports a scanned entry that the index lacks. A rename sets its change time. */
  public void observeNewEntry(String path, FileStat stat) {
    if (inheritedSequenceLimit == Long.MAX_VALUE
        && laterTargetPaths.size() < maxPathCount
        && TimeUnit.NANOSECONDS.toMillis(stat.changeNanos()) > startMillis) {
      laterTargetPaths.add(path);
    }
  }

  /** Call after the merge of a segment of this device that the index lacked. */
  public void removePublished(CommittedSegment committed) {
    skippedSegmentsByDot.remove(committed.segment().firstDot());
    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
    List<LogRecord> records = committed.segment().records();
    for (int recordIndex = 0; recordIndex < records.size(); recordIndex++) {
      LogRecord record = records.get(recordIndex);
      Publication publication =
          new Publication(
              record, committed.segment().getDot(recordIndex), merge.getLiveRecord(recordIndex));
      // The capture of a file creates its withdrawn directory again.
      boolean isDirectory =
          record.change() instanceof Change.Save save
              && save.item() instanceof Item.Directory
              && record.sourcePath() == null;
      if ((!tryRemoveOperation(publication) || isDirectory)
          && inheritedSequenceLimit == Long.MAX_VALUE) {
        addUnmatched(publication);
      }
    }
  }

  private void addUnmatched(Publication publication) {
    LogRecord record = publication.record();
    if (unmatchedByPath.size() >= maxPathCount) {
      missingRecordsEndMillis = Long.MAX_VALUE;
    } else {
      unmatchedByPath
          .computeIfAbsent(
              Objects.requireNonNullElse(record.sourcePath(), record.getWrittenPath()),
              _ -> new ArrayList<>(1))
          .add(publication);
    }
  }

  /** Notes the latest dots of a checkpoint that is about to be merged. */
  public void addCheckpoint(Map<String, LatestDot> latestDotsByDevice) {
    LatestDot latest = ForgottenSaves.findForgottenDot(context, latestDotsByDevice);
    if (latest != null && checkpointDot == null) {
      checkpointDot = latest.dot();
      awaitCheckpoint(latest);
    }
  }

  /** Notes the segments that the checkpoint of {@link #addCheckpoint} skips. */
  public void addSkippedSegments(ForgottenSegments skipped) {
    skipped.segments().stream()
        .filter(committed -> !index.getKnowledge().containsDot(committed.segment().firstDot()))
        .forEach(committed -> skippedSegmentsByDot.put(committed.segment().firstDot(), committed));
    hasUnreadSegments |= !skipped.isComplete();
  }

  private void awaitCheckpoint(LatestDot latest) {
    context
        .getScheduler()
        .observeFuture(index.awaitCheckpointMerge(), _ -> finishCheckpoint(latest));
  }

  private void finishCheckpoint(LatestDot latest) {
    if (!index.getKnowledge().containsDot(latest.dot())) {
      awaitCheckpoint(latest);
      return;
    }
    List.copyOf(skippedSegmentsByDot.values()).forEach(this::removePublished);
    checkpointDot = null;
    if (hasUnreadSegments) {
      missingRecordsEndMillis = Math.max(missingRecordsEndMillis, latest.checkpointMillis());
      removeCollected(store.streamEntries(), latest.checkpointMillis());
    }
    scheduler.retryUnits();
  }

  /**
   * Reports a captured unit before it starts. Its removal must not interrupt the capture's task.
   */
  void addUnit(Unit unit) {
    if (unmatchedByPath.isEmpty() && missingRecordsEndMillis == Long.MIN_VALUE) {
      return;
    }
    List<Publication> publications =
        unit.entries.stream().flatMap(entry -> takePublication(entry).stream()).toList();
    if (!publications.isEmpty()) {
      matchedUnits.add(unit);
      context
          .getScheduler()
          .execute(() -> {
            publications.forEach(this::tryRemoveOperation);
            matchedUnits.remove(unit);
            scheduler.retryUnit(unit);
          });
    } else if (unit.entries.stream().anyMatch(this::mayHaveMissingRecord)) {
      matchedUnits.add(unit);
      unverifiedUnits.add(unit);
      if (unverifiedUnits.size() == 1) {
        scheduleVerification();
      }
    }
  }

  /** The repetition of a delete changes nothing, and a withdrawn directory is captured again. */
  private boolean mayHaveMissingRecord(QueueEntry entry) {
    return (entry.hasChangeType(Change.Keep.class) || Operations.isFileSave(entry.getOperation()))
        && entry.getOperation().timeMillis() < missingRecordsEndMillis
        && mayBeInImage(entry);
  }

  private void scheduleVerification() {
    context
        .getScheduler()
        .observeFuture(
            context.log().awaitPartialBarrier(),
            _ -> {
              List<Unit> units = List.copyOf(unverifiedUnits);
              unverifiedUnits.clear();
              removeCollected(
                  units.stream().flatMap(unit -> unit.entries.stream()), missingRecordsEndMillis);
              units.forEach(matchedUnits::remove);
              scheduler.retryUnits();
            },
            _ -> context.getScheduler().scheduleTask(RETRY_DELAY, this::scheduleVerification));
  }

  /** Returns whether {@code unit} must be deferred, because it is or may be published already. */
  boolean mustWait(Unit unit, boolean isCatchingUp) {
    // A recognized backup is likely to be outdated, so its operations wait without a timeout.
    if (unit.sequence < firstSequence
        && index.getMetadata().isAwaitingLog()
        && index.getMetadata().isRestore()) {
      return true;
    }
    return (isCatchingUp || checkpointDot != null || matchedUnits.contains(unit))
        && unit.entries.stream().anyMatch(this::mayBeInImage);
  }

  private Optional<Publication> takePublication(QueueEntry entry) {
    List<Publication> unmatched =
        unmatchedByPath.getOrDefault(
            Objects.requireNonNullElse(entry.getOperation().sourcePath(), entry.getPath()),
            List.of());
    Optional<Publication> match =
        unmatched.stream().filter(publication -> isPublishedAs(entry, publication)).findFirst();
    match.ifPresent(unmatched::remove);
    return match;
  }

  private boolean tryRemoveOperation(Publication publication) {
    LogRecord record = publication.record();
    // An entry that the first scan has found again has another node.
    QueueEntry entry =
        Stream.concat(
                Stream.of(record.getNode()),
                index.getEntry(record.getWrittenPath()).nodes().stream().map(StoredNode::id))
            .flatMap(node -> store.listEntries(node).stream())
            .filter(queued -> isRemovable(queued) && isPublishedAs(queued, publication))
            .findFirst()
            .orElse(null);
    if (entry != null && entry.getNode().equals(record.getNode())) {
      scheduler.removePublished(entry, publication.dot(), publication.liveRecord());
    } else if (entry != null) {
      scheduler.getListener().onDuplicateWithdrawn(record, publication.dot());
      scheduler.withdrawEntries(List.of(entry));
      adoptDirectory(entry.getPath(), publication.dot());
    }
    return entry != null;
  }

  /**
   * Gives a directory whose creation is withdrawn the published version {@code dot}. A later read
   * could not tell that it predates the start, since the removal of a child sets its change time.
   */
  private void adoptDirectory(String path, Dot dot) {
    Entry entry = index.getEntry(path);
    LocalFile row = entry.local();
    if (row != null && row.isDirectory() && row.hasUnknownBase()) {
      PathView view = entry.view().selectVersions(DotSet.of(dot));
      index.setLocal(
          path,
          view.isEmpty()
              ? LocalFile.ofReplacedDot(path, dot, row.snapshot(), row.diskName())
              : LocalFile.ofView(
                  null, view, view.listVersions().getFirst(), row.snapshot(), row.diskName()));
    }
  }

  private boolean isPublishedAs(QueueEntry entry, Publication publication) {
    LogRecord record = publication.record();
    NodeOperation operation = entry.getOperation();
    if (removesLiveVersion(operation) || isOnlyGuardOf(operation, record.change())) {
      return false;
    }
    // Another target shows that the earlier run found the move together with a later one.
    boolean isCombinedMove =
        entry.getNode().equals(record.getNode())
            && operation.sourcePath() != null
            && operation.sourcePath().equals(record.sourcePath())
            && operation.chain().link().moveCount() == record.chain().link().moveCount()
            && operation.change().getClass() == record.change().getClass()
            && laterTargetPaths.size() < maxPathCount
            && PathKeys.findAncestor(entry.getPath(), laterTargetPaths::contains) == null;
    return isCombinedMove
        || ((entry.getNode().equals(record.getNode()) || Operations.isCreation(operation))
            && isSameAction(operation, record.chain(), record.change()));
  }

  /**
   * The record of a delete or a choice does not identify its action. A clone's record, or one from
   * before a restore, may have removed other versions than {@code operation} does.
   */
  private boolean removesLiveVersion(NodeOperation operation) {
    return !(operation.change() instanceof Change.Save)
        && (operation.predecessors().listDots().stream().anyMatch(Dot::isProvisional)
            || listPublished(operation.getNode()).stream()
                .anyMatch(record -> operation.predecessors().containsDot(record.dot())));
  }

  /**
   * Without the replaced records, an operation stays only if its effect is missing, or if it was
   * made since {@code endMillis}. The others may be unpublished too, so their files are withheld
   * unless the grid has a successor.
   */
  private void removeCollected(Stream<QueueEntry> entries, long endMillis) {
    Set<FileId> unpublishedNodes = new HashSet<>();
    List<QueueEntry> collected = new ArrayList<>();
    for (QueueEntry entry : entries.filter(this::isRemovable).toList()) {
      NodeOperation operation = entry.getOperation();
      List<LiveRecord> live = listPublished(entry.getNode());
      Optional<LiveRecord> published =
          live.stream()
              .filter(record ->
                  record.author().equals(context.deviceName())
                      && !operation.base().containsDot(record.dot())
                      && !isOnlyGuardOf(operation, record.change())
                      && isSameAction(operation, record.chain(), record.change()))
              .findFirst();
      Item item = Operations.findItem(operation);
      if (published.isPresent()) {
        scheduler.removePublished(entry, published.get().dot(), published.get());
      } else if (unpublishedNodes.contains(entry.getNode())
          || operation.timeMillis() >= endMillis
          || lacksEffect(operation, live)
          || precedesUnpublishedMove(entry, live)) {
        unpublishedNodes.add(entry.getNode());
      } else if (item != null) {
        collected.add(entry);
        entry.isWithheld = mayHoldLastCopy(operation, live);
      }
    }
    if (!collected.isEmpty()) {
      scheduler.withdrawAutomatically(collected);
    }
  }

  /** Returns whether the withdrawal of {@code operation} loses a version if it is unpublished. */
  private boolean mayHoldLastCopy(NodeOperation operation, List<LiveRecord> live) {
    if (!(operation.change() instanceof Change.Keep keep)) {
      return Operations.isFileSave(operation);
    }
    return !(keep.version().item() instanceof Item.Directory)
        && isEnabled(keep)
        && live.stream()
            .filter(record -> isEnabled(record.change()))
            .map(LiveRecord::findVersion)
            .filter(Objects::nonNull)
            .noneMatch(version ->
                version.hasContentOf(keep.version())
                    || (version.editCount() > keep.version().editCount()
                        && !keep.rivals().containsDot(version.dot())));
  }

  private boolean isEnabled(Change change) {
    return !(change instanceof Change.Keep keep)
        || keep.guard().isEmpty()
        || !keep.guard().stream()
            .allMatch(id ->
                listPublished(id.node()).stream()
                    .anyMatch(record -> record.dot().equals(id.dot())));
  }

  private List<LiveRecord> listPublished(FileId id) {
    StoredNode node = index.findNode(id);
    return node == null ? List.of() : node.published();
  }

  private boolean isRemovable(QueueEntry entry) {
    return mayBeInImage(entry) && entry.isUnsealed() && entry.unit.isIdle();
  }

  /** Only a save has the time of its action. Other operations have that of their capture. */
  private boolean mayBeInImage(QueueEntry entry) {
    NodeOperation operation = entry.getOperation();
    return operation.sequence() < inheritedSequenceLimit
        && !(Operations.isFileSave(operation)
            && operation.timeMillis() > startMillis
            && !hasEarlierFile(entry));
  }

  /** The time of a save can be that of its detection, if its directory is new. */
  private boolean hasEarlierFile(QueueEntry save) {
    String path = store.findLocalPath(save);
    LocalFile row = path == null ? null : index.getEntry(path).local();
    long changeNanos = row == null ? 0 : row.snapshot().stat().changeNanos();
    return changeNanos != 0 && changeNanos < TimeUnit.MILLISECONDS.toNanos(startMillis);
  }

  /** A directory without live records may exist through its descendants. */
  private static boolean lacksEffect(NodeOperation operation, List<LiveRecord> live) {
    return live.stream().anyMatch(record -> operation.base().containsDot(record.dot()))
        || ((!live.isEmpty() || Operations.isDirectoryMove(operation))
            && live.stream()
                .allMatch(record ->
                    record.chain().link().moveCount() < operation.chain().link().moveCount()));
  }

  /** The rename of a directory keeps the version of its queued SAVE, and would go with that. */
  private boolean precedesUnpublishedMove(QueueEntry entry, List<LiveRecord> live) {
    return store.listEntries(entry.getNode()).stream()
        .filter(later -> later.getSequence() > entry.getSequence())
        .map(QueueEntry::getOperation)
        .anyMatch(later -> Operations.isDirectoryMove(later) && lacksEffect(later, live));
  }

  /** The guarded KEEP that precedes the rename of a directory does not rename it. */
  private static boolean isOnlyGuardOf(NodeOperation operation, Change change) {
    return Operations.isDirectoryMove(operation)
        && change instanceof Change.Keep keep
        && !keep.guard().isEmpty();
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
          change instanceof Change.Keep other
              && hasSamePath
              && keep.version().hasContentOf(other.version());
      case Change other -> other.getClass() == change.getClass() && operation.chain().equals(chain);
    };
  }
}
