package no.flette.cli.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.List;
import no.flette.cli.home.Home;
import no.flette.cli.home.PrivateFiles;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.fs.FileSystems;

/** The directory with the administrator key and the statements that the administrator knows. */
public record AdminHome(Home home) {
  /** Creates the key of a new grid. */
  public Membership createGrid() throws IOException {
    Administrator administrator = Administrator.generateKeys(new SecureRandom());
    MembershipEdit edit = administrator.startEdit(administrator.createMembership());
    edit.addAdministrator();
    Membership membership = edit.toMembership();
    writeFiles(administrator, membership);
    return membership;
  }

  /** Writes the home's files. Fails if it has a key of any kind, so that none is overwritten. */
  public void writeFiles(Administrator administrator, Membership membership) throws IOException {
    if (hasKey() || Files.exists(home.directory().resolve(Identity.FILE_NAME))) {
      throw new IOException(home + " already has a key; choose a new directory with --home");
    }
    MembershipStore.createStore(PrivateFiles.createDirectory(home.directory()), membership);
    PrivateFiles.writeKey(
        home.directory(), Identity.FILE_NAME, administrator.deriveIdentity().toBytes());
    PrivateFiles.writeKey(home.directory(), Administrator.FILE_NAME, administrator.toBytes());
  }

  /** Like {@link #writeFiles}, for a grid that may have changed since {@code membership}. */
  public void recoverFiles(Administrator administrator, Membership membership) throws IOException {
    writeFiles(administrator, membership);
    new OfflineChanges(List.of(), List.of(), false).saveChanges(home);
  }

  public boolean hasKey() {
    return Files.exists(home.directory().resolve(Administrator.FILE_NAME));
  }

  public Administrator loadKey() throws IOException {
    if (!hasKey()) {
      throw new IOException(
          "%s is not an administrator's home: it has no %s"
              .formatted(home, Administrator.FILE_NAME));
    }
    return Administrator.loadKeys(FileSystems.openRoot(home.directory()));
  }

  public void saveMembership(Membership membership) throws IOException {
    MembershipStore.createStore(FileSystems.openRoot(home.directory()), membership);
  }
}
