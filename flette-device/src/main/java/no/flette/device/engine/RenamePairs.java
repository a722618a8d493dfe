package no.flette.device.engine;

import java.util.List;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.reconcile.DiskState;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the two local changes of a rename. They are sealed into one segment, and the delete is not
 * published while the new name cannot be.
 */
final class RenamePairs {
  private final PathTable table;
  private final FolderIndex index;
  private final RenameTracker tracker = new RenameTracker();

  RenamePairs(PathTable table, FolderIndex index) {
    this.table = table;
    this.index = index;
  }

  /** Notes that a scan found {@code stat}, or nothing, where the index has {@code file}. */
  void observeScan(PathTask task, @Nullable LocalFile file, @Nullable FileStat stat) {
    if (stat == null) {
      observeState(task, new DiskState.Absent());
    }
    if (task.getChange().partner == null
        && file != null
        && file.version() != null
        && file.snapshot().isFile()
        && (stat == null || stat.inode() != file.snapshot().stat().inode())) {
      offerSource(new RenameTracker.RenameSource(task.path, file.version(), file.snapshot()));
    }
    if (stat != null) {
      claimSource(task, stat);
    }
  }

  /** Pairs or splits after a read. */
  void observeState(PathTask task, DiskState state) {
    LocalChange change = task.getChange();
    boolean isTarget = change.renamedFrom != null;
    if (state instanceof DiskState.Spooled || isTarget == (state instanceof DiskState.Absent)) {
      splitPair(task);
    }
    RenameTracker.RenameSource renamedFrom = change.renamedFrom;
    if (state instanceof DiskState.Absent && renamedFrom != null) {
      // The file may have been renamed once more.
      change.renamedFrom = null;
      offerSource(renamedFrom);
    } else if (state instanceof DiskState.Present present) {
      claimSource(task, present.stat());
      RenameTracker.RenameSource claimed = change.renamedFrom;
      if (claimed != null && isUnrelatedFile(claimed, present)) {
        splitPair(task);
        change.renamedFrom = null;
        offerSource(claimed);
      }
    }
  }

  /** Without inode numbers, only the hash distinguishes two files with the same size and time. */
  private static boolean isUnrelatedFile(
      RenameTracker.RenameSource source, DiskState.Present present) {
    return present.stat().inode() == 0
        && present.hash() != null
        && source.matchesStat(present.stat())
        && !present.hash().equals(source.snapshot().hash());
  }

  /** Returns the task and its partner, if it has one. They stay paired until their commit. */
  List<PathTask> takePair(PathTask task) {
    PathTask partner = task.getChange().partner;
    return partner == null ? List.of(task) : List.of(task, partner);
  }

  /** Lets the halves of a rename proceed independently. */
  void splitPair(PathTask task) {
    PathTask partner = task.getChange().partner;
    if (partner != null) {
      task.getChange().partner = null;
      partner.getChange().partner = null;
      table.wakeTask(partner);
    }
  }

  void clearCandidates() {
    tracker.clearCandidates();
  }

  private void offerSource(RenameTracker.RenameSource source) {
    String targetPath = tracker.addSource(source);
    PathTask target = targetPath == null ? null : table.findTask(targetPath);
    if (target != null
        && target.change != null
        && !(target.change.getState() instanceof DiskState.Absent)) {
      claimSource(target, source.snapshot().stat());
    }
  }

  private void claimSource(PathTask target, FileStat stat) {
    RenameTracker.RenameSource claimed = target.getChange().renamedFrom;
    if (claimed != null && claimed.matchesStat(stat)) {
      return;
    }
    RenameTracker.RenameSource renamedFrom =
        stat.type() == FileStat.Type.FILE ? tracker.claimSource(target.path, stat) : null;
    if (renamedFrom == null || renamedFrom.path().equals(target.path)) {
      return;
    }
    if (target.getChange().draft != null) {
      return;
    }
    splitPair(target);
    target.getChange().renamedFrom = renamedFrom;
    PathTask source = table.findTask(renamedFrom.path());
    // A file that replaces a directory waits for the deletes below it, so no delete may wait for
    // it.
    if (source != null
        && !index.isLocalDirectory(target.path)
        && source.change != null
        && source.change.partner == null
        && source.change.getState() instanceof DiskState.Absent) {
      source.change.renamedFrom = null;
      source.change.partner = target;
      target.getChange().partner = source;
    }
  }
}
