package no.flette.device.engine;

import java.util.Objects;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.queue.AutomaticBackups;
import no.flette.device.queue.DelayedSaves;
import no.flette.device.queue.Draft;
import no.flette.device.queue.OperationQueue;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DeleteBurst;
import no.flette.device.reconcile.InstallFacts;
import no.flette.device.reconcile.LocalState;
import no.flette.device.work.FolderContext;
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
    OperationQueue queue,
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
    LoadedDocuments loadedDocuments,
    RestoreRemovals restoreRemovals,
    Rebuild rebuild) {
  RenamePairs getRenamePairs() {
    return new RenamePairs(table, context.index(), renameCandidates);
  }

  DelayedSaves delayedSaves() {
    return queue.getDelayedSaves();
  }

  CaptureSteps captures() {
    return new CaptureSteps(this);
  }

  LocalState getLocalState(Entry entry) {
    LocalFile file = entry.local();
    return LocalState.of(
        file, rebuild.scope().getPhase(entry.path()), file != null && queue.isUnacknowledged(file));
  }

  boolean isUnmatched(String path) {
    return getLocalState(context.index().getEntry(path)) instanceof LocalState.Unmatched;
  }

  /** Ends the task's local change, once the index describes what was read. */
  void endChange(PathTask task) {
    getRenamePairs().splitPair(task);
    renameCandidates.removeTask(task);
    if (!isUnmatched(task.path)) {
      queue.endChange(task.path);
    }
    task.saveReadNanos = null;
    task.absentSinceNanos = null;
    task.change = null;
    task.changeEndNanos = context.getMonotonicNanos();
    task.install.name = InstallFacts.Name.FREE;

    table.repeatScan(task);
    table.wakeDependents(task.path);
    requestIfUnsettled(task.path, task.lane);
  }

  /** Returns {@code file} as removed now. */
  LocalFile markRemoved(LocalFile file) {
    return file.markRemoved(context.environment().clock().getWallMillis());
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

  /**
   * Queues the private file {@code privatePath} as an edit of {@code base}, and returns its view.
   */
  PathView addDisplacedSave(String path, String privatePath, Snapshot snapshot, PathView base) {
    Draft draft = Draft.ofPrivateFile(path, privatePath, snapshot, snapshot.stat().permissions());
    return captures().captureDetachedSave(path, base, draft);
  }

  /** Makes the unchanged file at {@code path} the successor of its own base. */
  void republishFile(String path, Lane lane, long generation) {
    LocalFile file = Objects.requireNonNull(context.index().getEntry(path).local());
    table.setRow(
        table.requestRead(path, lane, Math.min(generation, context.getGeneration())),
        file.markUnpublished(file.view()));
  }
}
