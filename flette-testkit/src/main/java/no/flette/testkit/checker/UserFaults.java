package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import no.flette.cli.api.Deadline;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Directories;
import no.flette.testkit.process.ClusterDevice;
import no.flette.testkit.process.CommandResult;

/** Applies the faults that a user or the administrator causes on one device. */
final class UserFaults {
  /** Renaming one of the two directories of documents moves it out of the selection. */
  private static final List<String> INCLUDED_PATHS =
      List.of(
          FileNames.SHARED_DIRECTORY + "/directory-0",
          FileNames.SHARED_DIRECTORY + "/directory-1",
          FileNames.BURST_DIRECTORY);

  private final ClusterDevice device;
  private final Path root;
  private final Path administratorHome;
  private final NodeSupervisor supervisor;
  private final DeviceRecorder recorder;

  UserFaults(
      ClusterDevice device,
      Path administratorHome,
      NodeSupervisor supervisor,
      DeviceRecorder recorder) {
    this.device = device;
    this.root = device.getRoot(Plan.FOLDER_NAME);
    this.administratorHome = administratorHome;
    this.supervisor = supervisor;
    this.recorder = recorder;
  }

  void applyFault(Fault fault) throws IOException, InterruptedException {
    switch (fault.kind()) {
      case RESTORE -> restoreBackup(fault);
      case REMOVE_ROOT -> recorder.runWhenAcknowledged(() -> removeRoot(fault));
      case DESELECT -> {
        supervisor.recordOutage(fault.kind());
        setSelection(INCLUDED_PATHS);
        supervisor.superviseUntil(fault.endMillis());
        setSelection(List.of());
        supervisor.startNode();
      }
      case READ_ONLY -> {
        supervisor.recordOutage(fault.kind());
        shareFolder("--read-only=true");
        supervisor.superviseUntil(fault.endMillis());
        shareFolder("--read-only=false");
        supervisor.startNode();
      }
      default -> throw new IllegalArgumentException(fault.kind() + " is not a user's fault");
    }
  }

  /** The backup has the working copy, and sometimes the state of the same instant. */
  private void restoreBackup(Fault fault) throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(fault.startMillis());
    List<Path> directories =
        random.nextBoolean() ? List.of(root) : List.of(root, device.getStorageDirectory());
    boolean hasBackup =
        recorder.runWhenAcknowledged(() -> {
          supervisor.killNode();
          for (Path directory : directories) {
            Directories.deleteRecursively(getBackup(directory));
            StorageFaults.copyTree(directory, getBackup(directory), true);
          }
          supervisor.startNode();
        });
    supervisor.superviseUntil(fault.endMillis());
    if (hasBackup) {
      recorder.runWhenAcknowledged(() -> {
        supervisor.recordOutage(fault.kind());
        device.killDaemon();
        boolean isWhole = random.nextBoolean();
        boolean keepsTimestamps = random.nextBoolean();
        for (Path directory : directories) {
          if (isWhole) {
            Directories.deleteRecursively(directory);
          }
          StorageFaults.copyTree(getBackup(directory), directory, keepsTimestamps);
          Directories.deleteRecursively(getBackup(directory));
        }
        supervisor.startNode();
      });
    }
  }

  private void removeRoot(Fault fault) throws IOException, InterruptedException {
    supervisor.recordOutage(fault.kind());
    StorageFaults.removeRoot(root);
    Thread.sleep(fault.endMillis() - fault.startMillis());
    device.wipeStorage();
    Files.createDirectories(root);
    supervisor.startNode();
  }

  private void setSelection(List<String> includedPaths) throws IOException {
    DeviceSettings.writeFolder(device.getHome(), Plan.FOLDER_NAME, root, includedPaths, List.of());
    device.runFlette("reload").requireSuccess();
  }

  /** The command goes through the device's proxy, so it fails during a partition. */
  private void shareFolder(String option) throws IOException {
    Deadline deadline = new Deadline(DeviceRecorder.CONVERGENCE_TIMEOUT);
    CommandResult result;
    do {
      result =
          device.runFlette(
              administratorHome, "admin", "share", Plan.FOLDER_NAME, device.getName(), option);
    } while (result.exitCode() != 0 && !deadline.getRemaining().isZero());
    result.requireSuccess();
  }

  private static Path getBackup(Path directory) {
    return directory.resolveSibling(directory.getFileName() + ".backup");
  }
}
