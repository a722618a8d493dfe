package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.stream.LongStream;
import no.flette.core.Permissions;
import no.flette.device.DeviceConfig;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Claims and pins follow an exchange of two directories, whatever the timing of its capture. */
class ExchangedClaimAndPinScenarioTest extends BaseClaimScenarioTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void claimFollows(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    createDirectories(seed);
    claimFile(alpha, "D/a");
    syncAfterDelay();
    exchangeDirectories(cluster.getDevice((int) (seed % 3)));

    assertClaimedByAlpha("E/a");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pinFollows(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    beta.getNode().crashNode();
    beta.setConfig(DeviceConfig.DEFAULT.withCacheBytes(Map.of(SimulatedCluster.FOLDER, 1000L)));
    beta.startProcess();
    createDirectories(seed);
    OnDemandFiles files = beta.getProgram().getOnDemandFiles(SimulatedCluster.FOLDER);
    beta.awaitResult(() -> files.pinPath("D"));
    syncAfterDelay();
    exchangeDirectories(alpha);

    assertThat(files.listPins()).containsExactly("E");
  }

  private void createDirectories(long seed) throws IOException {
    writeFiles(alpha, Map.of("D/a", "first", "E/a", "second"));
    if (seed % 4 == 0) {
      alpha.getDisk().setPermissions("D", Permissions.of(Permissions.OWNER_ONLY));
      syncAfterDelay();
    }
  }

  private void exchangeDirectories(SimulatedDevice device) throws IOException {
    device.getDisk().renamePath("D", "T");
    device.getDisk().renamePath("E", "D");
    device.getDisk().renamePath("T", "E");
    syncAfterDelay();
  }
}
