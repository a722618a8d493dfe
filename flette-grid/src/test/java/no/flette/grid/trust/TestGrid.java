package no.flette.grid.trust;

import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import no.flette.grid.FolderId;
import no.flette.platform.net.Address;

/** A membership with server 0, the writer alice, the reader bob and one folder. */
public final class TestGrid {
  public static final Address SERVER_ADDRESS = new Address("server0", 7000);
  public static final String FOLDER_NAME = "confidential-project";

  /** Changes to sign. */
  public interface Change {
    void applyTo(MembershipEdit edit) throws IOException;
  }

  public final SplittableRandom random = new SplittableRandom(1);
  public final Administrator administrator = Administrator.generateKeys(random);
  public final Identity server = Identity.generateIdentity(random);
  public final Identity alice = Identity.generateIdentity(random);
  public final Identity bob = Identity.generateIdentity(random);
  public final FolderId folder;
  public final Membership membership;

  public TestGrid() throws IOException {
    MembershipEdit edit = administrator.startEdit(administrator.createMembership());
    edit.addServer(0, SERVER_ADDRESS, server.getFingerprint());
    edit.addDevice("alice", alice.getPublicIdentity());
    edit.addDevice("bob", bob.getPublicIdentity());
    folder = edit.createFolder(FOLDER_NAME, Duration.ofDays(30), random);
    edit.grantAccess("alice", folder, true);
    edit.grantAccess("bob", folder, false);
    membership = edit.toMembership();
  }

  public Membership applyChange(Membership base, Change change) throws IOException {
    MembershipEdit edit = administrator.startEdit(base);
    change.applyTo(edit);
    return edit.toMembership();
  }

  public Membership applyChange(Change change) throws IOException {
    return applyChange(membership, change);
  }
}
