package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.core.Permissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A change of the permissions alone is no edit. */
class PermissionChangeScenarioTest extends BaseSpoolScenarioTest {
  @ParameterizedTest
  @EnumSource
  void permissionChangeLosesToAnEditAndToADelete(Schedule schedule) throws IOException {
    Map<String, String> files = Map.of("edited", "1", "deleted", "deleted", "unchanged", "kept");
    writeFiles(beta, files);
    disconnectDevices(schedule);
    for (String path : files.keySet().stream().sorted().toList()) {
      alpha.getDisk().setPermissions(path, Permissions.of(Permissions.OWNER_ONLY));
    }
    beta.writeText("edited", "2");
    beta.getDisk().deleteFile("deleted");
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertEverywhere(Map.of("edited", "2", "unchanged", "kept"));
    assertThat(gamma.listEntries().get("unchanged").permissions().isOwnerOnly()).isTrue();
  }

  @Test
  void saveLiftsTheRestrictionOfItsOwnAuthor() throws IOException {
    writeAndSync(alpha, "offer", "draft");
    alpha.getDisk().setPermissions("offer", Permissions.of(Permissions.OWNER_ONLY));
    cluster.awaitSynced();
    alpha.writeText("offer.tmp", "final");
    alpha.getDisk().renameReplacing("offer.tmp", "offer");

    assertEverywhere(Map.of("offer", "final"));
    assertThat(beta.listEntries().get("offer").permissions()).isEqualTo(Permissions.DEFAULT);
  }

  @Test
  void concurrentEditDoesNotLiftAnOwnerOnlyRestriction() throws IOException {
    Permissions ownerOnly = Permissions.of(Permissions.OWNER_ONLY);
    writeAndSync(alpha, "salaries", "first");
    setPaused(beta, true);
    alpha.getDisk().setPermissions("salaries", ownerOnly);
    alpha.awaitAcknowledged();
    beta.writeText("salaries", "second");

    setPaused(beta, false);

    assertEverywhere(Map.of("salaries", "second"));
    assertThat(alpha.listEntries().get("salaries").permissions()).isEqualTo(ownerOnly);
  }
}
