package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A step of the wall clock never decides what happens to a version (I6). */
class ClockStepScenarioTest extends BaseScenarioTest {
  @Test
  void lockFileHoldsAfterAStepAndARestart() throws IOException {
    writeAndSync(alpha, "plan.dwg", "first");
    beta.writeText("plan.dwl", "lock");
    runFor(3);
    beta.getNode().shiftWallClock(Duration.ofHours(1));
    beta.getNode().crashNode();
    beta.startProcess();
    alpha.writeText("plan.dwg", "second");
    runFor(10);
    assertThat(beta.readText("plan.dwg")).isEqualTo("first");

    beta.getDisk().syncPaths(List.of("", "plan.dwl"));
    beta.getNode().losePower();
    beta.startProcess();
    runFor(10);
    assertThat(beta.readText("plan.dwg")).isEqualTo("second");
  }
}
