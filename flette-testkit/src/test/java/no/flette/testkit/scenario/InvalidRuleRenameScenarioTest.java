package no.flette.testkit.scenario;

import java.io.IOException;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Renames on a device whose ignore file is invalid. */
class InvalidRuleRenameScenarioTest extends BaseScenarioTest {
  @Test
  @ExpectedFailure(messagePart = "Final/plan.dwg")
  void conflictMovesWithItsDirectory() throws IOException {
    createConflict("Draft/plan.dwg");
    runFor(3);
    alpha.writeText(".fletteignore", "Payroll\\*\n");
    runFor(1);
    alpha.getDisk().renamePath("Draft", "Final");
    runFor(10);
    alpha.getDisk().deleteFile(".fletteignore");
    runFor(10);

    assertConflictEverywhere("Final/plan.dwg", "from alpha", "from beta");
  }
}
