package no.flette.device.install;

import java.util.Objects;
import no.flette.core.DotSet;
import no.flette.core.Link;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.reconcile.InstallFacts.Move;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.Operation;
import no.flette.device.reconcile.Outcome;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.Suspensions;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Move} fact of one task. */
public record MoveView(
    FolderContext context,
    PathTable table,
    LocalRows localRows,
    Suspensions suspensions,
    ContentLinks contentLinks,
    FolderIndex index) {
  /** Returns the part in a move of {@code operation}, which is from the path's own plan. */
  Move getMove(PathTask task, Entry entry, Operation operation) {
    Move move = getOwnMove(task, entry, operation);
    return move instanceof Move.None ? contentLinks.findRetention(task, operation) : move;
  }

  private Move getOwnMove(PathTask task, Entry entry, Operation operation) {
    LocalFile main = entry.getMain();
    if (main == null) {
      return operation.previous() == null
              && operation.target() != null
              && !operation.target().isDirectory()
          ? getIncoming(task, entry)
          : new Move.None();
    }
    // Once this path shows the file, the removal at its source would count as that of a duplicate.
    if (operation.target() != null
        && getIncoming(task, entry) instanceof Move.RemovedAtSource removed) {
      return removed;
    }
    String targetPath = index.findTarget(task.path);
    Move move =
        getOutgoing(
            task, entry, main, targetPath != null ? targetPath : task.install.contentTargetPath);
    // Until its save is sealed, the file may have the only durable copy of its bytes (I8).
    boolean isOnlyCopy =
        targetPath != null
            && main.version() != null
            && main.version().dot().isProvisional()
            && !isShownAt(index.getEntry(targetPath), main);
    return move instanceof Move.None && isOnlyCopy ? new Move.AwaitingSeal() : move;
  }

  Move getCopyMove(PathTask task, Entry entry, Operation operation) {
    String removedPath = findRemovedSource(operation);
    Move move =
        removedPath != null ? new Move.RemovedAtSource(removedPath) : getOwnerMove(task, entry);
    return move instanceof Move.None ? contentLinks.findRetention(task, operation) : move;
  }

  /**
   * Returns the old path of a new copy's file, if the copy would make its removal there no delete.
   */
  private @Nullable String findRemovedSource(Operation operation) {
    LocalFile.Copy copy = operation.target() == null ? null : operation.target().copy();
    String sourcePath = copy == null ? null : index.findSource(index.getEntry(copy.ownerPath()));
    return sourcePath != null && hasRemovedFile(sourcePath) ? sourcePath : null;
  }

  /** The row of a removed directory also has the overwritten saves of a file that replaced it. */
  private boolean hasRemovedFile(String path) {
    return localRows.getLocalState(index.getEntry(path))
            instanceof LocalState.Removed(LocalFile row)
        && !(row.isDirectory() && row.view().listFiles().isEmpty());
  }

  private Move getOwnerMove(PathTask task, Entry entry) {
    LocalFile copy = entry.local();
    if (copy == null || copy.copy() == null || copy.version() == null) {
      return new Move.None();
    }
    String ownerPath = copy.copy().ownerPath();
    StoredNode node = index.findNode(copy.version().node());
    return node == null || node.isHidden() || node.path().equals(ownerPath)
        ? new Move.None()
        : getOutgoing(task, entry, copy, node.path());
  }

  /**
   * A moved file stays until its new path shows it, unless it obstructs another version (P3). A
   * moved directory stays until a new one has taken its access rights.
   */
  private Move getOutgoing(
      PathTask task, Entry entry, LocalFile file, @Nullable String targetPath) {
    if (targetPath == null
        || targetPath.equals(task.path)
        || (file.isDirectory() && index.getEntry(targetPath).local() != null)) {
      return new Move.None();
    }
    PathTask target = table.findTask(targetPath);
    PathTask awaited = task.install.lastAwaitedTask;
    boolean hasTargetEnded =
        awaited != null && awaited.path.equals(targetPath) && !awaited.equals(target);
    // On a case-insensitive file system, the old name may be the cause of the failure.
    boolean hasTargetFailed =
        target != null
            && target.install.failure != null
            && !target.install.hasFailed(Outcome.Kind.UNAVAILABLE)
            && !target.install.hasFailed(Outcome.Kind.RELEASED);
    return !hasTargetEnded
            && !hasTargetFailed
            && !isShownAt(index.getEntry(targetPath), file)
            && (!isObstructing(task, entry) || canTakeFile(targetPath, target))
        ? new Move.Outgoing(targetPath)
        : new Move.None();
  }

  /** Returns whether {@code target} shows the version of {@code file}, or all of its successors. */
  private boolean isShownAt(Entry target, LocalFile file) {
    DotSet shownDots = index.getShownDots(target.path());
    return shownDots.containsAll(file.base())
        || target.getLive().stream().allMatch(version -> shownDots.containsDot(version.dot()));
  }

  private boolean isObstructing(PathTask task, Entry entry) {
    return entry.isLive()
        || PathKeys.findAncestor(
                task.path, path -> !path.isEmpty() && index.getEntry(path).hasLiveFile())
            != null;
  }

  private Move getIncoming(PathTask task, Entry entry) {
    String sourcePath = index.findSource(entry);
    if (sourcePath == null
        || context.filter().classifyEntry(index.getEntry(sourcePath))
            == PathFilter.Verdict.IGNORED) {
      return new Move.None();
    }
    PathTask source = table.findTask(sourcePath);
    LocalState local = localRows.getLocalState(index.getEntry(sourcePath));
    if (hasRemovedFile(sourcePath)) {
      return new Move.RemovedAtSource(sourcePath);
    } else if (index.isLocalDirectory(sourcePath) || isDeletedWithRename(entry, sourcePath)) {
      return new Move.None();
    }
    boolean isIdle =
        (local instanceof LocalState.Clean || local instanceof LocalState.Committed)
            && !suspensions.containsPath(sourcePath)
            && (source == null
                || (source.status == PathTask.Status.IDLE
                    && source.change == null
                    && source.install.command == null));
    return task.install.fetched != null || (isIdle && task.install.hasMoveFailed)
        ? new Move.None()
        : new Move.Incoming(sourcePath, !isIdle);
  }

  /**
   * Returns whether a delete has removed both the version at {@code sourcePath} and the rename that
   * led there. A concurrent edit then has an earlier link, which nobody has given that version.
   */
  private boolean isDeletedWithRename(Entry entry, String sourcePath) {
    return index.getShownDots(sourcePath).intersect(entry.view().getVersionDots()).isEmpty()
        && Objects.requireNonNull(index.getEntry(sourcePath).local()).view().nodes().stream()
            .anyMatch(applied -> {
              NodeView shown = entry.view().findNode(applied.getId());
              return shown != null && Link.MOVE_ORDER.compare(shown.link(), applied.link()) < 0;
            });
  }

  /** A target that waits for the removal of any file could be waiting for this one. */
  private boolean canTakeFile(String targetPath, @Nullable PathTask target) {
    String nearest =
        PathKeys.findAncestor(
            targetPath, path -> path.isEmpty() || index.getEntry(path).local() != null);
    if (nearest == null || nearest.equals(targetPath) || !index.isLocalDirectory(nearest)) {
      return false;
    }
    return target == null
        || (target.change == null
            && !target.isStalled()
            && target.install.failure == null
            && target.install.staged == null);
  }
}
