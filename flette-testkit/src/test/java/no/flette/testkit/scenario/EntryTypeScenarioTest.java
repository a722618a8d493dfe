package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryReplacesAFileAtTheOldNameOfARenamedDirectory(boolean isGridFull)
      throws IOException {
    writeAndSync(beta, "p/old.txt", "old");
    beta.getDisk().renamePath("p", "archive");
    cluster.awaitSynced();
    writeAndSync(alpha, "p", "file");
    runFor(3);
    setUsableBytes(isGridFull ? 0 : 1L << 40);
    alpha.getDisk().deleteFile("p");
    alpha.writeText("p/x.txt", "save");
    runFor(3);
    setUsableBytes(1L << 40);
    runFor(30);

    assertEverywhere(Map.of("archive/old.txt", "old", "p/x.txt", "save"));
  }

  private void setUsableBytes(long usableBytes) {
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(usableBytes));
  }
}
