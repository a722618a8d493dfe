package no.flette.device;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.core.PathKeys;
import no.flette.device.claims.ProtectedContents;
import no.flette.device.disk.BootClock;
import no.flette.device.disk.DiscardedFiles;
import no.flette.device.disk.LockNames;
import no.flette.device.disk.PrivateArea;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.filter.FilterLoader;
import no.flette.device.filter.FormerSelection;
import no.flette.device.filter.LocklessTypes;
import no.flette.device.filter.SelectionSetting;
import no.flette.device.history.FolderHistory;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.MassDeletes;
import no.flette.device.history.MilestoneAccess;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.local.QueueTable;
import no.flette.device.index.migration.IndexMigration;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.journal.IndexRecovery;
import no.flette.device.journal.RecoveryJournal;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.device.transfer.FolderTransfers;
import no.flette.device.transfer.TransferProgress;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.device.work.QueueBudgets;
import no.flette.device.work.WriteAccess;
import no.flette.grid.FolderId;
import no.flette.grid.client.GridClient;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.content.FolderContent;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.Environment;
import no.flette.platform.Errors;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.os.MacPrivacy;
import no.flette.platform.os.OperatingSystem;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** One folder of a device. It starts syncing once its root is available. */
final class Folder implements Closeable {
  private static final Duration OPEN_RETRY_DELAY = Duration.ofSeconds(2);
  private static final int PAGE_SIZE = 256;

  /** What all folders of a device share. */
  record Shared(
      Environment environment,
      LocklessTypes locklessTypes,
      String deviceName,
      GridClient grid,
      TransferSlots uploadSlots,
      TransferSlots downloadSlots,
      QueueBudgets budgets,
      ProtectedContents protectedContents,
      Map<FolderId, MilestoneAccess> milestonesByFolder) {

    MilestoneAccess openMilestones(FolderAccess folder) {
      return milestonesByFolder.computeIfAbsent(
          folder.id(), _ -> new MilestoneAccess(environment, grid, deviceName, folder));
    }
  }

  /** Creates the observer of the deletes that an index merges. */
  interface MassDeletesFactory {
    MassDeletes createMassDeletes(FolderIndex index) throws IOException;
  }

  private final Shared shared;
  private final FolderAccess access;
  private final FileSystem root;
  private final SelectionSetting selection;
  private final MassDeletesFactory massDeletesFactory;
  private final Supplier<Optional<String>> findWriteProblem;
  private final WriteAccess writeAccess;

  private final CompletableFuture<FolderWaits> started = new CompletableFuture<>();
  private FolderIndex index;
  private MassDeletes massDeletes;
  private @Nullable RecoveryJournal journal;
  private @Nullable FolderSync sync;
  private @Nullable FolderHistory history;
  private @Nullable OnDemandFiles onDemandFiles;
  private DeviceApi.@Nullable FolderStatus stoppedStatus;
  private String problem = "the folder is being opened";

  Folder(
      Shared shared,
      FolderAccess access,
      FileSystem root,
      SelectionSetting selection,
      MassDeletesFactory massDeletesFactory,
      Supplier<Optional<String>> findWriteProblem,
      WriteAccess writeAccess,
      FolderIndex index)
      throws IOException {
    this.writeAccess = writeAccess;
    this.findWriteProblem = findWriteProblem;
    this.massDeletesFactory = massDeletesFactory;
    this.selection = selection;
    this.shared = shared;
    this.access = access;
    this.root = root;
    this.index = index;
    this.massDeletes = massDeletesFactory.createMassDeletes(index);
  }

  void openFolder() {
    shared
        .environment()
        .scheduler()
        .observeFuture(
            new IndexRecovery(shared.environment(), root, access, shared.deviceName())
                .replayIfLost(index, this::replaceIndex),
            _ -> openWorkingCopy(),
            error -> retryLater(error, this::openFolder));
  }

  private void replaceIndex(KeyValueStore store) {
    boolean hadIndex = !index.getMetadata().getRootMarkers().isEmpty();
    try {
      index =
          new FolderIndex(
              shared.environment().scheduler(),
              store,
              shared.budgets().cachedEntries(),
              IndexMigration.createMigration(shared.environment().clock()));
      index.getMetadata().setReplacesOlderIndex(hadIndex);
      massDeletes = massDeletesFactory.createMassDeletes(index);
      stoppedStatus = null;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the index of folder " + access.name(), e);
    }
  }

  private void openWorkingCopy() {
    Scheduler scheduler = shared.environment().scheduler();
    RecoveryJournal opened = new RecoveryJournal(scheduler, root, access.name(), index.getMirror());
    journal = opened;
    scheduler.observeFuture(
        new FolderOpener(shared.environment(), root, access, shared.deviceName(), index, opened)
            .openWorkingCopy(reason -> problem = reason),
        this::applyFormerSelections,
        error -> {
          opened.stopMirroring();
          retryLater(error, this::openFolder);
        });
  }

  private void applyFormerSelections(WorkingCopy workingCopy) {
    Scheduler scheduler = shared.environment().scheduler();
    scheduler.observeFuture(
        FormerSelection.applySelections(selection.listFormerSelections(), scheduler, index),
        _ -> startSync(workingCopy),
        error -> retryLater(error, () -> applyFormerSelections(workingCopy)));
  }

  /** Completes when the root is verified and the folder is running. */
  CompletableFuture<FolderWaits> awaitStart() {
    return started;
  }

  DeviceApi.FolderStatus getStatus() {
    return sync != null
        ? omitIdleWriteProblem(sync.getStatus())
        : Objects.requireNonNullElseGet(stoppedStatus, () -> readStoredStatus(index, false))
            .withProblem(problem);
  }

  /** Returns the counts of a folder that is not running. */
  static DeviceApi.FolderStatus readStoredStatus(FolderIndex index, boolean readsRows) {
    return new DeviceApi.FolderStatus(
        countStoredChanges(index, readsRows),
        index.getCount(Counter.UNSETTLED),
        index.getCount(Counter.CONFLICTS),
        0,
        index.getCount(Counter.FILES),
        List.of(),
        List.of(),
        0,
        List.of(),
        List.of(),
        List.of());
  }

  /**
   * Returns a lower bound of the queue, because the working copy cannot be scanned.
   *
   * @param readsRows whether to read the whole index, since no counter covers queued deletes
   */
  private static long countStoredChanges(FolderIndex index, boolean readsRows) {
    QueueTable queue = index.getJournal().getQueueTable();
    Set<String> paths = new HashSet<>();
    queue.streamOperations().forEach(queued -> paths.add(queued.operation().chain().getPath()));
    queue.listCommits().forEach(commit -> paths.addAll(commit.paths()));
    IndexCursor cursor = new IndexCursor(index, PAGE_SIZE);
    while (readsRows && !cursor.isExhausted()) {
      for (Entry entry : cursor.readPage()) {
        LocalFile file = entry.local();
        if (file != null && (file.isRemoved() || file.isUnpublished())) {
          paths.add(entry.path());
        }
      }
    }
    return Math.max(paths.size(), index.getCount(Counter.UNPUBLISHED));
  }

  /** Throws with the reason if the folder is not running. */
  FolderSync getSync() throws IOException {
    if (sync == null) {
      throw new IOException(problem);
    }
    return sync;
  }

  OnDemandFiles getOnDemandFiles() throws IOException {
    if (onDemandFiles == null) {
      throw new IOException(
          sync == null
              ? problem
              : "folder '%s' keeps all its files on this device; 'flette folder on-demand' changes that"
                  .formatted(access.name()));
    }
    return onDemandFiles;
  }

  HistoryApi getHistory() throws IOException {
    if (history == null) {
      throw new IOException(problem);
    }
    return history;
  }

  List<HistoryApi.MassDelete> listMassDeletes() {
    return massDeletes.listNotices();
  }

  List<TransferProgress> listTransfers() {
    return sync == null ? List.of() : sync.listTransfers();
  }

  FolderView getView() {
    return new FolderView(access.name(), index, massDeletes.getDeleteLog(), sync);
  }

  CompletableFuture<Void> resolveConflict(
      String path, String keepPath, @Nullable String versionId, boolean isDryRun)
      throws IOException {
    for (String argument : List.of(path, keepPath)) {
      Optional<String> pathProblem = PathKeys.findProblem(argument);
      if (pathProblem.isPresent()) {
        throw new IOException("invalid path '" + argument + "': " + pathProblem.get());
      }
    }
    return getSync().resolveConflict(path, keepPath, versionId, isDryRun);
  }

  @Override
  public void close() throws IOException {
    try (FolderIndex _ = index) {
      if (sync != null) {
        sync.close();
      }
    }
    if (journal != null) {
      journal.writeAfterClose();
    }
  }

  /** Read-only access is a problem only while the device has a change to save. */
  private DeviceApi.FolderStatus omitIdleWriteProblem(DeviceApi.FolderStatus status) {
    return status.queuedCount() > 0 || findWriteProblem.get().isEmpty()
        ? status
        : shared
            .grid()
            .openLog(access.id())
            .findWriteProblem()
            .map(status::withoutProblem)
            .orElse(status);
  }

  private void retryLater(IOException error, Runnable step) {
    if (stoppedStatus == null) {
      stoppedStatus = readStoredStatus(index, true);
    }
    problem = Errors.describeError(error) + MacPrivacy.formatHint(OperatingSystem.CURRENT, error);
    shared.environment().scheduler().scheduleTask(OPEN_RETRY_DELAY, step);
  }

  private void startSync(WorkingCopy workingCopy) {
    Environment environment = shared.environment();
    PrivateArea privateArea = new PrivateArea(environment.random());
    FolderContent content = shared.grid().openContent(access.id());
    FolderContext context =
        new FolderContext(
            environment,
            shared.deviceName(),
            access.name(),
            index,
            workingCopy,
            new FilterLoader(
                environment.scheduler(), workingCopy.fileSystem(), index, content, selection),
            privateArea,
            new LockNames(BootClock.loadClock(environment, index.getMetadata())),
            shared.locklessTypes(),
            writeAccess,
            massDeletes.getDeleteLog()::getRetention,
            shared.grid().openLog(access.id()),
            shared.grid().openSearch(access.id()),
            content,
            new FolderTransfers(
                environment,
                workingCopy,
                privateArea,
                content,
                () -> index.getCount(Counter.UNSETTLED) > 0),
            shared.grid().openNotices(access.id()),
            new Generations(environment.scheduler()),
            shared.budgets());
    try {
      sync =
          new FolderSync(
              context, shared.uploadSlots(), shared.downloadSlots(), shared.protectedContents());
    } catch (IOException e) {
      retryLater(e, () -> startSync(workingCopy));
      return;
    }
    history =
        new FolderHistory(
            context,
            access.name(),
            findWriteProblem,
            shared.grid().openSearch(access.id()),
            shared.openMilestones(access),
            sync.createRestorations(path -> Objects.requireNonNull(onDemandFiles).fetchPath(path)),
            massDeletes,
            sync.getWaits()::awaitUnblockedSynced);

    Long cacheBytes = selection.getCacheBytes();
    if (cacheBytes != null) {
      onDemandFiles =
          sync.createOnDemandFiles(
              () -> shared.grid().getReachableServerCount() >= ReedSolomon.FRAGMENT_COUNT,
              shared.grid()::canReadEveryVersion,
              cacheBytes);
      onDemandFiles.startTracking();
    }
    sync.startSync();
    DiscardedFiles.startExpiry(environment, workingCopy.fileSystem());
    started.complete(sync.getWaits());
  }
}
