package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.core.Permissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({"1, 0, true", "2, 0, true", "1, 2, true", "0, 2, true", "1, 0, false", "0, 1, false"})
  void renameWithPermissionChangesSurvivesAConcurrentDelete(
      int earlierChangeCount, int laterChangeCount, boolean isDeleterOffline) throws IOException {
    writeAndSync(alpha, "Draft/plan.dwg", "plan");
    runFor(3);
    setPaused(isDeleterOffline ? beta : alpha, true);
    beta.getDisk().deleteRecursively("Draft");
    togglePermissions("Draft/plan.dwg", earlierChangeCount);
    alpha.getDisk().renamePath("Draft", "Issued");
    runFor(5);
    togglePermissions("Issued/plan.dwg", laterChangeCount);
    setPaused(isDeleterOffline ? beta : alpha, false);
    syncAfterDelay();

    assertEverywhere(Map.of("Issued/plan.dwg", "plan"));
  }

  @Test
  void offlineDeleteReplacesTwoPermissionChanges() throws IOException {
    writeAndSync(alpha, "plan.dwg", "plan");
    runFor(3);
    setPaused(beta, true);
    beta.getDisk().deleteFile("plan.dwg");
    for (boolean isExecutable : new boolean[] {true, false}) {
      togglePermissions("plan.dwg", 1);
      waitUntil(
          () -> gamma.listEntries().get("plan.dwg").permissions().isExecutable() == isExecutable);
    }
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(Map.of());
  }

  private void togglePermissions(String path, int changeCount) throws IOException {
    for (int count = 0; count < changeCount; count++) {
      int bits = alpha.listEntries().get(path).permissions().bits();
      alpha.getDisk().setPermissions(path, Permissions.of(bits ^ Permissions.EXECUTABLE));
      runFor(5);
    }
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
