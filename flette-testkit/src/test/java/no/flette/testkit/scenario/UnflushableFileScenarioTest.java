package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileWhoseSyncFailsHoldsBackNoOther(boolean isJoining) throws IOException {
    if (isJoining) {
      beta.getNode().wipeDisks();
    }
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.SYNC && path.equals("7")) {
            throw new IOException("Input/output error");
          }
        });
    for (int index = 0; index < 50; index++) {
      beta.writeText(Integer.toString(index), "text " + index);
    }
    cluster.startAll();
    runFor(10);
    assertThat(alpha.listEntries()).hasSize(49).doesNotContainKey("7");
  }

  private void saveWithoutFlush() throws IOException {
    writeAndSync(alpha, "plan.dwg", "first");
    runFor(1);
    beta.getDisk().denyFlush("plan.dwg");
    writeAndSync(beta, "plan.dwg", "second version");
  }
}
