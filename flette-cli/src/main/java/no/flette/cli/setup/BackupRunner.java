package no.flette.cli.setup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.cli.home.Home;
import no.flette.cli.home.HomeLock;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.backup.BackupWriter;
import no.flette.grid.client.GridClient;
import no.flette.grid.milestone.FolderMilestones;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.FolderAccess;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;

/** Copies a device's folders from the servers to a locked backup directory. Needs no daemon. */
public final class BackupRunner implements Closeable {
  private static final String LOCK_FILE = "lock";

  private final GridConnection connection;
  private final GridClient client;
  private final FileSystem directory;
  private final FileChannel lock;

  /** Creates {@code path}, but not its parent, which may be the mount point of an absent disk. */
  public BackupRunner(GridConnection connection, Path path) throws IOException {
    this.connection = connection;
    client = connection.openClient(/* administrator= */ null);
    if (!Files.isDirectory(path)) {
      Path parent = Objects.requireNonNull(Files.createDirectory(path).toRealPath().getParent());
      FileSystems.openRoot(parent).syncPaths(List.of(""));
    }
    directory = FileSystems.openRoot(path.toRealPath());
    lock =
        FileChannel.open(
            path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another backup is running in " + path);
    }
  }

  /** Returns the folders that the servers' newest membership shares with the connected device. */
  public static List<FolderAccess> listFolders(GridConnection connection) throws IOException {
    MembershipExchange.Result exchange = connection.exchangeStatements(Map.of());
    if (exchange.reachedServers().isEmpty()) {
      throw new IOException(GridConnection.describeFailure(exchange));
    }
    List<FolderAccess> folders =
        connection.getMembership().listFoldersWithArchives(connection.getIdentity());
    if (folders.isEmpty()) {
      throw new IOException("--home must be the home of a device with which a folder is shared");
    }
    return folders;
  }

  /** Stores the current folder keys and server addresses in {@code home}, unless a daemon does. */
  public static void saveMembership(GridConnection connection, Home home) throws IOException {
    if (HomeLock.findDaemon(home).isEmpty()) {
      NodeInitializer.mergeMembership(home, connection.getMembership());
    }
  }

  /** Omits the purged folders of which the grid has no milestone. */
  public List<FolderAccess> selectStoredFolders(List<FolderAccess> folders) throws IOException {
    List<FolderAccess> stored = new ArrayList<>();
    for (FolderAccess folder : folders) {
      if (!connection.getMembership().isPurged(folder.id()) || mayHaveMilestone(folder)) {
        stored.add(folder);
      }
    }
    return stored;
  }

  private boolean mayHaveMilestone(FolderAccess folder) throws IOException {
    FolderMilestones.Listing listing =
        connection.runOperation(() -> client.openMilestones(folder.id()).listMilestones(""));
    return listing.isPartial() || !listing.milestones().isEmpty();
  }

  /** Makes {@code backup verify} expect {@code folders}, even if the run is interrupted. */
  public void registerFolders(List<FolderAccess> folders) throws IOException {
    for (FolderAccess folder : folders) {
      BackupCatalog.registerFolder(directory, folder.id());
    }
  }

  public BackupWriter.Report copyFolder(FolderAccess folder, BackupWriter.Settings settings)
      throws IOException {
    BackupCatalog catalog = BackupCatalog.loadCatalog(directory, folder.id(), folder.keys());
    return connection.runOperation(() ->
        new BackupWriter(connection.createEnvironment(), client, catalog, settings)
            .runBackup(folder.name()));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
