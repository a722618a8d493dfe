package no.flette.device.index;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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
import no.flette.device.proto.MetadataProto;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;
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
  public static final long UNKNOWN_SIZE = -1;

  private static final int FORMAT_VERSION = 6;

  private static final List<Counter> COUNTERS = List.of(Counter.values());

  private final KeyValueStore store;
  private final EntryTable entries;
  private final Transactions transactions;
  private final Journal journal;
  private final PendingSets pendingSets;
  private final StagedCheckpoint stagedCheckpoint;
  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
  private final UnexplainedCopies unexplainedCopies;
  private DotSet knowledge;
  private long shownLogSize = UNKNOWN_SIZE;
  private BiConsumer<Entry, Entry> localObserver = (_, _) -> {};
  private @Nullable IndexView view;
  private CompletableFuture<Void> checkpointMerged = new CompletableFuture<>();
  private List<String> rootMarkers = List.of();
  private boolean isAdopting = true;
  private boolean isHashing = true;
  private Consumer<CommittedSegment> segmentObserver = _ -> {};

  public FolderIndex(Scheduler scheduler, KeyValueStore backingStore, SharedBudget cacheBudget)
      throws IOException {
    this.store = new ChecksummedStore(backingStore);
    this.pendingSets = new PendingSets(store);
    this.entries = new EntryTable(store, pendingSets, cacheBudget);
    this.transactions = new Transactions(scheduler, store, this::flush, this::releaseMemory);
    this.journal = new Journal(store, transactions);
    this.unexplainedCopies = new UnexplainedCopies(store);
    byte[] metadataBytes = store.get(Table.METADATA.getStartKey());
    if (metadataBytes != null) {
      MetadataProto metadata = MetadataProto.parseFrom(metadataBytes);
      if (metadata.getFormatVersion() != FORMAT_VERSION) {
        throw new IOException(
            "the folder index has format version "
                + metadata.getFormatVersion()
                + ", but this release reads version "
                + FORMAT_VERSION);
      }
      rootMarkers = metadata.getRootMarkersList();
      isAdopting = metadata.getIsAdopting();
      isHashing = metadata.getIsHashing();
      shownLogSize = metadata.getShownLogSize();
      COUNTERS.forEach(
          counter -> counts.put(counter, metadata.getCountersOrDefault(counter.name(), 0)));
    }
    List<DotSet.Interval> intervals = new ArrayList<>();
    for (KeyValueStore.Row row : Table.KNOWLEDGE.scanAll(store)) {
      intervals.addAll(WireTypes.fromProto(DotSetProto.parseFrom(row.value())).listIntervals());
    }
    knowledge = DotSet.ofIntervals(intervals);
    stagedCheckpoint = new StagedCheckpoint(store, transactions);
  }

  /** Reports each later segment, local or remote, before it is merged. */
  public void setSegmentObserver(Consumer<CommittedSegment> observer) {
    segmentObserver = observer;
  }

  /** Reports each later {@link #setLocal}, as the entries before and after it. */
  public void setLocalObserver(BiConsumer<Entry, Entry> observer) {
    localObserver = observer;
  }

  /** Returns the size at which the log of shown versions is complete, or {@link #UNKNOWN_SIZE}. */
  public long getShownLogSize() {
    return shownLogSize;
  }

  public void setShownLogSize(long size) {
    if (size != shownLogSize) {
      shownLogSize = size;
      transactions.markDirty();
    }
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

  public Journal getJournal() {
    return journal;
  }

  public StagedCheckpoint getStagedCheckpoint() {
    return stagedCheckpoint;
  }

  public ByteString getBaseVector() {
    return ByteString.copyFrom(LargeValues.getValue(store, Table.BASE_VECTOR.getStartKey()));
  }

  public void setBaseVector(ByteString bytes) {
    LargeValues.putValue(store, Table.BASE_VECTOR.getStartKey(), bytes.toByteArray());
    transactions.markDirty();
  }

  public DotSet getKnowledge() {
    return knowledge;
  }

  public long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }

  public Entry getEntry(String path) {
    return entries.get(path);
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
        .scan(Table.CONFLICTS.getKey(afterPath + '\0'), Table.CONFLICTS.getEndKey(), limit)
        .stream()
        .map(row -> Table.readText(row.key(), 1))
        .toList();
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
    return PathKeys.join(
        getDiskPath(PathKeys.getParent(path)),
        diskName == null ? PathKeys.getName(path) : diskName);
  }

  /**
   * Merges a segment.
   *
   * @param onChange receives each path whose projection may have changed, parents first
   */
  public void merge(CommittedSegment committed, Consumer<String> onChange) {
    segmentObserver.accept(committed);
    SegmentMerge merge = new SegmentMerge(committed, knowledge);
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      Entry entry = getEntry(records.get(index).path());
      put(entry, entry.withState(merge.apply(index, entry.state())), onChange);
      onChange.accept(entry.path());
    }
    advanceKnowledge(merge.getKnowledge(), committed.segment().getDots());
  }

  /** Stores the result of merging the staged checkpoint at {@code path}. */
  public void setState(String path, PathState state) {
    Entry entry = getEntry(path);
    put(entry, entry.withState(state), _ -> {});
  }

  /** Adds the staged checkpoint's vector to the knowledge, after every path was merged. */
  public void finishCheckpointMerge() {
    DotSet arrived = Objects.requireNonNull(stagedCheckpoint.getVector()).minus(knowledge);
    stagedCheckpoint.endMerge();
    advanceKnowledge(knowledge.union(arrived), arrived);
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
    view = new IndexView(entries, knowledge);
    return view;
  }

  /** Records what the working copy holds at {@code path}. */
  public void setLocal(String path, @Nullable LocalFile local) {
    Entry entry = getEntry(path);
    LocalFile.Copy oldCopy = entry.local() == null ? null : entry.local().copy();
    LocalFile.Copy newCopy = local == null ? null : local.copy();
    Entry changed = entry.withLocal(local);
    put(entry, changed, _ -> {});
    unexplainedCopies.updatePath(entry, changed);
    localObserver.accept(entry, changed);
    if (oldCopy != null) {
      Entry owner = getEntry(oldCopy.ownerPath());
      put(
          owner,
          owner.withCopyPaths(
              owner.copyPaths().stream().filter(copyPath -> !copyPath.equals(path)).toList()),
          _ -> {});
    }
    if (newCopy != null) {
      Entry owner = getEntry(newCopy.ownerPath());
      put(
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

  /** Returns the names of the root markers that this index describes; none if it is new. */
  public List<String> getRootMarkers() {
    return rootMarkers;
  }

  public void setRootMarkers(List<String> names) {
    rootMarkers = names;
    transactions.markDirty();
  }

  /** Returns whether files that predate this index are still being matched against the grid. */
  public boolean isAdopting() {
    return isAdopting;
  }

  /** Returns whether some files that predate this index may not be in it yet. */
  public boolean isHashing() {
    return isHashing;
  }

  public void finishHashing() {
    isHashing = false;
    transactions.markDirty();
  }

  public void finishAdoption() {
    isAdopting = false;
    transactions.markDirty();
  }

  /** Discards everything but the unacknowledged commits, which stay valid in any working copy. */
  public void reset() {
    entries.flush();
    entries.clearCache();
    Stream.of(Table.values())
        .filter(table -> table != Table.OUTBOX)
        .forEach(table -> table.clear(store));
    stagedCheckpoint.endMerge();
    counts.clear();
    unexplainedCopies.clear();
    shownLogSize = UNKNOWN_SIZE;
    knowledge = DotSet.EMPTY;
    isAdopting = true;
    isHashing = true;
    setRootMarkers(List.of());
  }

  @Override
  public void close() throws IOException {
    transactions.commit();
    store.close();
  }

  private void put(Entry before, Entry after, Consumer<String> onAncestorChange) {
    String path = after.path();
    if (view != null && !after.state().equals(before.state())) {
      view.keepPreImage(before);
    }
    entries.put(after);
    transactions.markDirty();
    for (Counter counter : COUNTERS) {
      long delta = Boolean.compare(counter.includes(after), counter.includes(before));
      if (delta != 0) {
        counts.merge(counter, delta, Long::sum);
      }
    }
    if (after.isConflict() != before.isConflict()) {
      setKey(Table.CONFLICTS.getKey(path), after.isConflict());
    }
    if (!after.state().pending().equals(before.state().pending())) {
      pendingSets.movePath(path, before.state().pending(), after.state().pending(), knowledge);
    }
    String parentPath = PathKeys.getParent(path);
    if (after.exists() != before.exists() && !parentPath.isEmpty()) {
      Entry parent = getEntry(parentPath);
      int childCount = parent.childCount() + (after.exists() ? 1 : -1);
      put(parent, parent.withChildCount(childCount), onAncestorChange);
      if (childCount == 0 || parent.childCount() == 0) {
        onAncestorChange.accept(parentPath);
      }
    }
  }

  private void advanceKnowledge(DotSet advanced, DotSet arrived) {
    knowledge = advanced;
    for (DotSet.Interval interval : arrived.listIntervals()) {
      store.put(
          Table.KNOWLEDGE.getKey(interval.replicaId()),
          WireTypes.toProto(knowledge.restrictTo(interval.replicaId())).toByteArray());
    }
    if (getCount(Counter.PENDING) > 0) {
      for (String path : pendingSets.listReleasedPaths(arrived, knowledge)) {
        Entry entry = getEntry(path);
        put(entry, entry.withState(new PathState(entry.getLive(), DotSet.EMPTY)), _ -> {});
      }
    }
  }

  private void setKey(byte[] key, boolean isPresent) {
    if (isPresent) {
      store.put(key, new byte[0]);
    } else {
      store.delete(key);
    }
  }

  private void releaseMemory() {
    entries.clearCache();
    store.releaseMemory();
  }

  private void flush() {
    entries.flush();
    MetadataProto.Builder metadata =
        MetadataProto.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .addAllRootMarkers(rootMarkers)
            .setIsAdopting(isAdopting)
            .setIsHashing(isHashing)
            .setShownLogSize(shownLogSize);
    COUNTERS.forEach(counter -> metadata.putCounters(counter.name(), getCount(counter)));
    store.put(Table.METADATA.getStartKey(), metadata.build().toByteArray());
  }
}
