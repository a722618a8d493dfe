package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.core.Permissions;
import org.junit.jupiter.api.Test;

/** A rename meets other changes that were queued on its own device or on another. */
class QueuedRenameScenarioTest extends BaseScenarioTest {
  @Test
  void renamedFileSurvivesADeleteWhileALaterRuleIgnoresIt() throws IOException {
    writeFiles(alpha, Map.of("plan", "plan", "Private/notes", "notes"));
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("plan", "Private/plan");
    beta.getDisk().deleteFile("plan");
    runFor(5);
    alpha.writeText(".fletteignore", "/Private/\n");
    runFor(5);
    setPaused(alpha, false);
    syncAfterDelay();
    alpha.writeText(".fletteignore", "# none\n");
    syncAfterDelay();

    assertEverywhere(
        Map.of("Private/plan", "plan", "Private/notes", "notes", ".fletteignore", "# none\n"));
  }

  @Test
  void deleteWaitsForTheNewNameAfterALostIndexAndARestart() throws IOException {
    writeAndSync(alpha, "plan.dwg", "plan");
    // The invalid rule blocks new files.
    writeAndSync(alpha, ".fletteignore", "*.bak, *.skb\n");
    runFor(5);
    alpha.getDisk().renamePath("plan.dwg", "plan.dxf");
    runFor(10);
    alpha.getNode().crashNode();
    alpha.getNode().wipeStores();
    alpha.startProcess();
    runFor(60);
    assertThat(beta.listEntries()).containsKey("plan.dwg");
    alpha.restartProcess();
    runFor(60);
    assertThat(beta.listEntries()).containsKey("plan.dwg");

    alpha.writeText(".fletteignore", "# none\n");
    runFor(10);
    assertEverywhere(Map.of("plan.dxf", "plan", ".fletteignore", "# none\n"));
  }

  @Test
  void deletesInAReusedDirectoryWithABlockedNewNameDoNotHaltTheDaemon() throws IOException {
    alpha.getDisk().createDirectories("Draft/empty");
    writeAndSync(alpha, "Draft/plan", "plan");
    writeAndSync(alpha, ".fletteignore", "*.bak, *.skb\n");
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("Draft", "Final");
    runFor(40);
    alpha.writeText("Draft/plan", "new");
    runFor(5);
    setPaused(alpha, false);
    runFor(20);
    alpha.writeText(".fletteignore", "# none\n");
    runFor(10);

    assertEverywhere(
        Map.of("Draft/plan", "new", "Final/plan", "plan", ".fletteignore", "# none\n"));
  }

  @Test
  void concurrentChangeOfTheExtensionDoesNotLiftAnOwnerOnlyRestriction() throws IOException {
    writeAndSync(alpha, "salaries.txt", "salaries");
    runFor(3);
    setPaused(beta, true);
    alpha.getDisk().setPermissions("salaries.txt", Permissions.of(Permissions.OWNER_ONLY));
    alpha.awaitAcknowledged();
    beta.getDisk().renamePath("salaries.txt", "salaries.csv");
    runFor(3);
    setPaused(beta, false);

    assertEverywhere(Map.of("salaries.csv", "salaries"));
    assertThat(alpha.listEntries().get("salaries.csv").permissions().isOwnerOnly()).isTrue();
  }
}
