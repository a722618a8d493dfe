package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import no.flette.simulation.DelayRange;
import org.junit.jupiter.api.Test;

/** {@code beta} returns with new files, and needs minutes to merge what it has missed. */
class BacklogRuleScenarioTest extends BaseSpoolScenarioTest {
  @Test
  void ruleBehindALongBacklogStopsANewFile() throws IOException {
    setPaused(beta, true);
    saveTexts(beta, "secret", List.of("secret"));
    saveTexts(beta, "public", List.of("public"));
    for (int index = 0; index < 300; index++) {
      alpha.writeText(index == 220 ? ".fletteignore" : "d/" + index, "secret\n");
      alpha.awaitAcknowledged();
    }
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ofSeconds(2), Duration.ofSeconds(2)));
    setPaused(beta, false);
    runFor(180);
    beta.getNode().setWorkDelay(DelayRange.of(Duration.ZERO, Duration.ofMillis(1)));
    syncAfterDelay();
    assertThat(alpha.readAllTexts()).containsKey("public").doesNotContainKey("secret");
    assertThat(listVersions(alpha, "secret")).isEmpty();
  }
}
