package no.flette.testkit.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import no.flette.device.Device;
import no.flette.device.DeviceApi;
import no.flette.device.DeviceConfig;
import no.flette.device.FolderView;
import no.flette.device.journal.RecoveryJournal;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.SimulatedDisk;

/** A real device daemon on a simulated machine, and its working copy as a user sees it. */
public final class SimulatedDevice extends SimulatedHost<Device> {
  static final String WORKING_COPY_DISK = "folder";

  private static final String PRIVATE_DIRECTORY = ".flette";

  private final String deviceName;
  private DeviceConfig config = DeviceConfig.DEFAULT;

  SimulatedDevice(SimulatedCluster cluster, String nodeName, String deviceName) {
    super(cluster, nodeName, ClusterKeys.getIdentity(deviceName));
    this.deviceName = deviceName;
    getNode()
        .setRestartPolicy(
            Device::isResolvedByRestart,
            () -> {
              try {
                startProcess();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  /** Returns the name in the membership, which a clone shares with its original. */
  public String getDeviceName() {
    return deviceName;
  }

  /** Takes effect at the next start. */
  public void setConfig(DeviceConfig config) {
    this.config = config;
  }

  public SimulatedDisk getDisk() {
    return getNode().getDisk(WORKING_COPY_DISK);
  }

  /** Saves a file in place without a sync, and creates missing parent directories. */
  public void writeText(String path, String text) throws IOException {
    getDisk().writeFile(path, text.getBytes(UTF_8));
  }

  public String readText(String path) throws IOException {
    return new String(getDisk().readFile(path), UTF_8);
  }

  /** Returns every entry of the working copy by path, without the private directory. */
  public SortedMap<String, FileStat> listEntries() {
    SortedMap<String, FileStat> entries = getDisk().listRecursively();
    entries.keySet().removeIf(SimulatedDevice::isPrivatePath);
    return entries;
  }

  /** Returns the files that lost indexes have left in the private directory. */
  public List<String> listOrphanPaths() {
    return getDisk().listRecursively().entrySet().stream()
        .filter(entry -> entry.getValue().type() != FileStat.Type.DIRECTORY)
        .map(Map.Entry::getKey)
        .filter(path -> path.startsWith(PRIVATE_DIRECTORY + "/orphans-"))
        .toList();
  }

  /** Returns the text of every regular file of the working copy by path. */
  public SortedMap<String, String> readAllTexts() throws IOException {
    SortedMap<String, String> texts = new TreeMap<>();
    for (Map.Entry<String, FileStat> entry : listEntries().entrySet()) {
      if (entry.getValue().type() == FileStat.Type.FILE) {
        texts.put(entry.getKey(), readText(entry.getKey()));
      }
    }
    return texts;
  }

  /** Returns all conflicts; none while the folder's index is not open. */
  public List<DeviceApi.Conflict> listConflicts() {
    FolderView view;
    try {
      view = getProgram().getView(SimulatedCluster.FOLDER);
    } catch (IOException _) {
      return List.of();
    }
    FolderView.Page<DeviceApi.Conflict> page = view.listConflicts("");
    List<DeviceApi.Conflict> conflicts = new ArrayList<>(page.items());
    while (page.nextCursor() != null) {
      page = view.listConflicts(page.nextCursor());
      conflicts.addAll(page.items());
    }
    return conflicts;
  }

  public DeviceApi.FolderStatus getFolderStatus() {
    return Objects.requireNonNull(getProgram().getStatus().folders().get(SimulatedCluster.FOLDER));
  }

  /** Returns whether the status says that the device compares its files with the log. */
  public boolean isAdopting() {
    return getFolderStatus().problems().stream()
        .anyMatch(problem -> problem.contains("being compared"));
  }

  /** Crashes the device, whose next start rebuilds its index without any record of the files. */
  public void wipeIndexAndJournal() throws IOException {
    getNode().wipeStores();
    getDisk()
        .runDurably(() -> {
          FileOperations.deleteIfExists(getDisk(), RecoveryJournal.PATH);
          FileOperations.deleteIfExists(getDisk(), RecoveryJournal.PATH + ".new");
        });
  }

  /**
   * The same with the journal's records, as in a copy of the working copy that lacks its identity
   * file.
   */
  public void wipeIndexOfCopiedRoot() throws IOException {
    getNode().wipeStores();
    for (String path : getDisk().listRecursively().keySet()) {
      if (path.startsWith(PRIVATE_DIRECTORY + "/identity-")) {
        getDisk().runDurably(() -> getDisk().deleteFile(path));
      }
    }
  }

  /** Crashes the device, and moves its working copy to another disk without the index. */
  public void copyRootWithoutIndex() throws IOException {
    getNode().wipeStores();
    FileBackup files = new FileBackup(getDisk());
    getDisk().replaceRoot();
    files.restoreFiles(/* keepsTimestamps= */ true);
    getDisk().syncAll();
  }

  /** Runs the world until every change made so far on this device is acknowledged. */
  public void awaitAcknowledged() throws IOException {
    awaitResult(getProgram()::awaitAcknowledged);
  }

  /** Runs the world until this device also has everything that is acknowledged so far. */
  public void awaitSynced() throws IOException {
    awaitResult(getProgram()::awaitSynced);
  }

  static boolean isPrivatePath(String path) {
    return path.equals(PRIVATE_DIRECTORY) || path.startsWith(PRIVATE_DIRECTORY + "/");
  }

  @Override
  Device createProgram() throws IOException {
    return Device.startDevice(
        getEnvironment(),
        getNetwork(),
        getIdentity(),
        getMembershipStore(),
        getNode().getStores(),
        Map.of(SimulatedCluster.FOLDER, getNode().getFileSystem(WORKING_COPY_DISK)),
        config);
  }
}
