package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.simulation.OperationHook;
import no.flette.testkit.simulator.FileBackup;
import org.junit.jupiter.api.Test;

/** The rules of an ignore file that no server has. */
class QueuedRuleScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void restoredQueueIsPublishedWithoutItsIgnoreFileOnDisk() throws IOException {
    syncAfterDelay();
    setPaused(beta, true);
    beta.writeText("d/a", "new");
    runFor(5);
    beta.getDisk().renamePath("d", "e");
    runFor(5);
    beta.writeText(".fletteignore", "secret\n");
    runFor(5);
    beta.writeText("secret", "private");
    runFor(5);
    FileBackup backup = new FileBackup(beta.getDisk());
    beta.getNode().crashNode();
    for (String name : beta.getDisk().listNames("")) {
      beta.getDisk().deleteRecursively(name);
    }
    backup.restoreFiles(/* keepsTimestamps= */ false);
    beta.getDisk().deleteFile(".fletteignore");

    beta.startProcess();
    setPaused(beta, false);
    runFor(60);

    assertThat(alpha.readAllTexts()).containsEntry("e/a", "new").doesNotContainKey("secret");
  }

  @Test
  void fileIsNotPublishedIfItIsDeletedWithARuleThatWasNeverRead() throws IOException {
    syncAfterDelay();
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.READ && path.equals(".fletteignore")) {
            throw new IOException("injected I/O error");
          }
        });
    beta.writeText(".fletteignore", "secret\n");
    beta.writeText("secret", "private");
    runFor(2);

    beta.getDisk().deleteFile(".fletteignore");
    beta.getDisk().deleteFile("secret");
    syncAfterDelay();

    assertThat(listVersions(alpha, "secret")).as("history of the ignored file").isEmpty();
  }
}
