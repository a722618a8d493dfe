package no.flette.device.capture;

import java.util.List;
import java.util.Objects;
import no.flette.core.Hash;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.task.LocalChange;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.RenameSource;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the two local changes of a rename that is no move. They are captured as one action, so the
 * delete is not published without the new name.
 */
public record RenamePairs(PathTable table, FolderIndex index, RenameCandidates candidates) {
  /** Pairs or splits after a scan, whose result the candidates have. */
  void observeScan(PathTask task, Entry entry, @Nullable FileStat stat) {
    if (stat == null) {
      observeState(task, new DiskState.Absent());
    } else {
      claimSource(task, stat, null);
    }
    offerSource(entry);
  }

  /** Pairs or splits after a read. */
  void observeState(PathTask task, DiskState state) {
    LocalChange change = task.getChange();
    RenameSource source = change.renamedFrom;
    if ((source != null) == (state instanceof DiskState.Absent)) {
      splitPair(task);
    }
    if (state instanceof DiskState.Present present) {
      if (change.newFileStat == null) {
        // The last scan was stale, or there was none.
        candidates.addTarget(task, index.getEntry(task.path).local(), present.stat());
      }
      claimSource(task, present.stat(), present.hash());
    } else if (state instanceof DiskState.Absent && source != null) {
      // The file may have been renamed once more.
      change.renamedFrom = null;
      offerSource(index.getEntry(source.path()));
    }
  }

  /** Returns the old name of the file of {@code target}, if its delete can be captured now. */
  @Nullable PathTask findSettledSource(PathTask target) {
    PathTask source = target.getChange().partner;
    return source != null
            && source.status == PathTask.Status.IDLE
            && source.getChange().isAbsenceSettled()
            && index.getEntry(source.path).local() != null
        ? source
        : null;
  }

  /** Reports that {@code source} waits for its partner, which may have waited for it to settle. */
  public void releaseTarget(PathTask source) {
    PathTask target = source.getChange().partner;
    if (target != null
        && target.isWaitingFor(WaitCondition.RENAME_PARTNER)
        && source.getChange().isAbsenceSettled()) {
      table.wakeTask(target);
    }
  }

  /** Lets the halves of a rename proceed independently. */
  public void splitPair(PathTask task) {
    PathTask partner = task.getChange().partner;
    if (partner != null) {
      task.getChange().partner = null;
      partner.getChange().partner = null;
      table.wakeTask(partner);
    }
  }

  private void offerSource(Entry source) {
    for (PathTask target : candidates.listTargets(source)) {
      LocalChange change = target.getChange();
      claimSource(target, Objects.requireNonNull(change.newFileStat), change.modifiedHash);
    }
  }

  private void claimSource(PathTask target, FileStat stat, @Nullable Hash hash) {
    LocalChange change = target.getChange();
    RenameSource claimed = change.renamedFrom;
    if (change.newFileStat == null
        || stat.type() != FileStat.Type.FILE
        || (claimed != null && change.partner != null && claimed.matchesFile(stat, hash))) {
      return;
    }
    List<RenameSource> matches =
        candidates
            .streamSources(target.path, stat)
            .filter(source -> source.file().version() != null && source.matchesFile(stat, hash))
            .toList();
    // A file that was edited after its rename keeps its source.
    if (matches.isEmpty() && (claimed == null || !claimed.matchesFile(stat, null))) {
      return;
    }
    splitPair(target);
    change.renamedFrom = matches.isEmpty() ? null : matches.getFirst();
    // A file that replaces a directory waits for the deletes below it, so none may wait for it.
    for (RenameSource match :
        index.isLocalDirectory(target.path) ? List.<RenameSource>of() : matches) {
      PathTask source = table.findTask(match.path());
      if (source != null
          && source.change != null
          && source.change.partner == null
          && source.change.getState() instanceof DiskState.Absent) {
        source.change.renamedFrom = null;
        source.change.partner = target;
        change.renamedFrom = match;
        change.partner = source;
        if (source.isWaitingFor(WaitCondition.RENAME_PARTNER)) {
          table.wakeTask(source); // The target now waits for a read that settles the source.
        }
        return;
      }
    }
  }
}
