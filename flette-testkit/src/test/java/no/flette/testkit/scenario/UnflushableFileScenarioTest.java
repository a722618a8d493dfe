package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UnflushableFileScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @EnumSource(names = {"LINUX", "WINDOWS"})
  void powerLossAfterTheAcknowledgementIsNoEdit(FileSystemProfile profile) throws IOException {
    int repairCount = 0;
    for (int seed = 1; seed <= 4; seed++) {
      startCluster(seed, SERVER_COUNT, profile);
      saveWithoutFlush();
      beta.getNode().losePower();
      beta.startProcess();
      assertEverywhere(Map.of("plan.dwg", "second version"));
      repairCount += beta.listOrphanPaths().size();
    }
    assertThat(repairCount).isPositive();
  }

  @Test
  void editAfterThePowerLossIsPublished() throws IOException {
    saveWithoutFlush();
    beta.getNode().losePower();
    runFor(1);
    beta.writeText("plan.dwg", "third");
    beta.startProcess();
    assertEverywhere(Map.of("plan.dwg", "third"));
  }

  @Test
  void copySurvivesARestartAndThenExpires() throws IOException {
    saveWithoutFlush();
    beta.getNode().crashNode();
    beta.startProcess();
    cluster.awaitSynced();
    assertThat(beta.getDisk().listNames(".flette/unflushed")).isNotEmpty();
    runFor(130);
    writeAndSync(beta, "other", "text");
    assertThat(beta.getDisk().listNames(".flette/unflushed")).isEmpty();
  }

  private void saveWithoutFlush() throws IOException {
    writeAndSync(alpha, "plan.dwg", "first");
    runFor(1);
    beta.getDisk().denyFlush("plan.dwg");
    writeAndSync(beta, "plan.dwg", "second version");
  }
}
