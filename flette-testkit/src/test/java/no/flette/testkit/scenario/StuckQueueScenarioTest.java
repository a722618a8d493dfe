package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.platform.fs.FileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queued changes that must not wait for each other. */
class StuckQueueScenarioTest extends BaseSpoolScenarioTest {
  @Test
  void savesInARemovedDirectoryAtAVacatedPathArePublishedPromptly() throws IOException {
    writeAndSync(alpha, "draft/plan", "plan");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("draft", "final");
    syncAfterDelay();
    setPaused(alpha, true);
    saveTexts(alpha, "draft/notes", SAVES);
    alpha.getDisk().deleteRecursively("draft");
    runFor(SETTLE_SECONDS);

    setPaused(alpha, false);
    runFor(15);

    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
    assertThat(readHistoryTexts("")).containsSubsequence(SAVES);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 6, 8, 10, 20})
  void fileThatBecomesADirectoryAndAFileAgainIsPublished(int scanCount) throws IOException {
    writeAndSync(alpha, "plan", "first");
    runFor(SETTLE_SECONDS);
    setPaused(alpha, true);
    alpha.getDisk().deleteFile("plan");
    runFor(SETTLE_SECONDS);
    saveTexts(alpha, "plan/child", SAVES);
    alpha.getDisk().deleteRecursively("plan");
    alpha.writeText("plan", "second");
    runFor(SETTLE_SECONDS);

    setPaused(alpha, false);
    // A scan during the catch-up makes the working copy be read before the spool.
    for (int index = 0; index < scanCount; index++) {
      cluster.getWorld().runFor(Duration.ofMillis(1));
      alpha.getDisk().openFile("plan", FileSystem.OpenMode.READ_WRITE).close();
    }
    runFor(60);

    assertThat(alpha.getFolderStatus().queuedCount()).isZero();
    assertEverywhere(Map.of("plan", "second"));
    assertThat(readHistoryTexts("")).containsSubsequence(SAVES);
  }
}
