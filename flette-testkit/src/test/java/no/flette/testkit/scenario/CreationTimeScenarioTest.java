package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new file has the time at which it came into the folder. */
class CreationTimeScenarioTest extends BaseHistoryScenarioTest {
  @ParameterizedTest
  @ValueSource(strings = {"offer", "site/survey", "new/sub/survey"})
  void fileCreatedWhileTheDaemonIsStoppedHasTheTimeOfItsSave(String path) throws IOException {
    writeAndSync(beta, "site/base", "base");
    beta.getNode().crashNode();
    runFor(60);
    long saveMillis = getWallMillis();
    beta.writeText(path, "text");
    runFor(300);
    beta.restartProcess();
    cluster.awaitSynced();

    assertThat(listVersions(alpha, path).getFirst().timeMillis())
        .isCloseTo(saveMillis, within(3000L));
  }

  @Test
  void fileInADirectoryThatMovesInHasTheTimeOfTheMove() throws IOException {
    writeAndSync(beta, ".fletteignore", "outside/\n");
    beta.getNode().crashNode();
    beta.writeText("outside/tree/sub/survey", "text");
    runFor(300);
    long moveMillis = getWallMillis();
    beta.getDisk().renamePath("outside/tree", "tree");
    runFor(10);
    beta.restartProcess();
    cluster.awaitSynced();

    assertThat(listVersions(alpha, "tree/sub/survey").getFirst().timeMillis())
        .isGreaterThanOrEqualTo(moveMillis - 3000);
  }

  @ParameterizedTest
  @CsvSource({"plan, false", "sub/plan, false", "sub/plan, true", "sub/survey, false"})
  void fileInADirectoryThatReplacesAnotherHasTheTimeOfTheMove(String name, boolean isStopped)
      throws IOException {
    writeAndSync(beta, ".fletteignore", "outside/\n");
    beta.writeText("outside/tree/" + name, "replacement");
    writeAndSync(beta, "tree/plan", "approved");
    writeAndSync(beta, "tree/sub/plan", "approved");
    runFor(300);
    if (isStopped) {
      beta.getNode().crashNode();
    }
    long moveMillis = getWallMillis();
    beta.getDisk().deleteRecursively("tree");
    beta.getDisk().renamePath("outside/tree", "tree");
    if (isStopped) {
      runFor(300);
      beta.restartProcess();
    }
    cluster.awaitSynced();

    assertThat(listVersions(alpha, "tree/" + name).getFirst().timeMillis())
        .isCloseTo(moveMillis, within(3000L));
  }

  private long getWallMillis() {
    return alpha.getEnvironment().clock().getWallMillis();
  }
}
