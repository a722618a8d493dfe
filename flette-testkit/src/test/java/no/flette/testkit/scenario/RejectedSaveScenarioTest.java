package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.simulation.DelayRange;
import org.junit.jupiter.api.Test;

/** A wait covers a save that the servers reject, in whichever order its scans complete. */
class RejectedSaveScenarioTest extends BaseScenarioTest {
  @Test
  void waitCoversASaveThatALaterScanFoundFirst() throws IOException {
    writeAndSync(alpha, "d/plan", "accepted");
    alpha.writeText("d/.~lock.plan#", "lock");
    runFor(1);
    cluster.getServers().forEach(server -> server.getNode().getDisk("data").setUsableBytes(0));
    // The save's own scan ends after the listing that the removal of the lock causes.
    setWorkDelay(Duration.ofMillis(20));
    alpha.writeText("d/plan", "rejected");
    cluster.getWorld().runFor(Duration.ofMillis(5));
    setWorkDelay(Duration.ofNanos(50_000));

    CompletableFuture<Void> acknowledged = alpha.getProgram().awaitAcknowledged();
    cluster.getWorld().runFor(Duration.ofMillis(5));
    alpha.getDisk().deleteFile("d/.~lock.plan#");
    runFor(1);

    assertThat(acknowledged).isNotDone();
  }

  private void setWorkDelay(Duration delay) {
    alpha.getNode().setWorkDelay(DelayRange.of(delay, delay));
  }
}
