package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A renamed file is under one of its names at every instant, on every other device. */
class ReplacedNameScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 500, 1010, 1030, 1060})
  void fileWhoseOldNameIsSavedAgainIsNeverAbsent(int gapMillis) throws IOException {
    for (int round = 0; round < 10; round++) {
      String text = "original " + round;
      writeAndSync(alpha, "plan" + round, text);
      runFor(3);
      alpha.getDisk().renamePath("plan" + round, "archived" + round);
      assertPresentFor(Duration.ofMillis(gapMillis), text, beta, gamma);
      alpha.writeText("plan" + round, "successor " + round);
      assertPresentFor(Duration.ofSeconds(3), text, beta, gamma);
      assertThat(beta.readAllTexts())
          .containsEntry("plan" + round, "successor " + round)
          .containsEntry("archived" + round, text);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 3000})
  void returningReaderNeverLacksTheFile(int gapMillis) throws IOException {
    for (int round = 0; round < 10; round++) {
      String text = "original " + round;
      writeAndSync(alpha, "plan" + round, text);
      beta.getNode().crashNode();
      runFor(3);
      alpha.getDisk().renamePath("plan" + round, "archived" + round + ".old");
      cluster.getWorld().runFor(Duration.ofMillis(gapMillis));
      alpha.writeText("plan" + round, "successor " + round);
      alpha.awaitAcknowledged();
      beta.startProcess();
      assertPresentFor(Duration.ofSeconds(3), text, beta);
      assertThat(beta.readText("archived" + round + ".old")).isEqualTo(text);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileWhoseOldNameBecomesADirectoryIsNeverAbsent(boolean removesDirectory) throws IOException {
    writeAndSync(alpha, "plan", "original");
    runFor(3);
    alpha.getDisk().renamePath("plan", "archived.old");
    try (FileHandle _ = alpha.getDisk().openFile("archived.old", OpenMode.READ_WRITE)) {
      alpha.getDisk().createDirectory("plan");
      assertPresentFor(Duration.ofMillis(500), "original", beta, gamma);
      if (removesDirectory) {
        alpha.getDisk().deleteRecursively("plan");
      }
      assertPresentFor(Duration.ofSeconds(5), "original", beta, gamma);
    }
    assertPresentFor(Duration.ofSeconds(5), "original", beta, gamma);
    assertEverywhere(Map.of("archived.old", "original"));
  }

  @Test
  void renamedConflictCopyIsNeverAbsent() throws IOException {
    createConflict("plan.dwg");
    runFor(3);
    alpha.getDisk().renamePath(findPath(alpha, "from beta"), "variant.dwg");
    assertPresentFor(Duration.ofSeconds(5), "from beta", beta, gamma);
    assertEverywhere(Map.of("plan.dwg", "from alpha", "variant.dwg", "from beta"));
  }

  @Test
  void exchangeOfTwoNamesDoesNotWaitForItself() throws IOException {
    writeFiles(alpha, Map.of("left", "first", "right", "second"));
    runFor(3);
    alpha.getDisk().renamePath("left", "temporary");
    alpha.getDisk().renamePath("right", "left");
    alpha.getDisk().renamePath("temporary", "right");
    runFor(4);
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("left", "second", "right", "first"));
  }

  private void assertPresentFor(Duration duration, String text, SimulatedDevice... readers) {
    boolean wasAbsent =
        cluster
            .getWorld()
            .runUntil(
                () -> Arrays.stream(readers).anyMatch(reader -> !containsText(reader, text)),
                duration);
    assertThat(wasAbsent).as("'%s' was under no name", text).isFalse();
  }
}
