package no.flette.device.task;

import no.flette.core.PathKeys;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.queue.OperationQueue;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.LocalState;
import no.flette.device.reconcile.RebuildPhase;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Interprets the local rows of the index, together with the queue and the state of a rebuild. */
public record LocalRows(
    FolderContext context,
    PathTable table,
    ScanQueue scans,
    OperationQueue queue,
    Rebuild rebuild) {
  public LocalState getLocalState(Entry entry) {
    LocalFile file = entry.local();
    return LocalState.of(
        file, rebuild.scope().getPhase(entry.path()), file != null && queue.isUnacknowledged(file));
  }

  public RebuildPhase getRebuildPhase(PathTask task, Entry entry) {
    if (isReplacedBeforeMatch(task, entry)) {
      // The hashing would overwrite the row, whose match is the base of the replacement.
      return RebuildPhase.SEARCHING;
    }
    RenameSource source = task.getChange().renamedFrom;
    // A matched file under a new name is new there. Without inodes, it may be an old equal one.
    return source != null && source.file().snapshot().stat().inode() != 0 && entry.local() == null
        ? RebuildPhase.DONE
        : rebuild.scope().getPhase(task.path);
  }

  private boolean isReplacedBeforeMatch(PathTask task, Entry entry) {
    return getLocalState(entry) instanceof LocalState.Unmatched(var file)
        && task.getChange().getState() instanceof DiskState.Present present
        && !present.isDirectory()
        && present.stat().inode() != file.snapshot().stat().inode()
        && rebuild.matcher().findRecordedBase(task.path, file) != null;
  }

  public boolean isUnmatched(String path) {
    return getLocalState(context.index().getEntry(path)) instanceof LocalState.Unmatched;
  }

  /**
   * Returns whether the row at {@code path} showed a recorded version that is not merged yet. Its
   * user's changes wait for that base.
   */
  public boolean awaitsRecordedBase(String path) {
    return !rebuild.records().getTable().isEmpty()
        && (rebuild.replay().isHidingVersions() || context.index().isProjecting(path))
        && getLocalState(context.index().getEntry(path)) instanceof LocalState.Unmatched(var file)
        && rebuild.matcher().findRecordedBase(path, file) != null;
  }

  /** Returns {@code file} as removed now. */
  public LocalFile markRemoved(LocalFile file) {
    return file.markRemoved(context.environment().clock().getWallMillis());
  }

  public boolean isUsableDirectory(String path) {
    LocalFile file = path.isEmpty() ? null : context.index().getEntry(path).local();
    return path.isEmpty() || (file != null && file.isDirectory() && !file.isRemoved());
  }

  /**
   * Indexes the restored entry at {@code path} if it has vanished before its hashing, so that its
   * user's change has a base. Returns whether it did.
   *
   * @param current what {@code path} has now
   */
  public boolean tryAddVanishedRow(String path, @Nullable FileStat current) {
    LocalFile row = rebuild.unhashedEntries().findVanishedRow(path, current);
    if (row == null
        || table.isSwapping(path)
        || !context.index().isLocalDirectory(PathKeys.getParent(path))) {
      return false;
    }
    table.setRow(path, row);
    table.requestRead(path, Lane.BULK, Generations.OLDEST);
    scans.scanPath(path, Lane.BULK, Generations.OLDEST);
    return true;
  }

  /** Indexes a new directory at once, so that its children need not wait until it is published. */
  public void addDirectory(
      PathTask task, FileStat stat, @Nullable String diskName, long generation) {
    table.setRow(task, LocalFile.ofUnpublished(Snapshot.ofDirectory(stat.permissions()), diskName));
    table.requestRead(task.path, task.lane, generation);
    task.getChange().directoryStat = stat;
    scans.getClassifier().addTree(task.path, context.getMonotonicNanos());
    scans.scanNewTree(task.path, task.lane, generation);
  }
}
