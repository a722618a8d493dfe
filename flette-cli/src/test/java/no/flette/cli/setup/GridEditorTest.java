package no.flette.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import no.flette.grid.FolderId;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.EnrollmentRequest;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.platform.net.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GridEditorTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Administrator administrator = Administrator.generateKeys(random);
  private final Map<String, Identity> identitiesByName = new HashMap<>();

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

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void replacementGetsExactlyTheGrantsThatWereNotEnded(boolean isRetired, boolean isUnshared)
      throws IOException {
    GridEditor editor = createSharedFolder();
    editor.setRetired("payroll", isRetired, 1);
    editor.revokeDevices(List.of("laptop"));
    if (isUnshared) {
      editor.unshareFolder("payroll", List.of("laptop"), (_, _) -> false);
    }

    editor.copyGrants("laptop", List.of("replacement"));
    editor.setRetired("payroll", false, 2);

    assertThat(editor.getMembership().canRead("replacement", editor.getAnyFolder("payroll").id()))
        .isEqualTo(!isUnshared);
  }

  @Test
  void offlineUnshareAppliesToADeviceThatWasRevokedMeanwhile() throws IOException {
    GridEditor offline = createSharedFolder();
    Membership base = offline.getMembership();
    offline.unshareFolder("payroll", List.of("laptop"), (_, _) -> false);
    GridEditor editor = new GridEditor(administrator, revokeLaptop(base));

    editor.rebaseStatement(offline.getMembership().listStatements().getLast(), 1, base);
    editor.copyGrants("laptop", List.of("replacement"));

    assertThat(editor.listMessages()).containsExactly("no folder is shared with device 'laptop'");
  }

  @Test
  void everyEndOfWriteAccessMustReachAllButNineServers() throws IOException {
    Membership base = createSharedFolder().getMembership();
    GridEditor restriction = new GridEditor(administrator, base);
    restriction.shareFolder("payroll", List.of("replacement"), false);
    assertThat(restriction.isEndingAccess()).isFalse();
    restriction.shareFolder("payroll", List.of("laptop"), false);
    GridEditor repetition = new GridEditor(administrator, restriction.getMembership());
    repetition.shareFolder("payroll", List.of("laptop"), false);
    GridEditor retirement = new GridEditor(administrator, base);
    retirement.setRetired("payroll", true, 1);

    assertThat(List.of(restriction, repetition, retirement)).allMatch(GridEditor::isEndingAccess);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysAreRepairedAfterAChangeThatWasConcurrentWithARevocation(boolean isRotated)
      throws IOException {
    GridEditor other = createSharedFolder();
    Membership revoked = revokeLaptop(other.getMembership());
    other.shareFolder("payroll", List.of("replacement"), true);
    if (isRotated) {
      other.rotateKey("payroll");
    }
    GridEditor editor =
        new GridEditor(
            administrator, revoked.mergeStatements(other.getMembership().listStatements()));

    editor.repairKeys();

    Membership repaired = editor.getMembership();
    assertThat(repaired.listFolders(identitiesByName.get("replacement")))
        .singleElement()
        .matches(FolderAccess::canWrite);
    assertThat(repaired.listFolders().getFirst().keyEpoch()).isEqualTo(isRotated ? 2 : 1);
    editor.repairKeys();
    assertThat(editor.getMembership().getDigest()).isEqualTo(repaired.getDigest());
  }

  private GridEditor createSharedFolder() throws IOException {
    GridEditor editor = new GridEditor(administrator, administrator.createMembership());
    for (String name : List.of("laptop", "replacement")) {
      Identity identity = Identity.generateIdentity(random);
      identitiesByName.put(name, identity);
      editor.approveRequests(
          List.of(new EnrollmentRequest.ForDevice(name, identity.getPublicIdentity())));
    }
    editor.createFolders(List.of("payroll"), Duration.ofDays(30));
    editor.shareFolder("payroll", List.of("laptop"), true);
    return editor;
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
