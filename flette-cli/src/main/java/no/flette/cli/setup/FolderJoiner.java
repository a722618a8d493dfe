package no.flette.cli.setup;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import no.flette.cli.api.DeviceClient;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.FolderRoots;
import no.flette.cli.home.Home;
import no.flette.cli.home.Sizes;
import no.flette.device.Device;
import no.flette.device.disk.ProtectedFiles;
import no.flette.device.disk.RootMarker;
import no.flette.device.filter.Selection;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.placement.Placement;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.FolderInfo;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.Names;
import no.flette.platform.Errors;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Adds folders to a device and removes them, whether or not its daemon runs. */
public record FolderJoiner(Home home) {
  public static final String DEFAULT_CACHE_SIZE = "20G";

  private static final Duration ACKNOWLEDGE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A folder that is shared with the device or in its configuration.
   *
   * @param access {@code read-write}, {@code read-only}, {@code archived} or {@code none}
   * @param directory null unless the device has joined the folder
   */
  public record FolderState(String name, String access, @Nullable String directory) {}

  /**
   * The folders of a device.
   *
   * @param warning why the list may be out of date, or null
   */
  public record FolderList(List<FolderState> folders, @Nullable String warning) {}

  private record SharedFolders(
      List<FolderAccess> folders,
      List<String> retiredNames,
      List<String> archivedNames,
      Optional<String> failure) {}

  public FolderList listFolders() throws IOException {
    Map<String, FolderState> folders = new TreeMap<>();
    Map<String, Path> roots = DeviceSettings.readSettings(home).rootsByFolderName();
    roots.forEach(
        (name, root) -> folders.put(name, new FolderState(name, "none", root.toString())));
    SharedFolders shared = fetchSharedFolders();
    for (FolderAccess folder : shared.folders()) {
      Path root = roots.get(folder.name());
      folders.put(
          folder.name(),
          new FolderState(
              folder.name(),
              folder.canWrite() ? "read-write" : "read-only",
              root == null ? null : root.toString()));
    }
    for (String name : shared.archivedNames()) {
      Path root = roots.get(name);
      folders.put(name, new FolderState(name, "archived", root == null ? null : root.toString()));
    }
    return new FolderList(List.copyOf(folders.values()), shared.failure().orElse(null));
  }

  /**
   * Starts syncing a folder at {@code directory}, which may hold a copy of its files. For a folder
   * that is joined there, any paths replace its selection.
   *
   * @param cacheSize empty unless files are to be fetched on demand
   * @return what the join downloads, for its user; empty if that was not computed
   */
  public Optional<String> joinFolder(
      String folderName,
      Path directory,
      List<String> includedPaths,
      List<String> excludedPaths,
      String cacheSize)
      throws IOException {
    Optional<String> download = Optional.empty();
    String name = DeviceSettings.normalizeFolderName(folderName);
    Path root = FileSystems.canonicalizePath(directory.toAbsolutePath());
    DeviceSettings settings = DeviceSettings.readSettings(home);
    Path joinedRoot = settings.rootsByFolderName().get(name);
    if (joinedRoot == null) {
      FolderId folderId = getSharedFolder(name).id();
      FolderRoots.checkRoot(home, settings.rootsByFolderName(), name, root);
      checkDirectory(root, folderId);
      Selection selection = SelectionEditor.parseArguments(root, includedPaths, excludedPaths);
      if (cacheSize.isEmpty()) {
        download = Optional.of(checkDownload(name, folderId, root, selection));
      }
      // The daemon may still have the folder open after a manual edit of the configuration.
      new DeviceClient(home).reloadSettings();
      deleteIndex(folderId);
      RootMarker.removeMarkers(FileSystems.openRoot(root), folderId);
      DeviceSettings.writeFolder(home, name, root, selection, cacheSize);
    } else if (!joinedRoot.equals(root)) {
      throw new IOException(
          "folder '%s' is already joined at %s; leave it first".formatted(name, joinedRoot));
    } else if (!includedPaths.isEmpty() || !excludedPaths.isEmpty()) {
      Selection selection = SelectionEditor.parseArguments(root, includedPaths, excludedPaths);
      var _ = DeviceSettings.changeSelection(home, name, _ -> selection);
    }
    if (joinedRoot != null && !cacheSize.isEmpty()) {
      DeviceSettings.writeCacheSize(home, name, cacheSize);
    }
    new DeviceClient(home).reloadSettings();
    return download;
  }

  /** Turns files on demand on for a joined folder, or off if {@code cacheSize} is empty. */
  public Optional<String> setCacheSize(String folderName, String cacheSize) throws IOException {
    SelectionEditor folder = SelectionEditor.openFolder(home, folderName);
    String name = folder.folderName();
    Optional<String> download =
        cacheSize.isEmpty()
            ? Optional.of(
                checkDownload(name, getSharedFolder(name).id(), folder.root(), folder.selection()))
            : Optional.empty();
    DeviceSettings.writeCacheSize(home, name, cacheSize);
    new DeviceClient(home).reloadSettings();
    return download;
  }

  /** Describes the download, and fails if it does not fit. A device may also join while offline. */
  private String checkDownload(String name, FolderId folderId, Path root, Selection selection)
      throws IOException {
    DownloadSize size;
    try (GridConnection connection = new GridConnection(home)) {
      int serverCount = connection.exchangeStatements(Map.of()).reachedServers().size();
      if (serverCount < ReedSolomon.FRAGMENT_COUNT
          || connection.getMembership().listServers().size() - serverCount
              >= Placement.HOLDER_COUNT) {
        throw new IOException("only %d servers are reachable".formatted(serverCount));
      }
      size = new JoinPreview(connection, folderId).computeDownloadSize(root, selection);
    } catch (IOException error) {
      return "the size of the download is unknown: " + Errors.describeError(error);
    }
    size.requireSpace(name, root);
    return "downloading %d files, %s".formatted(size.fileCount(), Sizes.formatBytes(size.bytes()));
  }

  /** Reports what {@link #joinFolder} would do with each file in {@code directory}. */
  public void previewJoin(
      String folderName,
      Path directory,
      List<String> includedPaths,
      List<String> excludedPaths,
      BiConsumer<String, JoinComparison.Verdict> consumer)
      throws IOException {
    String name = DeviceSettings.normalizeFolderName(folderName);
    Path root = FileSystems.canonicalizePath(directory.toAbsolutePath());
    if (!Files.isDirectory(root)) {
      throw new IOException(root + " is not a directory, so it has no files to compare");
    }
    FolderId folderId = getSharedFolder(name).id();
    try (GridConnection connection = new GridConnection(home)) {
      connection.exchangeStatements(Map.of());
      new JoinPreview(connection, folderId)
          .compareDirectory(
              FileSystems.openRoot(root),
              SelectionEditor.parseArguments(root, includedPaths, excludedPaths),
              consumer);
    }
  }

  /**
   * Stops syncing a folder and deletes its index. The files stay.
   *
   * @param isForced whether to leave even if local changes are not acknowledged
   * @return whether the folder was joined, or an earlier leave was interrupted
   */
  public boolean leaveFolder(String folderName, boolean isForced) throws IOException {
    String name = Names.normalizeFolderName(folderName);
    UnfinishedLeave leave = new UnfinishedLeave(home, name);
    Path root = leave.findRoot();
    if (root == null) {
      new DeviceClient(home).reloadSettings();
      return false;
    }
    if (!isForced && isJoined(name)) {
      requireAcknowledged(name);
    }
    leave.saveRoot(root);
    removeFolder(name, root);
    leave.deleteRecord();
    return true;
  }

  private boolean isJoined(String name) throws IOException {
    return DeviceSettings.readSettings(home).rootsByFolderName().containsKey(name);
  }

  private void removeFolder(String name, Path root) throws IOException {
    if (isJoined(name)) {
      DeviceSettings.removeFolder(home, name);
    }
    new DeviceClient(home).reloadSettings();
    FileSystem files = FileSystems.openRoot(home.directory());
    Membership membership = MembershipStore.loadMembership(files);
    Map<FolderId, String> namesById = new HashMap<>();
    membership
        .listFolders(Identity.loadIdentity(files))
        .forEach(folder -> namesById.put(folder.id(), folder.name()));
    for (FolderInfo folder : membership.listFolders()) {
      // Without access, the membership does not tell which folder has the name.
      String sharedName = namesById.get(folder.id());
      if (sharedName == null ? hasMarker(root, folder.id()) : sharedName.equals(name)) {
        deleteIndex(folder.id());
        removeMarkers(root, folder.id());
      }
    }
  }

  /**
   * Leaves an archived folder and deletes the files that its archive has. Returns the other paths.
   */
  public List<String> leaveArchivedFolder(String folderName) throws IOException {
    String name = Names.normalizeFolderName(folderName);
    UnfinishedLeave leave = new UnfinishedLeave(home, name);
    Path root = leave.findRoot();
    if (root == null) {
      throw new IOException("folder '%s' is not joined".formatted(name));
    }
    ArchivedCopy copy = ArchivedCopy.compareWithArchive(home, name, FileSystems.openRoot(root));
    leave.saveRoot(root);
    // Otherwise the deletes would be published if the folder is reopened.
    removeFolder(name, root);
    List<String> keptPaths = copy.deleteFiles();
    leave.deleteRecord();
    return keptPaths;
  }

  private static boolean hasMarker(Path root, FolderId folderId) {
    try {
      return !RootMarker.readEvidence(FileSystems.openRoot(root), folderId).markerNames().isEmpty();
    } catch (IOException _) {
      return false; // The root is gone, or is that of another folder.
    }
  }

  /** A backup of the index would otherwise still describe the root, and publish its changes. */
  private static void removeMarkers(Path root, FolderId folderId) {
    try {
      FileSystem files = FileSystems.openRoot(root);
      RootMarker.removeMarkers(files, folderId);
      // No daemon will end the claims there.
      ProtectedFiles.loadFiles(files, /* hasList= */ true).updateFiles(Set.of());
    } catch (IOException error) {
      // A folder can be left because its root is gone.
      LoggerFactory.getLogger(FolderJoiner.class)
          .debug("cannot remove the root marker in {}", root, error);
    }
  }

  private void requireAcknowledged(String folderName) throws IOException {
    String cause;
    try {
      DeviceClient client = new DeviceClient(home);
      // Unlike the wait, this fails at once if no daemon runs.
      client.getStatus();
      if (!client.waitUntilAcknowledged(folderName, ACKNOWLEDGE_TIMEOUT)) {
        cause = "'flette status' shows what they wait for";
      } else if (!client.listWithheldPaths(folderName).isEmpty()) {
        cause = "'flette folder withheld' lists files that are only on this device";
      } else {
        return;
      }
    } catch (IOException error) {
      cause = Errors.describeError(error);
    }
    throw new IOException(
        "local changes may not be saved on the grid (%s); add --force to leave anyway"
            .formatted(cause));
  }

  private FolderAccess getSharedFolder(String name) throws IOException {
    SharedFolders shared = fetchSharedFolders();
    List<String> names = shared.folders().stream().map(FolderAccess::name).toList();
    if (!names.contains(name) && shared.archivedNames().contains(name)) {
      throw new IOException(
          "folder '%s' is archived; 'flette restore --milestone archive --output' reads it"
              .formatted(name));
    }
    if (!names.contains(name) && shared.retiredNames().contains(name)) {
      throw new IOException("folder '%s' is retired".formatted(name));
    }
    if (!names.contains(name)) {
      throw new IOException(
          "folder '%s' is not shared with this device; its folders are %s%s%s"
              .formatted(
                  name,
                  names,
                  Names.describeSimilarName(name, names),
                  shared.failure().map(text -> "; " + text).orElse("")));
    }
    return shared.folders().get(names.indexOf(name));
  }

  private SharedFolders fetchSharedFolders() throws IOException {
    try (GridConnection connection = new GridConnection(home)) {
      MembershipExchange.Result result = connection.exchangeStatements(Map.of());
      Membership membership = connection.getMembership();
      return new SharedFolders(
          membership.listFolders(connection.getIdentity()),
          membership.listRetiredNames(connection.getIdentity()),
          membership.listFoldersWithArchives(connection.getIdentity()).stream()
              .filter(folder -> membership.isArchived(folder.id()))
              .map(FolderAccess::name)
              .toList(),
          result.reachedServers().isEmpty()
              ? Optional.of(
                  GridConnection.describeFailure("no server admitted this device", result))
              : Optional.empty());
    }
  }

  /** Creates {@code root}, and fails if it is the working copy of another folder. */
  private static void checkDirectory(Path root, FolderId folderId) throws IOException {
    Files.createDirectories(root);
    RootMarker.readEvidence(FileSystems.openRoot(root), folderId);
  }

  /** With an index of an earlier join, files removed since then would be published as deletes. */
  private void deleteIndex(FolderId folderId) throws IOException {
    Files.createDirectories(home.getStateDirectory());
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(home.getStateDirectory(), Device.getStoreName(folderId) + "*")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    FileSystems.openRoot(home.getStateDirectory()).syncPaths(List.of(""));
  }
}
