package no.flette.device.queue;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.NodeOperation;
import no.flette.core.PathView;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;
import no.flette.core.SharedBudget;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.QueueTable;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.QueuedOperation;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;
import no.flette.grid.content.Upload;
import org.jspecify.annotations.Nullable;

/**
 * The queued operations in memory and in the index. Each change also updates what refers to their
 * provisional dots: later operations, the projection and the local rows.
 */
final class EntryStore {
  /** Sequence numbers are reserved in blocks, so that none is reused after a restart. */
  private static final int SEQUENCE_BLOCK_SIZE = 1 << 16;

  private static final int PROJECTION_SLICE_NODE_COUNT = 4096;

  private final FolderContext context;
  private final FolderIndex index;
  private final QueueTable table;
  private final LongFunction<QueuedOperation> rowReader;
  private final Spool spool;
  private final SealedDots sealedDots = new SealedDots();
  private final SharedBudget.Account unsentBytes;
  private final SharedBudget.Account operations;
  private SequencedMap<Long, QueueEntry> entriesBySequence = new LinkedHashMap<>();
  private Map<FileId, List<QueueEntry>> entriesByNode = new HashMap<>();
  private long nextSequence;
  private long sequenceLimit;

  EntryStore(FolderContext context, Spool spool) {
    this.context = context;
    this.index = context.index();
    this.table = index.getJournal().getQueueTable();
    this.rowReader = table::readOperation;
    this.spool = spool;
    this.unsentBytes = context.budgets().unsentBytes().openAccount();
    this.operations = context.budgets().operations().openAccount();
    this.sequenceLimit = table.getSequenceLimit();
    this.nextSequence = Math.max(1, sequenceLimit);
  }

  long getNextSequence() {
    return nextSequence;
  }

  void reserveSequence(long sequence) {
    nextSequence = Math.max(nextSequence, sequence + 1);
    if (nextSequence > sequenceLimit) {
      sequenceLimit = nextSequence + SEQUENCE_BLOCK_SIZE;
      table.setSequenceLimit(sequenceLimit);
    }
  }

  @Nullable QueueEntry findEntry(long sequence) {
    return entriesBySequence.get(sequence);
  }

  /** Returns all entries, oldest first. */
  Stream<QueueEntry> streamEntries() {
    return entriesBySequence.values().stream();
  }

  /** Returns the entries whose change is of {@code type}, oldest first. */
  Stream<QueueEntry> streamEntries(Class<? extends Change> type) {
    return streamEntries().filter(entry -> entry.hasChangeType(type));
  }

  List<QueueEntry> listEntries(FileId node) {
    return entriesByNode.getOrDefault(node, List.of());
  }

  /** A folder that can write is never full, since its queue may wait for an uncaptured change. */
  boolean isFull() {
    return isAtLimit() && context.log().findWriteProblem().isPresent();
  }

  boolean isAtLimit() {
    return operations.isExhausted();
  }

  /** Leaves the budget to the other folders. */
  void releaseBudget() {
    operations.setUsage(0);
  }

  int getNodeCount() {
    return entriesByNode.size();
  }

  /** Returns the sealed dot of a provisional {@code dot} if that is known, and else {@code dot}. */
  Dot resolveDot(Dot dot) {
    if (!dot.isProvisional()) {
      return dot;
    }
    QueueEntry entry = findEntry(dot.getSequence());
    return Objects.requireNonNullElse(
        entry != null ? entry.sealedDot : sealedDots.findDot(dot.getSequence()), dot);
  }

  /** Returns {@code operation} with no provisional dot but those of unsealed operations. */
  NodeOperation resolveOperation(NodeOperation operation) {
    if (operation.listDependencies().isEmpty()) {
      return operation;
    }
    NodeOperation resolved = operation.mapDots(this::resolveDot);
    for (long sequence : resolved.listDependencies()) {
      if (findEntry(sequence) == null) {
        resolved = Operations.replaceDot(resolved, Dot.ofSequence(sequence), null);
      }
    }
    return resolved;
  }

  /** Adds {@code row} to {@code unit}, in memory only. */
  QueueEntry addEntry(Unit unit, QueuedOperation row) {
    List<QueueEntry> earlier = listEntries(row.operation().getNode());
    FileId node = earlier.isEmpty() ? row.operation().getNode() : earlier.getFirst().getNode();
    QueueEntry entry = new QueueEntry(unit, row, node, rowReader);
    unit.entries.add(entry);
    entriesBySequence.put(entry.getSequence(), entry);
    operations.addUsage(1);
    entriesByNode.computeIfAbsent(entry.getNode(), _ -> new ArrayList<>(1)).add(entry);
    reserveSequence(entry.getSequence());
    addReferences(entry);
    for (long sequence : row.dependencies()) {
      QueueEntry awaited = findEntry(sequence);
      if (awaited != null) {
        awaited.addWaiter(entry);
      }
    }
    return entry;
  }

  void storeRow(QueueEntry entry, QueuedOperation row) {
    table.putOperation(row);
    entry.updateRow(row);
  }

  void setUpload(QueueEntry entry, @Nullable Upload upload) {
    unsentBytes.addUsage(
        entry.getSize() * ((isUnsent(upload) ? 1 : 0) - (isUnsent(entry.upload) ? 1 : 0)));
    entry.upload = upload;
  }

  /** Shows the unsealed operations of {@code nodes} in the projection. */
  void projectNodes(Collection<FileId> nodes, Consumer<String> onChange) {
    index.updateAtomically(() -> nodes.forEach(node -> setQueuedState(node, onChange)), onChange);
  }

  /** Projects in slices, because an update holds all its nodes in memory. */
  void projectAllNodes() {
    streamEntries()
        .filter(entry -> listEntries(entry.getNode()).getFirst().equals(entry))
        .map(QueueEntry::getNode)
        .gather(Gatherers.windowFixed(PROJECTION_SLICE_NODE_COUNT))
        .forEach(nodes -> projectNodes(nodes, _ -> {}));
  }

  /**
   * Merges the segment that has one record for each of {@code entries}, and substitutes its dots.
   */
  void recordSeal(List<QueueEntry> entries, CommittedSegment committed, Consumer<String> onChange) {
    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
    bindEntries(
        entries,
        committed.segment()::getDot,
        merge::getLiveRecord,
        () -> index.mergeSegment(committed, onChange),
        onChange);
  }

  /** Like {@link #recordSeal}, for an entry whose record is merged already. */
  void recordPublication(
      QueueEntry entry, Dot dot, @Nullable LiveRecord record, Consumer<String> onChange) {
    bindEntries(List.of(entry), _ -> dot, _ -> record, () -> {}, onChange);
  }

  private void bindEntries(
      List<QueueEntry> entries,
      IntFunction<Dot> getDot,
      IntFunction<@Nullable LiveRecord> getRecord,
      Runnable mergeRecords,
      Consumer<String> onChange) {
    Map<Dot, Version> versionsByDot = new HashMap<>();
    Set<QueueEntry> referrers = new LinkedHashSet<>();
    Set<FileId> nodes = new LinkedHashSet<>();
    for (int recordIndex = 0; recordIndex < entries.size(); recordIndex++) {
      QueueEntry entry = entries.get(recordIndex);
      entry.sealedDot = getDot.apply(recordIndex);
      setUpload(entry, null);
      referrers.addAll(entry.referrers);
      nodes.add(entry.getNode());
      LiveRecord record = getRecord.apply(recordIndex);
      if (record != null && record.change() instanceof Change.Save) {
        versionsByDot.put(record.dot(), Objects.requireNonNull(record.findVersion()));
      }
    }
    for (QueueEntry referrer : referrers) {
      if (referrer.isUnsealed()) {
        NodeOperation operation = referrer.getOperation().mapDots(this::resolveDot);
        Version kept =
            operation.change() instanceof Change.Keep keep
                ? versionsByDot.get(keep.version().dot())
                : null;
        LocalFile previous = referrer.getRow().previousRow();
        storeRow(
            referrer,
            referrer
                .getRow()
                .withOperation(
                    kept == null ? operation : Operations.replaceKeptVersion(operation, kept))
                .withPreviousRow(previous == null ? null : resolveRow(previous, versionsByDot)));
        nodes.add(referrer.getNode());
      }
    }
    // A row may be stored relative to the projection, so it is read before that changes.
    Map<String, LocalFile> rowsByPath = listRows(nodes);
    index.updateAtomically(
        () -> {
          mergeRecords.run();
          nodes.forEach(node -> setQueuedState(node, onChange));
        },
        onChange);
    rowsByPath.forEach((path, row) -> index.setLocal(path, resolveRow(row, versionsByDot)));
  }

  /**
   * Queues {@code entry} again after the loss of its segment. It replaces the lost record, so a
   * copy of the segment that reappears is harmless.
   */
  void reopenEntry(QueueEntry entry, Consumer<String> onChange) {
    Dot lostDot = Objects.requireNonNull(entry.sealedDot);
    Dot dot = entry.getOperation().getProvisionalDot();
    UnaryOperator<Dot> mapping = other -> other.equals(lostDot) ? dot : other;
    Set<FileId> nodes = new LinkedHashSet<>(List.of(entry.getNode()));
    entry.sealedDot = null;
    storeRow(
        entry,
        entry
            .getRow()
            .withOperation(
                Operations.extendBase(entry.getOperation(), DotSet.of(lostDot), DotSet.EMPTY)));
    entry.referrers.forEach(referrer -> nodes.add(referrer.getNode()));
    for (Unit dependent : entry.unit.dependents) {
      dependent.entries.forEach(other -> nodes.add(other.getNode()));
    }
    for (FileId node : nodes) {
      for (QueueEntry other : listEntries(node)) {
        if (other.getSequence() > entry.getSequence()) {
          LocalFile previous = other.getRow().previousRow();
          storeRow(
              other,
              other
                  .getRow()
                  .withOperation(Operations.replaceDot(other.getOperation(), lostDot, dot))
                  .withPreviousRow(previous == null ? null : previous.mapDots(mapping)));
          addReferences(other);
        }
      }
    }
    Map<String, LocalFile> rowsByPath = listRows(nodes);
    projectNodes(nodes, onChange);
    rowsByPath.forEach((path, row) -> index.setLocal(path, row.mapDots(mapping)));
  }

  /**
   * Removes the unsealed {@code entries} as if they had never been captured, with the later
   * operations that then have no effect. Returns all removed entries.
   *
   * @param onReverted receives the path of each row that showed a withdrawn save
   */
  List<QueueEntry> withdrawEntries(
      Collection<QueueEntry> entries,
      Consumer<String> onChange,
      BiConsumer<QueueEntry, String> onReverted) {
    NavigableSet<QueueEntry> remaining =
        new TreeSet<>(Comparator.comparingLong(QueueEntry::getSequence));
    remaining.addAll(entries);
    List<QueueEntry> removed = new ArrayList<>();
    Set<FileId> nodes = new LinkedHashSet<>();
    while (!remaining.isEmpty()) {
      QueueEntry entry = remaining.removeFirst();
      removeEntry(entry);
      removed.add(entry);
      nodes.add(entry.getNode());
      for (QueueEntry referrer : entry.referrers) {
        if (referrer.isUnsealed()) {
          nodes.add(referrer.getNode());
          if (!tryBypassEntry(referrer, entry)) {
            remaining.add(referrer);
          }
        }
      }
      listRows(List.of(entry.getNode()))
          .forEach((path, row) -> {
            index.setLocal(path, RevertedRows.revertRow(row, entry));
            if (entry.isWithheld
                || row.base().containsDot(entry.getOperation().getProvisionalDot())) {
              onReverted.accept(entry, path);
            }
          });
    }
    projectNodes(nodes, onChange);
    restoreOverwrittenBases(removed);
    deleteSpooledFiles(removed);
    spool.scheduleSync();
    return removed;
  }

  void removeAcknowledged(List<QueueEntry> entries) {
    for (QueueEntry entry : entries) {
      sealedDots.addDot(entry.getSequence(), Objects.requireNonNull(entry.sealedDot));
      removeEntry(entry);
    }
    deleteSpooledFiles(entries);
  }

  /**
   * Makes a rename whose content is collected keep the version that has replaced it in the working
   * copy. Returns false if {@code entry} is no such KEEP.
   */
  boolean tryKeepSuccessor(QueueEntry entry, Consumer<String> onChange) {
    if (!(entry.getOperation().change() instanceof Change.Keep keep) || !keep.guard().isEmpty()) {
      return false;
    }
    Optional<Version> successor =
        listRows(List.of(entry.getNode())).values().stream()
            .flatMap(row -> row.view().listVersions().stream())
            .filter(version ->
                version.node().equals(entry.getNode())
                    && !version.dot().isProvisional()
                    && !version.hasContentOf(keep.version())
                    && !keep.rivals().containsDot(version.dot()))
            .findFirst();
    successor.ifPresent(version -> {
      storeRow(
          entry,
          entry.getRow().withOperation(entry.getOperation().withChange(keep.withVersion(version))));
      entry.isContentMissing = false;
      projectNodes(List.of(entry.getNode()), onChange);
    });
    return successor.isPresent();
  }

  /** Returns the path of a local file that had the content of {@code entry} when last read. */
  @Nullable String findLocalPath(QueueEntry entry) {
    Item item = Operations.findItem(entry.getOperation());
    return item == null
        ? null
        : listRows(List.of(entry.getNode())).entrySet().stream()
            .filter(row -> row.getValue().snapshot().hasContentOf(item))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
  }

  /** Makes a file whose rename over another is withdrawn an unpublished edit of that one. */
  private void restoreOverwrittenBases(List<QueueEntry> withdrawn) {
    QueueEntry save = null;
    for (QueueEntry entry : withdrawn.reversed()) {
      save = Operations.isFileSave(entry.getOperation()) ? entry : save;
      StoredNode node =
          save != null && entry.isOverwrittenBy(save) ? index.findNode(entry.getNode()) : null;
      Entry current = node == null ? null : index.getEntry(node.path());
      LocalFile row = current == null ? null : current.getMain();
      if (current != null && row != null && row.isUnpublished()) {
        PathView overwritten = current.view().selectVersions(entry.getOperation().predecessors());
        index.setLocal(current.path(), row.markUnpublished(row.view().mergeView(overwritten)));
      }
    }
  }

  private boolean tryBypassEntry(QueueEntry referrer, QueueEntry withdrawn) {
    NodeOperation operation =
        Operations.bypassOperation(
            referrer.getOperation(), withdrawn.getOperation(), withdrawn.findPreviousVersion());
    if (operation != null) {
      LocalFile previous = referrer.getRow().previousRow();
      storeRow(
          referrer,
          referrer
              .getRow()
              .withOperation(operation)
              .withPreviousRow(
                  previous == null ? null : RevertedRows.revertRow(previous, withdrawn)));
      addReferences(referrer);
    }
    return operation != null;
  }

  private void removeEntry(QueueEntry entry) {
    entry.loadRow();
    setUpload(entry, null);
    entry.isRemoved = true;
    entry.unit.entries.remove(entry);
    entriesBySequence.remove(entry.getSequence());
    operations.setUsage(entriesBySequence.size());
    table.removeOperation(entry.getSequence());
    entriesByNode.computeIfPresent(
        entry.getNode(),
        (_, entries) -> entries.remove(entry) && entries.isEmpty() ? null : entries);
    if (entriesBySequence.isEmpty()) {
      entriesBySequence = new LinkedHashMap<>(); // A hash table never shrinks.
      entriesByNode = new HashMap<>();
    }
  }

  private void deleteSpooledFiles(List<QueueEntry> entries) {
    spool.deleteFiles(
        entries.stream().map(entry -> entry.getRow().spooled()).filter(Objects::nonNull).toList());
  }

  private void addReferences(QueueEntry entry) {
    for (long sequence : entry.getOperation().listDependencies()) {
      QueueEntry named = findEntry(sequence);
      if (named != null) {
        named.addReferrer(entry);
      }
    }
  }

  private void setQueuedState(FileId node, Consumer<String> onChange) {
    List<LiveRecord> records = new ArrayList<>(1);
    DotSet replacedDots = DotSet.EMPTY;
    for (QueueEntry entry : listEntries(node)) {
      if (entry.sealedDot == null) {
        NodeOperation operation = entry.getOperation();
        replacedDots = replacedDots.computeUnion(operation.base());
        records.removeIf(record -> operation.base().containsDot(record.dot()));
        if (operation.change().canBeLive()) {
          records.add(operation.toLiveRecord(context.deviceName()));
        }
      }
    }
    index.setQueuedState(node, records, replacedDots, onChange);
  }

  private Map<String, LocalFile> listRows(Collection<FileId> nodes) {
    Map<String, LocalFile> rowsByPath = new LinkedHashMap<>();
    for (FileId node : nodes) {
      for (String path : index.listLocalPaths(node)) {
        rowsByPath.put(path, Objects.requireNonNull(index.getEntry(path).local()));
      }
    }
    return rowsByPath;
  }

  private LocalFile resolveRow(LocalFile row, Map<Dot, Version> versionsByDot) {
    LocalFile resolved = row.mapDots(this::resolveDot);
    for (Version shown : resolved.view().listVersions()) {
      Version sealed = versionsByDot.get(shown.dot());
      resolved = sealed == null ? resolved : resolved.withSealedVersion(sealed);
    }
    return resolved;
  }

  private static boolean isUnsent(@Nullable Upload upload) {
    return upload != null && upload.getHolders().equals(ServerSet.EMPTY);
  }
}
