package no.flette.device.engine;

import java.util.Objects;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.index.Snapshot;
import no.flette.device.publish.Draft;
import no.flette.device.publish.Spool;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DeleteBurst;
import no.flette.device.reconcile.DiskState;
import no.flette.device.reconcile.InstallFacts;
import no.flette.device.reconcile.LocalState;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** What the facts of a path are read from, and what its steps update. */
record EngineState(
    FolderContext context,
    PathTable table,
    ScanQueue scans,
    PathPlans plans,
    Spool spool,
    Outbox outbox,
    RenameCandidates renameCandidates,
    Suspensions suspensions,
    CatchUp catchUp,
    DetectionBarrier barrier,
    ContentLinks contentLinks,
    DeleteBurst deleteBurst,
    RestoreDetector restoreDetector,
    BlockedTargets blockedTargets,
    RetainedFiles retainedFiles,
    RetentionTracker retentionTracker,
    AutomaticBackups automaticBackups,
    QueuedConflicts queuedConflicts,
    LoadedDocuments loadedDocuments,
    InheritedChmods inheritedChmods,
    Rebuild rebuild) {
  RenamePairs getRenamePairs() {
    return new RenamePairs(table, context.index(), renameCandidates);
  }

  QueuedDeletes getQueuedDeletes() {
    return new QueuedDeletes(context, table, spool);
  }

  LocalState getLocalState(Entry entry) {
    LocalFile file = entry.local();
    String versionPath =
        file == null || file.copy() == null ? entry.path() : file.copy().ownerPath();
    return LocalState.of(
        file,
        rebuild.scope().getPhase(entry.path()),
        outbox.containsPath(versionPath) || entry.hasUnpublishedMove());
  }

  /** Ends the task's local change, once the index describes what was read. */
  void endChange(PathTask task) {
    getRenamePairs().splitPair(task);
    long generation = task.getChange().generation;
    renameCandidates.removeTask(task);
    Draft draft = task.getChange().draft;
    if (draft == null || draft.spooled() == null) {
      spool.discardDelayedSave(task.path);
      task.saveReadNanos = null;
      task.absentSinceNanos = null;
    }
    task.change = null;
    spool.setProblem(task.path, null);
    if (spool.findOldest(task.path) != null) {
      table
          .requireChange(task, generation)
          .setHint(new DiskState.Queued(), context.getMonotonicNanos());
    }
    task.changeEndNanos = context.getMonotonicNanos();
    task.install.name = InstallFacts.Name.FREE;
    context.transfers().getUploader().forgetUpload(task.path);

    table.repeatScan(task);
    table.wakeDependents(task.path);
    requestIfUnsettled(task.path, task.lane);
  }

  /**
   * Returns {@code file} as removed now. The removal of a copy chooses its owner's current base,
   * unless it is known to precede that.
   */
  LocalFile markRemoved(String path, LocalFile file) {
    long wallMillis = context.environment().clock().getWallMillis();
    if (file.copy() != null && file.hasChosenBase()) {
      return file.markRemoved(wallMillis, file.chosenBase());
    }
    if (file.copy() == null) {
      return file.markRemoved(
          wallMillis, new MergedMoves(context.index()).getKnownDots(path, file));
    }
    LocalFile main = context.index().getEntry(new CopyOwners(this).findOwnerPath(file)).getMain();
    return file.markRemoved(wallMillis, main == null ? DotSet.EMPTY : main.getOwnBase());
  }

  void requestIfUnsettled(String path, Lane lane) {
    if (plans.needsTask(context.index().getEntry(path))) {
      table.requestInstall(path, lane, context.getGeneration());
    }
  }

  /** Schedules the scan that a state needs after a read has indexed it, if it needs one. */
  void scanIndexedState(PathTask task, @Nullable LocalFile previous, Snapshot snapshot) {
    if ((snapshot.isDirectory()
            && (previous == null || !previous.isDirectory() || previous.isRemoved()))
        || !context.index().isLocalDirectory(PathKeys.getParent(task.path))) {
      scans.scanPath(task.path, task.lane, task.getChange().generation);
    } else if (snapshot.isRacy()) {
      scans.scanAfterTick(task.path, task.lane, snapshot);
    }
  }

  boolean isUsableDirectory(String path) {
    LocalFile file = path.isEmpty() ? null : context.index().getEntry(path).local();
    return path.isEmpty() || (file != null && file.isDirectory() && !file.isRemoved());
  }

  /** Indexes a new directory at once, so that its children need not wait until it is published. */
  void addDirectory(PathTask task, FileStat stat, @Nullable String diskName, long generation) {
    table.setRow(task, LocalFile.ofUnpublished(Snapshot.ofDirectory(stat.permissions()), diskName));
    table.requestRead(task.path, task.lane, generation);
    task.getChange().directoryStat = stat;
    scans.getClassifier().addTree(task.path, context.getMonotonicNanos());
    scans.scanNewTree(task.path, task.lane, generation);
  }

  /** Publishes the private file {@code privatePath} at {@code path}, as an edit of {@code base}. */
  void addDisplacedSave(String path, String privatePath, Snapshot snapshot, DotSet base) {
    spool.addDisplaced(path, privatePath, snapshot, base);
    // The save may be older than a wait that is in progress.
    table.requestRead(path, Lane.INTERACTIVE, Generations.OLDEST);
  }

  /** Makes the unchanged file at {@code path} the successor of its own base. */
  void republishFile(String path, Lane lane, long generation) {
    LocalFile file = Objects.requireNonNull(context.index().getEntry(path).local());
    table.setRow(
        table.requestRead(path, lane, Math.min(generation, context.getGeneration())),
        file.markUnpublished(file.base()));
  }
}
