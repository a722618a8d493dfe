package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.core.Permissions;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that did not install a colleague's chmod neither keeps nor spreads the wider mode. */
class MissedRestrictionScenarioTest extends BaseSpoolScenarioTest {
  private static final Permissions OWNER_ONLY = Permissions.of(Permissions.OWNER_ONLY);

  @ParameterizedTest
  @ValueSource(strings = {"payroll/salaries", "payroll"})
  void joinRestrictsACopyWithAWiderMode(String path) throws IOException {
    gamma.getNode().wipeDisks();
    alpha.writeText("payroll/salaries", "salaries");
    alpha.getDisk().setPermissions(path, OWNER_ONLY);
    cluster.awaitSynced();
    int versionCount = listVersions(alpha, "").size();
    gamma.writeText("payroll/salaries", "salaries");
    gamma.startProcess();
    gamma.awaitSynced();
    gamma.getNode().losePower();
    gamma.startProcess();
    syncAfterDelay();

    assertOwnerOnlyEverywhere(path);
    assertThat(listVersions(alpha, "")).hasSize(versionCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesKeepARestrictionThatTheirDeviceDidNotInstall(boolean isOpen) throws IOException {
    writeAndSync(alpha, "salaries.dwg", "first");
    if (isOpen) {
      beta.writeText("salaries.dwl", "lock");
    } else {
      setPaused(beta, true);
    }
    runFor(SETTLE_SECONDS);
    alpha.getDisk().setPermissions("salaries.dwg", OWNER_ONLY);
    runFor(SETTLE_SECONDS);
    saveTexts(beta, "salaries.dwg", SAVES);
    if (isOpen) {
      beta.getDisk().deleteFile("salaries.dwl");
    } else {
      setPaused(beta, false);
    }
    syncAfterDelay();
    gamma.getNode().wipeDisks();
    gamma.startProcess();

    assertEverywhere(Map.of("salaries.dwg", SAVES.getLast()));
    assertOwnerOnlyEverywhere("salaries.dwg");

    beta.getDisk().setPermissions("salaries.dwg", Permissions.DEFAULT);
    syncAfterDelay();
    assertThat(alpha.listEntries().get("salaries.dwg").permissions())
        .isEqualTo(Permissions.DEFAULT);
  }

  private void assertOwnerOnlyEverywhere(String path) {
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries().get(path).permissions())
          .as("permissions on %s", device)
          .isEqualTo(OWNER_ONLY);
    }
  }
}
