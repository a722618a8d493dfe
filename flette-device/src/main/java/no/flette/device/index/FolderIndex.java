package no.flette.device.index;

import static no.flette.core.SmallLists.filterList;
import static no.flette.core.SmallLists.hasMatch;
import static no.flette.core.SmallLists.mapList;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FolderState;
import no.flette.core.LiveRecord;
import no.flette.core.NodeState;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.RecordId;
import no.flette.core.SharedBudget;
import no.flette.core.WorkingTree;
import no.flette.device.index.local.DirectoryDigests;
import no.flette.device.index.local.IgnoreTable;
import no.flette.device.index.local.Journal;
import no.flette.device.index.local.LocalNodes;
import no.flette.device.index.local.MoveJournal;
import no.flette.device.index.local.MoveTables;
import no.flette.device.index.local.OnDemandTable;
import no.flette.device.index.local.RebuildLookups;
import no.flette.device.index.local.UnmatchedCopies;
import no.flette.device.index.merged.Catalog;
import no.flette.device.index.merged.CommitTable;
import no.flette.device.index.merged.DeleteTable;
import no.flette.device.index.merged.DependentTable;
import no.flette.device.index.merged.DirectoryTable;
import no.flette.device.index.merged.EntryRows;
import no.flette.device.index.merged.EntryTable;
import no.flette.device.index.merged.EntryWriter;
import no.flette.device.index.merged.GuardTable;
import no.flette.device.index.merged.IncrementalProjection;
import no.flette.device.index.merged.IndexMetadata;
import no.flette.device.index.merged.KnowledgeTable;
import no.flette.device.index.merged.MergedState;
import no.flette.device.index.merged.NodeTable;
import no.flette.device.index.merged.PendingSets;
import no.flette.device.index.merged.ProjectionCursors;
import no.flette.device.index.merged.StagedCheckpoint;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.MovedDirectory;
import no.flette.device.index.rows.PathSet;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.index.store.ChecksummedStore;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.log.CommitStore;
import no.flette.platform.Scheduler;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The persistent state of one folder on one device. Confined to the event loop.
 *
 * <p>Its entries have the projection of the merged state and the queue, and the local files.
 */
public final class FolderIndex implements FolderState, Closeable {
  private static final int CLEARED_PAGE_SIZE = 256;

  /** Converts the rows of an earlier format, as the last step of opening an index. */
  public interface Migration {
    void migrateIndex(
        FolderIndex index, KeyValueStore store, PendingSets pendingSets, MergedState mergedState);
  }

  private final ChecksummedStore store;
  private final EntryTable entries;
  private final EntryWriter writer;
  private final NodeTable nodeTable;
  private final LocalNodes localNodes;
  private final DirectoryTable directories;
  private final GuardTable guards;
  private final ProjectionCursors cursors;
  private final IncrementalProjection projection;
  private final MergedState mergedState;
  private final MoveTables moves;
  private final Transactions transactions;
  private final IndexMetadata metadata;
  private final KnowledgeTable knowledgeTable;
  private final Journal journal;
  private final Catalog catalog;
  private final DeleteTable deleteTable;

  private final StagedCheckpoint stagedCheckpoint;
  private final UnmatchedCopies unmatchedCopies;
  private final DirectoryDigests digests;
  private final long storeBirthNanos;
  private final long storeInode;
  private BiConsumer<Entry, Entry> localObserver = (_, _) -> {};

  private CompletableFuture<Void> checkpointMerged = new CompletableFuture<>();
  private Runnable commitObserver = () -> {};
  private Consumer<CommittedSegment> segmentObserver = _ -> {};

  public FolderIndex(
      Scheduler scheduler,
      KeyValueStore backingStore,
      SharedBudget cacheBudget,
      Migration migration)
      throws IOException {
    this.store = new ChecksummedStore(backingStore, scheduler);
    this.storeBirthNanos = backingStore.readBirthNanos();
    this.storeInode = backingStore.readInode();
    PendingSets pendingSets = new PendingSets(store);
    this.directories = new DirectoryTable(store);
    this.entries = new EntryTable(store, new EntryRows(pendingSets, directories), cacheBudget);
    this.transactions = new Transactions(scheduler, store, this::flushChanges, this::releaseMemory);
    this.nodeTable = new NodeTable(entries);
    this.moves = new MoveTables(store, transactions);
    this.journal = new Journal(store, transactions);
    this.unmatchedCopies = new UnmatchedCopies(store);
    this.metadata = new IndexMetadata(store, transactions);
    this.knowledgeTable = new KnowledgeTable(store, transactions);
    this.stagedCheckpoint = new StagedCheckpoint(store, transactions);
    this.digests = new DirectoryDigests(store);
    this.catalog = new Catalog(scheduler, store, entries, transactions, metadata);
    this.deleteTable = new DeleteTable(scheduler, store, transactions);
    this.writer =
        new EntryWriter(
            store, entries, transactions, metadata, knowledgeTable, pendingSets, catalog);
    this.localNodes = new LocalNodes(entries, writer);
    this.guards = new GuardTable(store, entries);
    this.cursors = new ProjectionCursors(store, entries, guards);
    this.projection =
        new IncrementalProjection(
            entries,
            writer,
            directories,
            guards,
            new DependentTable(store),
            cursors,
            homePath -> stagedCheckpoint.getKnowledgeAt(homePath, getKnowledge()));
    this.mergedState =
        new MergedState(
            scheduler, transactions, writer, knowledgeTable, stagedCheckpoint, cursors, projection);
    migration.migrateIndex(this, store, pendingSets, mergedState);
  }

  /** Reports each later segment, local or remote, before it is merged. */
  public void setSegmentObserver(Consumer<CommittedSegment> observer) {
    segmentObserver = observer;
  }

  /** Reports the end of each later merge of a segment or a checkpoint. */
  public void setKnowledgeObserver(Runnable observer) {
    mergedState.setKnowledgeObserver(observer);
  }

  /**
   * Reports each path that a deferred slice of the projection changes, and resumes those slices.
   */
  public void setProjectionObserver(Consumer<String> observer) {
    mergedState.setSliceObserver(observer);
  }

  /**
   * Reports the directories that each later update renames. The entries are then still the previous
   * ones, and {@link #findChain} has the new paths. {@code observer} must not change an entry.
   */
  public void setDirectoryMoveObserver(Consumer<List<MovedDirectory>> observer) {
    projection.setMoveObserver(observer);
  }

  /**
   * Returns whether the store is known to be the one that was filled here, and no restored copy.
   */
  public boolean hasOriginalStore() {
    return storeBirthNanos != 0
        && TimeUnit.NANOSECONDS.toMillis(storeBirthNanos) <= metadata.getCreationMillis()
        && (metadata.getStoreInode() == 0 || metadata.getStoreInode() == storeInode);
  }

  /** Lets {@link #hasOriginalStore} recognize a later copy that keeps the birth time. */
  public void recordStoreInode() {
    metadata.setStoreInode(storeInode);
  }

  /** Reports each later {@link #setLocal}, as the entries before and after it. */
  public void addLocalObserver(BiConsumer<Entry, Entry> observer) {
    localObserver = localObserver.andThen(observer);
  }

  /** Returns whether {@code directory} has an unmatched file that is named like a copy. */
  public boolean hasUnmatchedCopy(String directory) {
    return unmatchedCopies.containsDirectory(directory);
  }

  /** Saves the lookups of {@code current}, which the caller has listed since the last write. */
  public void cacheEntries(List<Entry> current) {
    current.forEach(entries::addToCache);
  }

  /** Runs {@code observer} within each later commit that changes more than the metadata. */
  public void setCommitObserver(Runnable observer) {
    commitObserver = observer;
  }

  /**
   * Restarts the device in a later task, and rebuilds this index from the grid. The queue is kept.
   */
  public void reportDamage(String reason) {
    metadata.markRejected();
    transactions.syncInNextTask(() -> {
      var _ = store.reportDamage(reason);
    });
  }

  public IndexMirror getMirror() {
    return new IndexMirror(store, transactions);
  }

  /** Runs a bounded {@code update} that changes entries repeatedly, and encodes each only once. */
  public void batchWrites(Runnable update) {
    entries.setFlushDeferred(true);
    update.run();
    entries.setFlushDeferred(false);
  }

  public Transactions getTransactions() {
    return transactions;
  }

  public IndexMetadata getMetadata() {
    return metadata;
  }

  public CommitStore getCommitStore() {
    return new CommitTable(store, transactions);
  }

  public KnowledgeTable getKnowledgeTable() {
    return knowledgeTable;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public DeleteTable getDeleteTable() {
    return deleteTable;
  }

  public HiddenNodes getHiddenNodes() {
    return new HiddenNodes(this, store);
  }

  public IgnoreTable getIgnoreTable() {
    return new IgnoreTable(store, transactions);
  }

  public OnDemandTable getOnDemandTable() {
    return new OnDemandTable(store, transactions);
  }

  public Journal getJournal() {
    return journal;
  }

  public StagedCheckpoint getStagedCheckpoint() {
    return stagedCheckpoint;
  }

  public MoveTables getMoves() {
    return moves;
  }

  @Override
  public PathState getHomeState(String homePath) {
    return projection.getHome(homePath).getPublished();
  }

  @Override
  public List<NodeState> listNodes(String path) {
    return mapList(filterList(getEntry(path).nodes(), node -> !node.isHidden()), StoredNode::state);
  }

  /** Returns null if {@code id} has no live record and no queued operation, and is not implied. */
  public @Nullable StoredNode findNode(FileId id) {
    return nodeTable.findNode(id);
  }

  /** Implements {@link WorkingTree#getState}. */
  public NodeState getState(FileId id) {
    StoredNode node = findNode(id);
    return node != null ? node.state() : NodeState.ofEmpty(id);
  }

  /** Implements {@link WorkingTree#listDependents}. */
  public List<FileId> listDependents(FileId source) {
    return new DependentTable(store).listDependents(source);
  }

  /** Returns the nodes with {@code homePath}, wherever they are shown. */
  public List<StoredNode> listHomeNodes(String homePath) {
    return nodeTable.listHomeNodes(getEntry(homePath));
  }

  /** Returns the final chain of {@code id}, also while it is projected; null if it has no path. */
  public @Nullable Chain findChain(FileId id) {
    return projection.findChain(id);
  }

  /** Implements {@link WorkingTree#isHomeOfAbsentNode}. */
  public boolean isHomeOfAbsentNode(String path) {
    return hasMatch(
        listHomeNodes(path),
        node ->
            !node.state().records().isEmpty() && (node.isHidden() || !node.path().equals(path)));
  }

  /** Returns the nodes that have a KEEP with {@code guardDot} in its guard. */
  public List<StoredNode> listGuardedNodes(Dot guardDot) {
    return guards.listKeepHomes(guardDot, "", Integer.MAX_VALUE).stream()
        .flatMap(home -> nodeTable.listHomeNodes(home).stream())
        .filter(node ->
            node.state().records().stream()
                .flatMap(record -> record.getGuard().stream())
                .anyMatch(id -> id.dot().equals(guardDot)))
        .toList();
  }

  /** Implements {@link WorkingTree#listDisabledKeeps}. */
  public List<LiveRecord> listDisabledKeeps(RecordId guard) {
    return listGuardedNodes(guard.dot()).stream()
        .map(StoredNode::state)
        .flatMap(node ->
            node.records().stream()
                .filter(record -> record.getGuard().contains(guard) && !node.isEnabled(record)))
        .toList();
  }

  /** Returns the paths of the main files and copies that have the node {@code id}. */
  public List<String> listLocalPaths(FileId id) {
    return localNodes.listLocalPaths(id);
  }

  /** Returns the other paths whose main file or copies have a node of {@code target}. */
  public List<String> listSourcePaths(Entry target) {
    return localNodes.listSourcePaths(target);
  }

  /** Returns the path whose main file has moved to {@code target}, if there is one. */
  public @Nullable String findSource(Entry target) {
    return localNodes.findSource(target);
  }

  /** Returns the path to which the main file at {@code path} has moved, if it has. */
  public @Nullable String findTarget(String path) {
    return localNodes.findTarget(path);
  }

  /**
   * Returns whether the move or delete of {@code file} is in a segment that has not arrived. Its
   * node may have followed a renamed directory since.
   */
  public boolean hasDeparted(@Nullable LocalFile file) {
    return file != null
        && getCount(Counter.PENDING) > 0
        && file.view().nodes().stream()
            .flatMap(view -> Stream.ofNullable(findNode(view.getId())))
            .anyMatch(node ->
                !node.isHidden() && node.state().hasDeparted(getEntry(node.path()).departed()));
  }

  /** Returns the versions that the main file and the copies of {@code path} show. */
  public DotSet getShownDots(String path) {
    return localNodes.getShownDots(path);
  }

  /**
   * Returns whether the entry of {@code path} may be provisional, as while a large directory is
   * half moved. Nothing may be installed or removed there before {@link #awaitProjection}
   * completes.
   */
  public boolean isProjecting(String path) {
    return cursors.isUnstable(path);
  }

  public CompletableFuture<Void> awaitProjection() {
    return mergedState.awaitStable();
  }

  @Override
  public DotSet getKnowledge() {
    return knowledgeTable.getKnowledge();
  }

  public long getCount(Counter counter) {
    return metadata.getCount(counter);
  }

  public Entry getEntry(String path) {
    return entries.getEntry(path);
  }

  public List<Entry> listChildren(String directory) {
    return entries.listChildren(directory, "", Integer.MAX_VALUE);
  }

  /** Returns the children that have a local file. Reads no entry if there is none. */
  public List<Entry> listLocalChildren(String directory) {
    return getDirectoryDigest(directory) == 0
        ? List.of()
        : filterList(listChildren(directory), child -> child.local() != null);
  }

  /** Pages through all entries, parents first. The first page follows the empty path. */
  public List<Entry> listEntriesAfter(String path, int limit) {
    return entries.listAfter(path, limit);
  }

  /** Pages through the children of {@code directory}. The first page follows the empty path. */
  public List<Entry> listChildren(String directory, String afterPath, int limit) {
    return entries.listChildren(directory, PathKeys.getName(afterPath), limit);
  }

  /** Pages through the entries below {@code directory}, which is not the root, parents first. */
  public List<Entry> listDescendants(String directory, String afterPath, int limit) {
    return entries.listDescendants(directory, afterPath, limit);
  }

  /** Pages through the conflicts. The first page follows the empty path. */
  public List<String> listConflictPaths(String afterPath, int limit) {
    return Table.CONFLICTS.listPaths(store, afterPath, limit);
  }

  /** Pages through {@code set}, parents first. The first page follows the empty path. */
  public List<String> listPaths(PathSet set, String afterPath, int limit) {
    return set.table.listPaths(store, afterPath, limit);
  }

  /**
   * Returns the {@linkplain DirectoryDigests digest} of the local children of {@code directory}.
   */
  public long getDirectoryDigest(String directory) {
    return digests.getDigest(directory);
  }

  public boolean isLocalDirectory(String path) {
    return path.isEmpty() || getEntry(path).isLocalDirectory();
  }

  /** Returns the spelling of {@code path} on disk, which differs where a name is not in NFC. */
  public String getDiskPath(String path) {
    if (path.isEmpty() || getCount(Counter.NON_NFC_NAMES) == 0) {
      return path;
    }
    LocalFile local = getEntry(path).local();
    return getDiskPath(path, local == null ? null : local.diskName());
  }

  /** Returns the disk path of {@code path} if its last component is spelled {@code diskName}. */
  public String getDiskPath(String path, @Nullable String diskName) {
    return PathKeys.joinPath(
        getDiskPath(PathKeys.getParent(path)),
        diskName == null ? PathKeys.getName(path) : diskName);
  }

  /**
   * Runs {@code update}, and then projects all its merges and queued states at once. Until then,
   * only {@link #getHomeState} and the knowledge reflect them.
   *
   * @param onChange receives each path whose view may have changed, in place of the consumers of
   *     the calls within {@code update}
   */
  public void updateAtomically(Runnable update, Consumer<String> onChange) {
    mergedState.runUpdate(update, onChange);
  }

  /** {@code onChange} receives each path whose view may have changed, after the whole merge. */
  public void mergeSegment(CommittedSegment committed, Consumer<String> onChange) {
    segmentObserver.accept(committed);
    updateAtomically(() -> mergedState.mergeSegment(committed), onChange);
  }

  /**
   * Sets the net effect of all unsealed operations of {@code node}. No checkpoint or seal reads it.
   *
   * @param records the records of the operations that can be live
   * @param replacedDots the union of their bases
   */
  public void setQueuedState(
      FileId node, List<LiveRecord> records, DotSet replacedDots, Consumer<String> onChange) {
    updateAtomically(() -> mergedState.setQueuedState(node, records, replacedDots), onChange);
  }

  /**
   * Merges one path of the staged checkpoint. The same update must move its cursor past the path.
   */
  public void mergeCheckpointEntry(CheckpointEntry remote) {
    updateAtomically(() -> mergedState.mergeCheckpointEntry(remote), _ -> {});
  }

  /** Adds the staged checkpoint's vector to the knowledge, after every path was merged. */
  public void finishCheckpointMerge() {
    DotSet arrived =
        Objects.requireNonNull(stagedCheckpoint.getVector()).computeDifference(getKnowledge());
    deleteTable.setUnreadDots(deleteTable.getUnreadDots().computeUnion(arrived));
    stagedCheckpoint.endMerge();
    updateAtomically(
        () -> {
          mergedState.advanceKnowledge(getKnowledge().computeUnion(arrived), arrived);
          // A guard that was unknown can be dead now, although neither side had a row at its home.
          guards.listGuardHomes().forEach(projection::openHome);
        },
        _ -> {});
    CompletableFuture<Void> finished = checkpointMerged;
    checkpointMerged = new CompletableFuture<>();
    finished.complete(null);
  }

  /** Returns whether some paths have states that the knowledge does not describe yet. */
  public boolean isMergingCheckpoint() {
    return stagedCheckpoint.getVector() != null;
  }

  /** Completes at the next {@link #finishCheckpointMerge}. */
  public CompletableFuture<Void> awaitCheckpointMerge() {
    return checkpointMerged;
  }

  /** Implements {@link CheckpointSource#openView}. */
  public CheckpointSource.View openView() throws IOException {
    if (isMergingCheckpoint()) {
      throw new IOException("a checkpoint is being merged");
    }
    return writer.openView();
  }

  /** Records what the working copy holds at {@code path}. */
  public void setLocal(String path, @Nullable LocalFile local) {
    Entry entry = getEntry(path);
    LocalFile.Copy oldCopy = entry.local() == null ? null : entry.local().copy();
    LocalFile.Copy newCopy = local == null ? null : local.copy();
    Entry changed = entry.withLocal(local);
    writer.putEntry(entry, changed);
    localNodes.replaceLocal(path, entry.local(), local);
    unmatchedCopies.updatePath(entry, changed);
    digests.replaceLocal(path, entry.local(), local);
    localObserver.accept(entry, changed);
    if (entry.isLocalDirectory() && !changed.isLocalDirectory()) {
      moves.inodes().removePath(path);
      moves.leftoverDirectories().removePath(path);
    }
    if (oldCopy != null) {
      Entry owner = getEntry(oldCopy.ownerPath());
      writer.putEntry(
          owner,
          owner.withCopyPaths(
              owner.copyPaths().stream().filter(copyPath -> !copyPath.equals(path)).toList()));
    }
    if (newCopy != null) {
      Entry owner = getEntry(newCopy.ownerPath());
      writer.putEntry(
          owner,
          owner.withCopyPaths(Stream.concat(owner.copyPaths().stream(), Stream.of(path)).toList()));
    }
  }

  /** Makes the next scan of {@code path} compare content, even if the metadata is unchanged. */
  public void markRacy(String path) {
    LocalFile local = getEntry(path).local();
    if (local != null) {
      setLocal(path, local.withSnapshot(local.snapshot().markRacy()));
    }
  }

  /** Discards everything but the unacknowledged commits, which stay valid in any working copy. */
  public void resetIndex(boolean keepsQueue) {
    entries.flushEntries();
    directories.flushCounts();
    digests.flushDeltas();
    entries.clearCache();
    directories.clearCache();
    guards.clearCache();
    mergedState.clearCache();
    Stream.of(Table.values())
        .filter(table -> table.getRole() != Table.Role.PERMANENT)
        .filter(table -> !keepsQueue || table.getRole() != Table.Role.QUEUED)
        .forEach(table -> table.clearRows(store));
    stagedCheckpoint.endMerge();
    unmatchedCopies.clearCopies();
    catalog.invalidateQueries();
    knowledgeTable.clearCache();
    metadata.resetValues();
  }

  /**
   * Removes the local file of every entry, in several tasks. The rebuild gets those of which the
   * merged state no longer has the version.
   */
  public CompletableFuture<Void> clearLocalFiles(Executor executor) {
    // An interrupted install may have changed the disk, and no row.
    for (Intent intent : getJournal().listIntents()) {
      keepOutdatedRow(intent.path(), intent.next());
    }
    for (MoveJournal.Move move : getMoves().fileMoves().listMoves()) {
      keepOutdatedRow(move.targetPath(), getEntry(move.sourcePath()).local());
    }
    return new IndexCursor(this, CLEARED_PAGE_SIZE)
        .visitEntries(
            executor,
            () -> true,
            entry -> {
              LocalFile file = entry.local();
              if (file != null) {
                if (!entry.view().getVersionDots().containsAll(file.base())
                    && getMoves().rebuildLookups().findOutdatedRow(entry.path()) == null) {
                  keepOutdatedRow(entry.path(), file);
                }
                markFormerPathsVacated(entry);
                setLocal(entry.path(), null);
              } else if (entry.nodes().stream()
                  .anyMatch(node -> !node.queued().replacedDots().isEmpty())) {
                getMoves().rebuildLookups().putVacatedPath(entry.path());
              }
            });
  }

  /** Marks the paths from which a queued rename has moved the nodes of {@code entry}. */
  private void markFormerPathsVacated(Entry entry) {
    RebuildLookups lookups = getMoves().rebuildLookups();
    entry.nodes().stream()
        .filter(node -> !node.queued().records().isEmpty())
        .flatMap(node -> node.published().stream())
        .map(record -> record.chain().getPath())
        .filter(path -> !path.equals(entry.path()) && lookups.findOutdatedRow(path) == null)
        .forEach(lookups::putVacatedPath);
  }

  /** A seal would not substitute the provisional dots of a stored row. */
  private void keepOutdatedRow(String path, @Nullable LocalFile file) {
    if (file != null
        && file.isPublished()
        && !file.isDirectory()
        && !file.isRemoved()
        && file.copy() == null
        && file.view().nodes().stream()
            .flatMap(node -> node.records().stream())
            .noneMatch(record -> record.dot().isProvisional())) {
      getMoves().rebuildLookups().putOutdatedRow(path, file);
    }
  }

  /**
   * Like {@link #resetIndex}, but keeps the merged state and the queue. Call after {@link
   * #clearLocalFiles}.
   */
  public void resetLocalState() {
    Stream.of(Table.values())
        .filter(table -> table.getRole() == Table.Role.STATE)
        .forEach(table -> table.clearRows(store));
    unmatchedCopies.clearCopies();
    metadata.resetRootValues(/* keepsLog= */ true);
  }

  @Override
  public void close() throws IOException {
    mergedState.stopSlices();
    transactions.commitTransaction();
    transactions.cancelTimer();
    catalog.cancelRefresh();
    store.close();
  }

  /** Forgets the counts that derive from the entries, before a migration writes those again. */
  public void clearCounts() {
    metadata.clearCounts();
    unmatchedCopies.clearCopies();
  }

  private void releaseMemory() {
    entries.clearCache();
    directories.clearCache();
    projection.clearCache();
    store.releaseMemory();
  }

  private void flushChanges() {
    entries.flushEntries();
    directories.flushCounts();
    digests.flushDeltas();
    if (store.pollWrites()) {
      commitObserver.run();
    }
    metadata.writeRow();
  }
}
