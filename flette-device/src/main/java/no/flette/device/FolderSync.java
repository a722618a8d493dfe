package no.flette.device;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.device.filter.FilterLoader;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.Snapshot;
import no.flette.device.install.Installer;
import no.flette.device.install.Restorations;
import no.flette.device.publish.Activity;
import no.flette.device.publish.Adoption;
import no.flette.device.publish.ChangeQueue;
import no.flette.device.publish.OrphanRescuer;
import no.flette.device.publish.Spool;
import no.flette.device.scan.ChangeMonitor;
import no.flette.device.scan.Scanner;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.FolderContext;
import no.flette.device.work.WorkToken;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.history.LogSearch;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** One running folder: connects the log, the index, and the publishing and installing sides. */
final class FolderSync implements Closeable {
  private final FolderContext context;
  private final Spool spool;
  private final ChangeQueue changes;
  private final Installer installer;
  private final ChangeMonitor monitor;
  private final Scanner scanner;
  private final AdoptionRun adoption;
  private final FilterLoader filterLoader;
  private final LogReceiver receiver;
  private final FolderWaits waits;
  private final FolderStatusReporter statusReporter;
  private final OrphanRescuer orphans;

  /** Completes once every file that predates the index is matched, queued or reported. */
  private final CompletableFuture<Void> adopted;

  /** Completes once the log is followed. */
  private final CompletableFuture<Void> subscribed = new CompletableFuture<>();

  FolderSync(
      FolderContext context,
      LogSearch search,
      TransferSlots uploadSlots,
      TransferSlots downloadSlots)
      throws IOException {
    this.context = context;
    this.filterLoader = context.filterLoader();
    this.spool = new Spool(context);
    this.changes = new ChangeQueue(context, uploadSlots, spool, new ChangeListener());
    this.installer = new Installer(context, downloadSlots, new InstallerView());
    this.monitor =
        new ChangeMonitor(context, changes, installer::retryDirectory, filterLoader::reloadRules);
    this.scanner = monitor.getScanner();
    this.adoption =
        new AdoptionRun(
            context,
            changes,
            installer,
            scanner,
            search,
            this::followLog,
            filterLoader::reloadRules);
    this.orphans = new OrphanRescuer(context, spool, changes);
    this.adopted = adoption.awaitAdopted().thenCompose(_ -> orphans.rescueSaves());
    this.receiver = new LogReceiver(context, changes, installer, adoption);
    this.waits =
        new FolderWaits(context, monitor, changes, installer, adoption, adopted, subscribed);
    this.statusReporter =
        new FolderStatusReporter(
            context, scanner, changes, installer, adoption, receiver.getMerger(), orphans);
  }

  void startSync() {
    filterLoader.startLoading(this::applyIgnoreRules);
    // A new index reads the log from its beginning. Installing those intermediate states would
    // bring back files that this working copy has long replaced or deleted.
    installer.setPaused(adoption.getPhase() != Adoption.Phase.DONE);
    installer.startInstalls();
    scanner.scanAll();
    context.getScheduler().observeFuture(adopted, _ -> {});
    adoption.startAdoption();
  }

  DeviceApi.FolderStatus getStatus() {
    return statusReporter.getStatus();
  }

  Activity getActivity() {
    return changes.getActivity();
  }

  FolderWaits getWaits() {
    return waits;
  }

  Restorations createRestorations() {
    return installer.createRestorations();
  }

  CompletableFuture<Void> resolveConflict(String path, String keepPath) throws IOException {
    return installer.resolveConflict(path, keepPath);
  }

  @Override
  public void close() throws IOException {
    adoption.syncBeforeClose();
    monitor.close();
  }

  private void followLog() {
    context.log().subscribeToFeeds(receiver);
    changes.loadChanges();
    context.log().startMaintenance(new IndexSource());
    subscribed.complete(null);
  }

  private void applyIgnoreRules() {
    scanner.scanAll();
    installer.requestAll();
  }

  private final class IndexSource implements CheckpointSource {
    @Override
    public CheckpointSource.View openView() throws IOException {
      return context.index().openView();
    }

    @Override
    public CompletableFuture<Void> awaitCommits() {
      return changes.awaitCommits();
    }

    @Override
    public void reportDamage(String reason) {
      context.index().reportDamage(reason);
    }
  }

  private final class ChangeListener implements ChangeQueue.Listener {
    @Override
    public void onPathReleased(String path, Lane lane) {
      if (path.equals(PathFilter.IGNORE_FILE_PATH)) {
        filterLoader.reloadRules();
      }
      adoption.matchPath(path);
      installer.requestInstall(path, lane);
    }

    @Override
    public void onRescanNeeded(String path, Lane lane, WorkToken token) {
      scanner.scanPath(path, lane, token);
    }

    @Override
    public void onRootMissing(IOException error) {
      scanner.reportRootProblem(error);
    }

    @Override
    public void onCapacityAvailable() {
      scanner.resumeScans();
    }

    @Override
    public CompletableFuture<Void> awaitBulkCaptures() {
      return adoption.awaitHashingAllowed(receiver.getMerger().awaitIdle());
    }

    @Override
    public boolean isScanning() {
      return scanner.hasPendingListings();
    }

    @Override
    public Adoption.Phase getAdoptionPhase(String path) {
      return adoption.getPhase(path);
    }
  }

  private final class InstallerView implements Installer.LocalChanges {
    @Override
    public boolean containsPath(String path) {
      return changes.containsPath(path);
    }

    @Override
    public boolean isModified(String path) {
      return changes.isModified(path);
    }

    @Override
    public @Nullable Hash findModifiedHash(String path) {
      return changes.findModifiedHash(path);
    }

    @Override
    public void rescanPath(String path, Lane lane, WorkToken token) {
      scanner.scanPath(path, lane, token);
    }

    @Override
    public Entry hideReplayedVersions(Entry entry) {
      return adoption.hideReplayedVersions(entry);
    }

    @Override
    public void promoteCapture(String path) {
      changes.promoteCapture(path);
    }

    @Override
    public void requestCapture(String path) {
      changes.addChange(path);
    }

    @Override
    public void onDirectoryInstalled(String path) {
      scanner.addInstalledTree(path);
    }

    @Override
    public void rescueDisplacedFile(
        String path, String displacedPath, Snapshot snapshot, DotSet base) {
      spool.addRescued(path, displacedPath, snapshot, base);
      changes.addChange(path);
    }
  }
}
