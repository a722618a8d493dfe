package no.flette.testkit.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.core.PathKeys;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code gamma} joins with an old copy, whose directory {@code alpha} renames. */
class RenameDuringJoinScenarioTest extends BaseHistoryScenarioTest {
  /** A scan lists one level per work delay, so the depth sets the duration of the hashing. */
  private static final String DEEP_PATH = "d/".repeat(60) + "deep";

  /** No record of the deleted file has the path that it has in the copy. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void deletedFileThatFollowedAnEarlierRenameDoesNotReturn(int renameSeconds) throws IOException {
    runCommands("write Draft/plan plan && write " + DEEP_PATH + " deep");
    runCommands("beta pause; alpha mv Draft Final; beta write Draft/notes notes; beta resume");
    gamma.getNode().wipeStores();
    gamma.getDisk().deleteRecursively(PathKeys.METADATA_DIRECTORY);
    runCommandsWithoutSync("alpha rm Final/notes");
    gamma.getNode().setWorkDelay(DelayRange.of(Duration.ofMillis(400), Duration.ofMillis(400)));
    gamma.startProcess();
    runFor(renameSeconds);
    runCommandsWithoutSync("alpha mv Final Archive");
    gamma.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
    syncAfterDelay();

    assertEverywhere(Map.of("Archive/plan", "plan", DEEP_PATH, "deep"));
  }
}
