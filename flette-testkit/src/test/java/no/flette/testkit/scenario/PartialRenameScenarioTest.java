package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code alpha} stops after the first segment of a rename, and {@code beta} deletes the tree. */
class PartialRenameScenarioTest extends BaseScenarioTest {
  /** Exceeds the 1,024 moves of one segment. */
  private static final int FILE_COUNT = 1100;

  enum DeleteTime {
    BEFORE_FOLLOW_UPS,
    AFTER_FOLLOW_UPS,
    AFTER_RENAME
  }

  @ParameterizedTest
  @EnumSource
  void everyFileSurvivesTheDelete(DeleteTime deleteTime) throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      alpha.writeText("Draft/" + index % 20 + "/" + index, "");
    }
    syncAfterDelay();
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("Draft");
    runFor(60);
    alpha.getDisk().renamePath("Draft", "Final");
    waitUntil(() -> gamma.listEntries().containsKey("Final"));
    alpha.getNode().crashNode();
    runFor(2);
    assertThat(countRenamedFiles(gamma)).isLessThan(FILE_COUNT);
    if (deleteTime != DeleteTime.BEFORE_FOLLOW_UPS) {
      runFor(40);
      assertThat(countRenamedFiles(gamma)).isEqualTo(FILE_COUNT);
    }
    setPaused(beta, deleteTime == DeleteTime.AFTER_RENAME);
    runFor(60);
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
