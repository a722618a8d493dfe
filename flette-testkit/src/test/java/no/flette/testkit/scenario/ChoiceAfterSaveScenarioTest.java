package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A user overwrites the main file of a conflict, and then deletes its copy. */
class ChoiceAfterSaveScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @CsvSource({
    "false,100,false", "false,3000000,false", "false,3000000,true",
    "true,100,false", "true,3000000,false", "true,3000000,true"
  })
  void overwrittenVersionThatAColleagueHasDeletedNeverReturns(
      boolean isStopped, int saveBytes, boolean isSavedByRename) throws IOException {
    createConflict("plan");
    runFor(5);
    if (isStopped) {
      beta.getNode().crashNode();
    } else {
      setPaused(beta, true);
    }
    byte[] save = createRandomBytes(saveBytes, 1);
    beta.getDisk().writeFile(isSavedByRename ? "plan.tmp" : "plan", save);
    if (isSavedByRename) {
      beta.getDisk().renameReplacing("plan.tmp", "plan");
    }
    runFor(5);
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    runFor(5);
    assertThat(gamma.readAllTexts().values()).containsExactly("from alpha");
    cluster.getWorld().getNetwork().limitUplink(beta.getNode(), 1_000_000);

    if (isStopped) {
      beta.startProcess();
    } else {
      setPaused(beta, false);
    }

    for (int step = 0; step < 300; step++) {
      cluster.getWorld().runFor(Duration.ofMillis(100));
      assertThat(gamma.listEntries().values())
          .as("the overwritten version after %d ms", 100 * step)
          .noneMatch(stat -> stat.size() == "from beta".length());
    }
    cluster.awaitSynced();
    assertThat(gamma.listEntries().values()).anyMatch(stat -> stat.size() == saveBytes);
  }
}
