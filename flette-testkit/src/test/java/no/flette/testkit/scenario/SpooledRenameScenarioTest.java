package no.flette.testkit.scenario;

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
}
