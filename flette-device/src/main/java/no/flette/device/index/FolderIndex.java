package no.flette.device.index;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.SegmentMerge;
import no.flette.core.SharedBudget;
import no.flette.grid.checkpoint.CheckpointSource;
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
public final class FolderIndex implements Closeable {
  private final KeyValueStore store;
  private final EntryTable entries;
  private final Transactions transactions;
  private final IndexMetadata metadata;
  private final KnowledgeTable knowledgeTable;
  private final Journal journal;
  private final PendingSets pendingSets;
  private final StagedCheckpoint stagedCheckpoint;
  private final UnexplainedCopies unexplainedCopies;
  private final DirectoryDigests digests;
  private BiConsumer<Entry, Entry> localObserver = (_, _) -> {};
  private @Nullable IndexView view;
  private CompletableFuture<Void> checkpointMerged = new CompletableFuture<>();
  private Consumer<CommittedSegment> segmentObserver = _ -> {};

  public FolderIndex(Scheduler scheduler, KeyValueStore backingStore, SharedBudget cacheBudget)
      throws IOException {
    this.store = new ChecksummedStore(backingStore);
    this.pendingSets = new PendingSets(store);
    this.entries = new EntryTable(store, pendingSets, cacheBudget);
    this.transactions = new Transactions(scheduler, store, this::flushChanges, this::releaseMemory);
    this.journal = new Journal(store, transactions);
    this.unexplainedCopies = new UnexplainedCopies(store);
    this.metadata = new IndexMetadata(store, transactions);
    this.knowledgeTable = new KnowledgeTable(store, transactions);
    this.stagedCheckpoint = new StagedCheckpoint(store, transactions);
    this.digests = new DirectoryDigests(store);
  }

  /** Reports each later segment, local or remote, before it is merged. */
  public void setSegmentObserver(Consumer<CommittedSegment> observer) {
    segmentObserver = observer;
  }

  /** Reports each later {@link #setLocal}, as the entries before and after it. */
  public void setLocalObserver(BiConsumer<Entry, Entry> observer) {
    localObserver = observer;
  }

  /** Returns whether {@code directory} has an unexplained file that is named like a copy. */
  public boolean hasUnexplainedCopy(String directory) {
    return unexplainedCopies.containsDirectory(directory);
  }

  /** Saves the lookups of {@code current}, which the caller has listed since the last write. */
  public void cacheEntries(List<Entry> current) {
    current.forEach(entries::addToCache);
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

  public Journal getJournal() {
    return journal;
  }

  public StagedCheckpoint getStagedCheckpoint() {
    return stagedCheckpoint;
  }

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

  /** Pages through the conflicts. The first page follows the empty path. */
  public List<String> listConflictPaths(String afterPath, int limit) {
    return store
        .scanRows(Table.CONFLICTS.getKey(afterPath + '\0'), Table.CONFLICTS.getEndKey(), limit)
        .stream()
        .map(row -> Table.readText(row.key(), 1))
        .toList();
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
    SegmentMerge merge = new SegmentMerge(committed, getKnowledge());
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      Entry entry = getEntry(records.get(index).path());
      putEntry(entry, entry.withState(merge.applyRecord(index, entry.state())), onChange);
      onChange.accept(entry.path());
    }
    advanceKnowledge(merge.getKnowledge(), committed.segment().getDots());
  }

  /** Stores the result of merging the staged checkpoint at {@code path}. */
  public void setState(String path, PathState state) {
    Entry entry = getEntry(path);
    putEntry(entry, entry.withState(state), _ -> {});
  }

  /** Adds the staged checkpoint's vector to the knowledge, after every path was merged. */
  public void finishCheckpointMerge() {
    DotSet arrived =
        Objects.requireNonNull(stagedCheckpoint.getVector()).computeDifference(getKnowledge());
    stagedCheckpoint.endMerge();
    advanceKnowledge(getKnowledge().computeUnion(arrived), arrived);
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
    view = new IndexView(entries, getKnowledge());
    return view;
  }

  /** Records what the working copy holds at {@code path}. */
  public void setLocal(String path, @Nullable LocalFile local) {
    Entry entry = getEntry(path);
    LocalFile.Copy oldCopy = entry.local() == null ? null : entry.local().copy();
    LocalFile.Copy newCopy = local == null ? null : local.copy();
    Entry changed = entry.withLocal(local);
    putEntry(entry, changed, _ -> {});
    unexplainedCopies.updatePath(entry, changed);
    digests.replaceLocal(path, entry.local(), local);
    localObserver.accept(entry, changed);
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
        .filter(table -> table != Table.OUTBOX)
        .forEach(table -> table.clearRows(store));
    stagedCheckpoint.endMerge();
    unexplainedCopies.clearCopies();
    knowledgeTable.clearCache();
    metadata.resetValues();
  }

  @Override
  public void close() throws IOException {
    transactions.commitTransaction();
    store.close();
  }

  private void putEntry(Entry before, Entry after, Consumer<String> onAncestorChange) {
    String path = after.path();
    if (view != null && !after.state().equals(before.state())) {
      view.keepPreImage(before);
    }
    entries.putEntry(after);
    transactions.markDirty();
    metadata.updateCounts(before, after);
    if (after.isConflict() != before.isConflict()) {
      setKey(Table.CONFLICTS.getKey(path), after.isConflict());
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

  private void advanceKnowledge(DotSet advanced, DotSet arrived) {
    knowledgeTable.advanceKnowledge(advanced, arrived);
    if (getCount(Counter.PENDING) > 0) {
      for (String path : pendingSets.listReleasedPaths(arrived, getKnowledge())) {
        Entry entry = getEntry(path);
        putEntry(entry, entry.withState(new PathState(entry.getLive(), DotSet.EMPTY)), _ -> {});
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
    metadata.writeRow();
  }
}
