package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.testkit.simulator.SimulatedCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code beta} discards a rename of an entry that a colleague has changed. */
class DiscardedRenameScenarioTest extends BaseSpoolScenarioTest {
  @ParameterizedTest
  @CsvSource({
    "Draft,Final,Draft",
    "Draft,Final,Draft/plan",
    "Draft/plan,Draft/site,Draft",
    "Draft/plan,site,Draft/plan",
    "Draft,Final,",
    "Draft/plan,site,"
  })
  void discardLeavesTheTreeOfTheFolder(String source, String target, @Nullable String deletedPath)
      throws IOException {
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Draft/sub/deep", "deep", "notes", "notes"));
    setPaused(beta, true);
    beta.getDisk().renamePath(source, target);
    runFor(SETTLE_SECONDS);
    if (deletedPath == null) {
      alpha.writeText("Draft/plan", "edit");
    } else {
      alpha.getDisk().deleteRecursively(deletedPath);
    }
    alpha.awaitAcknowledged();
    Map<String, String> expected = alpha.readAllTexts();
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), false));
    setPaused(beta, false);
    runFor(10);
    beta.awaitResult(() -> beta.getProgram().discardChanges(SimulatedCluster.FOLDER, ""));
    syncAfterDelay();
    assertEverywhere(expected);
    assertThat(beta.listEntries().keySet()).isEqualTo(alpha.listEntries().keySet());
  }
}
