package no.flette.device;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import no.flette.core.DotSet;
import no.flette.device.checkpoint.HiddenNodeCollector;
import no.flette.device.claims.AttributeEvents;
import no.flette.device.claims.ClaimProtection;
import no.flette.device.claims.FolderClaims;
import no.flette.device.claims.ProtectedContents;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.device.engine.EngineStatus;
import no.flette.device.engine.FolderEngine;
import no.flette.device.engine.Restorations;
import no.flette.device.filter.PathFilter;
import no.flette.device.history.MilestoneCapture;
import no.flette.device.install.DisplacedFileRecovery;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.device.queue.Activity;
import no.flette.device.rebuild.PreviousRecords;
import no.flette.device.rebuild.Rebuild;
import no.flette.device.reconcile.WaitCondition;
import no.flette.device.scan.ChangeMonitor;
import no.flette.device.transfer.TransferProgress;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.ScanQueue;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** One running folder: connects its scanner, its log and its engine. */
final class FolderSync implements Closeable {
  private final FolderContext context;
  private final ScanQueue scans;
  private final FolderEngine engine;
  private final ChangeMonitor monitor;
  private final IndexRebuild rebuild;
  private final PreviousRecords previousRecords;
  private final LogReceiver receiver;
  private final FolderWaits waits;
  private final FolderClaims claims;
  private final ClaimProtection protection;
  private final UncoveredPaths uncoveredPaths;
  private final FolderStatusReporter statusReporter;

  /** Completes once every file that predates the index is matched, queued or reported. */
  private final CompletableFuture<Void> recovered;

  FolderSync(
      FolderContext context,
      TransferSlots uploadSlots,
      TransferSlots downloadSlots,
      ProtectedContents protectedContents)
      throws IOException {
    LogSearch search = context.search();
    Rebuild rebuildState = Rebuild.loadState(context.index(), context.environment().clock());
    this.context = context;
    this.previousRecords = rebuildState.records();
    this.scans = new ScanQueue(context);
    this.uncoveredPaths = new UncoveredPaths(context, scans, search, previousRecords);
    this.engine = new FolderEngine(context, scans, rebuildState, uploadSlots, downloadSlots);
    AttributeEvents attributeEvents = new AttributeEvents(protectedContents);
    this.monitor = new ChangeMonitor(context, engine, scans, attributeEvents::observeEvent);
    this.receiver = new LogReceiver(context, engine, rebuildState);
    DisplacedFileRecovery displacedFiles = engine.createDisplacedFileRecovery(search);
    this.claims = new FolderClaims(context, engine, monitor::flushWatcher);
    this.protection =
        new ClaimProtection(
            context, claims, protectedContents, attributeEvents, monitor::flushWatcher);
    this.statusReporter =
        new FolderStatusReporter(
            context,
            monitor.getScanner(),
            engine.getStatus(),
            receiver.getMerger(),
            displacedFiles,
            claims);
    this.rebuild =
        new IndexRebuild(
            context,
            rebuildState,
            engine,
            scans,
            search,
            () -> statusReporter.listBlocked(BlockedPath.Kind.UNSAVED));
    this.recovered = rebuild.awaitRebuilt().thenCompose(_ -> displacedFiles.recoverSaves());
    this.waits =
        new FolderWaits(context, monitor, engine, rebuild, statusReporter, protection, recovered);
  }

  void startSync() {
    context.filterLoader().startLoading(previousRecords.getKnowledge(), this::applyFilter);
    context.log().subscribeToFeeds(receiver);
    engine.resumeWork();
    receiver.startProjection();
    context.log().startMaintenance(new IndexSource());
    scans.scanAll();
    uncoveredPaths.startTracking(monitor.getScanner().awaitFirstScan());
    engine.getForgottenOperations().startTracking();
    context.writeAccess().startTracking(context.generations(), monitor::flushEvents);
    engine.getBlockedTargets().startTracking(scans, monitor::flushEvents);
    engine.getBarrier().startTracking(monitor::flushWatcher);
    context.getScheduler().observeFuture(recovered, _ -> {});
    rebuild.startRebuild();
    protection.startTracking();
  }

  DeviceApi.FolderStatus getStatus() {
    return statusReporter.getStatus();
  }

  Activity getActivity() {
    return engine.getStatus().getActivity();
  }

  boolean isQueued(String path) {
    return engine.getStatus().isQueued(path);
  }

  PathFilter getFilter() {
    return context.filter();
  }

  List<TransferProgress> listTransfers() {
    return context.transfers().listProgress();
  }

  FolderClaims getClaims() {
    return claims;
  }

  FolderWaits getWaits() {
    return waits;
  }

  OnDemandFiles createOnDemandFiles(
      BooleanSupplier canDownload, BooleanSupplier canDownloadAll, long cacheBytes) {
    return new OnDemandFiles(
        context,
        engine,
        scans,
        protection,
        monitor::flushWatcher,
        canDownload,
        canDownloadAll,
        cacheBytes);
  }

  MilestoneCapture createMilestoneCapture() {
    return new MilestoneCapture(context, waits::awaitUnblockedAcknowledged);
  }

  Restorations createRestorations(Function<String, CompletableFuture<Void>> fetchPath) {
    return engine.getCommands().createRestorations(fetchPath);
  }

  CompletableFuture<Void> resolveConflict(
      String path, String keepPath, @Nullable String versionId, boolean isDryRun)
      throws IOException {
    return engine.getCommands().resolveConflict(path, keepPath, versionId, isDryRun);
  }

  CompletableFuture<ChangeDiscarder.Result> discardChanges(String path) {
    return recovered
        .thenCompose(_ -> monitor.flushEvents())
        .thenCompose(_ -> engine.getCommands().discardChanges(path));
  }

  List<String> listOpenPaths() {
    return context.notices().getOwnOpenPaths();
  }

  Optional<String> findSaveProblem() {
    EngineStatus status = engine.getStatus();
    return monitor
        .getScanner()
        .getRootProblem()
        .or(() -> status.findWriteProblem().filter(_ -> status.getQueuedCount() > 0));
  }

  List<String> listWithheldPaths() {
    return statusReporter.listBlocked(BlockedPath.Kind.WITHHELD).stream()
        .map(BlockedPath::path)
        .sorted()
        .toList();
  }

  CompletableFuture<Void> releaseWithheldFiles(boolean isPublished) throws IOException {
    uncoveredPaths.releasePaths(isPublished);
    return engine.getCommands().releaseWithheldFiles(listWithheldPaths(), isPublished);
  }

  @Override
  public void close() throws IOException {
    protection.stopTracking();
    engine.getLoadedDocuments().close();
    engine.getRestoreDetector().close();
    engine.getQueue().close();
    uncoveredPaths.close();
    monitor.close();
  }

  private void applyFilter(boolean hasNewRules) {
    engine.endWaits(WaitCondition.IGNORE_RULES);
    if (hasNewRules) {
      rebuild.reportNewRules();
      // Waits must cover the paths that the old rules blocked.
      scans.scanTree("", Lane.BULK, Generations.OLDEST);
      engine.requestSweep(Generations.OLDEST);
    }
  }

  private final class IndexSource implements CheckpointSource {
    @Override
    public CheckpointSource.View openView() throws IOException {
      if (context.index().getMetadata().isHashing()) {
        throw new IOException("the index is being rebuilt, which has priority");
      }
      context
          .index()
          .getKnowledgeTable()
          .timestampLatestDots(context.environment().clock().getWallMillis());
      new HiddenNodeCollector(context, engine.getCommands()::collectNodes).startPass();
      return context.index().openView();
    }

    @Override
    public CompletableFuture<Void> awaitCommits() {
      return context.generations().awaitWork(Generations.Kind.ACKNOWLEDGEMENT);
    }

    @Override
    public CompletableFuture<Void> republishVersions(DotSet dots) {
      return engine.republishLostContent(dots);
    }

    @Override
    public void reportDamage(String reason) {
      context.index().reportDamage(reason);
    }
  }
}
