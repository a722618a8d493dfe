package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.grid.proto.Frame;
import org.junit.jupiter.api.Test;

/** A directory is renamed while an offline save in it is being published. */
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

  @Test
  void deleteDuringTheUploadOfAnOfflineSaveFollowsARemoteRename() throws IOException {
    writeFiles(alpha, Map.of("old/kept", "kept", "old/plan", "1"));
    setPaused(beta, true);
    beta.getDisk().writeFile("old/plan", createRandomBytes(500_000, 1));
    runFor(5);
    alpha.getDisk().renamePath("old", "new");
    alpha.awaitAcknowledged();
    cluster.getWorld().getNetwork().limitUplink(beta.getNode(), 200_000);
    setPaused(beta, false);
    runFor(2);
    beta.getDisk().deleteFile("old/plan");
    // If the old version is copied to the new path, the lock file keeps it there.
    cluster.getWorld().runUntil(() -> containsText(beta, "1"), Duration.ofSeconds(60));
    beta.writeText("new/.~lock.plan#", "");
    runFor(60);
    beta.getDisk().deleteFile("new/.~lock.plan#");
    syncAfterDelay();

    assertThat(alpha.listEntries()).containsOnlyKeys("new", "new/kept");
  }
}
