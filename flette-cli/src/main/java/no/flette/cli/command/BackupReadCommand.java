package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.cli.home.Home;
import no.flette.cli.setup.AdminHome;
import no.flette.cli.setup.SetupFiles;
import no.flette.grid.FolderId;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.KeyBackup;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads a backup with the administrator's key backup or a device's keys. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class BackupReadCommand extends BaseCommand {
  @Parameters(index = "0", paramLabel = "DIR", description = "The backup.")
  Path directory;

  @Option(names = "--key", paramLabel = "FILE", description = "The output of 'admin backup'.")
  @Nullable Path keyFile;

  @Option(
      names = "--passphrase-file",
      paramLabel = "FILE",
      description = AdminKeyCommands.PASSPHRASE_HELP)
  @Nullable Path passphraseFile;

  @Option(
      names = "--home",
      defaultValue = "${env:FLETTE_HOME}",
      paramLabel = "DIR",
      description = "Without --key: a device's or administrator's home. Default: FLETTE_HOME.")
  @Nullable Path homeDirectory;

  private final Map<FolderId, FolderKeys> keysByFolder = new HashMap<>();

  /** Reads the keys, and returns the backup's folders that they open. Warns of the others. */
  final List<FolderId> listReadableFolders() throws IOException {
    List<FolderId> folderIds = BackupCatalog.listFolders(openDirectory());
    if (folderIds.isEmpty()) {
      throw new IOException(directory + " has no backup");
    }
    loadKeys(folderIds);
    List<FolderId> readableIds = folderIds.stream().filter(keysByFolder::containsKey).toList();
    String message =
        "%s has the keys of %d of the backup's %d folders; use --key"
            .formatted(homeDirectory, readableIds.size(), folderIds.size());
    if (readableIds.isEmpty()) {
      throw new IOException(message);
    }
    if (readableIds.size() < folderIds.size()) {
      printWarning(message);
    }
    return readableIds;
  }

  final BackupCatalog loadCatalog(FolderId folderId) throws IOException {
    return BackupCatalog.loadCatalog(
        openDirectory(), folderId, Objects.requireNonNull(keysByFolder.get(folderId)));
  }

  final String readFolderName(FolderId folderId) throws IOException {
    return BackupCatalog.readFolderName(
        openDirectory(), folderId, Objects.requireNonNull(keysByFolder.get(folderId)));
  }

  private FileSystem openDirectory() throws IOException {
    return FileSystems.openRoot(directory.toRealPath());
  }

  private void loadKeys(List<FolderId> folderIds) throws IOException {
    Administrator administrator;
    if (keyFile != null) {
      byte[] bytes = SetupFiles.readBytes(keyFile);
      String passphrase = AdminKeyCommands.readPassphrase(passphraseFile, "Passphrase: ");
      administrator = KeyBackup.decryptBackup(bytes, passphrase).administrator();
    } else if (homeDirectory == null) {
      throw createUsageError("give --key or --home");
    } else if (new AdminHome(new Home(homeDirectory)).hasKey()) {
      administrator = new AdminHome(new Home(homeDirectory)).loadKey();
    } else {
      FileSystem home = FileSystems.openRoot(new Home(homeDirectory).directory());
      MembershipStore.loadMembership(home)
          .listFoldersWithArchives(Identity.loadIdentity(home))
          .forEach(folder -> keysByFolder.put(folder.id(), folder.keys()));
      return;
    }
    folderIds.forEach(id -> keysByFolder.put(id, administrator.deriveReadKeys(id)));
  }
}
