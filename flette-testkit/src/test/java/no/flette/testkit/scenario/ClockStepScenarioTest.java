package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"true, -1", "true, 1", "false, -1", "false, 1"})
  void oppositeChoicesKeepBothVersions(boolean deletesCopy, int stepDays) throws IOException {
    createConflict("plan.dwg");
    runFor(3);
    for (SimulatedDevice device : List.of(alpha, beta)) {
      setPaused(device, true);
      device.getNode().shiftWallClock(Duration.ofDays(stepDays));
      String copyPath = findPath(device, device.equals(alpha) ? "from beta" : "from alpha");
      device.getDisk().deleteFile(deletesCopy ? copyPath : "plan.dwg");
    }
    runFor(5);

    setPaused(alpha, false);
    setPaused(beta, false);

    assertConflictEverywhere("plan.dwg", "from alpha", "from beta");
  }

  @Test
  void deleteOfACopyKeepsNoLaterSaveAfterAStepAndARestart() throws IOException {
    createConflict("plan.dwg");
    runFor(3);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    cluster.getWorld().runFor(Duration.ofMillis(100));
    alpha.getNode().shiftWallClock(Duration.ofDays(-1));
    alpha.writeText("plan.dwg", "later save");
    waitUntil(() -> containsText(beta, "later save"));
    alpha.getNode().crashNode();
    runFor(3);
    for (String path : beta.readAllTexts().keySet()) {
      beta.getDisk().deleteFile(path);
    }
    beta.awaitAcknowledged();

    alpha.startProcess();

    assertEverywhere(Map.of());
  }
}
