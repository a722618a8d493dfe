package no.flette.cli.setup;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.List;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.DurableFiles;
import no.flette.cli.home.Home;
import no.flette.cli.home.HomeLock;
import no.flette.cli.home.NodeKind;
import no.flette.cli.home.PrivateFiles;
import no.flette.cli.home.ServerSettings;
import no.flette.grid.trust.EnrollmentRequest;
import no.flette.grid.trust.EnrollmentRequests;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.Names;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.net.Address;

/**
 * Creates the home of a node that is not enrolled yet. A repeated call keeps the key and the
 * configuration, and adds the statements of a newer invitation.
 *
 * @param invitation a membership, which pins the administrator's public keys
 */
public record NodeInitializer(Home home, Membership invitation) {
  public EnrollmentRequest createServer(Address address, ServerSettings settings)
      throws IOException {
    Identity identity = ensureIdentity(NodeKind.SERVER);
    EnrollmentRequest request =
        new EnrollmentRequest.ForServer(address, identity.getPublicIdentity());
    saveRequest(request);
    if (!Files.exists(home.getConfigFile(NodeKind.SERVER))) {
      Files.createDirectories(home.getDataDirectory());
      settings.writeSettings(home);
    }
    return request;
  }

  /** Creates a device with working copies of {@code folderNames} inside its home. */
  public EnrollmentRequest createDevice(String name, List<String> folderNames) throws IOException {
    String normalizedName = Names.normalizeDeviceName(name);
    Identity identity = ensureIdentity(NodeKind.DEVICE);
    EnrollmentRequest request =
        new EnrollmentRequest.ForDevice(normalizedName, identity.getPublicIdentity());
    saveRequest(request);
    if (!Files.exists(home.getConfigFile(NodeKind.DEVICE))) {
      Files.createDirectories(home.getStateDirectory());
      DeviceSettings.createSettings(home, folderNames);
    }
    return request;
  }

  /** Completes an enrollment without the network, with a membership that names the node. */
  public static void completeEnrollment(Home home, Membership membership) throws IOException {
    MembershipStore.createStore(FileSystems.openRoot(home.directory()), membership);
    Files.delete(home.getRequestFile());
  }

  private Identity ensureIdentity(NodeKind kind) throws IOException {
    NodeKind otherKind = kind == NodeKind.SERVER ? NodeKind.DEVICE : NodeKind.SERVER;
    if (new AdminHome(home).hasKey() || Files.exists(home.getConfigFile(otherKind))) {
      throw new IOException(
          "%s is already the home of a %s or an administrator".formatted(home, otherKind));
    }
    FileSystem files = PrivateFiles.createDirectory(home.directory());
    if (Files.exists(home.directory().resolve(Identity.FILE_NAME))) {
      mergeInvitation(files);
      return Identity.loadIdentity(files);
    }
    Identity identity = Identity.generateIdentity(new SecureRandom());
    MembershipStore.createStore(files, invitation);
    PrivateFiles.writeKey(home.directory(), Identity.FILE_NAME, identity.toBytes());
    return identity;
  }

  private void mergeInvitation(FileSystem files) throws IOException {
    Membership known = MembershipStore.loadMembership(files);
    if (!known.hasSameAdministrator(invitation)) {
      throw new IOException(
          home + " belongs to a grid with another administrator key; choose a new --home");
    }
    mergeMembership(home, invitation);
  }

  /** Adds {@code membership} to the home's. Fails if that is a change and a daemon is running. */
  static void mergeMembership(Home home, Membership membership) throws IOException {
    FileSystem files = FileSystems.openRoot(home.directory());
    Membership known = MembershipStore.loadMembership(files);
    if (!membership.listStatementsExcept(known.listStatementIds()).isEmpty()) {
      try (var _ = HomeLock.lockHome(home)) {
        MembershipStore.createStore(
            files,
            MembershipStore.loadMembership(files).mergeStatements(membership.listStatements()));
      }
    }
  }

  /** The file exists exactly as long as the node does not know that it is approved. */
  private void saveRequest(EnrollmentRequest request) throws IOException {
    FileSystem files = FileSystems.openRoot(home.directory());
    if (!MembershipStore.loadMembership(files).wasEnrolled(request.identity().fingerprint())) {
      DurableFiles.writeFile(
          home.getRequestFile(),
          (EnrollmentRequests.formatRequest(request) + "\n").getBytes(StandardCharsets.UTF_8));
    }
  }
}
