package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code alpha} renames a file over one that {@code beta} renames concurrently. */
class OverwritingRenameScenarioTest extends BaseSpoolScenarioTest {
  @ParameterizedTest
  @EnumSource
  @ExpectedFailure(messagePart = "\"z\"=\"bytes of k\"")
  void renamedFileSurvivesARenameOverItsOldName(Schedule schedule) throws IOException {
    writeFiles(alpha, Map.of("k", "bytes of k", "x", "bytes of x"));
    disconnectDevices(schedule);
    alpha.getDisk().deleteFile("x");
    alpha.getDisk().renamePath("k", "x");
    beta.getDisk().renamePath("x", "z");
    runFor(SETTLE_SECONDS);
    reconnectDevices(schedule);

    assertEverywhere(Map.of("x", "bytes of k", "z", "bytes of x"));
  }
}
