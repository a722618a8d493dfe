package no.flette.device;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.PathKeys;
import no.flette.device.DeviceApi.Status;
import no.flette.device.claims.FolderClaims;
import no.flette.device.claims.ProtectedContents;
import no.flette.device.disk.RestoredBackupException;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.MilestoneAccess;
import no.flette.device.index.store.DamagedStores;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.device.transfer.TransferSlots;
import no.flette.device.work.QueueBudgets;
import no.flette.grid.FolderId;
import no.flette.grid.client.GridClient;
import no.flette.grid.content.FolderContent;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.proto.DeviceReport;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Environment;
import no.flette.platform.Errors;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Resources;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.net.Network;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.StoreDamagedException;
import org.jspecify.annotations.Nullable;

/** A device: the folders it syncs and its connection to the grid. Confined to its event loop. */
public final class Device implements DeviceApi, Closeable {
  private static final String SETTINGS_STORE_NAME = "device";
  private static final byte[] PAUSED_KEY = "v1/paused".getBytes(StandardCharsets.UTF_8);

  private final Scheduler scheduler;
  private final MembershipStore membership;
  private final GridClient grid;
  private final KeyValueStore settings;
  private final FolderTable folders;

  private Device(
      Scheduler scheduler,
      MembershipStore membership,
      GridClient grid,
      KeyValueStore settings,
      FolderTable folders) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.grid = grid;
    this.settings = settings;
    this.folders = folders;
  }

  /**
   * Opens the folders and connects to the grid. Call on the event loop.
   *
   * @throws IOException if the device is not enrolled, or its state cannot be opened
   */
  public static Device startDevice(
      Environment environment,
      Network network,
      Identity identity,
      MembershipStore membership,
      KeyValueStore.Factory stores,
      Map<String, FileSystem> rootsByFolderName,
      DeviceConfig config)
      throws IOException {
    Scheduler scheduler = environment.scheduler();
    String deviceName =
        membership
            .getMembership()
            .findDevice(identity.getFingerprint())
            .orElseThrow(() -> new IOException("this device is not enrolled in the grid"))
            .name();
    GridClient grid = new GridClient(environment, network, identity, membership);
    Folder.Shared shared =
        new Folder.Shared(
            environment,
            config.locklessTypes(),
            deviceName,
            grid,
            new TransferSlots(scheduler, grid::getUploadBatchBytes),
            new TransferSlots(scheduler, () -> FolderContent.MAX_BATCH_BYTES),
            QueueBudgets.createWithChangeLimit(config.changeLimit()),
            new ProtectedContents(),
            new HashMap<>());
    KeyValueStore settings =
        DamagedStores.openStore(
            stores,
            SETTINGS_STORE_NAME,
            () ->
                stores.salvageRows(
                    SETTINGS_STORE_NAME,
                    PAUSED_KEY,
                    Arrays.copyOf(PAUSED_KEY, PAUSED_KEY.length + 1)));
    FolderTable folders = new FolderTable(shared, identity, membership, stores, settings);
    Device device = new Device(scheduler, membership, grid, settings, folders);
    folders.followMembership();
    for (Map.Entry<String, FileSystem> root : new TreeMap<>(rootsByFolderName).entrySet()) {
      device.addFolder(root.getKey(), root.getValue(), config);
    }
    device.grid.setOnline(!device.isPaused());
    return device;
  }

  /** Returns whether a new start overcomes the {@code failure} that stopped the event loop. */
  public static boolean isResolvedByRestart(Throwable failure) {
    return Errors.findCause(failure, StoreDamagedException.class).isPresent()
        || Errors.findCause(failure, RestoredBackupException.class).isPresent();
  }

  /** Returns the name of the store that holds a folder's index. */
  public static String getStoreName(FolderId folderId) {
    return "folder-" + folderId;
  }

  /**
   * Starts syncing a folder. If it is not shared with this device, its status says so until then.
   */
  public void addFolder(String name, FileSystem root, DeviceConfig config) throws IOException {
    folders.addFolder(name, root, config.getSelection(name));
  }

  /** Keeps the folders that are added later closed, with {@code reason} as their problem. */
  public void suspendFolders(String reason) {
    folders.suspendFolders(reason);
  }

  public String getName() {
    return folders.getDeviceName();
  }

  /** See {@link GridClient#sendReport}. */
  public void sendReport(DeviceReport report) {
    grid.sendReport(report);
  }

  /** Returns the documents of a running folder that an application on this device has open. */
  public List<String> listOpenPaths(String folderName) throws IOException {
    return folders.getOpenFolder(folderName).getSync().listOpenPaths();
  }

  /**
   * Returns why a running folder cannot detect changes, or cannot save those that it has queued.
   */
  public Optional<String> findSaveProblem(String folderName) throws IOException {
    return folders.getOpenFolder(folderName).getSync().findSaveProblem();
  }

  /** Completes when no folder is busy with the scan at its start. */
  public CompletableFuture<Void> awaitFirstScans() {
    return awaitAllFolders(FolderWaits::awaitFirstScan);
  }

  @Override
  public Status getStatus() {
    return new Status(
        grid.getReachableServerCount(),
        membership.getMembership().listServers().size(),
        isPaused(),
        folders.getStatuses(),
        folders.listTransfers(),
        listMassDeletes());
  }

  @Override
  public CompletableFuture<Void> awaitAcknowledged() {
    return awaitAllFolders(FolderWaits::awaitAcknowledged);
  }

  @Override
  public CompletableFuture<Void> awaitAcknowledged(String folderName) throws IOException {
    return Futures.composeCancellable(
        folders.getOpenFolder(folderName).awaitStart().copy(), FolderWaits::awaitAcknowledged);
  }

  @Override
  public CompletableFuture<Void> awaitSyncedWithWholeGrid() {
    // This barrier starts first, so the installs of everything that it merges are awaited.
    CompletableFuture<Void> barrier = awaitAllFolders(FolderWaits::requireCompleteBarrier);
    CompletableFuture<Void> result = Futures.composeCancellable(awaitSynced(), _ -> barrier);
    var _ = result.whenComplete((_, _) -> barrier.cancel(false));
    return result;
  }

  @Override
  public CompletableFuture<Void> awaitSynced() {
    // A blocked path that recovers while another folder is awaited is neither complete nor
    // reported.
    return Futures.composeCancellable(
        awaitAllFolders(FolderWaits::awaitSynced),
        _ ->
            folders.listOpenFolders().stream()
                    .map(Folder::awaitStart)
                    .anyMatch(waits -> waits.isDone() && waits.resultNow().hasResumedInstalls())
                ? awaitSynced()
                : awaitAllFolders(FolderWaits::requireSpace));
  }

  @Override
  public CompletableFuture<Void> setPaused(boolean isPaused) {
    if (isPaused) {
      settings.putValue(PAUSED_KEY, new byte[0]);
    } else {
      settings.deleteKey(PAUSED_KEY);
    }
    settings.commitWrites();
    grid.setOnline(!isPaused);
    return Workers.runAction(scheduler, Lane.INTERACTIVE, settings::syncCommits);
  }

  @Override
  public FolderView getView(String folderName) throws IOException {
    return folders.getOpenFolder(folderName).getView();
  }

  @Override
  public CompletableFuture<Void> resolveConflict(
      String folderName,
      String path,
      String keepFile,
      @Nullable String versionId,
      boolean isDryRun) {
    try {
      Folder folder = folders.getOpenFolder(folderName);
      Optional<String> problem = folders.findWriteProblem(folderName);
      if (problem.isPresent()) {
        throw new IOException(problem.get());
      }
      return folder.resolveConflict(
          PathKeys.normalizePath(path), PathKeys.normalizePath(keepFile), versionId, isDryRun);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<ChangeDiscarder.Result> discardChanges(String folderName, String path)
      throws IOException {
    FolderSync sync = folders.getOpenFolder(folderName).getSync();
    if (!folders.isReadOnly(folderName)) {
      throw new IOException(
          "folder %s is not shared read-only with this device; 'flette restore' undoes a saved change"
              .formatted(folderName));
    }
    return sync.discardChanges(PathKeys.normalizePath(path));
  }

  @Override
  public List<String> listWithheldPaths(String folderName) throws IOException {
    return folders.getOpenFolder(folderName).getSync().listWithheldPaths();
  }

  @Override
  public CompletableFuture<Void> releaseWithheldFiles(String folderName, boolean isPublished)
      throws IOException {
    return folders.getOpenFolder(folderName).getSync().releaseWithheldFiles(isPublished);
  }

  @Override
  public String resolveDeviceName(String name) throws IOException {
    return membership.getMembership().resolveDeviceName(name);
  }

  @Override
  public HistoryApi getHistory(String folderName) throws IOException {
    return folders.getHistory(folderName);
  }

  @Override
  public OnDemandFiles getOnDemandFiles(String folderName) throws IOException {
    return folders.getOpenFolder(folderName).getOnDemandFiles();
  }

  @Override
  public FolderClaims getClaims(String folderName) throws IOException {
    return folders.getOpenFolder(folderName).getSync().getClaims();
  }

  @Override
  public MilestoneAccess getMilestones(String folderName) throws IOException {
    return folders.getMilestones(folderName);
  }

  @Override
  public List<String> listMilestoneFolders() {
    return folders.listMilestoneFolders();
  }

  @Override
  public CompletableFuture<Milestone> createMilestone(
      String folderName, String path, String name, Duration keepDuration) throws IOException {
    Folder folder = folders.getOpenFolder(folderName);
    Optional<String> problem = folders.findWriteProblem(folderName);
    if (problem.isPresent()) {
      throw new IOException(problem.get());
    }
    return folder
        .getSync()
        .createMilestoneCapture()
        .createMilestone(getMilestones(folderName).getMilestones(), path, name, keepDuration);
  }

  @Override
  public List<HistoryApi.MassDelete> listMassDeletes() {
    return folders.listMassDeletes();
  }

  /** Closes the stores. The event loop must run no further task of this device. */
  @Override
  public void close() throws IOException {
    List<Closeable> resources = new ArrayList<>(folders.listOpenFolders());
    resources.addFirst(grid);
    resources.add(settings);
    Resources.closeAll(resources);
  }

  private boolean isPaused() {
    return settings.getValue(PAUSED_KEY) != null;
  }

  private CompletableFuture<Void> awaitAllFolders(
      Function<FolderWaits, CompletableFuture<Void>> await) {
    return Futures.awaitAll(
        folders
            .awaitFolders()
            .map(
                folder -> Futures.composeCancellable(folder.thenCompose(Folder::awaitStart), await))
            .toList());
  }
}
