package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.device.history.HistoryApi;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PermissionScenarioTest extends BaseHistoryScenarioTest {
  private static final Permissions OWNER_ONLY = Permissions.of(Permissions.OWNER_ONLY);
  private static final Permissions ALL_FLAGS = Permissions.of(Permissions.ALL_BITS);

  @Test
  void restrictionsAreSetAndLiftedEverywhere() throws IOException {
    createRestrictedFile();
    assertPermissions(beta, OWNER_ONLY, ALL_FLAGS);

    beta.getDisk().setPermissions("HR", Permissions.DEFAULT);
    beta.getDisk().setPermissions("HR/pay", Permissions.DEFAULT);
    cluster.awaitSynced();
    assertPermissions(alpha, Permissions.DEFAULT, Permissions.DEFAULT);

    gamma.getDisk().setPermissions("HR", OWNER_ONLY);
    assertEverywhere(Map.of("HR/pay", "v1"));
    assertPermissions(alpha, OWNER_ONLY, Permissions.DEFAULT);
  }

  @Test
  void editOnWindowsKeepsTheFlagsThatWindowsLacks() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    createRestrictedFile();
    beta.getDisk().setPermissions("HR/pay", Permissions.DEFAULT);
    writeAndSync(beta, "HR/pay", "v2");
    Permissions writable = Permissions.of(Permissions.EXECUTABLE | Permissions.OWNER_ONLY);
    assertPermissions(alpha, OWNER_ONLY, writable);
  }

  @Test
  void umaskOfAReaderIsNotPublished() throws IOException {
    beta.getDisk().restrictUmask();
    writeAndSync(alpha, "HR/pay", "v1");
    beta.getNode().crashNode();
    beta.startProcess();
    writeAndSync(beta, "HR/pay", "v2");
    assertPermissions(beta, OWNER_ONLY, OWNER_ONLY);
    assertPermissions(alpha, Permissions.DEFAULT, Permissions.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void editedFileThatIsRenamedOverAnotherKeepsItsModeDespiteAUmask(
      boolean isOwnerOnly, boolean isEditFirst) throws IOException {
    Permissions permissions = isOwnerOnly ? OWNER_ONLY : Permissions.DEFAULT;
    createFilesUnderUmask(permissions);
    if (isEditFirst) {
      beta.writeText("HR/source", "v2");
    }
    beta.getDisk().renameReplacing("HR/source", "HR/pay");
    if (!isEditFirst) {
      beta.writeText("HR/pay", "v2");
    }
    syncAfterDelay();
    assertEverywhere(Map.of("HR/pay", "v2"));
    assertPermissions(alpha, Permissions.DEFAULT, permissions);
  }

  @Test
  @ExpectedFailure(messagePart = "bits=2")
  void replacedFileThatIsRenamedOverAnotherKeepsItsModeDespiteAUmask() throws IOException {
    createFilesUnderUmask(OWNER_ONLY);
    beta.writeText("HR/source.tmp", "v2");
    beta.getDisk().renameReplacing("HR/source.tmp", "HR/source");
    beta.getDisk().renameReplacing("HR/source", "HR/pay");
    syncAfterDelay();
    assertPermissions(alpha, Permissions.DEFAULT, OWNER_ONLY);
  }

  private void createFilesUnderUmask(Permissions sourcePermissions) throws IOException {
    beta.getDisk().restrictUmask();
    alpha.writeText("HR/pay", "shared");
    alpha.writeText("HR/source", "v1");
    alpha.getDisk().setPermissions("HR/source", sourcePermissions);
    syncAfterDelay();
  }

  @Test
  void concurrentDirectoriesWithDifferentPermissionsAreNoConflict() throws IOException {
    setPaused(beta, true);
    beta.getDisk().createDirectories("HR");
    alpha.getDisk().createDirectories("HR");
    alpha.getDisk().setPermissions("HR", OWNER_ONLY);
    alpha.awaitAcknowledged();
    setPaused(beta, false);
    assertEverywhere(Map.of());
    assertThat(gamma.listEntries()).containsOnlyKeys("HR");
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries().get("HR").permissions()).isEqualTo(OWNER_ONLY);
    }
  }

  @Test
  void restrictionsSurviveARenameADeleteAndARestore() throws IOException {
    createRestrictedFile();
    beta.getDisk().renamePath("HR", "Staff");
    cluster.awaitSynced();
    gamma.getDisk().renamePath("Staff", "HR");
    cluster.awaitSynced();
    assertPermissions(alpha, OWNER_ONLY, ALL_FLAGS);
    HistoryApi.Time time = markTime();
    alpha.getDisk().deleteRecursively("HR");
    assertEverywhere(Map.of());
    restorePath(beta, "HR", time);
    assertEverywhere(Map.of("HR/pay", "v1"));
    assertPermissions(gamma, OWNER_ONLY, ALL_FLAGS);
  }

  private void createRestrictedFile() throws IOException {
    alpha.writeText("HR/pay", "v1");
    alpha.getDisk().setPermissions("HR", OWNER_ONLY);
    alpha.getDisk().setPermissions("HR/pay", ALL_FLAGS);
    cluster.awaitSynced();
  }

  private static void assertPermissions(
      SimulatedDevice device, Permissions directory, Permissions file) {
    assertThat(device.listEntries().get("HR").permissions()).as("directory").isEqualTo(directory);
    assertThat(device.listEntries().get("HR/pay").permissions()).as("file").isEqualTo(file);
  }
}
