package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;

/** Paths near the limit of 4,096 bytes, from which a device derives longer ones. */
class LongPathScenarioTest extends BaseScenarioTest {
  private static final String DIRECTORY = ("a".repeat(250) + "/").repeat(16) + "a".repeat(68);
  private static final String PATH = DIRECTORY + "/y.txt";

  @Test
  void nameOfARenamedFileIsReused() throws IOException {
    writeAndSync(alpha, PATH, "first");
    alpha.getDisk().renamePath(PATH, DIRECTORY + "/z.txt");
    syncAfterDelay();

    alpha.writeText(PATH, "second");

    assertEverywhere(Map.of(PATH, "second", DIRECTORY + "/z.txt", "first"));
  }

  @Test
  void conflictCopyWithAnOverlongPathIsBlocked() throws IOException {
    createConflict(PATH);
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).isEqualTo(Map.of(PATH, "from alpha"));
    assertThat(beta.readAllTexts()).isEqualTo(Map.of(PATH, "from beta"));
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listConflicts()).hasSize(1);
      assertThat(device.getFolderStatus().blocked().toString()).contains("longer than 4096 bytes");
    }
  }
}
