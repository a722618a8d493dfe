package no.flette.device;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.work.TransferLimits;
import no.flette.device.work.Workers;
import no.flette.grid.client.GridClient;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.net.Network;
import no.flette.platform.store.KeyValueStore;

/** A device: the folders it syncs and its connection to the grid. Confined to its event loop. */
public final class Device implements DeviceApi, Closeable {
  private static final String SETTINGS_STORE_NAME = "device";
  private static final byte[] PAUSED_KEY = "v1/paused".getBytes(StandardCharsets.UTF_8);

  private final Scheduler scheduler;
  private final MembershipStore membership;
  private final GridClient grid;
  private final KeyValueStore settings;
  private final Map<String, Folder> foldersByName = new TreeMap<>();

  private Device(
      Scheduler scheduler, MembershipStore membership, GridClient grid, KeyValueStore settings) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.grid = grid;
    this.settings = settings;
  }

  /**
   * Opens the folders and connects to the grid. Call on the event loop.
   *
   * @throws IOException if the device is not enrolled, a folder is not shared with it, or its state
   *     cannot be opened
   */
  public static Device start(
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
            .get()
            .findDevice(identity.getFingerprint())
            .orElseThrow(
                () -> new IOException("this device is not enrolled in the grid, or was revoked"))
            .name();
    Device device =
        new Device(
            scheduler,
            membership,
            new GridClient(environment, network, identity, membership),
            stores.open(SETTINGS_STORE_NAME));
    Folder.Shared shared =
        new Folder.Shared(
            environment,
            deviceName,
            device.grid,
            new TransferLimits(scheduler),
            new TransferLimits(scheduler));
    List<FolderAccess> accesses = membership.get().listFolders(identity);
    for (Map.Entry<String, FileSystem> root : new TreeMap<>(rootsByFolderName).entrySet()) {
      FolderAccess access =
          accesses.stream()
              .filter(candidate -> candidate.name().equals(root.getKey()))
              .findFirst()
              .orElseThrow(() ->
                  new IOException(
                      "folder " + root.getKey() + " is not shared with device " + deviceName));
      device.foldersByName.put(
          access.name(),
          new Folder(
              shared,
              access,
              root.getValue(),
              config.getSelection(access.name()),
              new FolderIndex(scheduler, stores.open("folder-" + access.id()))));
    }
    device.foldersByName.values().forEach(Folder::open);
    device.grid.setOnline(!device.isPaused());
    return device;
  }

  @Override
  public Status getStatus() {
    Map<String, FolderStatus> folders = new TreeMap<>();
    foldersByName.forEach((name, folder) -> folders.put(name, folder.getStatus()));
    return new Status(
        grid.getReachableServerCount(), membership.get().listServers().size(), isPaused(), folders);
  }

  @Override
  public CompletableFuture<Void> awaitAcknowledged() {
    return awaitAllFolders(FolderSync::awaitAcknowledged);
  }

  @Override
  public CompletableFuture<Void> awaitSynced() {
    return awaitAllFolders(FolderSync::awaitSynced);
  }

  @Override
  public CompletableFuture<Void> setPaused(boolean isPaused) {
    if (isPaused) {
      settings.put(PAUSED_KEY, new byte[0]);
    } else {
      settings.delete(PAUSED_KEY);
    }
    settings.commit();
    grid.setOnline(!isPaused);
    return Workers.run(scheduler, Lane.INTERACTIVE, settings::sync);
  }

  @Override
  public List<Conflict> listConflicts() {
    return foldersByName.values().stream()
        .flatMap(folder -> folder.listConflicts().stream())
        .toList();
  }

  @Override
  public CompletableFuture<Void> resolveConflict(String folderName, String path, String keepFile) {
    Folder folder = foldersByName.get(folderName);
    try {
      if (folder == null) {
        throw new IOException("this device has no folder " + folderName);
      }
      return folder.resolveConflict(PathKeys.normalize(path), PathKeys.normalize(keepFile));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Closes the stores. The event loop must run no further task of this device. */
  @Override
  public void close() throws IOException {
    grid.close();
    for (Folder folder : foldersByName.values()) {
      folder.close();
    }
    settings.close();
  }

  private boolean isPaused() {
    return settings.get(PAUSED_KEY) != null;
  }

  private CompletableFuture<Void> awaitAllFolders(
      Function<FolderSync, CompletableFuture<Void>> await) {
    return CompletableFuture.allOf(
        foldersByName.values().stream()
            .map(folder -> folder.awaitStart().thenCompose(await))
            .toArray(CompletableFuture<?>[]::new));
  }
}
