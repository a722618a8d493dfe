package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import no.flette.device.DeviceApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Saves in a directory that an open document keeps on its disk after a colleague's rename. */
class RetainedDirectoryScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 200, 900, 1500})
  void backupThatFollowsTheInstallOfARenameCausesNoConflict(int delayMillis) throws IOException {
    writeFiles(beta, Map.of("Draft/plan.dwg", "v1", "Draft/plan.bak", "v0"));
    beta.writeText("Draft/plan.dwl", "lock");
    runFor(3);
    alpha.getDisk().renamePath("Draft", "Final");
    waitUntil(() -> beta.listEntries().containsKey("Final/plan.bak"));
    cluster.getWorld().runFor(Duration.ofMillis(delayMillis));

    for (String text : List.of("v2", "v3", "v4")) {
      beta.writeText("Draft/save.tmp", text);
      beta.getDisk().renameReplacing("Draft/plan.dwg", "Draft/plan.bak");
      beta.getDisk().renamePath("Draft/save.tmp", "Draft/plan.dwg");
      runFor(25);
    }
    beta.getDisk().deleteFile("Draft/plan.dwl");

    syncAfterDelay();
    assertEverywhere(
        Map.of("Final/plan.dwg", "v4", "Final/plan.bak", "v0", "Draft/plan.bak", "v3"));
  }

  @Test
  void fileThatPrecedesTheRenameConflictsWithTheRenamersFileOfThatName() throws IOException {
    writeAndSync(alpha, "Draft/plan.dwg", "plan");
    setPaused(beta, true);
    beta.writeText("Draft/notes.txt", "from beta");
    alpha.writeText("Draft/notes.txt", "from alpha");
    runFor(3);
    alpha.getDisk().renamePath("Draft", "Final");
    runFor(5);

    setPaused(beta, false);

    syncAfterDelay();
    assertThat(alpha.listEntries()).doesNotContainKey("Draft");
    assertThat(alpha.listConflicts())
        .extracting(DeviceApi.Conflict::path)
        .containsExactly("Final/notes.txt");
  }
}
