package no.flette.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import no.flette.grid.FolderId;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.EnrollmentRequest;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.platform.net.Address;
import org.junit.jupiter.api.Test;

class GridEditorTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Administrator administrator = Administrator.generateKeys(random);

  @Test
  void repeatedRevocationRotatesAKeyThatTheFirstOneMissed() throws IOException {
    MembershipEdit creation = administrator.startEdit(administrator.createMembership());
    FolderId folderId = creation.createFolder("plans", Duration.ofDays(30), random);
    creation.addDevice("laptop", Identity.generateIdentity(random).getPublicIdentity());
    Membership base = creation.toMembership();
    MembershipEdit grant = administrator.startEdit(base);
    grant.grantAccess("laptop", folderId, true);

    Membership repeated = revokeLaptop(revokeLaptop(base).mergeStatements(grant.signStatements()));

    assertThat(repeated.findFolder(folderId).orElseThrow().keyEpoch()).isOne();
    assertThat(revokeLaptop(repeated).getDigest()).isEqualTo(repeated.getDigest());
  }

  @Test
  void refusesAReplacementThatHasAnotherNumber() throws IOException {
    GridEditor editor = new GridEditor(administrator, administrator.createMembership());
    EnrollmentRequest.ForServer second = createRequest("second");
    editor.approveRequests(List.of(createRequest("first"), second));

    editor.replaceServer(1, second);
    assertThatThrownBy(() -> editor.replaceServer(0, second))
        .hasMessageContaining("already enrolled");
  }

  @Test
  void replacementGetsTheLastGrantsOfARevokedDevice() throws IOException {
    GridEditor editor = new GridEditor(administrator, administrator.createMembership());
    Identity replacement = Identity.generateIdentity(random);
    editor.approveRequests(
        List.of(
            new EnrollmentRequest.ForDevice(
                "laptop", Identity.generateIdentity(random).getPublicIdentity()),
            new EnrollmentRequest.ForDevice("replacement", replacement.getPublicIdentity())));
    editor.createFolders(
        List.of("writable", "readable", "unshared", "retired", "other"), Duration.ofDays(30));
    for (String folder : List.of("writable", "readable", "unshared", "retired")) {
      editor.shareFolder(folder, List.of("laptop"), !folder.equals("readable"));
    }
    editor.unshareFolder("unshared", List.of("laptop"), (_, _) -> false);
    editor.setRetired("retired", true, 1);
    editor.revokeDevices(List.of("laptop"));

    editor.copyGrants("laptop", List.of("replacement"));

    Membership membership = editor.getMembership();
    assertThat(membership.listFolders(replacement))
        .extracting(folder -> folder.name() + " " + membership.canWrite("replacement", folder.id()))
        .containsExactlyInAnyOrder("writable true", "readable false");
    assertThatThrownBy(() -> editor.copyGrants("Laptop", List.of("replacement")))
        .hasMessageContainingAll("no device is named 'Laptop'", "'laptop'");
  }

  private Membership revokeLaptop(Membership membership) throws IOException {
    GridEditor editor = new GridEditor(administrator, membership);
    editor.revokeDevices(List.of("laptop"));
    return editor.getMembership();
  }

  private EnrollmentRequest.ForServer createRequest(String host) {
    return new EnrollmentRequest.ForServer(
        new Address(host, 7000), Identity.generateIdentity(random).getPublicIdentity());
  }
}
