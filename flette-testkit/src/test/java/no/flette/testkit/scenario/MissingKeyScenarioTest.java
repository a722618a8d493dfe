package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.grid.trust.MembershipEdit;
import org.junit.jupiter.api.Test;

/** A grant that is concurrent with a rotation of the folder's key. */
class MissingKeyScenarioTest extends BaseScenarioTest {
  @Test
  void deviceReportsTheMissingKeyUntilItIsRepaired() throws IOException {
    changeMembership(edit -> edit.revokeAccess("d002", getFolderId()));
    MembershipEdit rotation = startEdit();
    rotation.rotateKey(getFolderId());
    changeMembership(edit -> edit.grantAccess("d002", getFolderId(), true));
    publishEdit(rotation);
    alpha.writeText("plan", "drawing");
    runFor(30);
    assertThat(gamma.getFolderStatus().problems())
        .anyMatch(problem -> problem.contains("current key"));

    MembershipEdit repair = startEdit();
    repair.repairKeys();
    publishEdit(repair);
    runFor(60);

    assertThat(gamma.getFolderStatus().problems()).isEmpty();
    assertEverywhere(Map.of("plan", "drawing"));
  }

  private MembershipEdit startEdit() throws IOException {
    return cluster.getAdministrator().startEdit(alpha.getMembershipStore().getMembership());
  }

  private void publishEdit(MembershipEdit edit) throws IOException {
    alpha.awaitResult(() ->
        alpha.getMembershipStore().mergeStatements(edit.signStatements()).thenApply(_ -> true));
  }
}
