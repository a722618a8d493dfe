package no.flette.device.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import no.flette.core.Change;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.NodeOperation;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.QueuedOperation;
import no.flette.grid.content.Upload;
import org.jspecify.annotations.Nullable;

/**
 * One operation, from its capture to its acknowledgement. A million can exist, so the fields are
 * few, and the row of a unit in the {@link UnitBacklog} is only in the index.
 */
final class QueueEntry {
  final Unit unit;

  /** The later operations that name this one's provisional dot. */
  List<QueueEntry> referrers = List.of();

  /** The later operations that wait for this one without naming it. */
  List<QueueEntry> waiters = List.of();

  private final LongFunction<QueuedOperation> rowReader;
  private final long sequence;
  private final FileId node;
  private final Class<? extends Change> changeType;
  private @Nullable QueuedOperation cachedRow;

  /** Set while the operation's commit is in the outbox. */
  @Nullable Dot sealedDot;

  /** Set while a segment can refer to the content. */
  @Nullable Upload upload;

  /** An upload that began before the capture. */
  @Nullable CompletableFuture<UploadBatch.Stored> runningUpload;

  /** Set if the servers lack the stored content, which is then sent again. */
  boolean isContentMissing;

  /** When an upload first missed its file at the path of its row. */
  @Nullable Long absentSinceNanos;

  /** Whether its file must stay in the working copy after its withdrawal. */
  boolean isWithheld;

  /** The directories under which {@link GuardedKeeps} has this entry. */
  List<FileId> guardNodes = List.of();

  /** Set once the operation is acknowledged or withdrawn. */
  boolean isRemoved;

  /** {@code node} equals the node of {@code row}; the entries of one node share the object. */
  QueueEntry(Unit unit, QueuedOperation row, FileId node, LongFunction<QueuedOperation> rowReader) {
    this.unit = unit;
    this.rowReader = rowReader;
    this.sequence = row.operation().sequence();
    this.node = node;
    this.changeType = row.operation().change().getClass();
    this.cachedRow = row;
  }

  QueuedOperation getRow() {
    return cachedRow != null ? cachedRow : rowReader.apply(sequence);
  }

  /** Only {@link EntryStore} calls it, after it has stored {@code row}. */
  void updateRow(QueuedOperation row) {
    cachedRow = cachedRow == null ? null : row;
  }

  /** Keeps the row in memory. */
  void loadRow() {
    cachedRow = getRow();
  }

  void evictRow() {
    cachedRow = null;
  }

  void addReferrer(QueueEntry later) {
    referrers = appendElement(referrers, later);
  }

  void addWaiter(QueueEntry later) {
    waiters = appendElement(waiters, later);
  }

  /** Appends to a list that shares one object with all others while it is empty. */
  static <T> List<T> appendElement(List<T> list, T element) {
    List<T> result = list.isEmpty() ? new ArrayList<>(1) : list;
    result.add(element);
    return result;
  }

  NodeOperation getOperation() {
    return getRow().operation();
  }

  long getSequence() {
    return sequence;
  }

  FileId getNode() {
    return node;
  }

  /** Returns the written path. */
  String getPath() {
    return getOperation().chain().getPath();
  }

  /** Reads no row. */
  boolean hasChangeType(Class<? extends Change> type) {
    return changeType.equals(type);
  }

  @Nullable Content findContent() {
    return Operations.findContent(getOperation());
  }

  long getSize() {
    Content content = findContent();
    return content == null ? 0 : content.size();
  }

  /** Returns the servers that probably store the content; empty if it was never stored. */
  ServerSet getHolders() {
    QueuedOperation row = getRow();
    return row.operation().change() instanceof Change.Keep keep
        ? keep.version().holders()
        : row.holders();
  }

  /** Returns the version of this node that a SAVE has replaced in the working copy. */
  @Nullable Version findPreviousVersion() {
    LocalFile previousRow = getRow().previousRow();
    Version version = previousRow == null ? null : previousRow.version();
    return version != null
            && version.node().equals(getNode())
            && getOperation().base().containsDot(version.dot())
        ? version
        : null;
  }

  boolean isUnsealed() {
    return sealedDot == null && !isRemoved;
  }

  /** Returns whether a later operation replaces this unsealed one. */
  boolean isReplaced() {
    Dot dot = getOperation().getProvisionalDot();
    return referrers.stream().anyMatch(later -> later.getOperation().base().containsDot(dot));
  }

  /** Returns the deletes of other nodes that belong to the action of this SAVE or KEEP. */
  Stream<QueueEntry> streamActionDeletes() {
    if (Operations.findItem(getOperation()) == null || Operations.isGuardedKeep(getOperation())) {
      return Stream.empty();
    }
    Stream<QueueEntry> later =
        unit.dependents.stream()
            .flatMap(dependent -> dependent.entries.stream())
            .filter(entry -> entry.getRow().dependencies().contains(getSequence()));
    return Stream.concat(unit.entries.stream(), later)
        .filter(entry ->
            entry.getOperation().change() instanceof Change.Remove remove
                && !remove.isResolution()
                && !entry.getNode().equals(getNode()));
  }

  /** Returns whether this is the REMOVE of a file whose name the file of {@code save} has taken. */
  boolean isOverwrittenBy(QueueEntry save) {
    return getOperation().change() instanceof Change.Remove
        && unit.equals(save.unit)
        && getPath().equals(save.getPath())
        && Operations.isFileSave(save.getOperation());
  }
}
