package no.flette.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Home;
import no.flette.cli.home.ServerSettings;
import no.flette.grid.FolderId;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;

/** Creates the keys, membership and configuration of a cluster. */
public final class ClusterInitializer {
  private final ClusterSpec spec;
  private final SecureRandom random = new SecureRandom();
  private final Administrator administrator = Administrator.generate(random);
  private final MembershipEdit edit;
  private final Map<String, FolderId> folderIdsByName = new HashMap<>();

  private ClusterInitializer(ClusterSpec spec) throws IOException {
    this.spec = spec;
    this.edit = administrator.startEdit(administrator.createMembership());
  }

  /** Creates all homes. Fails if the directory has any entry, so that no key is overwritten. */
  public static void createCluster(ClusterLayout layout, ClusterSpec spec) throws IOException {
    if (!layout.isEmpty()) {
      throw new IOException(layout.directory() + " is not empty; a cluster needs a new directory");
    }
    new ClusterInitializer(spec).createHomes(layout);
  }

  private void createHomes(ClusterLayout layout) throws IOException {
    for (String name : spec.folderNames()) {
      folderIdsByName.put(name, edit.createFolder(name, spec.retention(), random));
    }
    for (int index = 0; index < spec.serverCount(); index++) {
      createServer(layout.getServer(index).home(), index);
    }
    for (int index = 0; index < spec.deviceCount(); index++) {
      createDevice(layout.getDevice(index), spec.listFolderNames(index));
    }
    Membership membership = edit.toMembership();
    for (NodeProcess node : layout.listNodes()) {
      MembershipStore.create(FileSystems.open(node.home().directory()), membership);
    }
    Path administratorDirectory = layout.getAdministratorDirectory();
    FileSystem administratorFiles = createPrivateDirectory(administratorDirectory);
    administrator.save(administratorFiles);
    setPermissions(administratorDirectory.resolve(Administrator.FILE_NAME), "rw-------");
    MembershipStore.create(administratorFiles, membership);
  }

  private void createServer(Home home, int index) throws IOException {
    edit.addServer(index, spec.getServerAddress(index), createIdentity(home).getFingerprint());
    Files.createDirectory(home.getDataDirectory());
    new ServerSettings(spec.getListenAddress(index), spec.repairAfter()).write(home);
  }

  private void createDevice(NodeProcess device, List<String> folderNames) throws IOException {
    edit.addDevice(device.getName(), createIdentity(device.home()).getPublicIdentity());
    for (String name : folderNames) {
      edit.grantAccess(device.getName(), Objects.requireNonNull(folderIdsByName.get(name)), true);
    }
    Files.createDirectory(device.home().getStateDirectory());
    DeviceSettings.create(device.home(), folderNames);
  }

  private Identity createIdentity(Home home) throws IOException {
    Identity identity = Identity.generate(random);
    identity.save(createPrivateDirectory(home.directory()));
    setPermissions(home.directory().resolve(Identity.FILE_NAME), "rw-------");
    return identity;
  }

  /** The directory is private before a key is written to it, so the key is never exposed. */
  private static FileSystem createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    setPermissions(directory, "rwx------");
    return FileSystems.open(directory);
  }

  private static void setPermissions(Path path, String permissions) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
  }
}
