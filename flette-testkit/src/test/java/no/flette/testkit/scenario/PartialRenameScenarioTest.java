package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code alpha} stops after the first segment of a rename, and {@code beta} deletes the tree. */
class PartialRenameScenarioTest extends BaseScenarioTest {
  /** Exceeds the 1,024 moves of one segment. */
  private static final int FILE_COUNT = 1100;

  @ParameterizedTest
  @CsvSource({
    "false, 2, false",
    "false, 42, false",
    "false, 42, true",
    "true, 2, false",
    "true, 2, true"
  })
  void everyFileSurvivesTheDelete(
      boolean crashesAtFirstCommit, int delaySeconds, boolean isDeleteLast) throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      alpha.writeText("Draft/" + index % 20 + "/" + index, "");
    }
    syncAfterDelay();
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("Draft");
    runFor(60);
    alpha.getDisk().renamePath("Draft", "Final");
    if (crashesAtFirstCommit) {
      crashAlphaAtNextCommit();
    } else {
      waitUntil(() -> gamma.listEntries().containsKey("Final"));
      alpha.getNode().crashNode();
    }
    runFor(delaySeconds);
    int expectedCount = crashesAtFirstCommit ? 0 : FILE_COUNT;
    assertThat(countRenamedFiles(gamma)).isEqualTo(expectedCount);
    setPaused(beta, isDeleteLast);
    runFor(60);
    assertThat(countRenamedFiles(gamma)).as("without the renamer").isEqualTo(expectedCount);
    alpha.startProcess();
    runFor(60);
    setPaused(beta, false);
    syncAfterDelay();

    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(countRenamedFiles(device)).isEqualTo(FILE_COUNT);
      assertThat(device.listEntries().containsKey("Draft")).isFalse();
    }
  }

  private static long countRenamedFiles(SimulatedDevice device) throws IOException {
    return device.readAllTexts().keySet().stream()
        .filter(path -> path.startsWith("Final/"))
        .count();
  }
}
