package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rename of a directory whose files were written over many placements. */
class LargeRenameScenarioTest extends BaseScenarioTest {
  /** journal/operation-queue.md has the results for 50,000 files. */
  private static final int FILE_COUNT = Integer.getInteger("flette.fileCount", 1000);

  private static final int BATCH_COUNT = 25;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renameIsVisibleWithinTheDeadline(boolean isServerDown) throws IOException {
    startCluster(1, 30, FileSystemProfile.LINUX);
    gamma.getNode().crashNode();
    Map<String, String> expected = new HashMap<>();
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      alpha.restartProcess(); // Each process chooses its own placement.
      for (int fileIndex = batchIndex; fileIndex < FILE_COUNT; fileIndex += BATCH_COUNT) {
        String path = fileIndex / 100 + "/" + fileIndex;
        alpha.writeText("draft/" + path, path);
        expected.put("final/" + path, path);
      }
      alpha.awaitAcknowledged();
    }
    beta.awaitSynced();
    runFor(5);
    if (isServerDown) {
      cluster.getServer(1).getNode().crashNode();
    }

    alpha.getDisk().renamePath("draft", "final");
    int elapsedSeconds = 0;
    for (; elapsedSeconds < 60 && beta.getDisk().statPath("draft") != null; elapsedSeconds++) {
      runFor(1);
    }

    assertThat(beta.readAllTexts()).as("files after %d s", elapsedSeconds).isEqualTo(expected);
    waitUntil(() -> alpha.getFolderStatus().queuedCount() == 0);
  }
}
