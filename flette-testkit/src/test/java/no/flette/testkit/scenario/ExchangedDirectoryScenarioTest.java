package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Two directories exchange their names before either rename has settled. */
class ExchangedDirectoryScenarioTest extends BaseScenarioTest {
  @Test
  @ExpectedFailure(messagePart = "conflicts after the exchange")
  void conflictSurvivesTheExchangeOfItsDirectory() throws IOException {
    writeFiles(alpha, Map.of("A/a.dwg", "a", "B/b.dwg", "b"));
    createConflict("A/plan.dwg");
    runFor(40);

    gamma.getDisk().renamePath("A", "T");
    gamma.getDisk().renamePath("B", "A");
    gamma.getDisk().renamePath("T", "B");

    syncAfterDelay();
    assertThat(alpha.listConflicts()).as("conflicts after the exchange").hasSize(1);
  }
}
