package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.backup.BackupWriter;
import no.flette.grid.client.GridClient;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.MembershipStore;
import no.flette.testkit.simulator.SimulatedDevice;

/** Backs up the grid to a disk of a device's machine. */
final class SimulatedBackups {
  static final String BACKUP_DISK = "backup";

  private SimulatedBackups() {}

  /** Stops the daemon of {@code device} and starts a new process, as each command does. */
  static CompletableFuture<BackupWriter.Report> startBackup(
      SimulatedDevice device, BackupWriter.Settings settings) throws IOException {
    device.getNode().crashNode();
    GridClient client =
        new GridClient(
            device.getEnvironment(),
            device.getNetwork(),
            device.getIdentity(),
            device.getMembershipStore());
    client.setOnline(true);
    return new BackupWriter(device.getEnvironment(), client, loadCatalog(device), settings)
        .runBackup(getFolder(device).name());
  }

  static BackupCatalog loadCatalog(SimulatedDevice device) throws IOException {
    FolderAccess folder = getFolder(device);
    return BackupCatalog.loadCatalog(
        device.getNode().getFileSystem(BACKUP_DISK), folder.id(), folder.keys());
  }

  private static FolderAccess getFolder(SimulatedDevice device) throws IOException {
    MembershipStore store = device.getMembershipStore();
    return store.getMembership().listFolders(device.getIdentity()).getFirst();
  }
}
