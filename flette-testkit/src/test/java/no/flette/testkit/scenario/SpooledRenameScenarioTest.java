package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.grid.proto.Frame;
import org.junit.jupiter.api.Test;

/** A directory is renamed between the commit of an offline save and its acknowledgement. */
class SpooledRenameScenarioTest extends BaseScenarioTest {
  @Test
  void laterSaveAtTheOldPathIsPublished() throws IOException {
    writeAndSync(alpha, "old/plan", "1");
    alpha.setIsolated(true);
    runFor(60);
    alpha.writeText("old/plan", "2");
    runFor(5);
    AtomicBoolean isCommitted = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> {
          if (((Frame) message).getRequest().hasPutCommit() && !isCommitted.getAndSet(true)) {
            alpha.setIsolated(true);
          }
        });
    alpha.writeText("old/plan", "3");
    runFor(5);
    alpha.setIsolated(false);
    waitUntil(isCommitted::get);

    alpha.getDisk().renamePath("old", "new");
    runFor(60);
    alpha.setIsolated(false);
    cluster.awaitSynced();
    alpha.writeText("old/plan", "4");

    assertEverywhere(Map.of("new/plan", "3", "old/plan", "4"));
  }

  @ParameterizedTest
  @CsvSource({"false, 5", "true, 5", "false, 0", "true, 0"})
  void deleteOfAnOfflineSaveFollowsARemoteRename(boolean hasConflict, int delaySeconds) throws IOException {
    writeFiles(alpha, Map.of("old/kept", "kept", "old/plan", "1"));
    setPaused(beta, true);
    beta.writeText("old/plan", "deleted");
    runFor(5);
    if (hasConflict) {
      alpha.writeText("old/plan", "2");
      alpha.awaitAcknowledged();
    }
    alpha.getDisk().renamePath("old", "new");
    alpha.awaitAcknowledged();
    beta.getDisk().deleteFile("old/plan");
    runFor(delaySeconds);
    setPaused(beta, false);
    syncAfterDelay();

    assertThat(alpha.readAllTexts()).doesNotContainValue("deleted");
  }
}
