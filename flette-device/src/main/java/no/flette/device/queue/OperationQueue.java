package no.flette.device.queue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.NodeOperation;
import no.flette.core.NodeView;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.OutboxCommit;
import no.flette.device.index.rows.QueuedOperation;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.grid.Priority;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * A folder's captured operations, from their capture to the acknowledgement of their commit.
 * docs/device.md describes the stages. Confined to the event loop.
 */
public final class OperationQueue {
  private final FolderContext context;
  private final Spool spool;
  private final DelayedSaves delayedSaves;
  private final EntryStore store;
  private final LargeUploads largeUploads;
  private final UnitScheduler scheduler;
  private final LegacyEdits legacyEdits;
  private final LegacyKeeps legacyKeeps;
  private final Withdrawals withdrawals;
  private final Map<Priority, SpoolCopier> copiersByPriority = new EnumMap<>(Priority.class);
  private boolean isResumeScheduled;

  /** Loads the operations of earlier runs, and shows them in the projection. */
  public OperationQueue(
      FolderContext context, TransferSlots uploadSlots, AutomaticBackups backups) {
    this.context = context;
    this.spool = new Spool(context);
    this.delayedSaves = new DelayedSaves(context.index().getJournal().getQueueTable(), spool);
    this.store = new EntryStore(context, spool);
    this.largeUploads = new LargeUploads(context.transfers().getUploader());
    this.legacyEdits = new LegacyEdits(context.index(), this);
    this.legacyKeeps = new LegacyKeeps(context, this);
    this.scheduler =
        new UnitScheduler(
            context,
            store,
            spool,
            largeUploads,
            uploadSlots,
            backups,
            new LegacyRaces(context, this, store));
    this.withdrawals = new Withdrawals(context, store, scheduler);
    loadOperations();
  }

  /** Resends the stored commits, and starts to seal operations. Called once. */
  public void startPublishing(QueueListener listener) {
    scheduler.startPublishing(listener);
    legacyKeeps.requestPass();
  }

  /**
   * Reports a change of the connectivity, the access rights or the ignore rules. It takes effect in
   * a task of its own, because a change of the queue can itself change the rules.
   */
  public void resumePublishing() {
    if (!isResumeScheduled) {
      isResumeScheduled = true;
      context
          .getScheduler()
          .execute(() -> {
            isResumeScheduled = false;
            withdrawals.applyRules();
            scheduler.retryUnits();
          });
    }
  }

  /** Leaves it to the user whether the synced file at {@code path} is published or discarded. */
  void withholdFile(String path) {
    scheduler.getListener().onSaveCollected(path);
    scheduler.getListener().onRowReverted(path, Lane.BULK, Generations.OLDEST);
  }

  /** Call when the folder closes. */
  public void close() {
    scheduler.close();
    store.releaseBudget();
  }

  /** Returns whether the rename of a directory, with an operation per file, must wait. */
  public boolean isFull() {
    return store.isFull();
  }

  /**
   * Returns whether a change of {@code row} that has no new content must wait. A queue that can be
   * published takes it if it may need it: a delete frees full servers, and ends a blocked save.
   */
  public boolean postponesChange(@Nullable LocalFile row) {
    return store.isFull()
        || (store.isAtLimit()
            && scheduler.isProgressing()
            && !(row != null && isUnacknowledged(row)));
  }

  /** Returns the sequence number of the next action's first operation. */
  public long getNextSequence() {
    return store.getNextSequence();
  }

  /** Stores {@code action}. The caller sets the local rows in the same loop task. */
  public void addAction(UserAction action) {
    // An older scan would have found this change, and now finds the row up to date.
    long generation =
        Math.min(action.generation(), context.generations().getOldest(Generations.Kind.DETECTION));
    List<Unit> units = new ArrayList<>();
    Set<FileId> nodes = new LinkedHashSet<>();
    UserAction remainder = action;
    for (List<NodeOperation> operations : action.splitIntoUnits()) {
      Unit unit = new Unit(operations.getFirst().sequence(), action.lane(), generation);
      for (NodeOperation operation : operations) {
        addOperation(unit, store.resolveOperation(operation), remainder);
        nodes.add(operation.getNode());
      }
      remainder = remainder.awaitSave(operations);
      if (!unit.entries.isEmpty()) {
        units.add(unit);
      }
    }
    scheduler.updateIndex(action.lane(), onChange -> store.projectNodes(nodes, onChange));
    spool.scheduleSync();
    for (Unit unit : units) {
      scheduler.addUnit(unit);
      withdrawals.examinePredecessors(unit);
    }
  }

  /** Deletes the copy of a save that is not captured. */
  public void releaseContent(@Nullable SavedContent content) {
    if (content != null && content.spooled() != null) {
      spool.deleteFiles(List.of(content.spooled()));
    }
  }

  /** Reports that the local change of {@code path} is captured, or no longer exists. */
  public void endChange(String path) {
    delayedSaves.discardSave(path);
    spool.setProblem(path, null);
    largeUploads.releaseSession(path, /* isCommitted= */ false);
  }

  /** Returns the sealed dot of a provisional {@code dot} if that is known, and else {@code dot}. */
  public Dot resolveDot(Dot dot) {
    return store.resolveDot(dot);
  }

  /**
   * Returns whether {@code dot} is a version that is yet to be sealed, and that the spool lacks.
   */
  public boolean needsLocalFile(Dot dot) {
    if (!dot.isProvisional()) {
      return legacyKeeps.needsLocalFile(dot);
    }
    QueueEntry entry = store.findEntry(dot.getSequence());
    return entry != null
        && entry.isUnsealed()
        && entry.getSize() > 0
        && entry.getRow().spooled() == null;
  }

  /** Returns the newest operation of {@code node} that is not acknowledged. */
  public @Nullable Long findLastSequence(FileId node) {
    List<QueueEntry> entries = store.listEntries(node);
    return entries.isEmpty() ? null : entries.getLast().getSequence();
  }

  /** Returns the unacknowledged saves of files, oldest first. */
  public Stream<NodeOperation> streamFileSaves() {
    return store
        .streamEntries(Change.Save.class)
        .map(QueueEntry::getOperation)
        .filter(Operations::isFileSave);
  }

  public boolean isUnacknowledged(FileId node) {
    return !store.listEntries(node).isEmpty();
  }

  public boolean isUnacknowledged(LocalFile row) {
    for (NodeView node : row.view().nodes()) {
      if (isUnacknowledged(node.getId())) {
        return true;
      }
    }
    // A commit of an earlier release or of a rebuilt index has no operations.
    return row.version() != null
        && row.version().author().equals(context.deviceName())
        && scheduler.getOutbox().hasEarlierCommits()
        && getStatus().streamUntrackedCommits().findAny().isPresent();
  }

  /** Returns whether an unsealed operation uses the resumable upload of {@code path}. */
  public boolean hasLargeUpload(String path) {
    return largeUploads.containsPath(path);
  }

  /** Returns the private paths of the displaced files that operations refer to. */
  public Set<String> listDisplacedFiles() {
    return Stream.concat(
            store
                .streamEntries(Change.Save.class)
                .flatMap(entry -> Stream.ofNullable(entry.getRow().spooled())),
            scheduler.getOutbox().listCommits().stream()
                .flatMap(commit -> commit.legacySaves().stream()))
        .filter(SpooledFile::isDisplaced)
        .map(SpooledFile::spoolPath)
        .collect(Collectors.toSet());
  }

  /** Reports why the servers refused an upload that precedes a capture. */
  public void reportFailure(IOException error) {
    scheduler.setLastFailure(error);
  }

  public Spool getSpool() {
    return spool;
  }

  public DelayedSaves getDelayedSaves() {
    return delayedSaves;
  }

  public LegacyEdits getLegacyEdits() {
    return legacyEdits;
  }

  public LegacyKeeps getLegacyKeeps() {
    return legacyKeeps;
  }

  /** Gives the queued operations of {@code file} the priority of a save. */
  public void promoteFile(LocalFile file) {
    file.listNodes().forEach(scheduler::promoteNode);
  }

  public Withdrawals getWithdrawals() {
    return withdrawals;
  }

  public ForgottenOperations getForgottenOperations() {
    return scheduler.getForgottenOperations();
  }

  public QueueStatus getStatus() {
    return new QueueStatus(context, store, scheduler);
  }

  private void addOperation(Unit unit, NodeOperation operation, UserAction action) {
    store.reserveSequence(operation.sequence());
    Dot versionDot = Operations.findVersionDot(operation);
    if (versionDot != null
        && versionDot.isProvisional()
        && store.findEntry(versionDot.getSequence()) == null) {
      return; // The version was withdrawn.
    }
    SavedContent content = Operations.isFileSave(operation) ? action.content() : SavedContent.NONE;
    QueuedOperation row =
        new QueuedOperation(
            operation,
            unit.sequence,
            unit.lane,
            action.dependencies(),
            content.spooled(),
            content.holders(),
            content.previousRow());
    QueueEntry entry = store.addEntry(unit, row);
    store.storeRow(entry, row);
    CompletableFuture<UploadBatch.Stored> upload = content.upload();
    if (upload != null && content.spooled() == null) {
      store.setUpload(entry, upload.resultNow().upload());
      scheduleCopy(entry);
    } else {
      entry.runningUpload = upload;
    }
  }

  private void scheduleCopy(QueueEntry entry) {
    copiersByPriority
        .computeIfAbsent(
            Priority.of(entry.unit.lane, entry.getSize()),
            priority -> new SpoolCopier(context, store, spool, priority))
        .addEntry(entry);
  }

  private void loadOperations() {
    Map<Long, Dot> sealedDotsBySequence = new HashMap<>();
    for (OutboxCommit commit : scheduler.getOutbox().listCommits()) {
      commit.legacySaves().forEach(spool::countFile);
      for (int recordIndex = 0; recordIndex < commit.operationSequences().size(); recordIndex++) {
        long sequence = commit.operationSequences().get(recordIndex);
        sealedDotsBySequence.put(sequence, commit.getDot(recordIndex));
        store.reserveSequence(sequence);
      }
    }
    List<Unit> units = new ArrayList<>();
    context
        .index()
        .getJournal()
        .getQueueTable()
        .streamOperations()
        .forEach(row -> {
          if (units.isEmpty() || units.getLast().sequence != row.unitSequence()) {
            units.add(new Unit(row.unitSequence(), row.lane(), Generations.OLDEST));
          }
          QueueEntry entry = store.addEntry(units.getLast(), row);
          entry.sealedDot = sealedDotsBySequence.get(entry.getSequence());
          if (row.spooled() != null) {
            spool.countFile(row.spooled());
          } else if (Operations.isFileSave(row.operation()) && entry.getSize() > 0) {
            scheduleCopy(entry);
          }
          entry.evictRow();
        });
    store.projectAllNodes();
    for (Unit unit : units) {
      unit.entries.forEach(QueueEntry::loadRow);
      scheduler.addUnit(unit);
    }
  }
}
