package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  private long getWallMillis() {
    return alpha.getEnvironment().clock().getWallMillis();
  }
}
