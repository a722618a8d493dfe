package no.flette.device.capture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import no.flette.core.DirectoryMove;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Version;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.documents.RetainedFiles;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.RowCapture;
import no.flette.device.index.RowTree;
import no.flette.device.index.local.MoveJournal;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.queue.OperationQueue;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.task.IndexSweep;
import no.flette.device.task.LocalRows;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/** Captures a rename without reading any content, and gives each local row its new path. */
public final class RowMover {
  private static final int SLICE_ENTRY_COUNT = 128;

  /**
   * A rename that has happened on disk.
   *
   * @param diskName the new name on disk, if it is not in NFC
   * @param isNameReused whether another entry has the old name now
   * @param timeMillis the latest time at which the user can have made it
   * @param knowledge that of the index when the rename was found. The rename protects no later
   *     unselected version from a delete.
   */
  record Request(
      MoveJournal.Move move,
      @Nullable String diskName,
      boolean isDirectory,
      @Nullable SuccessorRows successor,
      boolean isNameReused,
      long timeMillis,
      DotSet knowledge,
      long generation) {
    /**
     * Returns the new path of a row. One in the successor was written after the rename, and stays.
     */
    String mapPath(String path) {
      return PathKeys.isWithin(path, move.sourcePath())
              && (successor == null || !successor.containsPath(path))
          ? getTargetPath(path)
          : path;
    }

    private String getTargetPath(String path) {
      return PathKeys.replacePrefix(path, move.sourcePath(), move.targetPath());
    }
  }

  private final FolderContext context;
  private final ScanQueue scans;
  private final LocalRows localRows;
  private final OperationQueue queue;
  private final CaptureSteps captures;
  private final RestoreDetector restoreDetector;
  private final RetainedFiles retainedFiles;
  private final LoadedDocuments loadedDocuments;
  private final Rebuild rebuild;
  private final FolderIndex index;
  private final IndexSweep sweep;

  /** The moved rows of the running rename whose nodes have their parent outside the directory. */
  private final List<String> foreignPaths = new ArrayList<>();

  /** They are scanned at the end, when their children have no rows to compare. */
  private final List<String> vacatedDirectories = new ArrayList<>();

  private boolean isBusy;

  public RowMover(
      FolderContext context,
      ScanQueue scans,
      LocalRows localRows,
      OperationQueue queue,
      CaptureSteps captures,
      RestoreDetector restoreDetector,
      RetainedFiles retainedFiles,
      LoadedDocuments loadedDocuments,
      Rebuild rebuild,
      IndexSweep sweep) {
    this.context = context;
    this.scans = scans;
    this.localRows = localRows;
    this.queue = queue;
    this.captures = captures;
    this.restoreDetector = restoreDetector;
    this.retainedFiles = retainedFiles;
    this.loadedDocuments = loadedDocuments;
    this.rebuild = rebuild;
    this.index = context.index();
    this.sweep = sweep;
  }

  /** Returns whether {@link #moveRows} must wait for another move, or for room in the queue. */
  boolean isBusy(boolean isDirectory) {
    return isBusy || (isDirectory && queue.isFull());
  }

  LoadedDocuments getLoadedDocuments() {
    return loadedDocuments;
  }

  /** Moves the rows at and below the source. After a crash it may be repeated for the remainder. */
  void moveRows(Request request, Runnable onDone) {
    String sourcePath = request.move().sourcePath();
    String targetPath = request.move().targetPath();
    RowCapture recreations = beginAction(request, _ -> false);
    captures.addRecreations(recreations, targetPath);
    commitAction(recreations, Lane.INTERACTIVE, request);
    if (!request.isDirectory()) {
      followRename(request);
      followMovedCopies(request);
      LocalFile row = getRow(sourcePath);
      RowCapture action = beginAction(request, sourcePath::equals);
      action.addFileMove(sourcePath, targetPath, request.diskName());
      commitAction(action, Lane.INTERACTIVE, request);
      loadedDocuments.followRename(sourcePath, targetPath, /* isOwnRename= */ true, row);
      // A rename changes the only metadata that would reveal some edits.
      index.markRacy(targetPath);
      onDone.run();
      return;
    }
    boolean isResumed = index.getEntry(targetPath).local() != null;
    if (!isResumed) {
      matchDirectory(sourcePath);
    }
    RowCapture action = beginAction(request, _ -> true);
    if (isResumed) {
      action.getTree().overrideView(sourcePath, getRow(targetPath).view());
      action.getTree().overrideView(targetPath, PathView.EMPTY);
    }
    DirectoryMove move = action.getCapture().prepareDirectoryMove(sourcePath, targetPath);
    commitAction(action, Lane.INTERACTIVE, request);
    if (!isResumed) {
      followRename(request);
      moveRoot(request);
    }
    isBusy = true;
    index.getMoves().rowMoves().addMove(request.move());
    moveDescendants(request, move, "", onDone);
  }

  private void followRename(Request request) {
    String sourcePath = request.move().sourcePath();
    rebuild.matcher().addMove(sourcePath, request.move().targetPath());
    for (String path : queue.getDelayedSaves().moveSaves(save -> mapSave(save, request))) {
      captures.table().requestRead(path, Lane.INTERACTIVE, request.generation());
    }
    retainedFiles.movePaths(sourcePath, request::mapPath);
    context.filterLoader().followRename(sourcePath, request::mapPath);
  }

  /**
   * Blocking. Returns the path of the delayed copy {@code save} after the rename. If the old name
   * is used again, it moves only with evidence. A copy that stays is a new file, and replaces
   * nothing.
   */
  private String mapSave(SpooledFile save, Request request) {
    String path = save.path();
    String targetPath = request.mapPath(path);
    if (request.isDirectory() && path.equals(request.move().sourcePath())) {
      return path; // A file at the old name of a directory was saved after the rename.
    } else if (!request.isNameReused() || targetPath.equals(path)) {
      return targetPath;
    }
    try {
      FileStat old = context.getFileSystem().statPath(index.getDiskPath(path));
      FileStat moved = context.getFileSystem().statPath(index.getDiskPath(targetPath));
      LocalFile row = index.getEntry(path).local();
      if (moved != null
          && (save.snapshot().hasInodeOf(moved) || save.snapshot().isSameFile(moved))) {
        return targetPath;
      } else if ((old != null && save.snapshot().isSameFile(old))
          || (row != null && moved != null && row.snapshot().matchesStat(moved))) {
        return path;
      }
    } catch (IOException _) {
      return path;
    }
    return request.successor() != null
            && save.getSaveMillis() < request.successor().getArrivalMillis()
        ? targetPath
        : path;
  }

  /**
   * Blocking. Moves the rows of the copies that have entered the file's new directory with it, so
   * that they stay in its conflict.
   */
  private void followMovedCopies(Request request) {
    String directory = PathKeys.getParent(request.move().targetPath());
    for (String path : index.getEntry(request.move().sourcePath()).copyPaths()) {
      String targetPath = PathKeys.joinPath(directory, PathKeys.getName(path));
      if (index.getEntry(targetPath).local() == null && hasMoved(path, targetPath)) {
        LocalFile row = getRow(path).markPresent();
        captures.storeRow(path, null, Lane.INTERACTIVE, request.generation());
        captures.storeRow(targetPath, row, Lane.INTERACTIVE, request.generation());
        scans.scanPath(targetPath, Lane.INTERACTIVE, request.generation());
      }
    }
  }

  private boolean hasMoved(String path, String targetPath) {
    FileSystem fileSystem = context.getFileSystem();
    try {
      return fileSystem.statPath(index.getDiskPath(path)) == null
          && fileSystem.statPath(index.getDiskPath(targetPath, getRow(path).diskName())) != null;
    } catch (IOException _) {
      return false; // The task of the path reports the error.
    }
  }

  /** Gives a directory that the rebuild has yet to match the nodes at its path. */
  private void matchDirectory(String path) {
    PathView directories = index.getEntry(path).view().selectDirectories();
    if (localRows.isUnmatched(path) && !directories.isEmpty()) {
      index.setLocal(path, getRow(path).withView(directories, null).markPublished());
    }
  }

  private void moveRoot(Request request) {
    Entry root = index.getEntry(request.move().sourcePath());
    LocalFile row = getRow(root.path());
    moveRow(root.path(), request);
    LocalFile moved = row.withDiskName(request.diskName()).markPresent();
    index.setLocal(
        request.move().targetPath(),
        moved.view().isEmpty() ? moved.markUnpublished(PathView.EMPTY) : moved);
    if (request.successor() != null) {
      Snapshot snapshot = Snapshot.ofDirectory(request.successor().getPermissions());
      index.setLocal(root.path(), LocalFile.ofUnpublished(snapshot, row.diskName()));
    }
  }

  private void moveDescendants(
      Request request, DirectoryMove begun, String afterPath, Runnable onDone) {
    DirectoryMove move = begun.mapDots(queue::resolveDot);
    List<Entry> entries = index.listDescendants(move.sourcePath(), afterPath, SLICE_ENTRY_COUNT);
    index.cacheEntries(entries);
    RowCapture action = beginAction(request, path -> !isDeleted(path, move.targetPath()));
    action.getTree().setMovingRoot(move.targetPath());
    List<String> movedPaths = new ArrayList<>();
    for (Entry entry : entries) {
      if (tryMoveEntry(index.getEntry(entry.path()), request, action.getTree())) {
        movedPaths.add(request.mapPath(entry.path()));
        if (entry.isSettled() && !entry.isLocalDirectory()) {
          action.addSettledPath(movedPaths.getLast());
        }
      }
    }
    if (afterPath.isEmpty()) {
      // In an action of its own, this KEEP would be committed before any file.
      action.getCapture().keepDirectory(move, move.targetPath());
    }
    movedPaths.forEach(path -> action.getCapture().keepDescendant(move, move.targetPath(), path));
    movedPaths.stream()
        .filter(path -> hasForeignParent(path, action.getTree()))
        .forEach(foreignPaths::add);
    if (entries.size() == SLICE_ENTRY_COUNT) {
      commitAction(action, Lane.BULK, request);
      context
          .getScheduler()
          .executeDeferred(() ->
              index.batchWrites(
                  () -> moveDescendants(request, move, entries.getLast().path(), onDone)));
      return;
    }
    action.getCapture().finishDirectoryMove(move, move.targetPath());
    commitAction(action, Lane.INTERACTIVE, request);
    if (request.successor() != null) {
      // They were captured before the rename was found, so they name the renamed directory.
      request.successor().listRootPaths().stream()
          .filter(path ->
              !isInstalledInSuccessor(path, request.getTargetPath(path), request.successor()))
          .forEach(path -> captureOwnMove(request.getTargetPath(path), path, request));
    }
    for (String path : foreignPaths) {
      captureOwnMove(
          PathKeys.replacePrefix(
              path, /* source= */ move.targetPath(), /* target= */ move.sourcePath()),
          path,
          request);
    }
    foreignPaths.clear();
    vacatedDirectories.forEach(path -> scans.scanMissingTree(path, request.generation()));
    vacatedDirectories.clear();
    index.getMoves().rowMoves().removeMove(request.move());
    isBusy = false;
    onDone.run();
  }

  /**
   * Blocking. A scan of the old path also marks a file as removed that has moved with {@code root}.
   */
  private boolean isDeleted(String path, String root) {
    FileSystem fileSystem = context.getFileSystem();
    try {
      return fileSystem.statPath(index.getDiskPath(path)) == null
          && fileSystem.statPath(index.getDiskPath(root)) != null;
    } catch (IOException _) {
      return false; // The task of the path reports the error.
    }
  }

  /**
   * Blocking. Returns whether a colleague has created the file at {@code path} in the renamed
   * directory, and only its install has put it in the {@code successor}.
   */
  private boolean isInstalledInSuccessor(String path, String targetPath, SuccessorRows successor) {
    LocalFile row = index.getEntry(path).getMain();
    if (row == null
        || row.isDirectory()
        || row.version() == null
        || row.version().author().equals(context.deviceName())
        || row.view().nodes().stream().anyMatch(node -> node.link().moveCount() > 0)) {
      return false;
    }
    try {
      long birthNanos = context.getFileSystem().readBirthNanos(index.getDiskPath(path));
      // A user's copy of the file at targetPath is as young as an installed file.
      return successor.getArrivalMillis() != 0
          && TimeUnit.NANOSECONDS.toMillis(birthNanos) >= successor.getArrivalMillis()
          && context.getFileSystem().statPath(index.getDiskPath(targetPath)) == null;
    } catch (IOException _) {
      return false; // The task of the path reports the error.
    }
  }

  /** Moves the main row and the copies of {@code entry}. Returns false if it stays at its path. */
  private boolean tryMoveEntry(Entry entry, Request request, RowTree tree) {
    String path = entry.path();
    if (request.successor() != null) {
      request.successor().examineEntry(entry);
    }
    if (request.mapPath(path).equals(path)) {
      return false;
    } else if (entry.local() == null && entry.copyPaths().isEmpty()) {
      overrideUnselectedViews(entry, request, tree);
    }
    entry.copyPaths().forEach(copyPath -> moveRow(copyPath, request));
    if (entry.local() != null) {
      moveRow(path, request);
    }
    return PathKeys.findProblem(request.mapPath(path)).isEmpty();
  }

  /**
   * The user has moved these versions too, so they survive a concurrent delete of the directory.
   */
  private void overrideUnselectedViews(Entry entry, Request request, RowTree tree) {
    if (context.filter().classifyEntry(entry) != PathFilter.Verdict.UNSELECTED) {
      return;
    }
    PathView view = entry.view();
    List<Version> earlier =
        view.listVersions().stream()
            .filter(shown ->
                shown.dot().isProvisional() || request.knowledge().containsDot(shown.dot()))
            .toList();
    tree.overrideView(
        request.getTargetPath(entry.path()),
        view.selectDirectories().mergeView(view.selectVersions(Version.collectDots(earlier))));
    String parent = PathKeys.getParent(entry.path());
    if (index.getEntry(request.getTargetPath(parent)).local() == null) {
      overrideUnselectedViews(index.getEntry(parent), request, tree);
    }
  }

  private void moveRow(String path, Request request) {
    LocalFile row = getRow(path);
    String targetPath = request.mapPath(path);
    // A recorded inode may be the successor's, which would then look like a rename back.
    if (row.isDirectory()
        && (request.successor() == null || !request.successor().mayHavePath(path))) {
      index.getMoves().inodes().movePath(path, targetPath);
    }
    index.setLocal(path, null);
    if (PathKeys.findProblem(targetPath).isPresent()) {
      return; // The scan reports the new path as blocked.
    }
    if (row.isDirectory()) {
      vacatedDirectories.add(path);
    } else if (row.isRemoved() && isFileAt(targetPath, row)) {
      row = row.markPresent(); // A scan of the old path has missed it.
    }
    LocalFile.Copy copy = row.copy();
    if (copy == null) {
      index.setLocal(targetPath, row);
      loadedDocuments.followRename(path, targetPath, /* isOwnRename= */ false, row);
      if (row.isWithheld()) {
        sweep.requestInstall(targetPath, Lane.BULK, request.generation());
      }
    } else {
      String ownerPath = request.mapPath(copy.ownerPath());
      index.setLocal(targetPath, row.withCopy(new LocalFile.Copy(ownerPath, copy.isIncoming())));
      sweep.requestInstall(ownerPath, Lane.BULK, request.generation());
    }
  }

  /** Blocking. */
  private boolean isFileAt(String path, LocalFile row) {
    try {
      FileStat stat = context.getFileSystem().statPath(index.getDiskPath(path, row.diskName()));
      return stat != null && (row.snapshot().hasInodeOf(stat) || row.snapshot().isSameFile(stat));
    } catch (IOException _) {
      return false; // The task of the path reports the error.
    }
  }

  /** Returns whether the installer had yet to move the row at {@code path} out of its directory. */
  private boolean hasForeignParent(String path, RowTree tree) {
    LocalFile row = index.getEntry(path).getMain();
    LocalFile parent = index.getEntry(PathKeys.getParent(path)).getMain();
    return row != null
        && parent != null
        && !row.base().isEmpty()
        && row.view().nodes().stream()
            .noneMatch(
                node -> node.parent() != null && parent.view().findNode(node.parent()) != null)
        && !tree.getView(path).isEmpty()
        && !RowCapture.isDuplicate(index, path, row);
  }

  /**
   * Captures a move from {@code movedPath} for the nodes whose rows are already at {@code path}.
   */
  private void captureOwnMove(String movedPath, String path, Request request) {
    RowCapture action = beginAction(request, _ -> true);
    action.getTree().moveView(path, movedPath);
    action.addNodeMoves(movedPath, path);
    commitAction(action, Lane.INTERACTIVE, request);
    restoreDetector.addUsedDirectories(path);
  }

  private RowCapture beginAction(Request request, Predicate<String> isActedOn) {
    return captures.beginAction(request.timeMillis(), isActedOn);
  }

  private void commitAction(RowCapture action, Lane lane, Request request) {
    captures.commitAction(action, lane, request.generation());
  }

  private LocalFile getRow(String path) {
    return Objects.requireNonNull(index.getEntry(path).local());
  }
}
