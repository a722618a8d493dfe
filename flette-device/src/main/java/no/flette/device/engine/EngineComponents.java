package no.flette.device.engine;

import java.util.function.Consumer;
import no.flette.device.capture.BlockedTargets;
import no.flette.device.capture.CaptureSteps;
import no.flette.device.capture.CatchUp;
import no.flette.device.capture.DetectionBarrier;
import no.flette.device.capture.RenameCandidates;
import no.flette.device.capture.RenamePairs;
import no.flette.device.capture.RestoreDetector;
import no.flette.device.capture.RestoreRemovals;
import no.flette.device.documents.DeletedUnreadVersions;
import no.flette.device.documents.LoadedDocuments;
import no.flette.device.documents.RetainedFiles;
import no.flette.device.install.ContentLinks;
import no.flette.device.install.RetentionTracker;
import no.flette.device.queue.AutomaticBackups;
import no.flette.device.queue.OperationQueue;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.DeleteBurst;
import no.flette.device.task.LocalRows;
import no.flette.device.task.PathPlans;
import no.flette.device.task.PathTable;
import no.flette.device.task.PathTask;
import no.flette.device.task.Suspensions;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.FolderContext;
import no.flette.device.work.ScanQueue;

/**
 * Creates the components that several steps share. Only {@link FolderEngine} and {@link StepRunner}
 * see this class; every other class takes the components that it uses.
 */
final class EngineComponents {
  final ScanQueue scans;
  final Rebuild rebuild;
  final PathTable table;
  final AutomaticBackups automaticBackups;
  final PathPlans plans;
  final OperationQueue queue;
  final LocalRows localRows;
  final RenameCandidates renameCandidates;
  final RenamePairs renamePairs;
  final Suspensions suspensions;
  final CatchUp catchUp;
  final DetectionBarrier barrier;
  final ContentLinks contentLinks;
  final DeleteBurst deleteBurst;
  final RestoreDetector restoreDetector;
  final BlockedTargets blockedTargets;
  final RestoreRemovals restoreRemovals;
  final CaptureSteps captures;
  final RetainedFiles retainedFiles;
  final RetentionTracker retentionTracker;
  final LoadedDocuments loadedDocuments;

  EngineComponents(
      FolderContext context,
      ScanQueue scans,
      Rebuild rebuild,
      TransferSlots uploadSlots,
      Consumer<PathTask> reconcileTask) {
    this.scans = scans;
    this.rebuild = rebuild;
    this.table = new PathTable(context, scans, reconcileTask);
    this.automaticBackups = new AutomaticBackups(context);
    this.plans = new PathPlans(context, table, rebuild);
    this.queue = new OperationQueue(context, uploadSlots, automaticBackups);
    this.localRows = new LocalRows(context, table, scans, queue, rebuild);
    this.renameCandidates =
        new RenameCandidates(
            context.index(),
            table,
            context.deviceName(),
            entry -> context.filter().isOnlyOnGrid(entry));
    this.renamePairs = new RenamePairs(table, context.index(), renameCandidates);
    this.suspensions = new Suspensions(scans);
    this.catchUp = new CatchUp(context);
    this.barrier =
        new DetectionBarrier(
            context, table, scans, () -> suspensions.hasDirectories() && queue.isFull());
    this.contentLinks = new ContentLinks(context, table);
    this.deleteBurst = new DeleteBurst();
    this.restoreDetector = new RestoreDetector(context, rebuild);
    this.blockedTargets = new BlockedTargets(context);
    this.restoreRemovals = new RestoreRemovals();
    this.captures =
        new CaptureSteps(
            context,
            table,
            scans,
            localRows,
            plans,
            queue,
            renameCandidates,
            renamePairs,
            restoreDetector,
            restoreRemovals,
            rebuild);
    this.retainedFiles =
        new RetainedFiles(context, queue, captures::addDisplacedSave, automaticBackups);
    this.retentionTracker = new RetentionTracker(context);
    this.loadedDocuments =
        new LoadedDocuments(
            context,
            table,
            new DeletedUnreadVersions(
                context, captures::captureStoredVersion, retentionTracker::mayBeLastCopy));
  }
}
