package no.flette.device.engine;

import java.util.List;
import java.util.Objects;
import no.flette.core.Hash;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.reconcile.DiskState;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the two local changes of a rename that is no move. They are sealed into one segment, and
 * the delete is not published while the new name cannot be.
 */
record RenamePairs(PathTable table, FolderIndex index, RenameCandidates candidates) {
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
    RenameCandidates.Source source = change.renamedFrom;
    if (state instanceof DiskState.Spooled
        || (source != null) == (state instanceof DiskState.Absent)) {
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

  private void offerSource(Entry source) {
    for (PathTask target : candidates.listTargets(source)) {
      LocalChange change = target.getChange();
      claimSource(target, Objects.requireNonNull(change.newFileStat), change.modifiedHash);
    }
  }

  private void claimSource(PathTask target, FileStat stat, @Nullable Hash hash) {
    LocalChange change = target.getChange();
    RenameCandidates.Source claimed = change.renamedFrom;
    if (change.draft != null
        || change.newFileStat == null
        || stat.type() != FileStat.Type.FILE
        || (claimed != null && change.partner != null && claimed.matchesFile(stat, hash))) {
      return;
    }
    List<RenameCandidates.Source> matches =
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
    for (RenameCandidates.Source match :
        index.isLocalDirectory(target.path) ? List.<RenameCandidates.Source>of() : matches) {
      PathTask source = table.findTask(match.path());
      if (source != null
          && source.change != null
          && source.change.partner == null
          && source.change.getState() instanceof DiskState.Absent) {
        source.change.renamedFrom = null;
        source.change.partner = target;
        change.renamedFrom = match;
        change.partner = source;
        return;
      }
    }
  }
}
