package no.flette.device.engine;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.PathKeys;
import no.flette.core.RecordSealer;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.index.MoveJournal;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.device.reconcile.LocalState;
import no.flette.device.recovery.ForgottenMoves;
import no.flette.device.work.Generations;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Makes the index follow a rename on disk, without reading the disk. Each local row gets its new
 * path, and each file an unpublished location, also if it is outside the selection.
 */
final class RowMover {
  private static final int SLICE_ENTRY_COUNT = 128;

  /**
   * A rename that has happened on disk.
   *
   * @param diskName the new name on disk, if it is not in NFC
   * @param earlierDots includes the conflict copies and unselected versions that the source had
   *     when the rename was found. The move protects no later one from a delete.
   * @param spoolSequence the spool's next sequence number at that time
   */
  record Request(
      MoveJournal.Move move,
      @Nullable String diskName,
      boolean isDirectory,
      @Nullable SuccessorRows successor,
      DotSet earlierDots,
      long spoolSequence,
      long generation) {
    /**
     * Returns the new path of a row. One in the successor was written after the rename, and stays.
     */
    String mapPath(String path) {
      String source = move.sourcePath();
      return PathKeys.isWithin(path, source) && (successor == null || !successor.containsPath(path))
          ? PathKeys.replacePrefix(path, source, move.targetPath())
          : path;
    }
  }

  private final EngineState state;
  private final FolderIndex index;
  private final MovePublisher publisher;
  private boolean isBusy;

  RowMover(EngineState state, MovePublisher publisher) {
    this.state = state;
    this.index = state.context().index();
    this.publisher = publisher;
  }

  ForgottenMoves getForgottenMoves() {
    return publisher.getForgottenMoves();
  }

  boolean isBusy() {
    return isBusy;
  }

  /** Moves the rows at and below the source. After a crash it may be repeated for the remainder. */
  void moveRows(Request request, Runnable onDone) {
    MoveJournal.Move move = request.move();
    if (index.getEntry(move.targetPath()).local() == null) {
      moveRoot(request, move.sourcePath(), move.targetPath());
    }
    if (request.isDirectory()) {
      isBusy = true;
      index.getMoves().rowMoves().addMove(move);
      moveDescendants(request, "", onDone);
    } else {
      // A rename changes the only metadata that would reveal some edits.
      index.markRacy(move.targetPath());
      onDone.run();
    }
  }

  private void moveRoot(Request request, String sourcePath, String targetPath) {
    Entry root = index.getEntry(sourcePath);
    state.rebuild().matcher().addMove(sourcePath, targetPath);
    // A save at the path of a directory belongs to the file that has taken its name.
    state
        .spool()
        .movePaths(
            path -> request.isDirectory() && path.equals(sourcePath) ? path : request.mapPath(path),
            findFirstLaterSequence(request));
    // No scan reports a spooled save whose file has been removed.
    state.spool().listPaths().stream()
        .filter(path -> PathKeys.isWithin(path, targetPath))
        .forEach(path -> state.table().requestRead(path, Lane.INTERACTIVE, Generations.OLDEST));
    state.retainedFiles().movePaths(sourcePath, request::mapPath);
    state.outbox().addMovedPaths(request::mapPath);
    state.context().filterLoader().followRename(sourcePath, request::mapPath);
    // The copies beside a file follow it. Those of a directory are unrelated files, which stay.
    DotSet shownDots = Objects.requireNonNull(root.local()).base();
    for (String path : request.isDirectory() ? List.<String>of() : root.copyPaths()) {
      LocalFile copy = Objects.requireNonNull(index.getEntry(path).local());
      if (copy.isConflictCopy() && !copy.isRemoved()) {
        shownDots = shownDots.computeUnion(copy.base().intersect(request.earlierDots()));
      }
    }
    moveEntry(
        root,
        new FileMove(sourcePath, targetPath, 0, shownDots),
        request.isDirectory() ? shownDots : getShownDots(sourcePath, targetPath),
        request);
    LocalFile moved =
        Objects.requireNonNull(index.getEntry(targetPath).local())
            .withDiskName(request.diskName())
            .markPresent();
    // A directory that its descendants only imply has no version that could move.
    index.setLocal(
        targetPath, moved.base().isEmpty() ? moved.markUnpublished(DotSet.EMPTY) : moved);
    if (request.successor() != null) {
      Snapshot snapshot = Snapshot.ofDirectory(request.successor().getPermissions());
      index.setLocal(
          sourcePath,
          LocalFile.ofUnpublished(snapshot, Objects.requireNonNull(root.local()).diskName()));
    }
  }

  /** Returns the sequence number from which spooled saves were made after the rename. */
  private long findFirstLaterSequence(Request request) {
    SuccessorRows successor = request.successor();
    return successor == null
        ? request.spoolSequence()
        : state.spool().listPaths().stream()
            .flatMap(path -> state.spool().listPredecessors(path).stream())
            .filter(successor::containsSave)
            .mapToLong(SpooledFile::sequence)
            .reduce(request.spoolSequence(), Math::min);
  }

  /**
   * If an entry has stayed at {@code path}, publishes those of its ancestors that the successor
   * has, without delay. Other devices would otherwise move their files as left behind by the
   * rename.
   */
  private void keepAncestors(String path, SuccessorRows successor, long generation) {
    Entry entry = index.getEntry(path);
    if (entry.local() == null && !entry.hasLiveFile()) {
      return;
    }
    for (String parent = PathKeys.getParent(path);
        index.getEntry(parent).local() == null && !parent.isEmpty();
        parent = PathKeys.getParent(parent)) {
      state
          .table()
          .setRow(
              state.table().requestRead(parent, Lane.INTERACTIVE, generation),
              LocalFile.ofUnpublished(Snapshot.ofDirectory(successor.getPermissions()), null));
    }
    state.restoreDetector().addUsedDirectories(path);
  }

  private void moveDescendants(Request request, String afterPath, Runnable onDone) {
    MoveJournal.Move move = request.move();
    List<Entry> entries = index.listDescendants(move.sourcePath(), afterPath, SLICE_ENTRY_COUNT);
    index.cacheEntries(entries);
    SuccessorRows successor = request.successor();
    int rootLevel =
        PathKeys.countLevels(move.sourcePath())
            + (index.listFiles(move.targetPath()).isEmpty() ? 1 : 0);
    for (Entry entry : entries) {
      if (successor != null) {
        successor.examineEntry(entry);
      }
      String targetPath = request.mapPath(entry.path());
      if (PathKeys.findProblem(targetPath).isPresent()) {
        // The file stays at its old path on the grid, and is downloaded there again.
        index.setLocal(entry.path(), null);
        publisher.requestInstall(entry.path(), request.generation());
      } else if (!targetPath.equals(entry.path())) {
        int depth = PathKeys.countLevels(entry.path()) - rootLevel;
        DotSet shownDots =
            getShownDots(entry.path(), targetPath)
                .computeUnion(getUnselectedDots(entry).intersect(request.earlierDots()));
        moveEntry(
            index.getEntry(entry.path()),
            new FileMove(entry.path(), targetPath, depth, shownDots),
            shownDots,
            request);
      }
      if (successor != null) {
        keepAncestors(entry.path(), successor, request.generation());
      }
    }
    if (entries.size() == SLICE_ENTRY_COUNT) {
      state
          .context()
          .getScheduler()
          .executeDeferred(() -> moveDescendants(request, entries.getLast().path(), onDone));
    } else {
      index.getMoves().rowMoves().removeMove(move);
      isBusy = false;
      onDone.run();
    }
  }

  /** Moves the row of {@code entry}, and the files of the versions {@code movedDots}. */
  private void moveEntry(Entry entry, FileMove move, DotSet movedDots, Request request) {
    long generation = request.generation();
    String targetPath = move.targetPath();
    LocalFile file = entry.local();

    // A file that the rebuild has yet to match is matched at its new path.
    boolean isSynced =
        state.context().filter().classifyEntry(entry) == PathFilter.Verdict.SYNCED
            && !(state.getLocalState(entry) instanceof LocalState.Unscanned
                || state.getLocalState(entry) instanceof LocalState.Unmatched);

    Version shown = file == null || file.copy() != null ? null : file.version();
    Set<FileId> ids = new RecordSealer(index).listBaseIds(entry.path(), movedDots, shown);
    for (FileState other : index.listFiles(entry.path())) {
      // A synced file that the user has not seen is concurrent with the rename: see FollowUps.
      // A deleted one that the user's earlier rename protects must be published again at the
      // target.
      boolean isMoved =
          other.isOrphan()
              ? other.findUnpublishedLocation() != null
              : !isSynced || (other.isDirectory() && entry.isLocalDirectory());
      if (isMoved && state.getQueuedDeletes().findRemovedFile(entry.path(), other) == null) {
        ids.add(other.id());
      }
    }
    if (entry.isLocalDirectory()) {
      // A recorded inode may be the successor's, which would then look like a rename back.
      if (request.successor() == null) {
        index.getMoves().inodes().movePath(entry.path(), targetPath);
      }
      state.scans().scanMissingTree(entry.path(), generation);
    }
    if (file != null) {
      index.setLocal(entry.path(), null);
      // A file that was absent only from its old path is no settled delete at the new one.
      index.setLocal(
          targetPath,
          (file.deletedLevels() == 1 ? file.withDeletedLevels(0) : file)
              .changePath(entry.path(), targetPath));
      state.loadedDocuments().followRename(move, file);
    }
    ids.forEach(id -> publisher.addMove(id, move, generation));
    if (ids.isEmpty()) {
      // An implied directory or a copy may have existed only for files that have not moved.
      LocalFile moved = index.getEntry(targetPath).local();
      publisher.requestInstall(
          moved == null || moved.copy() == null ? targetPath : moved.copy().ownerPath(),
          generation);
    }
  }

  /**
   * The user has moved these versions too, so they survive a concurrent delete of the directory.
   */
  private DotSet getUnselectedDots(Entry entry) {
    return entry.local() == null
            && state.context().filter().classifyEntry(entry) == PathFilter.Verdict.UNSELECTED
        ? DotSet.ofDots(
            state.getQueuedDeletes().hideVersions(entry).getLive().stream()
                .map(Version::dot)
                .toList())
        : DotSet.EMPTY;
  }

  /** Includes the copies, whose rows may already belong to {@code targetPath}. */
  private DotSet getShownDots(String sourcePath, String targetPath) {
    MergedMoves moves = new MergedMoves(index);
    return moves.getShownDots(sourcePath).computeUnion(moves.getShownDots(targetPath));
  }
}
