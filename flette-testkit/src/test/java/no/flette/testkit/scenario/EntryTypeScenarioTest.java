package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A path changes between a file and a directory while its changes are queued. */
class EntryTypeScenarioTest extends BaseScenarioTest {
  @Test
  void savesInADirectoryThatWasAFileAndIsOneAgainDoNotWaitForIt() throws IOException {
    writeAndSync(alpha, "p", "first file");
    runFor(3);
    alpha.setIsolated(true);
    runFor(30);
    alpha.getDisk().deleteFile("p");
    for (int index = 0; index < 3; index++) {
      alpha.writeText("p/x.txt", "save " + index);
      runFor(3);
    }
    alpha.getDisk().deleteRecursively("p");
    alpha.writeText("p", "second file");
    runFor(3);
    alpha.setIsolated(false);

    waitUntil(() -> containsText(beta, "second file"));
    assertEverywhere(Map.of("p", "second file"));
  }
}
