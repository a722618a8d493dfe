package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The 60 s of P5 also apply to a version that was acknowledged just before a device started. */
class BacklogDeadlineScenarioTest extends BaseScenarioTest {
  private static final int BACKLOG_FILE_COUNT = 3000;
  private static final int BYTES_PER_SECOND = 1 << 10;

  @Test
  @ExpectedFailure(messagePart = "recent version listed within 60 s")
  void newDeviceListsARecentVersionBeforeItsBacklog() throws IOException {
    gamma.getNode().wipeDisks();
    // Random names do not compress, so the metadata needs minutes on the slow link.
    for (int index = 0; index < BACKLOG_FILE_COUNT; index++) {
      alpha.writeText("backlog/" + HexFormat.of().formatHex(createRandomBytes(120, index)), "");
    }
    alpha.awaitAcknowledged();
    alpha.writeText("plan", "recent");
    alpha.awaitAcknowledged();
    cluster.getWorld().getNetwork().limitConnections(gamma.getNode(), BYTES_PER_SECOND);
    gamma.startProcess();

    boolean isListed =
        cluster.getWorld().runUntil(() -> containsText(gamma, "recent"), Duration.ofSeconds(60));

    cluster.getWorld().getNetwork().healPartitions();
    cluster.awaitSynced();
    assertThat(gamma.readText("plan")).isEqualTo("recent");
    assertThat(isListed).as("recent version listed within 60 s").isTrue();
  }
}
