package no.flette.device.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Change;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.NodeOperation;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.index.rows.QueuedOperation;
import no.flette.grid.content.Upload;
import org.jspecify.annotations.Nullable;

/** One operation, from its capture to its acknowledgement. */
final class QueueEntry {
  final Unit unit;

  /** The written path. */
  final String path;

  /** The later operations that name this one's provisional dot. */
  final List<QueueEntry> referrers = new ArrayList<>(0);

  /** Only {@link EntryStore} replaces it. */
  QueuedOperation row;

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

  QueueEntry(Unit unit, QueuedOperation row) {
    this.unit = unit;
    this.row = row;
    this.path = row.operation().chain().getPath();
  }

  NodeOperation getOperation() {
    return row.operation();
  }

  long getSequence() {
    return row.operation().sequence();
  }

  FileId getNode() {
    return row.operation().getNode();
  }

  @Nullable Content findContent() {
    return Operations.findContent(row.operation());
  }

  long getSize() {
    Content content = findContent();
    return content == null ? 0 : content.size();
  }

  /** Returns the servers that probably store the content; empty if it was never stored. */
  ServerSet getHolders() {
    return row.operation().change() instanceof Change.Keep keep
        ? keep.version().holders()
        : row.holders();
  }

  /** Returns the version of this node that a SAVE has replaced in the working copy. */
  @Nullable Version findPreviousVersion() {
    Version version = row.previousRow() == null ? null : row.previousRow().version();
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

  /** Returns whether this is the REMOVE of a file whose name the file of {@code save} has taken. */
  boolean isOverwrittenBy(QueueEntry save) {
    return getOperation().change() instanceof Change.Remove
        && unit.equals(save.unit)
        && path.equals(save.path)
        && Operations.isFileSave(save.getOperation());
  }
}
