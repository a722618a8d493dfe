package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** An action on a file whose last save is neither uploaded nor spooled. */
class UncapturedSaveScenarioTest extends BaseSpoolScenarioTest {
  /** Below the free space that the spool requires. */
  private static final long USABLE_BYTES = 1L << 29;

  @Test
  @ExpectedFailure(messagePart = "the overwritten version has returned")
  void renameKeepsNoVersionThatItsUserHasOverwritten() throws IOException {
    writeAndSync(alpha, "draft.dwg", "overwritten");
    disconnectDevices(Schedule.ALPHA_OFFLINE);
    alpha.getDisk().setUsableBytes(USABLE_BYTES);
    alpha.writeText("draft.dwg", "newest");
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("draft.dwg", "final.dwg");
    beta.getDisk().deleteRecursively("draft.dwg");
    runFor(SETTLE_SECONDS);
    assertThat(gamma.readAllTexts()).isEmpty();

    setPaused(alpha, false);
    boolean hasReturned =
        cluster
            .getWorld()
            .runUntil(() -> containsText(gamma, "overwritten"), Duration.ofSeconds(30));

    assertEverywhere(Map.of("final.dwg", "newest"));
    assertThat(hasReturned).as("the overwritten version has returned").isFalse();
  }
}
