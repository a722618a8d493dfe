package no.flette.device;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.device.filter.SelectionSetting;
import no.flette.device.history.DeleteLog;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.MassDeletes;
import no.flette.device.history.MilestoneAccess;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.migration.IndexMigration;
import no.flette.device.index.store.DamagedStores;
import no.flette.device.transfer.TransferProgress;
import no.flette.device.work.WriteAccess;
import no.flette.grid.FolderId;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.Names;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** A device's folders. One that is not shared with the device opens when a grant arrives. */
final class FolderTable {
  private record PendingFolder(
      FileSystem root,
      SelectionSetting selection,
      DeviceApi.FolderStatus status,
      CompletableFuture<Folder> opened) {}

  private final Folder.Shared shared;
  private final Identity identity;
  private final MembershipStore membership;
  private final KeyValueStore.Factory stores;
  private final KeyValueStore settings;
  private final Map<String, Folder> openFolders = new TreeMap<>();
  private final Map<String, FolderId> openIdsByName = new TreeMap<>();
  private final Map<String, PendingFolder> pendingFolders = new TreeMap<>();
  private final Map<String, FolderAccess> accessByName = new TreeMap<>();
  private final Map<String, WriteAccess> writeAccessByName = new TreeMap<>();

  private List<FolderAccess> milestoneFolders = List.of();
  private List<String> retiredNames = List.of();
  private @Nullable String suspensionReason;

  FolderTable(
      Folder.Shared shared,
      Identity identity,
      MembershipStore membership,
      KeyValueStore.Factory stores,
      KeyValueStore settings) {
    this.settings = settings;
    this.shared = shared;
    this.identity = identity;
    this.membership = membership;
    this.stores = stores;
  }

  void followMembership() {
    applyMembership();
    membership.addListener(this::applyMembership);
  }

  void suspendFolders(String reason) {
    suspensionReason = reason;
  }

  /** Returns the folders whose index is open. */
  List<Folder> listOpenFolders() {
    return List.copyOf(openFolders.values());
  }

  /** Throws with the reason if the folder's index is not open. */
  Folder getOpenFolder(String name) throws IOException {
    Folder folder = openFolders.get(name);
    if (folder == null) {
      throw new IOException(
          findAccessProblem(name)
              .filter(_ -> pendingFolders.containsKey(name))
              .orElse(
                  "this device has no folder "
                      + name
                      + Names.describeSimilarName(name, openFolders.keySet())));
    }
    return folder;
  }

  /** Throws with the reason if the servers would refuse to send the history. */
  HistoryApi getHistory(String name) throws IOException {
    Folder folder = getOpenFolder(name);
    if (!accessByName.containsKey(name)) {
      throw new IOException(findAccessProblem(name).orElseThrow());
    }
    return folder.getHistory();
  }

  MilestoneAccess getMilestones(String name) throws IOException {
    for (FolderAccess folder : milestoneFolders) {
      if (folder.name().equals(name)) {
        return shared.openMilestones(accessByName.getOrDefault(name, folder));
      }
    }
    throw new IOException(findAccessProblem(name).orElseThrow());
  }

  List<String> listMilestoneFolders() {
    return milestoneFolders.stream().map(FolderAccess::name).distinct().sorted().toList();
  }

  /** Omits the folders whose history this device can no longer read. */
  List<HistoryApi.MassDelete> listMassDeletes() {
    return openFolders.entrySet().stream()
        .filter(folder -> accessByName.containsKey(folder.getKey()))
        .flatMap(folder -> folder.getValue().listMassDeletes().stream())
        .toList();
  }

  void addFolder(String name, FileSystem root, SelectionSetting selection) throws IOException {
    if (openFolders.containsKey(name) || pendingFolders.containsKey(name)) {
      throw new IOException("this device already has folder '" + name + "'");
    }
    writeAccessByName.put(name, new WriteAccess(shared.environment().scheduler(), settings, name));
    updateWriteAccess();
    FolderAccess access = accessByName.get(name);
    PendingFolder folder =
        new PendingFolder(
            root,
            selection,
            access == null && suspensionReason == null
                ? readStoredStatus(name)
                : DeviceApi.FolderStatus.EMPTY,
            new CompletableFuture<>());
    if (access == null || suspensionReason != null) {
      pendingFolders.put(name, folder);
    } else {
      openFolder(access, folder);
    }
  }

  /** Returns a future for each folder, which completes when it is open. */
  Stream<CompletableFuture<Folder>> awaitFolders() {
    return Stream.concat(
        openFolders.values().stream().map(CompletableFuture::completedFuture),
        pendingFolders.values().stream().map(PendingFolder::opened));
  }

  String getDeviceName() {
    return shared.deviceName();
  }

  Map<String, DeviceApi.FolderStatus> getStatuses() {
    Map<String, DeviceApi.FolderStatus> statuses = new TreeMap<>();
    openFolders.forEach((name, folder) -> statuses.put(name, folder.getStatus()));
    pendingFolders.forEach((name, folder) -> statuses.put(name, folder.status()));
    statuses.replaceAll(
        (name, status) -> findAccessProblem(name).map(status::withProblem).orElse(status));
    return statuses;
  }

  boolean isReadOnly(String name) {
    FolderAccess access = accessByName.get(name);
    return access != null && !access.canWrite();
  }

  /** Returns why this device may not change the folder {@code name}. */
  Optional<String> findWriteProblem(String name) {
    FolderAccess access = accessByName.get(name);
    return access == null || access.canWrite()
        ? findAccessProblem(name)
        : Optional.of("folder " + name + " is read-only on this device");
  }

  private Optional<String> findAccessProblem(String name) {
    if (suspensionReason != null) {
      return Optional.of(suspensionReason);
    }
    if (membership.getMembership().findMember(identity.getFingerprint()).isEmpty()) {
      return Optional.of("device '" + shared.deviceName() + "' is revoked");
    }
    if (retiredNames.contains(name) && !accessByName.containsKey(name)) {
      return Optional.of(
          milestoneFolders.stream()
                  .anyMatch(folder ->
                      folder.name().equals(name)
                          && membership.getMembership().isArchived(folder.id()))
              ? "folder '%s' is archived; 'flette folder leave --delete-archived' frees its space here"
                  .formatted(name)
              : "folder '%s' is retired; 'flette folder leave' stops syncing it and keeps the files"
                  .formatted(name));
    }
    return accessByName.containsKey(name)
        ? shared.grid().findRefusal()
        : Optional.of(
            "folder '%s' is not shared with device '%s'%s"
                .formatted(
                    name,
                    shared.deviceName(),
                    Names.describeSimilarName(name, accessByName.keySet())));
  }

  private void applyMembership() {
    retiredNames = membership.getMembership().listRetiredNames(identity);
    milestoneFolders = membership.getMembership().listFoldersWithArchives(identity);
    accessByName.clear();
    for (FolderAccess access : membership.getMembership().listFolders(identity)) {
      accessByName.putIfAbsent(access.name(), access);
      PendingFolder folder = suspensionReason == null ? pendingFolders.remove(access.name()) : null;
      if (folder != null) {
        try {
          openFolder(access, folder);
        } catch (IOException e) {
          // Like every other failure of an index, this stops the device.
          throw new UncheckedIOException("cannot open the index of folder " + access.name(), e);
        }
      }
    }
    updateWriteAccess();
  }

  private void updateWriteAccess() {
    writeAccessByName.forEach((name, writeAccess) -> {
      FolderAccess access = accessByName.get(name);
      FolderId id = openIdsByName.get(name);
      writeAccess.setReadable(access != null);
      writeAccess.setGranted(
          access != null && access.canWrite(),
          id == null ? 0 : membership.getMembership().getRetirementMillis(id));
      if (access != null && !access.canWrite()) {
        writeAccess.clearRetirement();
      }
    });
  }

  Map<String, List<TransferProgress>> listTransfers() {
    Map<String, List<TransferProgress>> transfers = new TreeMap<>();
    openFolders.forEach((name, folder) -> transfers.put(name, folder.listTransfers()));
    return transfers;
  }

  /** A folder to which the access has ended may still have unsaved changes. */
  private DeviceApi.FolderStatus readStoredStatus(String name) throws IOException {
    byte[] id = settings.getValue(getIdKey(name));
    if (id == null) {
      return DeviceApi.FolderStatus.EMPTY;
    }
    FolderIndex index = openIndex(new FolderId(ByteBuffer.wrap(id).getLong()));
    DeviceApi.FolderStatus status = Folder.readStoredStatus(index, true);
    index.close();
    return status;
  }

  /** Without access, the membership does not tell which folder has the name. */
  private void saveFolderId(FolderAccess access) {
    byte[] id = ByteBuffer.allocate(Long.BYTES).putLong(access.id().value()).array();
    if (!Arrays.equals(id, settings.getValue(getIdKey(access.name())))) {
      settings.putValue(getIdKey(access.name()), id);
      settings.commitWrites();
    }
  }

  private static byte[] getIdKey(String name) {
    return ("v1/folder-id/" + name).getBytes(StandardCharsets.UTF_8);
  }

  private FolderIndex openIndex(FolderId id) throws IOException {
    return new FolderIndex(
        shared.environment().scheduler(),
        DamagedStores.openIndexStore(stores, Device.getStoreName(id)),
        shared.budgets().cachedEntries(),
        IndexMigration.createMigration(shared.environment().clock()));
  }

  private void openFolder(FolderAccess access, PendingFolder pending) throws IOException {
    saveFolderId(access);
    FolderIndex index = openIndex(access.id());

    Folder folder =
        new Folder(
            shared,
            access,
            pending.root(),
            pending.selection(),
            openedIndex -> createMassDeletes(access, openedIndex),
            () -> findWriteProblem(access.name()),
            Objects.requireNonNull(writeAccessByName.get(access.name())),
            index);
    openFolders.put(access.name(), folder);
    openIdsByName.put(access.name(), access.id());
    folder.openFolder();
    pending.opened().complete(folder);
  }

  private MassDeletes createMassDeletes(FolderAccess access, FolderIndex index) throws IOException {
    DeleteLog deleteLog =
        new DeleteLog(
            shared.environment(),
            index,
            () -> shared.grid().openSearch(access.id()),
            () ->
                membership
                    .getMembership()
                    .getRetention(access.id(), shared.environment().clock().getWallMillis()));
    MassDeletes massDeletes =
        new MassDeletes(access, shared.environment(), index, deleteLog, settings);
    index.setSegmentObserver(massDeletes::observeSegment);
    return massDeletes;
  }
}
