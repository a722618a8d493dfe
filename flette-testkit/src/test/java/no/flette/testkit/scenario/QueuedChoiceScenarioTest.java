package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The delete of a conflict copy is queued behind other changes of its owner's path. */
class QueuedChoiceScenarioTest extends BaseSpoolScenarioTest {
  @Test
  void choiceAfterARenameToADeletedPathIsPublished() throws IOException {
    writeAndSync(alpha, "plan.txt", "deleted");
    createConflict("draft.txt");
    runFor(SETTLE_SECONDS);
    setPaused(alpha, true);
    alpha.getDisk().deleteFile("plan.txt");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("draft.txt", "plan.txt");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    runFor(SETTLE_SECONDS);
    setPaused(alpha, false);
    syncAfterDelay();

    assertEverywhere(Map.of("plan.txt", "from alpha"));
  }
}
