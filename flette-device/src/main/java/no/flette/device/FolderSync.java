package no.flette.device;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.core.Segment;
import no.flette.device.checkpoint.CheckpointMerger;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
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
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.device.work.SaveTrace;
import no.flette.device.work.Ticket;
import no.flette.device.work.TransferLimits;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.history.LogSearch;
import no.flette.grid.log.FolderLog;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** One running folder: connects the log, the index, and the publishing and installing sides. */
final class FolderSync implements Closeable {

  private static final int MAX_REPORTED_PATH_COUNT = 100;
  private static final Duration IGNORE_FILE_RETRY_DELAY = Duration.ofSeconds(5);

  private final FolderContext context;
  private final FolderIndex index;
  private final Spool spool;
  private final ChangeQueue changes;
  private final Installer installer;
  private final ChangeMonitor monitor;
  private final Scanner scanner;
  private final AdoptionRun adoption;
  private final CheckpointMerger merger;
  private final PostponedInstalls postponed;
  private final OrphanRescuer orphans;

  /** Completes once every file that predates the index is matched, queued or reported. */
  private final CompletableFuture<Void> adopted;

  /** Completes once the log is followed. */
  private final CompletableFuture<Void> subscribed = new CompletableFuture<>();

  private boolean isIgnoreFileRetryScheduled;

  FolderSync(
      FolderContext context,
      LogSearch search,
      TransferLimits uploadLimits,
      TransferLimits downloadLimits)
      throws IOException {
    this.context = context;
    this.index = context.index();
    this.spool = new Spool(context);
    this.changes = new ChangeQueue(context, uploadLimits, spool, new ChangeListener());
    this.installer = new Installer(context, downloadLimits, new InstallerView());
    this.monitor =
        new ChangeMonitor(context, changes, installer::retryDirectory, this::reloadIgnoreFile);
    this.scanner = monitor.getScanner();
    this.adoption =
        new AdoptionRun(
            context, changes, installer, scanner, search, this::followLog, this::reloadIgnoreFile);
    this.orphans = new OrphanRescuer(context, spool, changes);
    this.adopted = adoption.awaitAdopted().thenCompose(_ -> orphans.rescueSaves());
    this.postponed = new PostponedInstalls(context, installer);
    this.merger = new CheckpointMerger(context, adoption::matchEntry, this::installCheckpoint);
  }

  void start() {
    loadIgnoreFile();
    // A new index reads the log from its beginning. Installing those intermediate states would
    // bring back files that this working copy has long replaced or deleted.
    installer.setPaused(adoption.getPhase() != Adoption.Phase.DONE);
    installer.start();
    scanner.scanAll();
    context.getScheduler().observe(adopted, _ -> {});
    adoption.start();
  }

  DeviceApi.FolderStatus getStatus() {
    List<String> problems =
        Stream.of(
                scanner.getRootProblem(),
                context.filter().getProblem(),
                changes.findProblem(),
                scanner.getDetector().getWatchProblem(),
                scanner.getDetector().getSigns().findWorksharingWarning(),
                findAdoptionProblem(),
                orphans.getProblem())
            .flatMap(Optional::stream)
            .toList();
    List<BlockedPath> blocked =
        Stream.of(
                scanner.getDetector().streamBlocked(),
                changes.getBlocked().streamPaths(),
                installer.getBlocked().streamPaths())
            .flatMap(Function.identity())
            .limit(MAX_REPORTED_PATH_COUNT)
            .toList();
    long blockedCount =
        scanner.getDetector().countBlocked()
            + changes.getBlocked().getCount()
            + installer.getBlocked().getCount();
    return new DeviceApi.FolderStatus(
        Math.max(changes.getQueuedCount(), index.getCount(Counter.UNPUBLISHED) - blockedCount),
        installer.getBacklogCount()
            + context.log().getUnmergedRecordCount()
            + merger.getRemainingEntryCount(),
        index.getCount(Counter.CONFLICTS),
        blockedCount,
        index.getCount(Counter.FILES),
        problems,
        blocked,
        context.notices().listOpenPaths().entrySet().stream()
            .flatMap(notice ->
                notice.getValue().stream()
                    .map(path -> new DeviceApi.OpenDocument(path, notice.getKey())))
            .toList());
  }

  Activity getActivity() {
    return changes.getActivity();
  }

  /** Cancelling the result withdraws its waiter. */
  CompletableFuture<Void> awaitAcknowledged() {
    return Futures.composeCancellable(awaitReadableChanges(), this::requireNoUnreadable);
  }

  /** Cancelling the result withdraws its waiters and its barrier. */
  CompletableFuture<Void> awaitSynced() {
    return Futures.composeCancellable(awaitReadableSynced(), this::requireNoUnreadable);
  }

  /** Like {@link #awaitSynced}, but returns the unreadable local paths instead of failing. */
  CompletableFuture<List<BlockedPath>> awaitReadableSynced() {
    CompletableFuture<Void> barrier =
        Futures.composeCancellable(subscribed.copy(), _ -> context.log().awaitBarrier());
    CompletableFuture<List<BlockedPath>> unreadable = awaitReadableChanges();
    CompletableFuture<Void> acknowledged =
        Futures.composeCancellable(unreadable, _ -> CompletableFuture.completedFuture(null));
    return Futures.composeCancellable(
        Futures.awaitAll(List.of(barrier, acknowledged)),
        _ -> {
          installer.retryAll();
          return Futures.composeCancellable(awaitInstalls(), _ -> unreadable);
        });
  }

  /** Returns how many times a blocked install has been unblocked. */
  long getInstallRecoveryCount() {
    return installer.getBlocked().getRecoveryCount();
  }

  Restorations createRestorations() {
    return installer.createRestorations();
  }

  CompletableFuture<Void> resolveConflict(String path, String keepPath) throws IOException {
    return installer.resolveConflict(path, keepPath);
  }

  @Override
  public void close() throws IOException {
    monitor.close();
  }

  private CompletableFuture<List<BlockedPath>> awaitReadableChanges() {
    return Futures.composeCancellable(
        adopted.thenCompose(_ -> monitor.flushEvents()),
        _ -> {
          if (context.filter().getProblem().isPresent()) {
            reloadIgnoreFile();
          }
          changes.retryWaiting();
          return new UnreadablePaths(changes, scanner)
              .awaitWork(() ->
                  Futures.composeCancellable(
                      adoption.awaitLateMatching(), _ -> changes.awaitAcknowledged()));
        });
  }

  /** Repeats after a recovery, like {@link UnreadablePaths#awaitWork}. */
  private CompletableFuture<Void> awaitInstalls() {
    long recoveryCount = installer.getBlocked().getRecoveryCount();
    return Futures.composeCancellable(
        context.remoteWork().awaitOpenTickets(),
        _ ->
            installer.getBlocked().getRecoveryCount() != recoveryCount
                ? awaitInstalls()
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> requireNoUnreadable(List<BlockedPath> unreadable) {
    return unreadable.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(
            new UnreadableChangesException(context.folderName(), unreadable));
  }

  private Optional<String> findAdoptionProblem() {
    return adoption.getPhase() == Adoption.Phase.DONE
        ? Optional.empty()
        : Optional.of(
            "existing files are being compared with the grid; they are published after that");
  }

  private void installCheckpoint(List<String> savedPaths) {
    for (String path : savedPaths) {
      Lane lane = installer.hasSpareInteractiveCapacity() ? Lane.INTERACTIVE : Lane.BULK;
      installer.request(path, lane);
      adoption.addMergedSave(path);
    }
    Ticket ticket = context.remoteWork().openTicket();
    context.budgets().merges().finishMerge(() -> installer.requestAll(ticket));
  }

  private void followLog() {
    context.log().subscribe(new LogListener());
    changes.start();
    context.log().startMaintenance(new IndexSource());
    subscribed.complete(null);
  }

  /** Polls after a failure, because the end of a read error produces no event. */
  private boolean loadIgnoreFile() {
    boolean isIndexed = index.getEntry(PathFilter.IGNORE_FILE_PATH).local() != null;
    boolean hasChanged = context.filter().reload(context.getFileSystem(), isIndexed);
    if (context.filter().getProblem().isPresent() && !isIgnoreFileRetryScheduled) {
      isIgnoreFileRetryScheduled = true;
      context
          .getScheduler()
          .schedule(
              IGNORE_FILE_RETRY_DELAY,
              () -> {
                isIgnoreFileRetryScheduled = false;
                reloadIgnoreFile();
              });
    }
    return hasChanged;
  }

  private void reloadIgnoreFile() {
    if (loadIgnoreFile()) {
      scanner.scanAll();
      installer.requestAll();
    }
  }

  private final class IndexSource implements CheckpointSource {
    @Override
    public CheckpointSource.View openView() throws IOException {
      return index.openView();
    }

    @Override
    public CompletableFuture<Void> awaitCommits() {
      return changes.awaitCommits();
    }
  }

  private final class LogListener implements FolderLog.Listener {
    @Override
    public DotSet getKnowledge() {
      return index.getKnowledge();
    }

    @Override
    public void onSegment(CommittedSegment committed, boolean isLive) {
      Segment segment = committed.segment();
      if (merger.isApplying(segment.getDots())) {
        return;
      }
      boolean isSave = segment.records().size() <= FolderLog.MAX_SAVE_RECORD_COUNT;
      boolean isUrgent = isSave && (isLive || installer.hasSpareInteractiveCapacity());
      adoption.matchSegment(committed, isSave ? Lane.INTERACTIVE : Lane.BULK, isLive);
      if (!isSave && !isLive && postponed.tryPostpone(segment)) {
        index.merge(committed, _ -> {});
        return;
      }
      index.merge(
          committed, path -> installer.request(path, isUrgent ? Lane.INTERACTIVE : Lane.BULK));
      installer.linkRenames(segment);
      segment.records().forEach(record -> SaveTrace.MERGED.record(context, record.path()));
    }

    @Override
    public CompletableFuture<Void> mergeCheckpoint(CheckpointReader checkpoint) {
      return merger.mergeCheckpoint(checkpoint);
    }

    @Override
    public Optional<CompletableFuture<DotSet>> resumeCheckpointMerge() {
      return merger.resumeMerge();
    }

    @Override
    public ByteString loadBaseVector() {
      return index.getBaseVector();
    }

    @Override
    public void saveBaseVector(ByteString bytes) {
      index.setBaseVector(bytes);
    }

    @Override
    public void onConnectivityChange() {
      changes.retryWaiting();
      installer.retryAll();
    }
  }

  private final class ChangeListener implements ChangeQueue.Listener {
    @Override
    public void onPathReleased(String path, Lane lane) {
      if (path.equals(PathFilter.IGNORE_FILE_PATH)) {
        reloadIgnoreFile();
      }
      adoption.matchPath(path);
      installer.request(path, lane);
    }

    @Override
    public void onRescanNeeded(String path, Lane lane, Ticket ticket) {
      scanner.scanPath(path, lane, ticket);
    }

    @Override
    public void onRootMissing(IOException error) {
      scanner.reportRootProblem(error);
    }

    @Override
    public void onCapacityAvailable() {
      scanner.resume();
    }

    @Override
    public CompletableFuture<Void> awaitBulkCaptures() {
      return adoption.awaitHashingTurn(merger.awaitIdle());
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
    public boolean contains(String path) {
      return changes.contains(path);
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
    public void rescan(String path, Lane lane, Ticket ticket) {
      scanner.scanPath(path, lane, ticket);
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
    public void nominate(String path) {
      changes.add(path);
    }

    @Override
    public void onDirectoryInstalled(String path) {
      scanner.addInstalledTree(path);
    }

    @Override
    public void rescue(String path, String displacedPath, Snapshot snapshot, DotSet base) {
      spool.addRescued(path, displacedPath, snapshot, base);
      changes.add(path);
    }
  }
}
