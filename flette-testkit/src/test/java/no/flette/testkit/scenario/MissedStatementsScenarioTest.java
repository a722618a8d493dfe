package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.grid.rpc.MembershipExchange;
import no.flette.grid.trust.MembershipStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that has missed large statements downloads them once. */
class MissedStatementsScenarioTest extends BaseScenarioTest {
  private static final int DOWNLINK_BYTES_PER_SECOND = 8_000;

  @BeforeEach
  void missStatements() throws IOException {
    gamma.getNode().crashNode();
    changeMembership(edit -> {
      for (int count = 0; count < 500; count++) {
        edit.rotateKey(getFolderId());
      }
    });
    alpha.writeText("plan", "drawing");
    alpha.awaitAcknowledged();
    cluster.getWorld().getNetwork().limitDownlink(gamma.getNode(), DOWNLINK_BYTES_PER_SECOND);
  }

  @Test
  void deviceSeesASaveWithinAMinute() throws IOException {
    gamma.startProcess();
    runFor(60);

    assertThat(gamma.readAllTexts()).isEqualTo(Map.of("plan", "drawing"));
  }

  @Test
  void commandReachesEveryServer() throws IOException {
    MembershipStore store = gamma.getMembershipStore();
    MembershipExchange exchange =
        new MembershipExchange(
            gamma.getEnvironment(),
            gamma.getNetwork(),
            gamma.getIdentity().getFingerprint(),
            store);

    assertThat(cluster.getWorld().awaitResult(exchange.exchangeStatements(Map.of())).failures())
        .isEmpty();
  }
}
