package no.flette.device.index;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.Causality;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.FolderState;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.SegmentMerge;
import no.flette.core.SharedBudget;
import no.flette.core.Version;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.format.LatestDot;
import no.flette.grid.log.CommitStore;
import no.flette.platform.Scheduler;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The persistent state of one folder on one device. Confined to the event loop.
 *
 * <p>Every write also maintains what derives from it: child counts, copy lists, counters, the
 * conflict list and the release of pending dots.
 */
public final class FolderIndex implements FolderState, Closeable {
  /** Precedes a path in {@link PendingSets} as the owner of its departed dots. No path has it. */
  private static final String DEPARTED_PREFIX = "/";

  private final ChecksummedStore store;
  private final EntryTable entries;
  private final HomeStates homeStates;
  private final MoveTables moves;
  private final Transactions transactions;
  private final IndexMetadata metadata;
  private final KnowledgeTable knowledgeTable;
  private final Journal journal;
  private final Catalog catalog;
  private final DeleteTable deleteTable;
  private final PendingSets pendingSets;
  private final StagedCheckpoint stagedCheckpoint;
  private final UnmatchedCopies unmatchedCopies;
  private final DirectoryDigests digests;
  private final long storeBirthNanos;
  private BiConsumer<Entry, Entry> localObserver = (_, _) -> {};
  private Runnable knowledgeObserver = () -> {};
  private @Nullable IndexView view;
  private CompletableFuture<Void> checkpointMerged = new CompletableFuture<>();
  private Runnable commitObserver = () -> {};
  private Consumer<CommittedSegment> segmentObserver = _ -> {};

  public FolderIndex(Scheduler scheduler, KeyValueStore backingStore, SharedBudget cacheBudget)
      throws IOException {
    this.store = new ChecksummedStore(backingStore, scheduler);
    this.storeBirthNanos = backingStore.readBirthNanos();
    this.pendingSets = new PendingSets(store);
    this.entries = new EntryTable(store, pendingSets, cacheBudget);
    this.transactions = new Transactions(scheduler, store, this::flushChanges, this::releaseMemory);
    this.homeStates = new HomeStates(entries);
    this.moves = new MoveTables(store, transactions);
    this.journal = new Journal(store, transactions);
    this.unmatchedCopies = new UnmatchedCopies(store);
    this.metadata = new IndexMetadata(store, transactions);
    this.knowledgeTable = new KnowledgeTable(store, transactions);
    this.stagedCheckpoint = new StagedCheckpoint(store, transactions);
    this.digests = new DirectoryDigests(store);
    this.catalog = new Catalog(scheduler, store, entries, transactions, metadata);
    this.deleteTable = new DeleteTable(scheduler, store, transactions);
  }

  /** Reports each later segment, local or remote, before it is merged. */
  public void setSegmentObserver(Consumer<CommittedSegment> observer) {
    segmentObserver = observer;
  }

  /** Reports the end of each later merge of a segment or a checkpoint. */
  public void setKnowledgeObserver(Runnable observer) {
    knowledgeObserver = observer;
  }

  /**
   * Returns whether the store is known to be the one that was filled here, and no restored copy.
   */
  public boolean hasOriginalStore() {
    return storeBirthNanos != 0
        && TimeUnit.NANOSECONDS.toMillis(storeBirthNanos) <= metadata.getCreationMillis();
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

  public IgnoreTable getIgnoreTable() {
    return new IgnoreTable(store, transactions);
  }

  public RestrictedDirectories getRestrictedDirectories() {
    return new RestrictedDirectories(store);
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
    return homeStates.getPublishedState(getEntry(homePath));
  }

  @Override
  public List<FileState> listHomeFiles(String homePath) {
    return FileState.listFiles(homePath, homeStates.getState(getEntry(homePath)).live());
  }

  @Override
  public List<FileState> listFiles(String path) {
    Entry entry = getEntry(path);
    DotSet departed = entry.placement().departed();
    return entry.listFiles().stream().filter(file -> !file.hasDeparted(departed)).toList();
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
   * Merges a segment.
   *
   * @param onChange receives each path whose projection may have changed, parents first
   */
  public void mergeSegment(CommittedSegment committed, Consumer<String> onChange) {
    segmentObserver.accept(committed);
    knowledgeTable.putLatestDot(
        committed.author(), new LatestDot(committed.segment().firstDot(), 0));
    SegmentMerge merge = new SegmentMerge(committed, getKnowledge());
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      setHomeState(record.path(), merge.applyRecord(index, getHomeState(record.path())), onChange);
      addDepartedDots(record.getWrittenPath(), merge.getDepartedDots(index), onChange);
    }
    getMoves().vacatedPaths().observeGap(committed.segment(), merge.getKnowledge());
    advanceKnowledge(merge.getKnowledge(), committed.segment().getDots(), onChange);
  }

  /** Sets or removes the {@linkplain FileState#UNPUBLISHED_DOT unpublished location} of a file. */
  public void setUnpublishedLocation(
      FileId id, @Nullable Version location, Consumer<String> onChange) {
    Entry home = getEntry(id.homePath());
    placeFiles(home, homeStates.replaceUnpublishedLocation(home, id, location), onChange);
  }

  /** Merges one path of the staged checkpoint, and returns its new state as a home path. */
  public PathState mergeCheckpointEntry(CheckpointEntry remote) {
    DotSet vector = Objects.requireNonNull(stagedCheckpoint.getVector());
    PathState local = getHomeState(remote.path());
    PathState merged = Causality.mergeStates(local, getKnowledge(), remote.state(), vector);
    if (!merged.equals(local)) {
      setHomeState(remote.path(), merged, _ -> {});
    }
    addDepartedDots(remote.path(), remote.departed(), _ -> {});
    return merged;
  }

  /** Adds the staged checkpoint's vector to the knowledge, after every path was merged. */
  public void finishCheckpointMerge() {
    DotSet arrived =
        Objects.requireNonNull(stagedCheckpoint.getVector()).computeDifference(getKnowledge());
    deleteTable.setUnreadDots(deleteTable.getUnreadDots().computeUnion(arrived));
    stagedCheckpoint.endMerge();
    advanceKnowledge(getKnowledge().computeUnion(arrived), arrived, _ -> {});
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
    view = new IndexView(entries, homeStates, getKnowledge(), knowledgeTable.getLatestDots());
    return view;
  }

  /** Records what the working copy holds at {@code path}. */
  public void setLocal(String path, @Nullable LocalFile local) {
    Entry entry = getEntry(path);
    LocalFile.Copy oldCopy = entry.local() == null ? null : entry.local().copy();
    LocalFile.Copy newCopy = local == null ? null : local.copy();
    Entry changed = entry.withLocal(local);
    List<String> sourcePaths = entry.placement().sourcePaths();
    if (!sourcePaths.isEmpty()) {
      // A source that the user had removed by now is a delete of the file, and not of a duplicate.
      changed =
          changed.withSourcePaths(
              sourcePaths.stream()
                  .filter(
                      source -> homeStates.hasLocalFile(source) && !getEntry(source).isRemoved())
                  .toList());
    }
    putEntry(entry, changed, _ -> {});
    unmatchedCopies.updatePath(entry, changed);
    getRestrictedDirectories().updatePath(entry, changed);
    digests.replaceLocal(path, entry.local(), local);
    localObserver.accept(entry, changed);
    if (entry.isLocalDirectory() && !changed.isLocalDirectory()) {
      moves.inodes().removePath(path);
    }
    if (oldCopy != null) {
      Entry owner = getEntry(oldCopy.ownerPath());
      putEntry(
          owner,
          owner.withCopyPaths(
              owner.copyPaths().stream().filter(copyPath -> !copyPath.equals(path)).toList()),
          _ -> {});
    }
    if (newCopy != null) {
      Entry owner = getEntry(newCopy.ownerPath());
      putEntry(
          owner,
          owner.withCopyPaths(Stream.concat(owner.copyPaths().stream(), Stream.of(path)).toList()),
          _ -> {});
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
  public void resetIndex() {
    entries.flushEntries();
    digests.flushDeltas();
    entries.clearCache();
    Stream.of(Table.values())
        .filter(table -> table.getRole() != Table.Role.PERMANENT)
        .forEach(table -> table.clearRows(store));
    stagedCheckpoint.endMerge();
    unmatchedCopies.clearCopies();
    catalog.invalidateQueries();
    knowledgeTable.clearCache();
    metadata.resetValues();
  }

  @Override
  public void close() throws IOException {
    transactions.commitTransaction();
    store.close();
  }

  private void setHomeState(String homePath, PathState state, Consumer<String> onChange) {
    Entry home = getEntry(homePath);
    keepPreImage(home);
    placeFiles(home, homeStates.addUnpublishedLocations(home, state), onChange);
  }

  private void placeFiles(Entry home, PathState state, Consumer<String> onChange) {
    moves.vacatedPaths().updateState(home.path(), homeStates.getState(home), state);
    homeStates
        .planUpdates(home, state)
        .forEach((path, update) -> {
          Entry entry = getEntry(path);
          Entry changed = update.apply(entry);
          putEntry(entry, changed, onChange);
          metadata.addUnconfirmedLocations(MergedMoves.getInPlaceLocationDots(entry, changed));
          if (metadata.isRebuilding()) {
            moves.rebuildLookups().addEntry(changed);
          }
          if (entry.hasUnpublishedMove() != changed.hasUnpublishedMove()) {
            localObserver.accept(entry, changed);
          }
          onChange.accept(path);
        });
  }

  private void addDepartedDots(String path, DotSet dots, Consumer<String> onChange) {
    if (!dots.isEmpty() && !getKnowledge().containsAll(dots)) {
      Entry entry = getEntry(path);
      setDepartedDots(entry, entry.placement().departed().computeUnion(dots), onChange);
    }
  }

  private void setDepartedDots(Entry entry, DotSet departed, Consumer<String> onChange) {
    Entry changed = entry.withFiles(entry.listFiles(), departed);
    keepPreImage(entry);
    putEntry(entry, changed, onChange);
    if (!changed.getLive().equals(entry.getLive())) {
      onChange.accept(entry.path());
    }
  }

  private void keepPreImage(Entry entry) {
    if (view != null) {
      view.keepPreImage(entry);
    }
  }

  private void putEntry(Entry before, Entry after, Consumer<String> onAncestorChange) {
    String path = after.path();

    catalog.invalidateEntry(before, after);
    entries.putEntry(after);
    transactions.markDirty();
    metadata.updateCounts(before, after);
    for (PathSet set : PathSet.ALL) {
      if (set.includesEntry(after) != set.includesEntry(before)) {
        setKey(set.table.getKey(path), set.includesEntry(after));
      }
    }
    DotSet departed = after.placement().departed();
    if (!departed.equals(before.placement().departed())) {
      pendingSets.movePath(
          DEPARTED_PREFIX + path, before.placement().departed(), departed, getKnowledge());
    }
    if (!after.state().pending().equals(before.state().pending())) {
      pendingSets.movePath(path, before.state().pending(), after.state().pending(), getKnowledge());
    }
    String parentPath = PathKeys.getParent(path);
    if (after.isLive() != before.isLive() && !parentPath.isEmpty()) {
      Entry parent = getEntry(parentPath);
      int childCount = parent.childCount() + (after.isLive() ? 1 : -1);
      putEntry(parent, parent.withChildCount(childCount), onAncestorChange);
      if (childCount == 0 || parent.childCount() == 0) {
        onAncestorChange.accept(parentPath);
      }
    }
  }

  private void advanceKnowledge(DotSet advanced, DotSet arrived, Consumer<String> onChange) {
    knowledgeTable.advanceKnowledge(advanced, arrived);
    knowledgeObserver.run();
    if (getCount(Counter.PENDING) > 0) {
      for (String owner : pendingSets.listReleasedPaths(arrived, getKnowledge())) {
        boolean isDeparted = owner.startsWith(DEPARTED_PREFIX);
        Entry entry = getEntry(isDeparted ? owner.substring(DEPARTED_PREFIX.length()) : owner);
        if (isDeparted) {
          setDepartedDots(entry, DotSet.EMPTY, onChange);
        } else {
          keepPreImage(entry);
          putEntry(entry, entry.withPending(DotSet.EMPTY), _ -> {});
        }
      }
    }
  }

  private void setKey(byte[] key, boolean isPresent) {
    if (isPresent) {
      store.putValue(key, new byte[0]);
    } else {
      store.deleteKey(key);
    }
  }

  private void releaseMemory() {
    entries.clearCache();
    store.releaseMemory();
  }

  private void flushChanges() {
    entries.flushEntries();
    digests.flushDeltas();
    if (store.pollWrites()) {
      commitObserver.run();
    }
    metadata.writeRow();
  }
}
