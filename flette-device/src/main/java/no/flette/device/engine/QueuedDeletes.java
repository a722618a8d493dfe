package no.flette.device.engine;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.FormerFiles;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.device.publish.Spool;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.Step;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a settled delete that cannot be published apart from what later appears at its path. The
 * delete is a mark on its row until the path is used again. Then the row moves to the spool, where
 * it precedes the changes of the new file.
 */
record QueuedDeletes(FolderContext context, PathTable table, Spool spool) {
  /**
   * Runs {@link Step.SettleDelete}. Also separates the {@link RecreatedDirectories} of the task.
   */
  void settleDelete(PathTask task) {
    RecreatedDirectories recreated = new RecreatedDirectories(context);
    String root = recreated.findAncestor(task.path);
    if (root == null || context.index().getEntry(task.path).local() == null) {
      settleRow(task);
      return;
    }
    FormerFiles formerFiles = recreated.getFormerFiles();
    List<String> directories =
        Stream.concat(formerFiles.listSubdirectories(root).stream(), Stream.of(root))
            .filter(recreated::isPresent)
            .toList();
    if (directories.stream().anyMatch(this::hasRunningStep)) {
      task.getChange().releaseContent();
      table.startWait(task, new Step.Wait(WaitCondition.SETTLING, ReusedDirectories.POLL_INTERVAL));
      return;
    }
    settleRow(task);
    for (PathTask other : table.listTreeTasks(root)) {
      // Beside a settled mark, these saves would count as those of a new file.
      LocalFile file = context.index().getEntry(other.path).getMain();
      if (other.change != null
          && file != null
          && file.isRemoved()
          && !file.isDeleteSettled()
          && !spool.listPredecessors(other.path).isEmpty()
          && other.change.getState() instanceof DiskState.Absent) {
        settleRow(other);
      }
    }
    for (String directory : directories) {
      formerFiles.removeSample(directory, formerFiles.getSample(directory));
      PathTask directoryTask = table.requestRead(directory, task.lane, task.getChange().generation);
      LocalFile row = Objects.requireNonNull(context.index().getEntry(directory).local());
      spoolDelete(directoryTask, row, List.of());
      settleDescendants(directory, 2);
      table.setRow(directoryTask, LocalFile.ofUnpublished(row.snapshot(), row.diskName()));
      directoryTask.getChange().setHint(new DiskState.Suspected(), context.getMonotonicNanos());
    }
  }

  private boolean hasRunningStep(String path) {
    PathTask task = table.findTask(path);
    return table.isSwapping(path) || (task != null && task.status == PathTask.Status.RUNNING);
  }

  private void settleRow(PathTask task) {
    LocalFile file = context.index().getEntry(task.path).local();
    if (spool.listPredecessors(task.path).isEmpty() || (file != null && file.isDirectory())) {
      table.setRow(task, Objects.requireNonNull(file).withDeletedLevels(1));
    } else {
      spoolDelete(task, file);
      table.setRow(task, null);
    }
    spool.scheduleSync();
    table.wakeTask(task);
  }

  /**
   * Separates the entry with {@code stat} from a deleted one at the task's path. Returns whether it
   * did.
   */
  boolean separateEntry(PathTask task, FileStat stat, @Nullable String diskName) {
    LocalFile file = context.index().getEntry(task.path).local();
    boolean isDirectory = stat.type() == FileStat.Type.DIRECTORY;
    // No application saves a file by replacing it with a directory.
    boolean replacesSave =
        isDirectory
            && (file == null || file.copy() == null)
            && !spool.listPredecessors(task.path).isEmpty();
    // The rows of a directory's children need its own. A file has another ID anyway.
    if (!replacesSave
        && (file == null || !file.isDeleteSettled() || (file.isDirectory() && !isDirectory))) {
      return false;
    }
    // Saves beside a settled delete were made during its upload, and are those of the new file.
    spoolDelete(task, file, replacesSave ? spool.listPredecessors(task.path) : List.of());
    if (file != null && file.isDirectory()) {
      settleDescendants(task.path, 2);
    }
    table.setRow(
        task,
        isDirectory
            ? LocalFile.ofUnpublished(Snapshot.ofDirectory(stat.permissions()), diskName)
            : null);
    return true;
  }

  /**
   * Moves the rows at and below the deleted {@code directory} to the spool, so that a renamed one
   * can take its path. Returns false, and changes nothing, unless all their deletes have settled.
   */
  boolean vacateDirectory(String directory) {
    FolderIndex index = context.index();
    List<Entry> entries = listLocalTree(directory);
    if (!entries.stream()
        .allMatch(entry -> entry.getMain() != null && entry.getMain().isFinallyRemoved())) {
      return false;
    }
    settleDescendants(directory, 2);
    for (Entry entry : entries.reversed()) {
      PathTask task = table.requestRead(entry.path(), Lane.BULK, Generations.OLDEST);
      spoolDelete(task, index.getEntry(entry.path()).local());
      table.setRow(task, null);
    }
    return true;
  }

  /** Returns the entries at and below {@code root} that have a row, parents first. */
  List<Entry> listLocalTree(String root) {
    return Stream.concat(
            Stream.of(context.index().getEntry(root)),
            context.index().listDescendants(root, "", Integer.MAX_VALUE).stream())
        .filter(entry -> entry.local() != null)
        .toList();
  }

  /**
   * Drops the settled delete of {@code file}, if it loses to a merged move that is concurrent with
   * the user's own unpublished one. Returns whether it did.
   */
  boolean withdrawDelete(FileState file) {
    String path = file.getPath();
    FileState published = file.findPublishedState();
    LocalFile spooled = findRemovedFile(path, file);
    LocalFile removed = spooled != null ? spooled : context.index().getEntry(path).getMain();
    if (published == null
        || removed == null
        || !removed.isDeleteSettled()
        || !new MergedMoves(context.index()).survivesMoveAndDelete(file, removed)) {
      return false;
    }
    LocalFile forgotten =
        LocalFile.ofUnpublished(removed.snapshot(), removed.diskName())
            .markRemoved(removed.removedMillis())
            .withDeletedLevels(removed.deletedLevels());
    if (spooled == null) {
      table.setRow(path, forgotten);
    }
    spool.listRemovals(path).stream()
        .filter(entry -> entry.getRemovedFile().equals(spooled))
        .forEach(entry -> spool.setRemovedFile(entry, forgotten));
    return true;
  }

  /** Makes {@code file} the base of the entry that follows the committed save {@code spooled}. */
  void recordSave(SpooledFile spooled, LocalFile file) {
    SpooledFile next = spool.findOldestRemoval(spooled.path());
    if (next != null) {
      LocalFile removed = next.getRemovedFile();
      spool.setRemovedFile(
          next,
          file.markRemoved(removed.removedMillis()).withDeletedLevels(removed.deletedLevels()));
    }
  }

  /**
   * Makes the saves of a removed file those of a new one, if its delete loses to a merged move.
   * They would otherwise replace the moved version, and their own delete would leave none.
   */
  void separateFromMove(String path) {
    SpooledFile oldest = spool.findOldestRemoval(path);
    if (oldest != null
        && !oldest.isDelete()
        && new MergedMoves(context.index()).survivesDelete(path, oldest.getRemovedFile())) {
      spool.setRemovedFile(
          oldest,
          LocalFile.ofUnpublished(oldest.snapshot(), null)
              .markRemoved(oldest.getRemovedFile().removedMillis()));
    }
  }

  /** Returns the nearest of {@code path} and its ancestors that has a delete in the spool. */
  @Nullable String findDeletedRoot(String path) {
    return spool.listRemovalPaths().isEmpty()
        ? null
        : PathKeys.findAncestor(path, spool.listRemovalPaths()::contains);
  }

  /** Returns the row of {@code file}, if its delete is in the spool at {@code path}. */
  @Nullable LocalFile findRemovedFile(String path, FileState file) {
    return streamRemovedFiles(path)
        .filter(removed ->
            removed.version() != null && removed.version().getFileId(path).equals(file.id()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the move of {@code file} must follow the delete of what had its path. */
  boolean holdsMove(FileState file) {
    String path = file.getPath();
    SpooledFile oldest = spool.findOldestRemoval(path);
    return findDeletedRoot(PathKeys.getParent(path)) != null
        || (oldest != null && !oldest.getRemovedFile().equals(findRemovedFile(path, file)));
  }

  /** Returns whether the oldest removed file of {@code path} has an unpublished move. */
  boolean awaitsMove(String path) {
    return context.index().listFiles(path).stream()
        .anyMatch(file -> file.findUnpublishedLocation() != null && !holdsMove(file));
  }

  /** Returns {@code entry} without the versions that the deletes in the spool remove. */
  Entry hideVersions(Entry entry) {
    if (spool.findOldestRemoval(entry.path()) == null) {
      return entry;
    }
    DotSet removed =
        streamRemovedFiles(entry.path())
            .map(LocalFile::base)
            .reduce(DotSet.EMPTY, DotSet::computeUnion);
    return entry.withState(
        new PathState(
            entry.getLive().stream()
                .filter(version -> !removed.containsDot(version.dot()))
                .toList(),
            entry.state().pending()));
  }

  /**
   * Call when the delete of {@code ownerPath} is spooled or sealed: its removed copies have chosen
   * no file.
   */
  void clearChosenBases(String ownerPath) {
    for (String path : context.index().getEntry(ownerPath).copyPaths()) {
      LocalFile copy = Objects.requireNonNull(context.index().getEntry(path).local());
      if (copy.isRemoved()) {
        table.setRow(path, copy.withChosenBase(DotSet.EMPTY));
      }
    }
  }

  private Stream<LocalFile> streamRemovedFiles(String path) {
    return spool.listRemovals(path).stream().map(SpooledFile::getRemovedFile);
  }

  private void spoolDelete(PathTask task, @Nullable LocalFile file) {
    spoolDelete(task, file, spool.listPredecessors(task.path));
  }

  private void spoolDelete(PathTask task, @Nullable LocalFile file, List<SpooledFile> saves) {
    LocalFile removed =
        file != null ? file : LocalFile.ofUnpublished(saves.getLast().snapshot(), null);
    if (new MergedMoves(context.index()).isDuplicate(task.path, removed)) {
      removed = LocalFile.ofUnpublished(removed.snapshot(), null);
    }
    if (!removed.isRemoved()) {
      removed = removed.markRemoved(context.environment().clock().getWallMillis());
    }
    spool.addRemoval(
        task.path, removed.withDeletedLevels(Math.max(1, removed.deletedLevels())), saves);
    clearChosenBases(task.path);
    spool.setProblem(task.path, null);
    task.getChange().spooledState = null;
  }

  /** The new row of {@code directory} no longer shows that these deletes are part of its own. */
  private void settleDescendants(String directory, int levels) {
    FolderIndex index = context.index();
    for (PathTask child : table.getRowChanges().listTasks(directory)) {
      LocalFile file = index.getEntry(child.path).local();
      if (file != null
          && file.isRemoved()
          && !file.base().isEmpty()
          && file.deletedLevels() < levels) {
        index.setLocal(child.path, file.withDeletedLevels(levels));
      }
      for (SpooledFile entry : spool.listRemovals(child.path)) {
        if (entry.getRemovedFile().deletedLevels() < levels) {
          spool.setRemovedFile(entry, entry.getRemovedFile().withDeletedLevels(levels));
        }
      }
      settleDescendants(child.path, levels + 1);
    }
  }
}
