package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  @Test
  void reusedInodeIsNoRename() throws IOException {
    runFor(1);

    writeAndSync(alpha, "other.dwg", "other");
    writeAndSync(alpha, "plan.dwg", "first");
    runFor(3);
    long inode = Objects.requireNonNull(alpha.getDisk().statPath("plan.dwg")).inode();
    alpha.getNode().crashNode();
    alpha.getDisk().enableInodeReuse();
    alpha.getDisk().runDurably(() -> alpha.getDisk().deleteFile("plan.dwg"));
    alpha.getNode().shiftWallClock(Duration.ofMinutes(-1));
    alpha.writeText("unrelated.dwg", "");
    alpha.getNode().shiftWallClock(Duration.ofMinutes(1));
    alpha.writeText("unrelated.dwg", "unrelated");
    assertThat(Objects.requireNonNull(alpha.getDisk().statPath("unrelated.dwg")).inode())
        .isEqualTo(inode);
    beta.writeText("plan.dwg", "second");
    runFor(3);
    alpha.startProcess();

    assertEverywhere(
        Map.of("other.dwg", "other", "plan.dwg", "second", "unrelated.dwg", "unrelated"));
  }
}
