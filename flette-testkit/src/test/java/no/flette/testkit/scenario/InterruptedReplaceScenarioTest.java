package no.flette.testkit.scenario;

import java.io.IOException;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook.Operation;
import org.junit.jupiter.api.Test;

/** Recovery from a crash between the two renames of a non-atomic replace. */
class InterruptedReplaceScenarioTest extends BaseScenarioTest {
  @Test
  void fileThatReplacesTheParentDirectoryIsPublished() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeAndSync(alpha, "site/plan", "original");
    crashBefore(beta, Operation.RENAME, _ -> !beta.listEntries().containsKey("site/plan"));
    alpha.writeText("site/plan", "edit");
    waitUntil(() -> !beta.isRunning());

    beta.getDisk().deleteRecursively("site");
    beta.writeText("site", "replacement");
    beta.startProcess();

    waitUntil(() -> containsText(gamma, "replacement"));
  }
}
